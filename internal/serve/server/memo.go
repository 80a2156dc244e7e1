package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/muster/internal/store/storage"
)

// A memo is a [storage.Memo] that is written in the background.
type memo struct {
	*storage.Memo
	name string
	gap  time.Duration // the least time between two writes
	// Each of these has room for one. A new subdirectory does not wait for the gap, since the old one is soon deleted.
	unsaved, begun chan struct{}
	// unread is set while the process has yet to read all that its disk had when it started.
	unread *atomic.Bool
}

func newMemo(disk *storage.Dir, name string, gap time.Duration) memo {
	m := memo{Memo: disk.Memo(name), name: name, gap: gap, unread: new(atomic.Bool)}
	m.unsaved, m.begun = make(chan struct{}, 1), make(chan struct{}, 1)
	return m
}

// open hands load what is on the disk, and later what is about to be pruned, which save must then store.
// It must run before the voter begins a subdirectory.
func (m *memo) open(load func(files [][]byte), save func() error) {
	m.unread.Store(true)
	_ = m.reread(load) // or else the first question tries again
	m.OnPrune(func(files [][]byte) error {
		load(files)
		return save()
	})
}

// reread hands load what it can read. After an error, nothing may be said about what this voter lacks.
func (m *memo) reread(load func(files [][]byte)) error {
	files, err := m.Read()
	load(files)
	if err == nil {
		m.unread.Store(false)
	}
	return err
}

func (m *memo) saveSoon() { signal(m.unsaved) }

// saveInNewSubdirectory is called when the voter has begun one.
func (m *memo) saveInNewSubdirectory() {
	signal(m.begun)
	m.saveSoon()
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// keepSaved calls save after each saveSoon. A failure stops nothing: the
// contents are still in memory, and other voters have them too.
func (s *server) keepSaved(ctx context.Context, m *memo, save func() error) {
	failing := false
	var next time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.unsaved:
		}
		if wait := time.Until(next); wait > 0 { // as a rule there is none, which saves a wake-up
			select {
			case <-ctx.Done():
				return
			case <-m.begun:
			case <-time.After(wait):
			}
		}
		err := save()
		if errors.Is(err, storage.ErrNoSubdirectory) {
			continue // the first subdirectory calls for another save
		}
		if err != nil && !failing {
			s.log.Warn("cannot store other groups' "+m.name+"; they are kept in memory meanwhile", "error", err)
		}
		next, failing = time.Now().Add(m.gap), err != nil
		if failing {
			next = next.Add(time.Second)
			m.saveSoon()
		}
	}
}
