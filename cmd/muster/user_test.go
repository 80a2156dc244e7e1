//go:build full

package main_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// user runs `muster user`, and returns its last line.
func (h *hosts) user(args ...string) string {
	h.t.Helper()
	out := h.MustRun("user", args...)
	wantText(h.t, out, "5 of 5 hosts")
	lines := strings.Split(strings.TrimSpace(out), "\n")
	return lines[len(lines)-1]
}

func (h *hosts) as(name, password string) client.Options {
	options := h.clientOptions()
	options.Username, options.Password = name, password
	return options
}

func (h *hosts) dial(options client.Options) *client.Client { return rigtest.Dial(h.t, options) }

func TestUsersChangeUnderLoadWhileVotersAreKilled(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	first := h.as("smf", h.user("add", "smf", "--role", "write", "--prefix", "count", "--prefix", "spare"))
	load := &counter{options: first, patience: h.Patience}
	load.start(t)

	// A connection that is never reopened.
	pinned := func(o client.Options) func() error {
		pool := redis.NewClient(&redis.Options{Addr: o.Addrs[4], TLSConfig: o.TLS, Username: o.Username, Password: o.Password, MaxRetries: -1})
		conn := pool.Conn()
		t.Cleanup(func() { pool.Close() })
		if name, err := conn.ACLWhoAmI(t.Context()).Result(); name != o.Username {
			t.Fatalf("logged in as %q: %v", name, err)
		}
		return func() error { return conn.Ping(t.Context()).Err() }
	}
	awaitClosed := func(ping func() error) {
		h.Await("the connection is closed", func() error {
			if ping() == nil {
				return errors.New("it is open")
			}
			return nil
		})
	}

	store := client.Bytes(h.dial(first))
	h.user("set", "smf", "--prefix", "count")
	if list := h.MustRun("user", "list"); !strings.Contains(list, "In force at 10 of 10") {
		t.Error(list)
	}
	h.restart(0)
	if _, err := store.Get(t.Context(), "spare"); !errors.Is(err, client.ErrNotPermitted) {
		t.Errorf("a prefix that was taken away gave %v", err)
	}

	old := pinned(first)
	second := h.as("smf", h.user("rotate", "smf", "begin"))
	h.restart(1)
	load.use(t, second)
	must(t, old())
	h.user("rotate", "smf", "finish")
	awaitClosed(old)
	h.restart(2)

	removed := pinned(second)
	load.use(t, h.as("smf2", h.user("add", "smf2", "--role", "write")))
	h.user("remove", "smf")
	awaitClosed(removed)
	h.restart(3)
	if _, err := client.Dial(t.Context(), second); err == nil || !strings.Contains(err.Error(), "WRONGPASS") {
		t.Errorf("a removed user got %v", err)
	}
	load.use(t, h.clientOptions())
}

