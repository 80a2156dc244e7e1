//go:build full

package client_test

import (
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// The sweeper once checked every alias again and again, on a new connection each time.
func TestTheSweeperRestsWhileEveryAliasIsInUse(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	groups := f.Boot()
	c := rigtest.Dial(t, client.Options{Addrs: []string{f.Config.Addr(0, 0)}})
	const aliases = 200
	var creating sync.WaitGroup
	for i := range aliases {
		creating.Go(func() {
			must(client.Bytes(c).Create(t.Context(), fmt.Sprint("ue:", i), "smf", nil, client.Alias(fmt.Sprint("ip:", i))))
		})
	}
	creating.Wait()
	count := regexp.MustCompile(`(?m)^muster_request_duration_seconds_count\{.*read.*\} (\d+)$`)
	reads := func() (sum int) {
		for _, voters := range groups {
			for _, p := range voters {
				n, _ := strconv.Atoi(string(count.FindSubmatch(must(f.Get(p.Addr(), "/metrics")))[1]))
				sum += n
			}
		}
		return sum
	}
	before := reads()
	f.Throughout(8*time.Second, "no alias is checked", func() error {
		if n := reads() - before; n >= aliases/4 {
			return fmt.Errorf("the leaders have answered %d reads", n)
		}
		return nil
	})
}
