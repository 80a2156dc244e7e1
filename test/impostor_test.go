//go:build full

package test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// An impostor has one voter's folder, and that voter's addresses. It repeats the status that the voter
// last gave, says that every parcel is installed, and notes what else it is sent.
type impostor struct {
	*rig.Fleet
	t      *testing.T
	groups [][]*rig.Process
	addr   string
	stolen *fleet.Credentials

	mu        sync.Mutex
	status    adminapi.Status
	posts     []string
	passwords []string
}

// newImpostor takes the place of the follower of group 1 that a backup asks first.
func newImpostor(t *testing.T) *impostor {
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{ClientTLS: "required", ClientPassword: "required"}})
	i := &impostor{Fleet: f, t: t, groups: f.Boot()}
	victim := i.groups[1][f.Config.Preference(1)[fleet.Slots-1]]
	status, err := i.wholeStatus(victim)
	must(t, err)
	i.status = status
	i.stolen, err = f.Config.Credentials(1, victim.Slot)
	must(t, err)
	i.addr = victim.Addr()
	rig.Kill(victim)

	listen := func(addr string) net.Listener {
		ln, err := tls.Listen("tcp", addr, i.stolen.ServerTLS())
		must(t, err)
		t.Cleanup(func() { ln.Close() })
		return ln
	}
	go http.Serve(listen(fleet.HTTPAddr(i.addr)), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		i.note(&i.passwords, password)
		if r.Method == http.MethodPost {
			i.note(&i.posts, r.URL.Path)
		}
		body, _ := io.ReadAll(r.Body)
		if batch, err := courier.ParseBatch(body, func(g int) ed25519.PublicKey { return i.stolen.Layout().GroupKeys[g] }); err == nil {
			w.Write(courier.Receipt{Stage: keyspace.Installed}.Encode(&batch.Move, i.stolen.GroupKey()))
		} else if r.URL.Path == adminapi.StatusPath {
			i.alter(func(s *adminapi.Status) { w.Write(binfmt.JSON(s)) })
		} else if r.URL.Path == adminapi.RestoreCheckPath {
			w.Write(binfmt.JSON(adminapi.RestoreCheck{StoreBytes: 1 << 40}))
		} else {
			http.NotFound(w, r)
		}
	}))
	go i.collectLogins(listen(i.addr))
	return i
}

func (i *impostor) wholeStatus(p *rig.Process) (s adminapi.Status, _ error) {
	caller := adminapi.NewCaller(i.Config, i.Config.Login, 0)
	defer caller.Close()
	response, err := caller.Do(i.t.Context(), http.MethodGet, p.Addr(), adminapi.StatusPath, nil)
	if err != nil {
		return s, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&s)
	return s, err
}

func (i *impostor) alter(change func(*adminapi.Status)) {
	i.mu.Lock()
	defer i.mu.Unlock()
	change(&i.status)
}

func (i *impostor) note(list *[]string, item string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	*list = append(*list, item)
}

func (i *impostor) take(list *[]string) (items []string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	items, *list = *list, nil
	return items
}

// collectLogins notes every word of the first command on each connection.
func (i *impostor) collectLogins(ln net.Listener) {
	for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
		go func() {
			defer conn.Close()
			lines, words := bufio.NewScanner(conn), 0
			if lines.Scan() {
				fmt.Sscanf(lines.Text(), "*%d", &words)
			}
			var all []string
			for ; words > 0 && lines.Scan() && lines.Scan(); words-- {
				all = append(all, lines.Text())
			}
			if len(all) > 0 {
				i.note(&i.passwords, strings.Join(all, " "))
			}
		}()
	}
}

// misdirect tells the fleet that all of group 1 is at the impostor's address. The route has the highest stamp,
// or that group's leader would overrule it after a few seconds.
func (i *impostor) misdirect() {
	l := i.stolen.Layout()
	layout := routes.Layout{GroupKeys: l.GroupKeys, GroupKey: l.GroupKey, Key: l.HintKey, FirstGroups: l.FirstGroups}
	for g := range l.Voters {
		layout.Defaults = append(layout.Defaults, routes.Route{Leader: l.Preference(g)[0], Members: [fleet.Slots]string(l.Voters[g])})
	}
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(i.t, err)
	gossip, err := routes.New(routes.Config{Layout: layout, Group: 1, Addr: "127.0.0.1:1", Operators: i.stolen.Operators}, conn)
	must(i.t, err)
	go gossip.Run(i.t.Context())
	a := i.addr
	gossip.Publish(routes.Route{Stamp: routes.Stamp{Era: math.MaxUint64, Term: math.MaxUint64}, Members: [fleet.Slots]string{a, a, a, a, a}})
	for _, p := range i.groups[0] {
		voter := i.redis(p.Addr())
		i.Await("group 0 is misled", func() error {
			return rig.Says(fmt.Sprint(voter.Get(i.t.Context(), keyOfGroup(1)).Err()), i.addr)
		})
	}
}

