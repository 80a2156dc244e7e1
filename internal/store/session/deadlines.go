package session

import "time"

// deadlines is a heap of the sessions that expire, the soonest first. Rows
// break ties, so the order of expiry does not depend on the heap's shape.
type deadlines struct {
	entries list[deadline]
	// position has, by row, one more than the index of its entry, or zero.
	position list[int32]
	// passed is the number of deadlines that are no later than countedAt. None of the others is before uncounted.
	passed               int
	countedAt, uncounted time.Duration
}

// heapWidth is how many children an entry has. Each level of a large heap costs a cache miss, and four have half the levels of two.
const heapWidth = 4

type deadline struct {
	at  time.Duration
	row row
}

func (a deadline) before(b deadline) bool { return a.at < b.at || a.at == b.at && a.row < b.row }

func (d *deadlines) len() int { return d.entries.len }

// first returns the soonest deadline of a heap that is not empty.
func (d *deadlines) first() deadline { return *d.entries.at(0) }

func (d *deadlines) anyDue(now time.Duration) bool { return d.len() > 0 && d.first().at <= now }

// set gives a row a deadline or, with zero, takes it away.
func (d *deadlines) set(p row, at time.Duration) {
	i := -1
	if int(p) < d.position.len {
		i = int(*d.position.at(int(p))) - 1
	}
	if i >= 0 && d.entries.at(i).at <= d.countedAt {
		d.passed--
	}
	if at > d.countedAt {
		d.uncounted = min(d.uncounted, at)
	} else if at != 0 {
		d.passed++
	}
	switch {
	case i < 0 && at != 0:
		d.entries.push(deadline{})
		d.position.growTo(int(p))
		d.settle(d.len()-1, deadline{at, p})
	case i >= 0 && at == 0:
		last := *d.entries.at(d.len() - 1)
		d.entries.dropLast()
		*d.position.at(int(p)) = 0
		if i < d.len() {
			d.settle(i, last)
		}
	case i >= 0:
		d.settle(i, deadline{at, p})
	}
}

// settle fills the vacant index i, by moving others toward it until e is in order.
func (d *deadlines) settle(i int, e deadline) {
	for parent := (i - 1) / heapWidth; i > 0 && e.before(*d.entries.at(parent)); parent = (i - 1) / heapWidth {
		d.place(i, *d.entries.at(parent))
		i = parent
	}
	for {
		least, next := e, i
		for child := heapWidth*i + 1; child <= heapWidth*i+heapWidth && child < d.len(); child++ {
			if c := *d.entries.at(child); c.before(least) {
				least, next = c, child
			}
		}
		d.place(i, least)
		if next == i {
			return
		}
		i = next
	}
}

func (d *deadlines) place(i int, e deadline) {
	*d.entries.at(i), *d.position.at(int(e.row)) = e, int32(i+1)
}

// overdue returns the number of deadlines that have passed. Counting them takes
// milliseconds in a mass expiry, so it is done again only once another has passed.
func (d *deadlines) overdue(now time.Duration) int {
	if now >= d.uncounted || now < d.countedAt {
		d.countedAt, d.uncounted = now, 1<<63-1
		d.passed = d.count(0)
	}
	return d.passed
}

// count counts the deadlines that are no later than countedAt, at and below entry i. It lowers uncounted to the others.
func (d *deadlines) count(i int) (passed int) {
	if i >= d.len() {
		return 0
	}
	if at := d.entries.at(i).at; at > d.countedAt {
		d.uncounted = min(d.uncounted, at)
		return 0
	}
	for child := heapWidth*i + 1; child <= heapWidth*i+heapWidth && child < d.len(); child++ {
		passed += d.count(child)
	}
	return 1 + passed
}
