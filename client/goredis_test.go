//go:build full

package client_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestTheGoRedisClientOfAFleetMayWatch(t *testing.T) {
	t.Parallel()
	stock := goredis.New(rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}))
	defer stock.Close()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) { // the leader may change
		err := stock.Watch(t.Context(), func(*redis.Tx) error { return nil }, rand.Text())
		if err == nil {
			return
		} else if redis.HasErrorPrefix(err, "ioredis") || time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}
