//go:build full

package witnesses

import (
	"fmt"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

func TestACommandOnManyLargeValuesTakesLittleMemory(t *testing.T) {
	f := boot(t, 1)
	keys := slices.Repeat([]string{"k"}, 1000)
	f.WithLeader(f.groups[0], func(leader *rig.Process) error {
		c := redis.NewClient(&redis.Options{Addr: leader.Addr(), ReadTimeout: f.Patience})
		defer c.Close()
		if err := c.Set(t.Context(), "k", make([]byte, session.MaxValue), 0).Err(); err != nil {
			return err
		}
		if n, err := c.Exists(t.Context(), keys...).Result(); int(n) != len(keys) {
			return fmt.Errorf("EXISTS found %d: %w", n, err)
		}
		return rig.Says(fmt.Sprint(c.MGet(t.Context(), keys...).Err()), string(resp.ReplyTooBig))
	})
	for _, p := range f.groups[0] {
		if peak := p.MemoryKiB("VmHWM"); peak > 512<<10 {
			t.Errorf("%v has held %d KiB", p, peak)
		}
	}
}
