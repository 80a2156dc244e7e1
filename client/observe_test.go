//go:build full

package client_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestTheClientLinksNeitherGoRedisNorAnyOtherLargeModule(t *testing.T) {
	const modules = "{{with .Module}}{{.Path}}{{end}}"
	allowed := "example.com/muster golang.org/x/sync golang.org/x/sys github.com/zeebo/xxh3 github.com/klauspost/cpuid/v2"
	for module := range strings.FieldsSeq(string(must(exec.Command("go", "list", "-deps", "-f", modules, ".").Output()))) {
		if !strings.Contains(allowed, module) {
			t.Errorf("the client imports %s", module)
		}
	}
}

func TestAHookSeesEachCommandOnceWithItsCallersContext(t *testing.T) {
	type caller struct{}
	var seen []string
	o := patient
	o.Hook = func(ctx context.Context, c client.Command) func(client.Result) {
		return func(r client.Result) {
			seen = append(seen, fmt.Sprint(ctx.Value(caller{}), " ", c, r.Group, r.Attempts > 1, errors.Is(r.Err, client.ErrExists)))
			if r.Addr == "" || r.Duration <= 0 {
				t.Errorf("%v ended with %+v", c, r)
			}
		}
	}
	twice := &script{command: "session.create", mishaps: []mishap{lostReply, lostReply}}
	c := (&stage{script: twice}).connect(t, o)
	ctx, key := context.WithValue(t.Context(), caller{}, "me"), unique(inGroup1)
	must(client.Bytes(c).Create(ctx, key, "smf", nil))
	twice.mishaps = []mishap{lostReply}
	client.Bytes(c).Create(ctx, key, "smf", nil)
	want := fmt.Sprintf("[me {SESSION.CREATE %s} 1 true false me {SESSION.CREATE %[1]s} 1 true true]", key)
	if fmt.Sprint(seen) != want {
		t.Errorf("it saw %v", seen)
	}
}

func TestErrorsSayWhichAliasAndWhichWrite(t *testing.T) {
	ctx, store, key := t.Context(), scripted(t, &script{}), "{"+unique("typed")+"}"
	must(store.Create(ctx, key, "smf", nil, client.Alias(key)))
	_, err := store.Create(ctx, key+"rival", "smf", nil, client.Alias(key))
	if e, ok := errors.AsType[*client.AliasError](err); !ok || *e != (client.AliasError{Alias: key, Key: key}) {
		t.Errorf("a taken alias gave %v", err)
	}
	tx := store.Transaction()
	tx.Create(key+"new", "smf", nil)
	tx.Create(key, "smf", nil)
	_, err = tx.Commit(ctx)
	if e, ok := errors.AsType[*client.TransactionError](err); !ok || e.Write != 1 || e.Key != key {
		t.Errorf("a transaction gave %v", err)
	}
}

func TestAnAliasOfAnotherUsersSessionIsTaken(t *testing.T) {
	f := newStormy(t)
	must(client.Bytes(f.dial()).Create(t.Context(), "smf:1", "smf", nil, client.Alias("ip:1")))
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{f.Config.Addr(0, 0)}, TLS: must(f.Config.DialTLS()),
		Username: "upf", Password: f.password("add", "upf", "--role", "write", "--prefix", "upf:", "--prefix", "ip:"),
	})
	_, err := client.Bytes(c).Create(t.Context(), "upf:1", "upf", nil, client.Alias("ip:1"))
	if !errors.Is(err, client.ErrAliasTaken) {
		t.Errorf("got %v", err)
	}
}

func TestAPasswordIsRotatedUnderOneClient(t *testing.T) {
	f := newStormy(t)
	var password atomic.Value
	password.Store(f.password("add", "smf", "--role", "write"))
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{f.Config.Addr(0, 0)}, TLS: must(f.Config.DialTLS()),
		Credentials: func(context.Context) (string, string, error) { return "smf", password.Load().(string), nil },
	})
	f.trouble = func(*stormy) {
		password.Store(f.password("rotate", "smf", "begin"))
		f.MustRun("user", "rotate", "smf", "finish")
	}
	f.storm(func() error {
		_, err := client.Bytes(c).Create(t.Context(), unique("pdu"), "smf", nil)
		return err
	})
	if err := c.Ping(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestPingAndTheLogNameAGroupThatIsDown(t *testing.T) {
	f := newStormy(t)
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	c := must(client.Dial(t.Context(), client.Options{
		Addrs: []string{f.Config.Addr(0, 0)}, TLS: must(f.Config.DialTLS()), Password: must(f.Config.Password()),
		Logger: slog.New(slog.NewTextHandler(log, nil)),
	}))
	require.NoError(t, c.Ping(t.Context()))
	rig.Kill(f.voters[1]...)
	f.Await("both name group 1", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		err := c.Ping(ctx)
		if e, ok := errors.AsType[*client.GroupError](err); !ok || e.Group != 1 {
			return fmt.Errorf("Ping gave %v", err)
		}
		if text := string(must(os.ReadFile(log.Name()))); !strings.Contains(text, `serves no calls" group=1`) {
			return fmt.Errorf("the log is %q", text)
		}
		return nil
	})
	c.Close()
	if err := c.Ping(t.Context()); !errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrUnavailable) {
		t.Errorf("after Close: %v", err)
	}
}

func TestPingLeavesALossToBeReported(t *testing.T) {
	c := (&stage{script: &script{}}).connect(t, client.Options{})
	c.FindLoss(inGroup0)
	if err := c.Ping(t.Context()); err != nil {
		t.Error(err)
	}
	if _, err := client.Bytes(c).Get(t.Context(), inGroup0); !errors.Is(err, client.ErrLost) {
		t.Errorf("the next call got %v", err)
	}
}
