package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// inService leaves out the retired group, whose processes own no hash slot, and may run for a moment after a restart.
func inService() []string { return slices.Concat(w.homes()[:w.groups]...) }

// everywhere checks a login at every voter that answers.
func everywhere(promise int, user, password, want string) {
	for _, addr := range inService() {
		c, r := login(addr, w.tls, user, password)
		if c != nil {
			c.close()
		}
		if decided(r) {
			expect(p(promise), word(r) == want, "%s answered a login of %s with %v, and not %q", addr, user, r, want)
		}
	}
}

func connections(user, password string) (all []*conn) {
	for _, addr := range inService() {
		if c, _ := login(addr, w.tls, user, password); c != nil {
			all = append(all, c)
		}
	}
	return all
}

func expectReplies(all []*conn, why string, want []string, words ...string) {
	for _, c := range all {
		r := c.call(2, words...)
		expect(p(92), slices.Contains(want, word(r)), "%s answered %v with %v, though %s", c.addr, words, r, why)
	}
}

func newPassword(args ...string) (password string) {
	await(2*patience, func() bool { out, _ := w.operate(args...); password = shownPassword(out); return password != "" })
	expect(p(93), password != "", "muster %v showed no password", args)
	return password
}

var operations = []func(){
	rotatePassword, rotatePassword, rotatePassword,
	func() {
		user := fmt.Sprint("guest", serials.Add(1))
		password := newPassword("user", "add", user, "--role", "read", "--prefix", "g:", "--prefix", "h:")
		insist(p(101), "user", "list")
		open := connections(user, password)
		insist(p(92), "user", "set", user, "--prefix", "h:")
		insist(p(101), "user", "list")
		expectReplies(open, "the prefix had been taken away", []string{"NOPERM", "UNKNOWN"}, "GET", "g:1")
		await(patience, func() bool {
			out, err := w.operate("user", "remove", user)
			return err == nil || strings.Contains(out, "no user")
		})
		insist(p(101), "user", "list")
		expectReplies(open, "the user had been removed", []string{"UNKNOWN"}, "GET", "h:1")
		everywhere(92, user, password, "WRONGPASS")
	},
	func() { rotateAuthority() },
	func() { insist(p(94), "rotate", "certificates") },
	func() { insist(p(94), "rotate", "hints") },
	func() { insist(p(94), "rotate", "routes") },
	func() { insist(p(94), "rotate", "operator"); insist(p(94), "move", "--finish") },
	func() {
		insist(p(104), "resize", "--groups", "3", "--timeout", "30s")
		insist(p(104), "resize", "--groups", "2", "--timeout", "30s", "--linger", "2s")
	},
}

// rotatePassword moves the clients once most voters have the new password, though others may refuse it.
func rotatePassword() {
	old, password := w.password("app"), newPassword("user", "rotate", "app", "begin")
	open := connections("app", old)
	await(patience, func() bool {
		if rand.N(20) == 0 {
			offerAgain()
		}
		return !slices.ContainsFunc(w.homes()[:2], func(row []string) bool {
			return len(slices.DeleteFunc(row, func(addr string) bool {
				c, _ := login(addr, w.tls, "app", password)
				if c != nil {
					c.close()
				}
				return c == nil
			})) < 3
		})
	})
	w.setPassword("app", password)
	everywhere(93, "app", old, "")
	sleep(1)
	expect(p(93), await(2*patience, func() bool {
		out, err := w.operate("user", "rotate", "app", "finish")
		if err != nil {
			offerAgain()
		}
		sleep(0.5)
		return err == nil || strings.Contains(out, "Only the newest") || strings.Contains(out, "only one password")
	}), "user rotate finish kept failing")
	everywhere(93, "app", password, "")
	insist(p(101), "user", "list")
	everywhere(92, "app", old, "WRONGPASS")
	expectReplies(open, "its password had been dropped", []string{"UNKNOWN"}, "PING")
}

func rotateAuthority(flags ...string) {
	step := func(name string) {
		before := read(filepath.Join(w.folder, "credentials", "ca.pem")) + read(filepath.Join(w.folder, "credentials", "g0-s0.pem"))
		expect(p(94), await(2*patience, func() bool {
			_, err := w.operate(append([]string{"rotate", "authority", name}, flags...)...)
			if err != nil {
				offerAgain()
			}
			sleep(0.5)
			return err == nil || before != read(filepath.Join(w.folder, "credentials", "ca.pem"))+read(filepath.Join(w.folder, "credentials", "g0-s0.pem"))
		}), "rotate authority %s kept failing", name)
		w.trust()
	}
	step("begin")
	proxy.signal(syscall.SIGTERM) // it reads the authorities when it starts
	<-proxy.ended
	for proxy = startProxy(); ; proxy = startProxy() {
		proxy.doomed.Store(true) // it exits if no voter answers
		if await(12, func() bool { return open(proxyAddr, nil) != nil }) {
			proxy.doomed.Store(false)
			break
		}
		proxy.signal(syscall.SIGKILL)
	}
	step("switch")
	step("finish")
}
