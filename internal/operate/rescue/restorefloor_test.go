package rescue

import (
	"testing"
	"time"
)

func TestTwoRestoresOfABackupThatIsAheadOfTheClockShareNoFence(t *testing.T) {
	const writes = 1_000_000
	now := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	clock := func(later time.Duration) uint64 { return uint64(now.Add(later).UnixMicro()) }

	// The disks are empty, so each founding has only its clock.
	backedUp := clock(time.Hour)
	first, second := floorAbove(backedUp, clock(0), now), floorAbove(backedUp, clock(time.Minute), now.Add(time.Minute))
	if min(first, second) < backedUp+writes || max(first, second) < min(first, second)+writes {
		t.Errorf("a backup's counter is %d, and its restores begin at %d and %d", backedUp, first, second)
	}

	// A leap would put the counter ahead of the clocks, where a later loss of all disks could not outnumber it.
	if kept, floor := clock(2*time.Second), floorAbove(clock(time.Second), clock(2*time.Second), now); floor != kept+1 {
		t.Errorf("voters whose clocks are a little ahead have the counter %d, and get the floor %d", kept, floor)
	}
}
