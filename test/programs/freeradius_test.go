//go:build full

package programs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig/rigtest"
)

func TestFreeRADIUSKeepsEveryAccountingRecordOnce(t *testing.T) { losesNothing(t, newFreeRADIUS) }

// freeRADIUS pushes each accounting record on its subscriber's list, with the module rediswho.
type freeRADIUS struct {
	*site
	store *redis.Client
}

func newFreeRADIUS(s *site) program {
	rigtest.Need(s, "freeradius", "freeradius")
	rigtest.Need(s, "radclient", "freeradius-utils")
	if _, err := os.Stat("/usr/lib/freeradius/rlm_rediswho.so"); err != nil {
		rigtest.Skip(s, fmt.Errorf("%w: install freeradius-redis", err))
	}
	s.install("radiusd.conf")
	return &freeRADIUS{s, s.database()}
}

func (r *freeRADIUS) start() *daemon {
	d := r.spawn("freeradius", "-f", "-l", "stdout", "-d", r.Dir)
	r.await("FreeRADIUS", func() error { return r.account(batch{-1, 1}, "Start", time.Second) })
	return d
}

func addressOf(subscriber int) string {
	return fmt.Sprintf("10.45.%d.%d", uint8(subscriber>>8), uint8(subscriber))
}

// account sends one request for each subscriber, and never sends one twice.
// Without a source address, radclient would take its port on every address, and rtpengine may need that one to restore a call.
func (r *freeRADIUS) account(b batch, status string, timeout time.Duration) error {
	var requests strings.Builder
	for n := b.first; n < b.first+b.count; n++ {
		fmt.Fprintf(&requests,
			"User-Name = %q\nAcct-Status-Type = %s\nAcct-Session-Id = \"s%d\"\nFramed-IP-Address = %s\nPacket-Src-IP-Address = 127.0.0.1\n\n",
			imsi(n), status, n, addressOf(n))
	}
	if err := os.WriteFile(filepath.Join(r.Dir, "requests"), []byte(requests.String()), 0o600); err != nil {
		return err
	}
	return r.run("radclient", "-d", r.Dir, "-f", "requests", "-p", strconv.Itoa(atOnce), "-r", "1",
		"-t", fmt.Sprint(timeout.Seconds()), r.IP+":1813", "acct", "secret")
}

func (r *freeRADIUS) serve(b batch) error {
	if err := r.account(b, "Start", patience); err != nil {
		return err
	}
	return r.account(b, "Interim-Update", patience)
}

func (r *freeRADIUS) verify(b batch) error {
	if err := r.account(b, "Stop", patience); err != nil {
		return err
	}
	return b.each(func(n int) error {
		rest := fmt.Sprintf(",s%d,%s", n, addressOf(n))
		records, err := r.store.LRange(r.Context(), imsi(n), 0, -1).Result()
		if !slices.Equal(records, []string{"Stop" + rest, "Interim-Update" + rest, "Start" + rest}) {
			return fmt.Errorf("subscriber %d has the records %q: %v", n, records, err)
		}
		if ttl, err := r.store.TTL(r.Context(), imsi(n)).Result(); ttl <= 0 {
			return fmt.Errorf("the records of subscriber %d have the TTL %v: %v", n, ttl, err)
		}
		return nil
	})
}
