package flow

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
)

// A DiskEstimator knows how long this process's disk has lately taken.
//
// Most of a roll call, a handoff or an election is spent waiting for another
// process's disk, and giving up costs everyone more reads and syncs. A timeout
// with a fixed ceiling would fail for ever on a disk that is slower than that.
// So these timeouts have none. They grow in three ways:
//
//   - with the time that a sync takes here, since voters often share a disk;
//   - with the time that the other process says its own disk takes;
//   - by doubling, each time that one has run out in full and was too short.
//
// A timeout that doubles is never much longer than the time already lost, so a
// process that has really died delays the group in proportion, and no more.
type DiskEstimator struct {
	// Sync and Scan are this process's latest sync, and its latest scan of the logs.
	Sync, Scan time.Duration
}

const (
	// syncsPerSubdirectory is how many syncs it takes to make a subdirectory.
	syncsPerSubdirectory = 5
	// Another process may need this many syncs and scans before it can answer.
	syncsPerStep, scansPerStep = 3 * syncsPerSubdirectory, 4
	// plausibleSync is the longest sync that is believed the first time. Beyond
	// it the estimate at most doubles with each sync, since a pause looks the same.
	plausibleSync = 2 * time.Second
	// years keeps sums of timeouts from overflowing.
	years time.Duration = 1 << 56
)

// Synced records the duration of a sync.
func (e *DiskEstimator) Synced(d time.Duration) { e.Sync = min(d, max(plausibleSync, 2*e.Sync)) }

// MadeSubdirectory records how long that took.
func (e *DiskEstimator) MadeSubdirectory(d time.Duration) { e.Synced(d / syncsPerSubdirectory) }

// DiskTime is what this process tells the others of its disk.
func (e *DiskEstimator) DiskTime() time.Duration { return e.Scan + e.WriteTime() }

// WriteTime is the part of DiskTime that it takes to make a subdirectory.
func (e *DiskEstimator) WriteTime() time.Duration { return syncsPerSubdirectory * e.Sync }

// Slack is what to add to a timeout that includes another process's syncs.
func (e *DiskEstimator) Slack() time.Duration { return syncsPerStep * e.Sync }

// Backoff is a pause between attempts. It doubles for each attempt after the
// first, and may have a limit because nothing fails when a pause is too short.
func (e *DiskEstimator) Backoff(d time.Duration, attempts, limit int) time.Duration {
	return Doubled(d, min(attempts-1, limit)) + e.Slack()
}

// DiskTimes is what other processes last reported of their disks. A pause can inflate a figure, so a
// leader keeps its own for one term, and a process without a leader keeps its own until it has one.
//
// A figure belongs to a boot key, so that a copy's quick disk cannot shorten the wait for a slow original.
// A process that makes a new key keeps its addresses, and its new figure then displaces the old one.
type DiskTimes [roster.Slots][]diskReport

type diskReport struct {
	roster.Process
	whole, write time.Duration
}

// reportsPerSlot bounds the figures that a slot's processes can have kept.
const reportsPerSlot = 8

// Heard records a process's DiskTime and WriteTime.
func (t *DiskTimes) Heard(p roster.Process, whole, write time.Duration) {
	others := slices.DeleteFunc(t[p.Slot], func(r diskReport) bool { return r.Addr == p.Addr && r.Bound == p.Bound })
	others = others[max(len(others)+1-reportsPerSlot, 0):]
	t[p.Slot] = append(others, diskReport{p, min(max(whole, 0), years), min(max(write, 0), years)})
}

func (t *DiskTimes) of(boot roster.BootKey) diskReport {
	for _, reports := range t {
		if i := slices.IndexFunc(reports, func(r diskReport) bool { return r.Boot == boot }); i >= 0 {
			return reports[i]
		}
	}
	return diskReport{}
}

// Slack is what to add to a timeout in which a process reads its directory.
func (t *DiskTimes) Slack(boot roster.BootKey) time.Duration { return scansPerStep * t.of(boot).whole }

// WriteSlack is what to add to a timeout in which a process makes a subdirectory.
func (t *DiskTimes) WriteSlack(boot roster.BootKey) time.Duration {
	return scansPerStep * t.of(boot).write
}

// GroupSlack is Slack for the slowest slot, this process included. It goes by each slot's
// latest figure, so that a slow process which has died delays no roll call.
func (t *DiskTimes) GroupSlack(own *DiskEstimator) time.Duration {
	slowest := own.DiskTime()
	for _, reports := range t {
		if len(reports) > 0 {
			slowest = max(slowest, reports[len(reports)-1].whole)
		}
	}
	return scansPerStep * slowest
}

// Doubled doubles d a number of times. It stops only to avoid overflow.
func Doubled(d time.Duration, times int) time.Duration {
	for ; times > 0 && d < years; times-- {
		d *= 2
	}
	return d
}

// A roundTripEstimator times one follower's answers, one at a time.
type roundTripEstimator struct {
	usual   time.Duration // a moving average of the time that it takes to store entries
	running bool
	since   time.Duration
	index   uint64 // the entry that is awaited; 0 if any answer will do
}

func (e *roundTripEstimator) sent(now time.Duration, m *pb.Message) {
	if !e.running {
		e.running, e.since = true, now
	}
	if count := len(m.GetEntries()); e.index == 0 && count > 0 {
		e.index = m.GetIndex() + uint64(count)
	}
}

// heard takes any message from the follower. No sample counts for more than limit.
func (e *roundTripEstimator) heard(now time.Duration, m *pb.Message, limit time.Duration) {
	if e.index != 0 {
		if m.GetType() != pb.MsgAppResp || m.GetIndex() < e.index {
			return
		}
		e.usual += (min(now-e.since, limit) - e.usual) / 8
	}
	e.running, e.index = false, 0
}

// expected estimates how long the next answer will take.
func (e *roundTripEstimator) expected(now time.Duration) time.Duration {
	if e.running {
		return max(e.usual, now-e.since)
	}
	return e.usual
}
