package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/roster"
)

// Most of a roll call, a handoff or an election is spent waiting for another
// process's disk, and giving up costs everyone more reads and syncs. A timeout
// with a fixed ceiling would fail for ever on a disk that is slower than that.
// So these waits have none. They grow in three ways:
//
//   - with the time that a sync takes here, since voters often share a disk;
//   - with the time that the other process says its own disk takes;
//   - by doubling, each time that one has run out in full and was too short.
//
// A wait that doubles is never much longer than the time already lost, so a
// process that has really died delays the group in proportion, and no more.

const (
	// syncsPerBegin is how many syncs it takes to make a subdirectory.
	syncsPerBegin = 5
	// syncsPerStep is how many another process may have to get through before it answers.
	syncsPerStep = 3 * syncsPerBegin
	// plausibleSync is the longest sync that is believed the first time. Beyond
	// it the estimate at most doubles with each sync, since a pause looks the same.
	plausibleSync = 2 * time.Second
	// looksPerStep is how many times another process may read its directory before it answers.
	looksPerStep = 4
	// years keeps sums of waits from overflowing.
	years time.Duration = 1 << 56
)

// A gauge knows how long this process's disk has lately taken.
type gauge struct {
	sync time.Duration
	// look is the time to read the directory through.
	look time.Duration
}

func (g *gauge) took(d time.Duration) { g.sync = min(d, max(plausibleSync, 2*g.sync)) }

// diskTime is what this process tells the others of its disk. See Claim.DiskTime.
func (g *gauge) diskTime() time.Duration { return g.look + syncsPerBegin*g.sync }

// block runs a call that waits for the disk, and returns how long it took. It
// brings v.now up to date, or a wait that began next would be over already.
func (v *Voter) block(call func()) time.Duration {
	began := v.cfg.Clock()
	call()
	v.now = v.cfg.Clock()
	return v.now - began
}

// diskTimes is what each slot's process has last said of its disk. A pause can
// inflate a figure, so a leader keeps its own for one term, and a process that
// has no leader keeps its own until it has one.
type diskTimes [roster.Slots]time.Duration

func (t *diskTimes) hear(slot int, d time.Duration) { t[slot] = min(max(d, 0), years) }

// slotSlack is what a leader or a founder adds to a wait for a slot's process to read its directory.
func (n *node) slotSlack(slot int) time.Duration {
	if n.lead != nil {
		return looksPerStep * n.lead.diskTimes[slot]
	}
	return looksPerStep * n.caller.diskTimes[slot]
}

// groupSlack is what a process without a leader adds to a wait for all five slots.
func (v *Voter) groupSlack() time.Duration {
	return looksPerStep * max(slices.Max(v.caller.diskTimes[:]), v.gauge.diskTime())
}

// slack is what to add to a wait for another process's disk.
func (v *Voter) slack() time.Duration { return syncsPerStep * v.gauge.sync }

// doubled doubles d a number of times. It stops only to avoid overflow.
func doubled(d time.Duration, times int) time.Duration {
	for ; times > 0 && d < years; times-- {
		d *= 2
	}
	return d
}

// backOff is a pause between attempts. It doubles for each attempt after the
// first, and may have a limit because nothing fails when a pause is too short.
func (v *Voter) backOff(d time.Duration, attempts, limit int) time.Duration {
	return doubled(d, min(attempts-1, limit)) + v.slack()
}
