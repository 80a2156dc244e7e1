//go:build full

package test

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client/goredis"
)

// go-redis returns nil from Watch if its last attempt is redirected. With the documents' settings every attempt is the last.
func TestGoRedisReportsNoWatchAsDoneThatNeverRan(t *testing.T) {
	p := newGuardedFleet(t)
	ctx, key := t.Context(), p.key("counter")
	documented := redis.NewClusterClient(&redis.ClusterOptions{Addrs: p.Config.Voters[0], DialerRetries: 1, MaxRedirects: -1})
	shipped := goredis.New(p.client)
	defer documented.Close()
	defer shipped.Close()
	transact := func(c *redis.ClusterClient) error {
		ran := false
		err := c.Watch(ctx, func(tx *redis.Tx) error {
			_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Incr(ctx, key).Err() })
			ran = err == nil
			return err
		}, key)
		if err == nil && !ran {
			t.Fatal("Watch returned nil, though its transaction has not run")
		}
		return err
	}
	bothTransact := func() {
		p.Await("the documented client's transaction runs", func() error {
			err := transact(documented)
			if err != nil {
				documented.ReloadState(ctx)
			}
			return err
		})
		p.Await("the shipped client's transaction runs", func() error { return transact(shipped) })
	}
	bothTransact()
	p.MustRun("move", "--key", key, "--to", "1")
	bothTransact()
}
