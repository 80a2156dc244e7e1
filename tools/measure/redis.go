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
