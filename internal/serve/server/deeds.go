package server

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/storage"
)

// deedsGap is the least time between two writes of the deeds, which a resize changes all the time.
const deedsGap = 5 * time.Second

// An archivist stores the deeds that routes have shown. A group that has been rolled back stops showing
// its own, and if the operator's folder is lost too, these are the only proof that its hash slots ever moved.
// They are for operators' commands alone: the routing map begins without them.
type archivist struct {
	memo
	// keeping and saving are held throughout keep and save.
	keeping, saving sync.Mutex

	operators func() []ed25519.PublicKey
	archive   atomic.Pointer[keyspace.Archive]
}

// newArchivist reads the deeds on the disk. It must run before the voter begins a subdirectory.
func newArchivist(disk *storage.Dir, operators func() []ed25519.PublicKey) *archivist {
	a := &archivist{memo: newMemo(disk, "deeds", deedsGap), operators: operators}
	a.archive.Store(keyspace.NewArchive())
	a.open(a.load, a.save)
	return a
}

func (a *archivist) load(files [][]byte) {
	for _, saved := range files {
		var deeds []*keyspace.Deed
		if json.NewDecoder(bytes.NewReader(saved)).Decode(&deeds) == nil {
			slices.Reverse(deeds) // the newest must be added last
			a.keep(deeds)
		}
	}
}

// keep adds those of some deeds that an operator has signed.
func (a *archivist) keep(deeds []*keyspace.Deed) {
	a.keeping.Lock()
	defer a.keeping.Unlock()
	before := a.archive.Load()
	if after := before.With(a.operators(), deeds...); after != before {
		a.archive.Store(after)
		a.saveSoon()
	}
}

func (a *archivist) save() error {
	a.saving.Lock()
	defer a.saving.Unlock()
	deeds := a.archive.Load().Deeds
	if len(deeds) == 0 {
		return nil
	}
	return a.Write(binfmt.JSON(deeds))
}

// deeds answers even if it cannot read them all. Commands only add up what voters show, so a refusal would tell them less.
func (s *server) deeds(w http.ResponseWriter, _ *http.Request) {
	if a := s.archivist; a.unread.Load() {
		if err := a.reread(a.load); err != nil {
			s.log.Warn("cannot read the deeds on this disk, so an operator's command is shown only some", "error", err)
		}
	}
	writeJSON(w, s.archivist.archive.Load().Deeds)
}
