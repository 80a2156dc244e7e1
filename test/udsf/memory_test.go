//go:build full

package udsf

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/muster/client"
)

func liveMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

// It measures this process's heap, so it is not parallel.
func TestASearchThatWaitsForAGroupHoldsNoValue(t *testing.T) {
	const searches, perGroup = 8, 8
	g := stage(t, calmFleet(), client.Options{})
	var ids []string
	for id, inGroup := 0, [2]int{}; len(ids) < 2*perGroup; id++ {
		if group := g.fleet.GroupOf(g.key(fmt.Sprint("records/", id))); inGroup[group] < perGroup {
			g.must(201, fmt.Sprint("PUT records/", id), mixed(`{"tags":{"supi":["7"]}}`, "v="+strings.Repeat("x", 900_000*(1-group))))
			ids = append(ids, fmt.Sprintf(`"%d"`, id))
			inGroup[group]++
		}
	}
	for _, filter := range []string{`{"recordIdList":[` + strings.Join(ids, ",") + `]}`, compare("supi", "EQ", "7")} {
		var read atomic.Int64
		frozen, thaw := context.WithCancel(t.Context())
		g.watch(func(_ context.Context, c client.Command) func(client.Result) {
			if c.Name != "SESSION.DESCRIBE" || !strings.HasPrefix(c.Key, g.key("records/")) {
				return nil
			} else if g.fleet.GroupOf(c.Key) == 1 {
				<-frozen.Done()
			}
			return func(client.Result) { read.Add(1) }
		})
		before := liveMiB()
		var callers sync.WaitGroup
		for range searches {
			callers.Go(func() { _, _ = g.try(t.Context(), "GET records"+where(filter), nothing) })
		}
		await(t, "the 55 MiB of the healthy group are read and dropped", func() bool { return read.Load() >= searches*perGroup && liveMiB()-before < 25 })
		thaw()
		callers.Wait()
	}
}
