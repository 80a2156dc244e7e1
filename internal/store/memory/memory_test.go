package memory

import (
	"log/slog"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"example.com/muster/internal/store/offheap"
)

func TestABudgetFitsItsLimit(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ store, limit, wantStore, wantTotal int64 }{
		{128, math.MaxInt32, 128, 640},
		{128, 640, 128, 640},
		{2048, 256, 32, 256},
		{4, 200, 4, 200},
		{4, 1000, 4, 256},
		{2048, 64, 1, 64},
	} {
		if got := ForStore(c.store * mib).Within(c.limit * mib); got != (Budget{Total: c.wantTotal * mib, Store: c.wantStore * mib}) {
			t.Errorf("a store of %d MiB under %d MiB: got %d MiB in %d", c.store, c.limit, got.Store/mib, got.Total/mib)
		}
	}
}

func TestTheGovernorSeesMemoryOutsideTheHeap(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	t.Setenv("GOMEMLIMIT", "")
	const size = 256 << 20
	g := NewGovernor(Budget{Total: Private() + size}, slog.New(slog.DiscardHandler))
	region, err := offheap.Map(size)
	if err != nil {
		t.Fatal(err)
	}
	defer offheap.Unmap(region)
	for i := 0; i < size; i += 1024 {
		region[i] = 1
	}
	if g.Check(time.Second); !g.Short() || debug.SetMemoryLimit(-1) > size/4 {
		t.Errorf("with the budget spent, short is %v and the heap may have %d MiB", g.Short(), debug.SetMemoryLimit(-1)>>20)
	}
	offheap.Release(region)
	if g.Check(2 * time.Second); g.Short() || debug.SetMemoryLimit(-1) < size/2 {
		t.Errorf("with it given back, short is %v and the heap may have %d MiB", g.Short(), debug.SetMemoryLimit(-1)>>20)
	}
}

func TestNoWriteIsRefusedWhileThereIsSomethingToGiveUp(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const total = 100 << 30 // beside which this process's heap is nothing
	for percent, want := range map[int64][]bool{shortPercent + 2: {false, false, true}, refusePercent + 2: {true, true, true}} {
		g, left := NewGovernor(Budget{Total: total}, slog.New(slog.DiscardHandler)), 2
		g.resident = func() int64 { return g.share(percent) }
		g.Relieve = func() bool {
			left--
			return left >= 0
		}
		for i := range want {
			if g.Check(time.Duration(i) * time.Second); g.Short() != want[i] || left != 1-i {
				t.Errorf("at %d%%, after check %d, short is %v, and %d reliefs are left", percent, i, g.Short(), left)
			}
			for g.collecting.Load() {
				runtime.Gosched()
			}
		}
	}
}
