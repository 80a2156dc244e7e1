package session

import "github.com/zeebo/xxh3"

// A key that is absent has no version, so two reads cannot tell whether it existed in between. Its stamp can: that is at most the
// counter, and at least the version with which the key was last created. So if two reads get one stamp, from whichever voters or
// groups, the key was not created between them. Stamps are not replicated, and may rise for no reason.

// ReadStamp reads one: Key -> N.
const ReadStamp Kind = 96

// births has the stamps, by a hash of the key. It is nil until one is read, and again whenever keys arrive in bulk.
type births [4096]uint64

func (b *births) of(key []byte) *uint64 { return &b[xxh3.Hash(key)%uint64(len(b))] }

func (s *Store) readStamp(op *Op, res *Result) Status {
	if s.births == nil {
		s.births = new(births)
		for i := range s.births {
			s.births[i] = s.counter
		}
	}
	res.N = int64(*s.births.of(op.Key))
	return OK
}

// noteBirth follows the creation of a key.
func (s *Store) noteBirth(e *entry) {
	s.absences.end(e.key)
	if s.births != nil {
		*s.births.of(e.key) = e.version
	}
}
