//go:build full

package programs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestPipelinesTransactionsAndListingsAreRightThroughFaults(t *testing.T) {
	losesNothing(t, func(s *site) program { return plainClient{s, s.database()} })
}

// plainClient is go-redis, used as for one server.
type plainClient struct {
	*site
	store *redis.Client
}

func (plainClient) start() *daemon { return &daemon{kill: func() {}} }

const pipelined = 5

func (c plainClient) serve(b batch) error {
	ctx := c.Context()
	if err := b.each(func(subscriber int) error {
		var counts []*redis.IntCmd
		count := func(p redis.Pipeliner) error {
			for range pipelined {
				counts = append(counts, p.Incr(ctx, imsi(subscriber)))
			}
			return nil
		}
		_, err := c.store.Pipelined(ctx, count)
		_, errOfExec := c.store.TxPipelined(ctx, count)
		for i, got := range counts {
			if got.Val() != int64(i+1) {
				return fmt.Errorf("the counts are %v", counts)
			}
		}
		return errors.Join(err, errOfExec)
	}); err != nil {
		return err
	}

	want := batch{0, b.first + b.count}.imsis()
	listed, err := c.store.Keys(ctx, "*").Result()
	size, errOfSize := c.store.DBSize(ctx).Result()
	scanned, errOfScan := c.scan()
	slices.Sort(listed)
	slices.Sort(scanned)
	scanned = slices.Compact(scanned)
	if !slices.Equal(listed, want) || !slices.Equal(scanned, want) || size != int64(len(want)) {
		return fmt.Errorf("of %d keys, KEYS has %d, SCAN %d and DBSIZE %d: %v",
			len(want), len(listed), len(scanned), size, errors.Join(err, errOfSize, errOfScan))
	}
	return nil
}

func (c plainClient) scan() (keys []string, err error) {
	for cursor, more := uint64(0), true; more && err == nil; more = cursor != 0 {
		var page []string
		page, cursor, err = c.store.Scan(c.Context(), cursor, "001*", 200).Result()
		keys = append(keys, page...)
	}
	return keys, err
}

func (c plainClient) verify(b batch) error {
	counts, err := c.store.MGet(c.Context(), b.imsis()...).Result()
	deleted, errOfDel := c.store.Del(c.Context(), b.imsis()...).Result()
	if !slices.Equal(counts, slices.Repeat([]any{fmt.Sprint(2 * pipelined)}, b.count)) || deleted != int64(b.count) {
		return fmt.Errorf("the counts are %v, and %d were deleted: %v", counts, deleted, errors.Join(err, errOfDel))
	}
	return nil
}

func TestAProxyThatIsStoppedHasAnsweredEveryWriteThatItApplied(t *testing.T) {
	t.Parallel()
	s, f := newSite(t), rigtest.New(t, rig.Options{})
	f.Boot()
	proxy := s.startStore(s.proxyCommand(f)...)
	store := s.connect(redis.Options{PoolSize: atOnce})
	var answered atomic.Int64
	_ = batch{0, atOnce}.each(func(int) error {
		for store.Incr(t.Context(), "count").Err() == nil {
			if answered.Add(1) == 200 {
				_ = syscall.Kill(proxy.pid, syscall.SIGTERM)
			}
		}
		return nil
	})
	if answered.Load() < 200 {
		t.Fatalf("a write failed after only %d", answered.Load())
	}
	must(t, proxy.wait())
	s.startStore(s.proxyCommand(f)...)
	if count, err := s.connect(redis.Options{}).Get(t.Context(), "count").Int64(); count != answered.Load() {
		t.Errorf("%d writes were answered, and the count is %d: %v", answered.Load(), count, err)
	}
}

var secure = fleet.Settings{ClientTLS: "required", ClientPassword: "required"}

func TestAProxyLendsItsUsersRightsOnlyBehindAPasswordOrAPrivateSocket(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: secure})
	f.Boot()
	must(t, s.run(f.Binary, "status", "--dir", f.Config.Dir, "--wait", patience.String()))
	must(t, s.run("sh", "-c", `"$0" user --dir "$1" add sip --role write --prefix sip: >user && echo local >own`,
		f.Binary, f.Config.Dir))
	withoutFolder := []string{
		f.Binary, "proxy", "--addr", f.Config.Addr(0, 0), "--authority", f.Config.TrustPath(),
		"--user", "sip", "--user-password-file", "user", "--db", "0=sip:", "--db", "1=other:",
	}
	for _, open := range [][]string{s.proxyCommand(f), append(withoutFolder, "--listen", s.storeAddr())} {
		if err := s.run(open...); err == nil || !strings.Contains(err.Error(), "give --password-file") {
			t.Fatalf("with no password of its own: %v", err)
		}
	}

	ctx := context.Background()
	s.startStore(append(withoutFolder, "--listen", s.storeAddr(), "--password-file", "own")...)
	if err := s.connect(redis.Options{}).Get(ctx, "key").Err(); !redis.HasErrorPrefix(err, "NOAUTH") {
		t.Errorf("with no password, GET gets %v", err)
	}
	trespasser := s.connect(redis.Options{Password: "local", DB: 1})
	if err := trespasser.Get(ctx, "key").Err(); !redis.HasErrorPrefix(err, "NOPERM") {
		t.Errorf("beyond the user's prefixes, GET gets %v", err)
	}
	store := s.connect(redis.Options{Password: "local"})
	must(t, store.Set(ctx, "key", "value", 0).Err())
	if size, err := store.DBSize(ctx).Result(); size != 1 {
		t.Errorf("DBSIZE is %d: %v", size, err)
	}

	t.Log("the user's password is rotated under the running proxy")
	must(t, s.run("sh", "-c", `"$0" user --dir "$1" rotate sip begin >new && mv new user`, f.Binary, f.Config.Dir))
	s.await("the old password's end", func() error {
		return s.run(f.Binary, "user", "--dir", f.Config.Dir, "rotate", "sip", "finish")
	})
	must(t, store.Set(ctx, "key", "rotated", 0).Err())

	socket := filepath.Join(s.Dir, "socket")
	s.spawn(f.Binary, "proxy", "--dir", f.Config.Dir, "--listen", "unix:"+socket)
	s.await("the socket", func() error { _, err := os.Stat(socket); return err })
	owner := s.connect(redis.Options{Network: "unix", Addr: socket})
	s.await("the key", func() error { return owner.Get(ctx, "sip:key").Err() })
}
