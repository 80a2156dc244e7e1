//go:build full

package main_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
)

// missRemoval has the host of slot 4 be down while a user is removed. It returns that host, and a function that tries the user's login there.
func missRemoval(s *site) (host string, logIn func() string) {
	addr := s.Config.Addr(0, 4)
	password := regexp.MustCompile(`MUSTER[A-Z2-7]{20}`).FindString(s.MustRun("user", "add", "leaver", "--role", "write"))
	logIn = func() (reply string) {
		trust, _ := s.Config.DialTLS()
		if conn, err := tls.Dial("tcp", addr, trust); err == nil {
			defer conn.Close()
			io.WriteString(conn, "AUTH leaver "+password+"\r\n")
			reply, _ = bufio.NewReader(conn).ReadString('\n')
		}
		return reply
	}
	s.Await("the host admits the user", func() error { return rig.Says(logIn(), "+OK") })
	host = fleet.HostOf(addr)
	s.ups[host].stop(syscall.SIGTERM)
	s.MustRun("user", "remove", "leaver")
	return host, logIn
}

func TestAHostThatWasDownNeverAdmitsARemovedUser(t *testing.T) {
	s := startSite(t, 1, 5)
	host, logIn := missRemoval(s)
	await := func(word string) {
		s.Await("the login gets "+word, func() error {
			reply := logIn()
			if strings.HasPrefix(reply, "+OK") {
				t.Fatal("the removed user has logged in")
			}
			return rig.Says(reply, word)
		})
	}
	var others []string
	for other, up := range s.ups {
		if other != host {
			up.stop(syscall.SIGTERM)
			others = append(others, other)
		}
	}
	// The host can take no bundle while this lock is held, just as if its disk were full.
	lock, err := os.OpenFile(filepath.Join(s.dir(host), "lock.bundle"), os.O_CREATE|os.O_RDWR, 0o600)
	must(t, err)
	defer lock.Close()
	must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	startDaemon(t, s.Fleet, "serve", "--dir", s.dir(host), "--group", "0", "--slot", "4")
	await("CLUSTERDOWN")
	trust, err := s.Config.DialTLS()
	must(t, err)
	web := http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	s.Await("the HTTP port tries no login either", func() error {
		reply, err := web.Get("https://leaver:any@" + fleet.HTTPAddr(s.Config.Addr(0, 4)) + "/metrics")
		if err != nil {
			return err
		}
		reply.Body.Close()
		return rig.Says(reply.Status, "503")
	})
	for _, other := range others {
		s.start(other)
	}
	await("WRONGPASS")
	if list, err := fleet.Folder(s.dir(host)).Users(); len(list.Users) == 0 {
		t.Errorf("the host has stored the change, so this shows too little: %v", err)
	}
}
