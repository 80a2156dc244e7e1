package server

import (
	"context"
	"time"

	"example.com/muster/internal/store/storage"
)

// A memo is a [storage.Memo] that is written in the background.
type memo struct {
	*storage.Memo
	name    string
	gap     time.Duration // the least time between two writes
	unsaved chan struct{} // has room for one
}

func newMemo(disk *storage.Dir, name string, gap time.Duration) memo {
	return memo{Memo: disk.Memo(name), name: name, gap: gap, unsaved: make(chan struct{}, 1)}
}

func (m *memo) saveSoon() {
	select {
	case m.unsaved <- struct{}{}:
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
		time.Sleep(time.Until(next)) // as a rule no time at all, which saves a wake-up
		err := save()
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
