package rigtest

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
)

const (
	// probePause is the time between two syncs of the probe.
	probePause = 20 * time.Millisecond
	// shortestStall is far longer than a pause and a sync take on a machine that is merely busy.
	shortestStall = 200 * time.Millisecond
)

// Stalls records when this machine's cores or its disk stood still. It asks no voter, so
// a voter that is slow by its own fault is not excused by it.
type Stalls struct {
	mu     sync.Mutex
	ended  []span
	synced time.Time // when the probe last did
}

type span struct{ from, to time.Time }

// WatchStalls syncs a file of its own again and again, on the fleets' disk, until the test ends.
func WatchStalls(t testing.TB) *Stalls {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	require.NoError(t, err)
	s := &Stalls{synced: time.Now()}
	var probe sync.WaitGroup
	t.Cleanup(probe.Wait)
	probe.Go(func() {
		defer file.Close()
		for ; t.Context().Err() == nil; time.Sleep(probePause) {
			_, _ = file.WriteAt([]byte{0}, 0) // only the time matters
			_ = file.Sync()
			s.noteSync(time.Now())
		}
	})
	return s
}

func (s *Stalls) noteSync(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.synced) >= shortestStall {
		s.ended = append(s.ended, span{s.synced, now})
	}
	s.synced = now
}

// Since returns for how much of the time since then the machine has been stalled. That includes a stall that has yet to end.
func (s *Stalls) Since(then time.Time) (total time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, stall := range append(s.ended, span{s.synced, time.Now()}) {
		if length := stall.to.Sub(stall.from); length >= shortestStall {
			total += max(0, min(length, stall.to.Sub(then)))
		}
	}
	return total
}
