package session

import (
	"iter"
	"slices"
)

// listChunk is how many items share an allocation.
const listChunk = 1024

// A list is a slice that is never copied as a whole, so that no change takes longer for its length.
// The zero value is empty and ready for use.
type list[T any] struct {
	chunks []chunk[T]
	skip   int // items gone from the first chunk
	len    int
}

type chunk[T any] struct {
	items  []T  // listChunk of them, but perhaps fewer in a list's only chunk
	shared bool // with a clone
}

// at returns an item's place. Only a list that is never cloned may be changed through that.
func (l *list[T]) at(i int) *T {
	at := uint(i + l.skip)
	return &l.chunks[at/listChunk].items[at%listChunk]
}

// run returns the items from i to the end of their chunk.
func (l *list[T]) run(i int) []T {
	at := i + l.skip
	return l.chunks[at/listChunk].items[at%listChunk : min(listChunk, at%listChunk+l.len-i)]
}

func (l *list[T]) set(i int, item T) {
	if c := &l.chunks[(i+l.skip)/listChunk]; c.shared {
		*c = chunk[T]{items: slices.Clone(c.items)}
	}
	*l.at(i) = item
}

func (l *list[T]) push(item T) {
	switch end := l.skip + l.len; {
	case len(l.chunks) == 0:
		l.chunks = []chunk[T]{{items: make([]T, 1)}}
	case end == len(l.chunks)*listChunk:
		l.chunks = append(l.chunks, chunk[T]{items: make([]T, listChunk)})
	case end < listChunk && end == len(l.chunks[0].items):
		l.chunks[0] = chunk[T]{items: slices.Concat(l.chunks[0].items, make([]T, end))}
	}
	l.len++
	l.set(l.len-1, item)
}

// growTo extends the list with zeros until i is a valid index.
func (l *list[T]) growTo(i int) {
	for l.len <= i {
		l.push(*new(T))
		if end := l.skip + l.len; end > listChunk { // the rest of its chunk is there already
			l.len = min(len(l.chunks)*listChunk-l.skip, i+1)
		}
	}
}

func (l *list[T]) dropFirst() {
	l.set(0, *new(T))
	l.skip, l.len = l.skip+1, l.len-1
	if l.len == 0 {
		*l = list[T]{}
	} else if l.skip == listChunk {
		l.chunks[0] = chunk[T]{}
		l.chunks, l.skip = l.chunks[1:], 0
	}
}

// dropLast keeps one empty chunk, so that an item which comes and goes allocates nothing.
func (l *list[T]) dropLast() {
	l.set(l.len-1, *new(T))
	l.len--
	if last := len(l.chunks) - 1; l.skip+l.len < (last-1)*listChunk {
		l.chunks[last] = chunk[T]{}
		l.chunks = l.chunks[:last]
	}
}

// clone copies no item. Each list copies a chunk when it first changes it.
func (l *list[T]) clone() list[T] {
	for i := range l.chunks {
		l.chunks[i].shared = true
	}
	return list[T]{slices.Clone(l.chunks), l.skip, l.len}
}

func (l *list[T]) all() iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for i := 0; i < l.len && yield(i, *l.at(i)); i++ {
		}
	}
}