func TestALimitedUserHasAllOfTheGoClientAndVotersNeedNoPassword(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*h.Patience)
	defer cancel()
	root := h.dial(h.clientOptions())
	smf := h.dial(h.as("smf", h.user("add", "smf", "--role", "write", "--prefix", "smf:", "--prefix", "ip:")))
	store := client.Bytes(smf)

	// More than a page of other users' events comes first.
	must(t, smf.Subscribe(ctx, "smf:billing"))
	rootStock := goredis.New(root)
	defer rootStock.Close()
	for first := 0; first < 2500; first += 100 {
		h.Await("the keys are set", func() error { // go-redis repeats no write, and waits for only a second
			_, err := rootStock.Pipelined(ctx, func(p redis.Pipeliner) error {
				for i := range 100 {
					p.Set(ctx, fmt.Sprint("amf:", first+i), "secret", time.Millisecond)
				}
				return nil
			})
			return err
		})
	}
	_, err := client.Bytes(root).Create(ctx, "amf:kept", "failed", nil)
	must(t, err)
	_, err = store.Create(ctx, "smf:1", "failed", nil, client.Alias("ip:1"))
	must(t, err)
	found, err := store.Lookup(ctx, "ip:1")
	must(t, err)
	smfStock := goredis.New(smf)
	defer smfStock.Close()
	h.Await("a scan is answered", func() error {
		keys, _, err := smfStock.Scan(ctx, 0, "", 1024).Result()
		if len(keys) > 1 {
			t.Fatalf("scanned %q: %v", keys, err)
		}
		return err
	})
	_, err = store.Touch(ctx, "smf:1", found.Fence, time.Millisecond)
	must(t, err)
	err = store.Consume(ctx, client.Consumer[[]byte]{Name: "smf:billing", Expired: func(_ context.Context, s client.Session[[]byte]) error {
		return errors.New("got " + s.Key)
	}})
	if err.Error() != "got smf:1" {
		t.Error(err)
	}
	h.Await("the sweeper releases the alias", func() error {
		if err := rootStock.Do(ctx, "ALIAS.GET", "ip:1").Err(); err != redis.Nil {
			return fmt.Errorf("it is reserved (%v)", err)
		}
		return nil
	})

	watcher := h.user("add", "watcher", "--role", "monitor")
	reader := h.user("add", "reader", "--role", "read")
	web := http.Client{Transport: &http.Transport{TLSClientConfig: h.clientOptions().TLS}}
	defer web.CloseIdleConnections()
	for _, c := range []struct {
		method, login, path string
		want                int
	}{
		{"GET", "watcher:" + watcher, "/metrics", http.StatusOK},
		{"GET", "watcher:" + watcher, "/v1/status", http.StatusOK},
		{"GET", "default:" + h.clientOptions().Password, "/metrics", http.StatusOK},
		{"GET", "prometheus:" + h.clientOptions().Password, "/metrics", http.StatusUnauthorized},
		{"GET", "watcher:" + reader, "/metrics", http.StatusUnauthorized},
		{"GET", "reader:" + reader, "/metrics", http.StatusForbidden},
		{"POST", "watcher:" + watcher, "/v1/order", http.StatusForbidden},
		{"POST", "watcher:" + watcher, "/v1/parcel", http.StatusForbidden},
	} {
		request, err := http.NewRequest(c.method, "https://"+c.login+"@"+fleet.HTTPAddr(h.Config.Addr(0, 0))+c.path, nil)
		must(t, err)
		response, err := web.Do(request)
		must(t, err)
		if response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("%s as %.8s: %s", c.path, c.login, response.Status)
		}
	}

	// Commands work on a host, and in an operator's folder that has no passwords.
	h.MustRun("status", "--dir", h.dirs[0], "--wait", h.Patience.String())
	must(t, os.Remove(h.Config.PasswordsPath()))
	h.MustRun("status", "--wait", h.Patience.String())
}

func TestARoleAloneNeverGivesAUserEveryKey(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.MustRun("user", "add", "smf", "--role", "write", "--prefix", "smf:")
	f.MustRun("user", "set", "smf", "--role", "read")
	f.MustRun("user", "set", "smf", "--role", "monitor")
	f.MustFail("--all-keys", "user", "set", "smf", "--role", "write")
	f.MustRun("user", "set", "smf", "--role", "write", "--prefix", "smf:")
}

func TestAUsersPriorityIsInItsFileOnlyIfItIsUnusual(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.MustFail("emergency, existing, new", "user", "add", "smf", "--role", "write", "--max-priority", "urgent")
	f.MustRun("user", "add", "smf", "--role", "write", "--max-priority", "emergency")
	expect := func(want int) {
		t.Helper()
		list, err := f.Config.Users()
		must(t, err)
		if got := strings.Count(string(list.Text()), "max_priority"); got != want {
			t.Errorf("the users are %s", list.Text())
		}
	}
	f.MustRun("user", "set", "smf", "--role", "read")
	expect(1)
	f.MustRun("user", "set", "smf", "--max-priority", "existing")
	expect(0)
}