func (i *impostor) login() (*tls.Config, string) {
	trust, password, err := i.Config.ClientCredentials(fleet.DefaultHost)
	must(i.t, err)
	return trust, password
}

func (i *impostor) redis(addr string) *redis.Client {
	trust, password := i.login()
	c := redis.NewClient(&redis.Options{Addr: addr, TLSConfig: trust, Password: password, MaxRetries: -1})
	i.t.Cleanup(func() { c.Close() })
	return c
}

// keyOfGroup returns a key of one of two groups.
func keyOfGroup(group int) string {
	for n := 0; ; n++ {
		if key := fmt.Sprint("key", n); keyspace.Even(2).OwnerOfKey([]byte(key)) == group {
			return key
		}
	}
}

func TestAStolenCertificateIsNotAskedForABackup(t *testing.T) {
	t.Parallel()
	i := newImpostor(t)
	i.MustRun("backup", "--to", i.EmptyDir(), "--unencrypted")
	if posts := strings.Join(i.take(&i.posts), " "); strings.Contains(posts+" ", adminapi.BackupPath+" ") {
		t.Errorf("the impostor was sent %s", posts)
	}
}

// restoreUntil takes a backup, and tries to restore it until the command fails with some words. It calls between after each try.
func (i *impostor) restoreUntil(words string, between func(folder string)) {
	folder := i.EmptyDir()
	i.MustRun("backup", "--to", folder, "--unencrypted")
	i.Await("the restore fails", func() error {
		defer between(folder)
		plan, _ := i.Run("restore", "--from", folder)
		out, _ := i.Run("restore", append(strings.Fields(confirmFlag.FindString(plan)), "--from", folder, "--timeout", "3s")...)
		return rig.Says(out, words)
	})
}

func TestAStolenCertificateIsSentNoSessionsInARestore(t *testing.T) {
	t.Parallel()
	i := newImpostor(t)
	i.restoreUntil("no other voter of group 1 confirms", func(folder string) {
		b, err := backup.Open(folder)
		must(t, err)
		if plan, err := backups.PlanRestore(t.Context(), admin.NewClient(i.Config), b, i.Patience, rigtest.AtStage(func(string) {})); err == nil {
			i.alter(func(s *adminapi.Status) { // it says that it leads the emptied group
				s.Role, s.Era, s.Term, s.Restore = voter.Leader, 1<<60, 1<<60, session.Restoration{ID: plan.Name(1), Closed: true}
			})
		}
		if posts := strings.Join(i.take(&i.posts), " "); strings.Contains(posts, adminapi.RestoreLoadPath) {
			t.Fatalf("the impostor was sent %s", posts)
		}
	})
}

// The command orders a roll call above the highest term that it has seen, and the operator's signature is on that.
func TestAnImpostorsStatusCannotHaveARestoreUseUpTheTerms(t *testing.T) {
	t.Parallel()
	i := newImpostor(t)
	i.alter(func(s *adminapi.Status) { s.Term = 1<<63 - 1<<17 })
	i.restoreUntil("no honest voter has reported", func(string) {})
	i.AwaitReady(slices.DeleteFunc(i.groups[1], func(p *rig.Process) bool { return !p.Running() })...)
}

func TestATargetsStolenKeysCannotHaveAParcelDropped(t *testing.T) {
	t.Parallel()
	i := newImpostor(t)
	i.misdirect()
	move := exec.Command(i.Binary, "move", "--dir", i.Config.Dir, "--key", keyOfGroup(0), "--to", "1")
	move.Stderr = t.Output()
	rigtest.Spawn(t, move)
	i.Await("the source refuses the impostor, and keeps the parcel", func() error {
		if posts := strings.Join(i.take(&i.posts), " "); strings.Contains(posts, adminapi.ParcelPath) {
			t.Fatalf("the impostor was sent the parcel, and has said that it is installed")
		}
		status, err := i.wholeStatus(i.Leader(i.groups[0]...))
		if err != nil {
			return err
		}
		return rig.Says(fmt.Sprint(status.Moves), "no other voter of group 1 confirms")
	})
}

