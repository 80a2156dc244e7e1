package session

import (
	"container/heap"
	"slices"
	"time"
)

// deadlines is a heap of the sessions that expire, the soonest first. Rows
// break ties, so the order of expiry does not depend on the heap's shape.
type deadlines struct {
	entries []deadline
	// position has, by row, one more than the index of its entry, or zero.
	position []int32
	// passed is the number of deadlines that are no later than countedAt.
	passed    int
	countedAt time.Duration
}

// leastDeadlines is the capacity below which the heap is not worth shrinking.
const leastDeadlines = 32 << 10

type deadline struct {
	at  time.Duration
	row row
}

// set gives a row a deadline or, with zero, takes it away.
func (d *deadlines) set(p row, at time.Duration) {
	i := -1
	if int(p) < len(d.position) {
		i = int(d.position[p]) - 1
	}
	if i >= 0 && d.entries[i].at <= d.countedAt {
		d.passed--
	}
	if at != 0 && at <= d.countedAt {
		d.passed++
	}
	switch {
	case i < 0 && at != 0:
		// Not heap.Push, which would allocate to box the entry.
		d.entries = append(d.entries, deadline{at, p})
		d.position = growTo(d.position, int(p))
		d.position[p] = int32(len(d.entries))
		heap.Fix(d, len(d.entries)-1)
	case i >= 0 && at == 0:
		heap.Remove(d, i)
	case i >= 0 && at != d.entries[i].at:
		d.entries[i].at = at
		heap.Fix(d, i)
	}
}

// overdue returns the number of deadlines that have passed. Counting them takes
// milliseconds in a mass expiry, so it is done only once for each log time.
func (d *deadlines) overdue(now time.Duration) int {
	if now != d.countedAt {
		d.passed, d.countedAt = d.due(0, now), now
	}
	return d.passed
}

func (d *deadlines) anyDue(now time.Duration) bool {
	return len(d.entries) > 0 && d.entries[0].at <= now
}

// due counts the deadlines that have passed, at and below entry i.
func (d *deadlines) due(i int, now time.Duration) int {
	if i >= len(d.entries) || d.entries[i].at > now {
		return 0
	}
	return 1 + d.due(2*i+1, now) + d.due(2*i+2, now)
}

func (d *deadlines) Len() int { return len(d.entries) }

func (d *deadlines) Less(i, j int) bool {
	a, b := d.entries[i], d.entries[j]
	return a.at < b.at || a.at == b.at && a.row < b.row
}

func (d *deadlines) Swap(i, j int) {
	d.entries[i], d.entries[j] = d.entries[j], d.entries[i]
	d.position[d.entries[i].row], d.position[d.entries[j].row] = int32(i+1), int32(j+1)
}

func (d *deadlines) Push(any) { panic("session: deadlines are added by set") }

func (d *deadlines) Pop() any {
	last := len(d.entries) - 1
	d.position[d.entries[last].row] = 0
	d.entries = d.entries[:last]
	if cap(d.entries) > leastDeadlines && last < cap(d.entries)/2 {
		d.entries = slices.Clone(d.entries)
	}
	return nil
}
