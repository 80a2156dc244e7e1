package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"filippo.io/age"
)

// The secured fleet is a hosted one whose clients need TLS and a user's password, and of which half speak RESP3.
// Its backups are encrypted. It is upgraded, and more operators rotate passwords and keys, and split its bundle.

const auditUser = "audit"

// security is what the secured fleet's clients and operators need. It is zero in other fleets.
type security struct {
	tls                       *tls.Config
	password                  atomic.Value // a string
	backupFlags, restoreFlags []string
	built                     string // the binary of which the fleet runs a copy
}

// secure runs before any machine has joined.
func (f *fleet) secure() {
	f.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: f.config().Name + ".muster.internal"}
	authority, err := os.ReadFile(filepath.Join(f.Dir, "credentials", "ca.pem"))
	must(err)
	f.tls.RootCAs.AppendCertsFromPEM(authority)
	f.password.Store(f.offline(f.Dir, "user", "add", auditUser, "--role", "write"))
	web.Transport = &http.Transport{TLSClientConfig: f.tls}
	webPrefix = "https://monitor:" + f.offline(f.Dir, "user", "add", "monitor", "--role", "monitor") + "@"

	identity, err := age.GenerateHybridIdentity()
	must(err)
	keyFile := filepath.Join(f.Dir, "backup.key")
	must(os.WriteFile(keyFile, []byte(identity.String()), 0o600))
	f.backupFlags, f.restoreFlags = []string{"--recipient", identity.Recipient().String()}, []string{"--identity", keyFile}
}

// offline runs an operator's command where it reaches no host. It returns the last word, or "" after a failure.
func (f *fleet) offline(dir string, args ...string) string {
	cmd := exec.Command(f.Muster, append(args, "--dir", dir)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := cmd.CombinedOutput()
	f.groups[groups].note("offline, %v: %v\n%s", args, err, out)
	return lastWord(strings.Fields(string(out)), err)
}

func lastWord(words []string, err error) string {
	if err != nil || len(words) == 0 {
		return ""
	}
	return words[len(words)-1]
}

func (s *security) credentials(context.Context) (user, password string, err error) {
	return auditUser, s.password.Load().(string), nil
}

// logIn gives a link's new connection TLS and a user. It returns the reply to HELLO.
func (l *link) logIn(user, password string) reply {
	l.conn = tls.Client(l.conn, l.tls)
	l.in.Reset(l.conn)
	return l.greet(fmt.Sprintln("HELLO", 2+rand.N(2), "AUTH", user, password))
}

// operateSecurely upgrades the fleet amid faults, before hosts begin to go and could be a third one down. Then it adds
// the operators. Their commands may refuse while a host is down or the lock is taken, and the counts show how often.
func (f *fleet) operateSecurely(operators *crew) {
	faults := f.newCrew()
	faults.run(func(context.Context) { f.harmMachine(); f.harmMachine() })
	if f.install(); len(f.onReplacedBinary()) == 0 {
		must(errors.New("no voter can be seen to run the replaced binary"))
	}
	f.insist("upgrade", "--watch=1s")
	old := f.onReplacedBinary()
	f.judge(finishes, len(old) == 0 || f.abandoned.Err() != nil, "at %v, upgrade had succeeded, but these ran the old binary: %q", now(), old)
	f.insist("rotate", "routes")
	faults.stop()

	operators.repeat(5*time.Second, func() { f.rotatePassword() })
	operators.repeat(10*time.Second, func() { _, _ = f.try("rotate", rotatedKeys[rand.N(len(rotatedKeys))]) })
	third := f.copyFolder(filepath.Join(f.Dir, "disks", "third"), "operator", "bundle")
	operators.repeat(10*time.Second, func() { f.splitBundle(third) })
}

var rotatedKeys = []string{"routes", "hints", "certificates"}

// try runs a command once, and counts how it ended.
func (f *fleet) try(args ...string) ([]string, error) {
	words, err := f.groups[groups].command(patience, args...)
	f.add(f.Counts, fmt.Sprintf("operator: %s %s%s", args[0], args[1], map[bool]string{true: ", refused"}[err != nil]), 1)
	return words, err
}

// rotatePassword reports whether it finished a rotation.
func (f *fleet) rotatePassword() bool {
	words, err := f.try("user", "rotate", auditUser, "begin")
	if shown := slices.Index(words, "again:"); shown >= 0 {
		if err != nil { // the bundle has split, but the change is kept
			f.insist("apply")
		}
		time.Sleep(2 * time.Second)
		f.password.Store(words[shown+1])
		time.Sleep(2 * time.Second)
	}
	_, err = f.try("user", "rotate", auditUser, "finish")
	return err == nil
}

// rotateAll requires each rotation to succeed once the faults have ended, under load, since any may have been refused until then.
func (f *fleet) rotateAll() {
	for _, keys := range rotatedKeys {
		f.insist("rotate", keys)
	}
	rotated := f.groups[groups].await(f.rotatePassword)
	f.judge(finishes, rotated || f.abandoned.Err() != nil, "at %v, the password could not be rotated", now())
}

// install puts a new copy of the binary in the place of the one that runs.
func (f *fleet) install() {
	run("", "install", f.built, f.Muster+".new")
	must(os.Rename(f.Muster+".new", f.Muster))
}

// onReplacedBinary returns the command lines of the voters that still run the file which install replaced.
func (f *fleet) onReplacedBinary() (lines []string) {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range processes {
		if binary, _ := os.Readlink(dir + "/exe"); binary != f.Muster+" (deleted)" {
			continue
		}
		if line, _ := os.ReadFile(dir + "/cmdline"); strings.Contains(string(line), "\x00serve\x00") {
			lines = append(lines, string(line))
		}
	}
	return lines
}

// splitBundle removes a user in a folder that is cut off, while another is added in the usual one. Once the
// two changes have been merged, every voter must have both.
func (f *fleet) splitBundle(other string) {
	g, serial := f.groups[groups], serials.Add(1)
	gone, kept := fmt.Sprint("gone", serial), fmt.Sprint("kept", serial)
	gonePassword := lastWord(g.command(patience, "user", "add", gone, "--role", "read"))
	if _, err := g.command(patience, "pull", "--dir", other); err != nil || gonePassword == "" ||
		f.offline(other, "user", "remove", gone) == "" {
		return
	}
	keptPassword := lastWord(g.command(patience, "user", "add", kept, "--role", "read"))
	f.insist("apply", "--dir", other)
	answers := func(addr, user, password, want string) bool {
		l := &link{group: g, to: f.byAddr[addr], pinned: true}
		defer l.close()
		return l.open() && l.logIn(user, password).word() == want
	}
	inForce := g.await(func() bool {
		return !slices.ContainsFunc(f.addresses()[0], func(addr string) bool {
			return !answers(addr, gone, gonePassword, "WRONGPASS") || keptPassword != "" && !answers(addr, kept, keptPassword, "")
		})
	})
	f.judge(merged, inForce || f.abandoned.Err() != nil, "at %v, a voter still had %s, or lacked %s", now(), gone, kept)
}
