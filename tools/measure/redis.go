package main

import (
	"bytes"
	"os/exec"
	"path/filepath"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
)

// redis takes a stock client to the fleet, first directly and then through the proxy, whose CPU is not counted.
func (t *tour) redis(options client.Options) {
	cluster := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: options.Addrs, TLSConfig: t.client.Options().TLS, Password: options.Password, PoolSize: t.Callers,
	})
	defer cluster.Close()
	t.setAndGet("go-redis", cluster)

	socket := filepath.Join(t.Root, "proxy.sock")
	proxy := exec.Command(t.Binary, "proxy", "--dir", t.Config.Dir, "--listen", "unix:"+socket, "--no-password")
	t.Must(rig.Spawn(proxy))
	defer proxy.Process.Kill()
	single := redis.NewClient(&redis.Options{Network: "unix", Addr: socket, PoolSize: t.Callers})
	defer single.Close()
	t.Await("the proxy answers", func() error { return single.Ping(t.Ctx).Err() })
	t.setAndGet("proxy", single)
	t.procedures(single)
}

// procedures are those of a function that has only a plain Redis library: first from one caller, and then from all.
func (t *tour) procedures(proxy *redis.Client) {
	do := func(words ...any) ([]any, error) { return proxy.Do(t.Ctx, words...).Slice() }
	t.Must(proxy.Do(t.Ctx, "POOL.CREATE", "teids", 1, 1<<30).Err())
	all := t.Callers
	for _, run := range []struct {
		name           string
		callers, calls int
	}{{"lone", 1, 300}, {"proxy", all, t.Sessions / 2}} {
		t.Callers = run.callers
		keys, aliases := make([]any, run.calls), make([]any, run.calls)
		t.time(run.name+" take, create", run.calls, 1, func(i int) error {
			key := run.name + ":taken:" + digits(i)
			taken, err := do("POOL.TAKE", "teids", key)
			if err == nil {
				_, err = do("SESSION.CREATE", key, "smf", t.value(i, 4), "ALIAS", taken[1], taken[2])
			}
			return err
		})
		t.time(run.name+" ready, create", run.calls, 1, func(i int) error {
			taken, err := do("POOL.READY", "teids", "ready:")
			if err == nil {
				aliases[i], keys[i] = taken[1], taken[3]
				_, err = do("SESSION.CREATE", keys[i], "smf", t.value(i, 4), "ALIAS", aliases[i], taken[2])
			}
			return err
		})
		t.time(run.name+" find, modify", run.calls, 1, func(i int) error {
			found, err := do("SESSION.LOOKUP", aliases[i])
			if err != nil {
				return err
			}
			_, err = do("SESSION.UPDATE", found[0], found[4], t.value(i, 5), "IFVERSION", found[2])
			return same(found[0] == keys[i] && found[1] == string(t.value(i, 4)), true, err)
		})
	}
}

func (t *tour) setAndGet(name string, r redis.Cmdable) {
	t.time(name+" SET", t.Sessions, 1, func(i int) error { return r.Set(t.Ctx, name+tourKey(i), t.value(i, 3), 0).Err() })
	check := func(i int, get *redis.StringCmd) error {
		value, err := get.Bytes()
		return same(bytes.Equal(value, t.value(i, 3)), true, err)
	}
	t.time(name+" GET", t.Sessions, 1, func(int) error {
		i := t.popular()
		return check(i, r.Get(t.Ctx, name+tourKey(i)))
	})
	t.time(name+" 100 SETs", min(t.Sessions/100, 100), 100, func(n int) error {
		pipe := r.Pipeline()
		for i := 100 * n; i < 100*(n+1); i++ {
			pipe.Set(t.Ctx, name+tourKey(i), t.value(i, 3), 0)
		}
		_, err := pipe.Exec(t.Ctx)
		return err
	})
	t.time(name+" 100 GETs", min(t.Sessions/100, 100), 100, func(n int) error {
		pipe, gets := r.Pipeline(), make([]*redis.StringCmd, 100)
		for i := range gets {
			gets[i] = pipe.Get(t.Ctx, name+tourKey(100*n+i))
		}
		_, err := pipe.Exec(t.Ctx)
		for i := 0; i < len(gets) && err == nil; i++ {
			err = check(100*n+i, gets[i])
		}
		return err
	})
}
