package session

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/binfmt"
)

// The ops of one Batch run with nothing in between, so a transaction needs no
// more than a Batch. What this file adds is Redis's WATCH.
//
// A Watch returns the key's version, and a Guard later lets the writes after it
// run only if the key still has that version. Both are in the log, so every voter
// decides alike, whoever led at the time. Versions are never reused, so any write,
// delete or expiry in between is noticed.
//
// That leaves a key that is absent both times, but existed in between. So a Watch
// gives an absent key a version too, which lasts until the key is created.

// MaxAbsences is how many absent keys can have a version. Beyond it the oldest
// loses its own, so that a Guard on it fails.
const MaxAbsences = 16 << 10

// absences has the versions of absent keys. It knows a key by a hash. Two keys with
// one hash share a version, which can make a Guard fail but never pass.
type absences struct {
	// ring has the last MaxAbsences that were added, and number n at n%MaxAbsences.
	ring  []absence
	added uint64
	// index has, by hash, the position in ring of exactly those that have not ended.
	index map[uint64]int
}

type absence struct {
	hash    uint64
	version uint64 // zero once it has ended
}

// absenceBytes is roughly the memory of an absence, with its part of the index.
const absenceBytes = 48

func (a *absences) version(key []byte) uint64 {
	if i, ok := a.index[xxh3.Hash(key)]; ok {
		return a.ring[i].version
	}
	return 0
}

func (a *absences) add(next absence) {
	if a.index == nil {
		a.index = map[uint64]int{}
	}
	i := int(a.added % MaxAbsences)
	if i == len(a.ring) {
		a.ring = append(a.ring, absence{})
	} else if oldest := a.ring[i]; oldest.version != 0 {
		delete(a.index, oldest.hash)
	}
	a.ring[i] = next
	a.added++
	if next.version != 0 {
		a.index[next.hash] = i
	}
}

// end must be called whenever a key is created.
func (a *absences) end(key []byte) {
	if len(a.index) == 0 {
		return
	}
	hash := xxh3.Hash(key)
	if i, ok := a.index[hash]; ok {
		a.ring[i] = absence{}
		delete(a.index, hash)
	}
}

// appendTo encodes them for a snapshot: how many, then each hash and version, the oldest first.
func (a *absences) appendTo(buf []byte) []byte {
	buf = binfmt.AppendNumbers(buf, uint64(len(a.ring)))
	for n := a.added - uint64(len(a.ring)); n < a.added; n++ {
		next := a.ring[n%MaxAbsences]
		buf = binfmt.AppendNumbers(buf, next.hash, next.version)
	}
	return buf
}

func (l *Loader) absences(d *decoder) error {
	a := &l.store.absences
	for count := d.Number(); count > 0 && !d.Failed(); count-- {
		next := absence{hash: d.Number(), version: d.Number()}
		if _, twice := a.index[next.hash]; twice && next.version != 0 || next.version > l.store.counter || a.added == MaxAbsences {
			return errors.New("the versions of absent keys are malformed")
		}
		a.add(next)
	}
	return nil
}

// versionOf returns zero for an absent key that nobody is watching.
func (s *Store) versionOf(key []byte) uint64 {
	if e := s.lookUpForWrite(key); e.found {
		return e.version
	}
	return s.absences.version(key)
}

// watch refuses a pool, whose version changes with no take or release.
func (s *Store) watch(op *Op, res *Result) Status {
	if _, _, status := s.findPool(op.Key); status == OK {
		return WrongType
	}
	res.Key = op.Key
	res.Version = s.versionOf(op.Key)
	if res.Version == 0 {
		res.Version = s.nextVersion()
		s.absences.add(absence{xxh3.Hash(op.Key), res.Version})
	}
	return OK
}

// AddWatched adds to a Guard a key, with the version that a Watch returned for it.
func (op *Op) AddWatched(key []byte, version uint64) {
	op.Keys, op.Value = append(op.Keys, key), binary.AppendUvarint(op.Value, version)
}

func (s *Store) guard(op *Op, _ *Result) Status {
	versions := newDecoder(op.Value)
	for _, key := range op.Keys {
		if watched := versions.Number(); watched == 0 || !s.moves.serves(key) || s.versionOf(key) != watched {
			s.skipping = op.Limit
			return Conflict
		}
	}
	if s.level >= GuardedIDsLevel && s.AnyIsTooLate(op) {
		s.late = op.Limit
	} else if s.level >= GuardedIDsLevel && op.HasIDs() {
		s.together = op.Limit
	}
	return OK
}
