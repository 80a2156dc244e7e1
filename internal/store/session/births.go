package session

import "github.com/zeebo/xxh3"

// A key that is absent has no version, so two reads cannot tell whether it existed in between. Its stamp can: that is at most the
// counter, and at least the version with which the key was last created. So if two reads get one stamp, from whichever voters or
// groups, the key was not created between them. Stamps are not replicated, and may rise for no reason.

// ReadStamp reads one: Key -> N.
const ReadStamp Kind = 96

// births has the stamps that were read lately, by a 64-bit hash of the key. One that is missing begins at the counter, so forgetting is safe.
// It is nil until one is read, and again whenever keys arrive in bulk.
type births struct{ young, old map[uint64]uint64 }

// stampsPerAge bounds each map, to under 5 MiB. A stamp lasts until at least so many other keys' have been read.
const stampsPerAge = 200_000

func (s *Store) readStamp(op *Op, res *Result) Status {
	if s.births == nil {
		s.births = &births{young: map[uint64]uint64{}}
	}
	b, hash := s.births, xxh3.Hash(op.Key)
	stamp, has := b.young[hash]
	if !has {
		stamp, has = b.old[hash]
		if !has {
			stamp = s.counter
		}
		if len(b.young) == stampsPerAge {
			b.young, b.old = map[uint64]uint64{}, b.young
		}
		b.young[hash] = stamp
	}
	res.N = int64(stamp)
	return OK
}

// noteBirth follows the creation of a key.
func (s *Store) noteBirth(e *entry) {
	s.absences.end(e.key)
	if b := s.births; b != nil {
		hash := xxh3.Hash(e.key)
		delete(b.young, hash)
		delete(b.old, hash)
	}
}
