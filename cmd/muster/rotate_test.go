//go:build full

package main_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// hosts is a fleet on five hosts, each of which has joined with a folder of its own.
type hosts struct {
	*rig.Fleet
	t    *testing.T
	dirs []string
	ups  []*daemon
}

func startHosts(t *testing.T) *hosts {
	h := &hosts{Fleet: rigtest.New(t, rig.Options{}), t: t}
	names := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6"}
	must(t, os.RemoveAll(h.Config.Dir))
	mustFail(t, h.Fleet, "--allow-crowding", "init", "--groups", "1", "--hosts", strings.Join(names[:4], ","))
	initOnHosts(t, h.Fleet, names, "--client-tls", "required", "--client-password", "required")
	for _, name := range names {
		h.join(name)
	}
	h.MustRun("form")
	return h
}

// join starts a host, in a folder that is named after it.
func (h *hosts) join(name string) *daemon {
	dir := filepath.Join(h.Root, name)
	up := startDaemon(h.t, h.Fleet, "up", "--dir", dir, "--join", h.Config.JoinPath(name))
	h.dirs, h.ups = append(h.dirs, dir), append(h.ups, up)
	return up
}

// withhold keeps some hosts from taking a bundle, until it is undone.
func withhold(t *testing.T, dirs ...string) (undo func()) {
	var locks []*os.File
	for _, dir := range dirs {
		lock, err := os.Open(filepath.Join(dir, "lock.bundle"))
		must(t, err)
		must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
		locks = append(locks, lock)
	}
	return func() {
		for _, lock := range locks {
			must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
			lock.Close()
		}
	}
}

// deliver gives the bundle of an operator's folder to some hosts alone.
func (h *hosts) deliver(from *fleet.Config, dirs ...string) {
	for _, dir := range dirs {
		_, err := fleet.Folder(dir).Take(h.t.Context(), from.WholeBundle(), "")
		must(h.t, err)
	}
}

// restart kills a voter, so that it and its peers must shake hands afresh.
func (h *hosts) restart(slot int) {
	must(h.t, syscall.Kill(awaitPID(h.t, h.Fleet, 0, slot), syscall.SIGKILL))
	h.MustRun("status", "--wait", h.Patience.String(), "--only", "voters,hash-slots,routes,placement,layout")
}

// clientOptions reads what an operator would give to a client now.
func (h *hosts) clientOptions() client.Options {
	trust := require.File(h.t, h.Config.TrustPath())
	passwords := require.File(h.t, h.Config.PasswordsPath())
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(trust)
	lines := strings.Fields(string(passwords))
	return client.Options{Addrs: h.Config.Voters[0], TLS: &tls.Config{RootCAs: roots}, Password: lines[len(lines)-1]}
}

// counter is a load that makes new connections for every write.
type counter struct {
	mu       sync.Mutex // held for each write
	options  client.Options
	count    int
	err      error
	patience time.Duration
}

// start keeps the load up until the test ends.
func (c *counter) start(t *testing.T) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			c.mu.Lock()
			if c.err == nil {
				c.err = c.increment(c.options)
			}
			c.mu.Unlock()
		}
	})
}

func (c *counter) increment(options client.Options) error {
	ctx, cancel := context.WithTimeout(context.Background(), c.patience)
	defer cancel()
	conn, err := client.Dial(ctx, options)
	if err != nil {
		return err
	}
	defer conn.Close()
	store := client.JSON[int](conn)
	s, err := store.Get(ctx, "counter")
	switch {
	case c.count == 0 && errors.Is(err, client.ErrNotFound):
		_, err = store.Create(ctx, "counter", "test", 1)
	case err == nil && s.Value != c.count:
		err = fmt.Errorf("read %d after %d writes", s.Value, c.count)
	case err == nil:
		_, err = store.Update(ctx, "counter", s.Fence, c.count+1)
	}
	c.count++
	return err
}

// use insists that the load is unharmed, and goes on with other credentials.
func (c *counter) use(t *testing.T, options client.Options) {
	t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	must(t, c.err)
	must(t, c.increment(c.options))
	c.options = options
}

func TestRotationUnderLoad(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	first := h.clientOptions()
	load := &counter{options: first, patience: h.Patience}
	load.start(t)

	steps := []func(context.Context) error{
		h.Config.RenewCertificates, h.Config.BeginAuthority, h.Config.SwitchAuthority, h.Config.FinishAuthority,
		h.Config.BeginPassword, h.Config.FinishPassword,
	}
	for i, line := range []string{"certificates", "authority begin", "authority switch", "authority finish", "password begin", "password finish"} {
		step, release := strings.Fields(line), withhold(t, h.dirs[2:]...)
		must(t, steps[i](t.Context()))
		h.deliver(h.Config, h.dirs[:2]...)
		mustFail(t, h.Fleet, "does not hold this folder's credentials", "rotate", step...)
		h.restart(i % fleet.Slots)
		release()
		wantText(t, h.MustRun("apply"), "5 of 5 hosts")
		wantText(t, h.MustRun("rotate", step...), "5 of 5 hosts") // a step can be repeated
		load.use(t, h.clientOptions())
	}
	load.use(t, h.clientOptions())

	oldTrust, oldPassword := h.clientOptions(), h.clientOptions()
	oldTrust.TLS, oldPassword.Password = first.TLS, first.Password
	for what, options := range map[string]client.Options{"authority": oldTrust, "password": oldPassword} {
		if conn, err := client.Dial(t.Context(), options); err == nil {
			conn.Close()
			t.Errorf("the old %s still works", what)
		}
	}
}

func TestAFolderWithNoKeysForRoutesIsMendedAsItsErrorSays(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	must(t, os.Remove(filepath.Join(f.Config.Dir, "routes.pub")))
	must(t, os.Remove(filepath.Join(f.Config.Dir, "credentials", "g0.key")))
	mustFail(t, f, "muster rotate routes", "serve", "--group", "0", "--slot", "0")
	f.MustRun("rotate", "routes")
	f.Boot()
}
