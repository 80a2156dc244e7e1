package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// In a fleet with names, a slot's processes share one, as its pods would. It leads to the newest that runs and has been published.
// Voters, clients and commands read that in the scenario's own /etc/hosts, and cache it for five seconds, so it is often out of date.
var names struct {
	sync.Mutex
	file      *os.File
	published []*publication // oldest first
}

type publication struct{ name, ip string }

func nameOf(ip string) string {
	if !w.named {
		return ip
	}
	return "host-" + strings.ReplaceAll(ip, ".", "-") + ".test"
}

func namesOf(ips []string) string {
	var list []string
	for _, ip := range ips {
		list = append(list, nameOf(ip))
	}
	return strings.Join(list, ",")
}

var anyName = regexp.MustCompile(`host-(\d+)-(\d+)-(\d+)-(\d+)\.test`)

// withoutNames puts the address of its home in the place of each name.
func withoutNames(text string) string { return anyName.ReplaceAllString(text, "$1.$2.$3.$4") }

// mountNames also leaves no name server to ask. Until the first voter starts, each name leads home, or commands would wait for it.
func mountNames() {
	var homes string
	for _, ip := range slices.Concat(hostRange("10.9.0.", 1, w.hosts), witnessHosts) {
		homes += ip + " " + nameOf(ip) + "\n"
	}
	for name, content := range map[string]string{"hosts": homes, "resolv.conf": "nameserver 127.0.0.1\n"} {
		must(os.WriteFile(filepath.Join(w.dir, name), []byte(content), 0o600))
		must(syscall.Mount(filepath.Join(w.dir, name), "/etc/"+name, "", syscall.MS_BIND, ""))
	}
	var err error
	names.file, err = os.OpenFile(filepath.Join(w.dir, "hosts"), os.O_WRONLY, 0)
	must(err)
}

// publish makes a voter's name lead to it, from a while after its start until it ends.
func publish(v *voter) {
	lag := max(0, 4*rand.Float64()-2)
	switch {
	case v.unnamed:
		v.unnamed = false // until its next start
		return
	case !w.formed.Load():
		lag = 0
	case v.wildcard: // so that it cannot learn a better address from its name
		lag = 1
	}
	entry, ended := &publication{nameOf(ipOf(v.home)), v.ip()}, v.ended
	go func() {
		if !arrives(ended, lag) {
			changeNames(func() { names.published = append(names.published, entry) })
			<-ended
			changeNames(func() { names.published = without(names.published, entry) })
		}
	}()
}

// changeNames rewrites the file in one write of a fixed size, so that no reader finds it cut short.
func changeNames(edit func()) {
	names.Lock()
	defer names.Unlock()
	edit()
	var lines string
	for _, entry := range names.published {
		if newestNamed(entry.name) == entry.ip {
			lines += entry.ip + " " + entry.name + "\n"
		}
	}
	_, err := names.file.WriteAt(fmt.Appendf(nil, "%-2047s\n", lines), 0)
	must(err)
}

func newestNamed(name string) (ip string) {
	for _, entry := range names.published {
		if entry.name == name {
			ip = entry.ip
		}
	}
	return ip
}

// resolve returns where a client gets that is sent to an address, or "".
func resolve(addr string) string {
	if !anyName.MatchString(addr) {
		return addr
	}
	names.Lock()
	defer names.Unlock()
	if ip := newestNamed(ipOf(addr)); ip != "" {
		return ip + ":" + portOf(addr)
	}
	return ""
}

// servesNewClients reports whether a client gets an answer that starts from any slot's name, and goes only where it is sent.
func servesNewClients(vs []*voter) bool {
	key := keyIn(vs[0].group, "sign")
	return !slices.ContainsFunc(vs, func(v *voter) bool {
		addr := resolve(nameOf(ipOf(v.home)) + ":" + portOf(v.home))
		if addr == "" || !w.named {
			return false
		}
		for range 10 {
			c, r := login(addr, w.tls, "app", w.password("app"))
			if c != nil {
				r = c.call(2, "GET", key)
				c.close()
			}
			if word(r) != "MOVED" {
				return word(r) != ""
			}
			addr = movedTo(r)
		}
		return true
	})
}
