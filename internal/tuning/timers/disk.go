package timers

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
)

// A Disk knows how long this process's disk has lately taken.
//
// Most of a roll call, a handoff or an election is spent waiting for another
// process's disk, and giving up costs everyone more reads and syncs. A timeout
// with a fixed ceiling would fail for ever on a disk that is slower than that.
// So these timeouts have none. They grow in three ways:
//
//   - with the time that a sync takes here, since voters often share a disk;
//   - with the time that the other process says its own disk takes;
//   - by all the earlier timeouts that have run out in full, which doubles them each time.
//
// A timeout that has doubled must not outlast the fault that made it so. Whatever may have been lost is
// therefore repeated while it runs, and a process that a probe finds gone is not given the doubled part.
type Disk struct {
	// Sync and Scan are this process's latest sync, and its latest scan of the logs.
	Sync, Scan time.Duration
	// Load is how long it would take to load a large log, unless it has done so. Its scans pass over most of that.
	Load time.Duration
	// Reading is how long it took to read a large log in this outage, or else zero.
	Reading time.Duration
	// lastScan is how long that scan really took, if there has been one.
	lastScan *time.Duration
}

const (
	// syncsPerSubdirectory is how many syncs it takes to make a subdirectory.
	syncsPerSubdirectory = 5
	// Another process may need this many syncs and scans before it can answer.
	syncsPerStep, scansPerStep = 3 * syncsPerSubdirectory, 4
	// plausibleSync is the longest sync that is believed the first time. Beyond
	// it the estimate at most doubles with each sync, since a pause looks the same.
	plausibleSync = 2 * time.Second
	// plausibleScan is the same for a scan.
	plausibleScan = time.Second
	// years keeps sums of timeouts from overflowing.
	years time.Duration = 1 << 56
)

// synced records the duration of a sync.
func (d *Disk) synced(took time.Duration) { d.Sync = min(took, max(plausibleSync, 2*d.Sync)) }

// Scanned records the duration of a scan. A pause looks like a slow disk, so
// a long one is believed only if it is the first, or the one before it was long too.
func (d *Disk) Scanned(took time.Duration) {
	d.Scan = took
	if d.lastScan != nil {
		d.Scan = min(took, max(plausibleScan, 2**d.lastScan))
	}
	d.lastScan = &took
}

// MadeSubdirectory records how long that took.
func (d *Disk) MadeSubdirectory(took time.Duration) { d.synced(took / syncsPerSubdirectory) }

// DiskTime is what this process tells the others of its disk.
func (d *Disk) DiskTime() time.Duration { return max(d.Scan, d.Load) + d.WriteTime() }

// WriteTime is the part of DiskTime that it takes to make a subdirectory.
func (d *Disk) WriteTime() time.Duration { return syncsPerSubdirectory * d.Sync }

// slack is what to add to a timeout that includes another process's syncs.
func (d *Disk) slack() time.Duration { return syncsPerStep * d.Sync }

// backoff is a pause between attempts. It doubles for each attempt after the
// first, and may have a limit because nothing fails when a pause is too short.
func (d *Disk) backoff(base time.Duration, attempts, limit int) time.Duration {
	return doubled(base, min(attempts-1, limit)) + d.slack()
}

// diskTimes is what other processes last reported of their disks. A pause can inflate a figure, so a
// leader keeps its own for one term, and a process without a leader keeps its own until it has one.
//
// A figure belongs to a boot key, so that a copy's quick disk cannot shorten the wait for a slow original.
// A process that makes a new key keeps its addresses, and its new figure then displaces the old one.
type diskTimes [roster.MaxSlots][]diskFigure

type diskFigure struct {
	roster.Process
	whole, write time.Duration
	refused      bool // only an operator would choose the process. The latest such figure is its slot's first
}

// figuresPerSlot bounds the figures that a slot's processes can have kept.
const figuresPerSlot = 8

// heard records a process's DiskTime and WriteTime.
func (t *diskTimes) heard(p roster.Process, whole, write time.Duration) {
	others := slices.DeleteFunc(t[p.Slot], func(r diskFigure) bool { return r.Addr == p.Addr && r.Bound == p.Bound })
	others = others[max(len(others)+1-figuresPerSlot, 0):]
	t[p.Slot] = append(others, diskFigure{Process: p, whole: min(max(whole, 0), years), write: min(max(write, 0), years)})
}

func (t *diskTimes) of(boot roster.BootKey) diskFigure {
	for _, figures := range t {
		if i := slices.IndexFunc(figures, func(r diskFigure) bool { return r.Boot == boot }); i >= 0 {
			return figures[i]
		}
	}
	return diskFigure{}
}

// slack is what to add to a timeout in which a process reads its directory.
func (t *diskTimes) slack(boot roster.BootKey) time.Duration { return scansPerStep * t.of(boot).whole }

// writeSlack is what to add to a timeout in which a process makes a subdirectory.
func (t *diskTimes) writeSlack(boot roster.BootKey) time.Duration {
	return scansPerStep * t.of(boot).write
}

// refusedSlack is slack for the refused process of a slot that was heard last, if any.
func (t *diskTimes) refusedSlack(slot int) time.Duration {
	if figures := t[slot]; len(figures) > 0 && figures[0].refused {
		return scansPerStep * figures[0].whole
	}
	return 0
}

// groupSlack is slack for the slowest slot, this process included. It goes by each slot's
// latest figure, so that a slow process which has died delays no roll call.
func (t *diskTimes) groupSlack(own *Disk) time.Duration {
	slowest := own.DiskTime()
	for _, figures := range t {
		if len(figures) > 0 {
			slowest = max(slowest, figures[len(figures)-1].whole)
		}
	}
	return scansPerStep * slowest
}

// doubled doubles d a number of times. It stops only to avoid overflow.
func doubled(d time.Duration, times int) time.Duration {
	for ; times > 0 && d < years; times-- {
		d *= 2
	}
	return d
}