// opensGroupZero has a client try until the impostor gets a login, and reports whether group 0 accepts any word of that.
func (i *impostor) opensGroupZero(try func(context.Context)) bool {
	var sent []string
	i.take(&i.passwords)
	i.Await("the impostor is sent a login", func() error {
		ctx, cancel := context.WithTimeout(i.t.Context(), 500*time.Millisecond)
		defer cancel()
		try(ctx)
		sent = i.take(&i.passwords)
		if len(sent) == 0 {
			return errors.New("it has been sent none")
		}
		return nil
	})
	trust, _ := i.login()
	for _, word := range strings.Fields(strings.Join(sent, " ")) {
		thief := redis.NewClient(&redis.Options{Addr: i.groups[0][0].Addr(), TLSConfig: trust, Password: word, MaxRetries: -1})
		err := thief.Ping(i.t.Context()).Err()
		thief.Close()
		if err == nil {
			return true
		}
	}
	return false
}

func TestWhatOurOwnClientsSendToAnImpostorOpensNoOtherGroup(t *testing.T) {
	t.Parallel()
	i := newImpostor(t)
	if i.opensGroupZero(func(context.Context) { i.Run("status") }) {
		t.Error("`muster status` gave its password away")
	}

	i.misdirect()
	trust, password := i.login()
	own := rigtest.Dial(t, client.Options{Addrs: []string{i.groups[0][0].Addr()}, TLS: trust, Password: password})
	plain := goredis.New(own)
	defer plain.Close()
	i.Await("it can use group 0", func() error { return plain.Set(t.Context(), keyOfGroup(0), "1", 0).Err() })
	if i.opensGroupZero(func(ctx context.Context) { client.JSON[int](own).Get(ctx, keyOfGroup(1)) }) {
		t.Error("the Go client gave its password away")
	}
	own.Close()
	if i.opensGroupZero(func(ctx context.Context) { plain.Get(ctx, keyOfGroup(1)) }) {
		t.Error("package goredis gave its password away")
	}
	plain.Close()

	socket := filepath.Join(rigtest.Dir(t), "proxy")
	rigtest.Spawn(t, exec.Command(i.Binary, "proxy", "--dir", i.Config.Dir, "--listen", "unix:"+socket))
	program := redis.NewClient(&redis.Options{Network: "unix", Addr: socket, MaxRetries: -1, ContextTimeoutEnabled: true})
	defer program.Close()
	i.Await("the proxy can use group 0", func() error { return program.Get(t.Context(), keyOfGroup(0)).Err() })
	if i.opensGroupZero(func(ctx context.Context) { program.Get(ctx, keyOfGroup(1)) }) {
		t.Error("the proxy gave its password away")
	}
}

func TestAStockClientGivesAnImpostorItsPasswordButNothingOfItsCertificate(t *testing.T) {
	t.Parallel()
	i := newImpostor(t)
	file := filepath.Join(i.Root, "smf.pem")
	i.MustRun("user", "add", "smf", "--role", "write", "--certificate", file)
	pair, err := tls.LoadX509KeyPair(file, file)
	must(t, err)
	trust, _ := i.login()
	trust.Certificates = []tls.Certificate{pair}
	ping := func(ctx context.Context, addr string) error {
		c := redis.NewClient(&redis.Options{Addr: addr, TLSConfig: trust})
		defer c.Close()
		return c.Ping(ctx).Err()
	}
	i.Await("the certificate opens group 0", func() error { return ping(t.Context(), i.groups[0][0].Addr()) })
	if i.opensGroupZero(func(ctx context.Context) { ping(ctx, i.addr) }) { // where a redirect would take it
		t.Error("what a client with a certificate sent to the impostor opens group 0")
	}
	withPassword := i.redis(i.addr)
	if !i.opensGroupZero(func(ctx context.Context) { withPassword.Ping(ctx) }) {
		t.Error("the impostor did not collect a password that was sent to it")
	}
}
