package sim

import (
	"container/heap"
	"time"
)

// agenda is the simulator's clock: everything that is yet to happen, in order.
// Things due at one instant happen in the order in which they were planned.
type agenda struct {
	now     time.Duration
	planned uint64
	queue   tasks
}

type task struct {
	at     time.Duration
	serial uint64
	do     func()
}

// Now returns the true time since the run began, which no process can read.
func (a *agenda) Now() time.Duration { return a.now }

// After plans something for later.
func (a *agenda) After(delay time.Duration, do func()) {
	a.planned++
	a.queue = append(a.queue, task{a.now + delay, a.planned, do})
	heap.Fix(&a.queue, len(a.queue)-1) // heap.Push would allocate
}

// Run lets time pass.
func (a *agenda) Run(d time.Duration) { a.Within(d, func() bool { return false }) }

// Within lets time pass until the very step at which done holds, and reports
// whether that came within the limit.
func (a *agenda) Within(limit time.Duration, done func() bool) bool {
	end := a.now + limit
	for !done() {
		if len(a.queue) == 0 || a.queue[0].at > end {
			a.now = end
			return false
		}
		next := a.queue[0]
		heap.Pop(&a.queue)
		a.now = next.at
		next.do()
	}
	return true
}

type tasks []task

func (q tasks) Len() int      { return len(q) }
func (q tasks) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *tasks) Push(x any)   { *q = append(*q, x.(task)) }

func (q tasks) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}

// Pop returns nothing, since its caller has already read the first item.
func (q *tasks) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}
