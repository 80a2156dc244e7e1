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

// Each search is held up at its last record. By then they have read 200 MB, which is more than their priority has room for.
func TestASearchHoldsNoRoomForWhatItHasDropped(t *testing.T) {
	const searches, records = 7, 33
	g := calmStage(t)
	for id := range records {
		g.must(201, fmt.Sprintf("PUT records/%02d", id), mixed(`{"tags":{"k":["big"]}}`, "v="+strings.Repeat("x", 900_000)))
	}
	frozen, thaw := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer thaw()
	settled := make(chan struct{}, 1000)
	g.watch(func(_ context.Context, c client.Command) func(client.Result) {
		if c.Name == "SESSION.DESCRIBE" && c.Key == g.key(fmt.Sprint("records/", records-1)) {
			settled <- struct{}{}
			<-frozen.Done()
		}
		return nil
	})
	for range searches {
		callers.Go(func() {
			got, err := g.once(t.Context(), "GET records"+where(compare("k", "EQ", "big"))+"&retrieve-records=ONLY_META", nothing)
			if got.status != 200 {
				t.Errorf("a search gets %d %.200s and %v", got.status, got, err)
			}
			settled <- struct{}{}
		})
		<-settled
	}
}
