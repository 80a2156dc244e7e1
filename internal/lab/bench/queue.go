package bench

// queue is first in, first out, and allocates only to grow.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) len() int { return len(q.items) - q.head }

func (q *queue[T]) first() T { return q.items[q.head] }

func (q *queue[T]) pop() T {
	q.head++
	return q.items[q.head-1]
}

func (q *queue[T]) push(item T) {
	if q.head > q.len() {
		q.items, q.head = q.items[:copy(q.items, q.items[q.head:])], 0
	}
	q.items = append(q.items, item)
}
