package server

import (
	"context"
	"errors"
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
}

func newMemo(disk *storage.Dir, name string, gap time.Duration) memo {
	m := memo{Memo: disk.Memo(name), name: name, gap: gap}
	m.unsaved, m.begun = make(chan struct{}, 1), make(chan struct{}, 1)
	return m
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
