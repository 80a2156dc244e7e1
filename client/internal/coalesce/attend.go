package coalesce

import (
	"sync"

	"example.com/muster/internal/store/cacheline"
)

// An Attendant is a goroutine that reads the input of some connections itself, because it is the one that wants most of it.
// What it has written and what it reads then stay in one core's cache, and no other goroutine is woken.
//
// A busy [Poller] offers it that input, and takes back what it has left for attendantPatience. So it need never come.
type Attendant struct {
	// Wake is signalled with each offer. It must have room for one.
	Wake chan<- struct{}
	// Scratch is for the use of the function that was given to [Serve].
	Scratch []byte

	mu             sync.Mutex
	offered, taken []*reader
}

// attendedRead bounds the bytes that an Attendant reads from a connection at a time.
const attendedRead = 1 << 20

func (a *Attendant) offer(r *reader) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.offered) < maxOffers {
		a.offered = append(a.offered, r)
	}
	signal(a.Wake)
}

// maxOffers bounds the list of an Attendant that never comes.
const maxOffers = 1024

// Read takes the input that has been offered. It never waits.
func (a *Attendant) Read() {
	a.mu.Lock()
	a.offered, a.taken = a.taken[:0], a.offered
	a.mu.Unlock()
	for _, r := range a.taken {
		cacheline.Prefetch(r)
	}
	for _, r := range a.taken {
		r.accept(a)
	}
	clear(a.taken)
}
