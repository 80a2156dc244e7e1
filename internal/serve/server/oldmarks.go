package server

import (
	"net/http"
	"sync"

	"example.com/muster/internal/protocol/oldmarks"
	"example.com/muster/internal/store/storage"
)

// oldMarks carries along the marks that an earlier release has left in the data directory. They may be the only
// evidence that another group has been rolled back, and `muster migrate` may ask for them after any number of restarts.
type oldMarks struct {
	mu   sync.Mutex
	memo *storage.Memo
	set  oldmarks.Set
}

// newOldMarks must run before the voter begins a subdirectory.
func (s *server) newOldMarks(disk *storage.Dir) *oldMarks {
	m := &oldMarks{memo: disk.Memo("marks"), set: oldmarks.Set{Fleet: s.cfg.Fleet.Name, Keys: s.credentials.Layout().GroupKeys}}
	m.memo.OnPrune(func(files [][]byte) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.set.Add(files...)
		return m.memo.Write(m.set.File())
	})
	return m
}

func (s *server) giveOldMarks(http.ResponseWriter, *http.Request, []byte) (any, error) {
	m := s.oldMarks
	m.mu.Lock()
	defer m.mu.Unlock()
	files, err := m.memo.Read()
	m.set.Add(files...)
	return [][]byte{m.set.File()}, err
}
