//go:build full

package stock

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A watcher watches a key and reads it, in the way that its library documents. It pauses after each, and then writes the key in a transaction.
type watcher func(key, value string, pause func()) error

func openWatcher(t *testing.T, name, addr string) watcher {
	ctx := t.Context()
	switch name {
	case "go-redis":
		c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}})
		t.Cleanup(func() { c.Close() })
		return func(key, value string, pause func()) error {
			begun := false
			defer c.ReloadState(ctx)
			return c.Watch(ctx, func(tx *redis.Tx) error {
				if begun {
					return errors.New("it has begun again, with a new WATCH")
				}
				begun = true
				pause()
				if err := tx.Get(ctx, key).Err(); err != nil {
					return err
				}
				pause()
				_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, key, value, 0).Err() })
				return err
			}, key)
		}
	case "rueidis":
		c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, DisableCache: true})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		return func(key, value string, pause func()) error {
			return c.Dedicated(func(d rueidis.DedicatedClient) error {
				for _, step := range []rueidis.Completed{d.B().Watch().Key(key).Build(), d.B().Get().Key(key).Build()} {
					if err := d.Do(ctx, step).Error(); err != nil {
						return err
					}
					pause()
				}
				return d.DoMulti(ctx, d.B().Multi().Build(), d.B().Set().Key(key).Value(value).Build(), d.B().Exec().Build())[2].Error()
			})
		}
	}
	l := open(t, name, addr)
	return func(key, value string, pause func()) error {
		_, _ = l.do("get", "another") // the program's other work, which may reload its map
		for _, step := range []string{"hold", "read"} {
			if _, err := l.do(step, key); err != nil {
				return err
			}
			pause()
			_, _ = l.do("get", "another")
		}
		_, err := l.do("commit", key, value)
		return err
	}
}

// Another client writes the key before each transaction, so none may run, wherever the failover comes.
func TestNoLibraryLosesAnUpdateUnderItsWatch(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters, addr := f.Boot()[0], f.Config.Addr(0, 0)
	other, watchers := open(t, "go-redis", addr), map[string]watcher{}
	do := func(words ...string) (result string) {
		f.Await(fmt.Sprint(words), func() (err error) {
			result, err = other.do(words...)
			return err
		})
		return result
	}
	for name, refused := range map[string]bool{"go-redis": false, "rueidis": false, "node-redis": false, "phpredis": false, "redis-py": true} {
		w := openWatcher(t, name, addr)
		do("set", name, "first")
		f.Await(name+" commits, or is refused", func() error {
			err := w(name, "second", func() {})
			if refused && err == nil {
				t.Fatalf("%s may watch", name)
			} else if refused && strings.Contains(err.Error(), "IFVERSION") {
				return nil
			}
			return err
		})
		if !refused {
			watchers[name] = w
		}
	}
	restart := func() {
		leader := f.Leader(voters...)
		voters[leader.Slot] = leader.Restart()
	}
	for fault, cause := range map[string]func(){"deposed": func() { depose(f, voters) }, "restarted": restart} {
		for faultAt := range 2 {
			f.AwaitReady(voters...)
			var attempts []*attempt
			for name, w := range watchers {
				do("set", name, "read")
				f.Await(name+" watches", func() error {
					a := begin(w, name)
					if a.paused {
						attempts = append(attempts, a)
					}
					return a.err
				})
			}
			for step := range 2 {
				if step == faultAt {
					cause()
					f.Leader(voters...)
				}
				for _, a := range attempts {
					if step == 1 {
						do("set", a.key, "newer")
					}
					a.goOn()
				}
			}
			for _, a := range attempts {
				if got := do("get", a.key); got != "newer" {
					t.Errorf("with the leader %s in pause %d, %s left %q", fault, faultAt, a.key, got)
				}
			}
		}
	}
}

// An attempt is one call of a watcher, which the test takes from pause to pause.
type attempt struct {
	key     string
	paused  bool
	err     error
	resumed chan struct{}
	stopped chan bool
}

func begin(w watcher, key string) *attempt {
	a := &attempt{key: key, resumed: make(chan struct{}), stopped: make(chan bool)}
	go func() {
		a.err = w(key, "stale", func() {
			a.stopped <- true
			<-a.resumed
		})
		close(a.stopped)
	}()
	a.paused = <-a.stopped
	return a
}

func (a *attempt) goOn() {
	if a.paused {
		a.resumed <- struct{}{}
		a.paused = <-a.stopped
	}
}
