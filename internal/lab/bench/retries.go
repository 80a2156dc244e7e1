package bench

import (
	"container/heap"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
)

type retry struct {
	ticket oracle.Ticket
	at     time.Duration
	last   oracle.Outcome
}

// retries is a heap with the earliest first.
type retries []retry

// add is heap.Push without the allocation.
func (q *retries) add(r retry) {
	*q = append(*q, r)
	heap.Fix(q, len(*q)-1)
}

func (q *retries) dropFirst() { heap.Pop(q) }

func (q *retries) Len() int           { return len(*q) }
func (q *retries) Less(i, j int) bool { return (*q)[i].at < (*q)[j].at }
func (q *retries) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *retries) Push(r any)         { *q = append(*q, r.(retry)) }
func (q *retries) Pop() any           { *q = (*q)[:len(*q)-1]; return nil }
