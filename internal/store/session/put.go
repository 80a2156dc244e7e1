package session

import (
	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// Writes that need no earlier read. Put and Erase carry no fence, so they touch only a session that has no owner.
const (
	Put   Kind = 42 // Key Value TTL Labels ID, IfVersion or IfAbsent or IfPresent -> Version, N created; it replaces the expiry and all tags
	Erase Kind = 43 // Key IfVersion ID -> Version
	Patch Kind = 44 // as Update, with Value from AppendSplice; a Fence of zero suits a session that has no owner
)

// Digested means that Delta stands for all of a write's arguments, when it is compared with an earlier one that had its ID.
const Digested Flags = 1 << 13

// Needs is the status of a Put that lacks a good token for an alias or a lookup. It is never stored,
// so the write can be repeated under its ID with the tokens, which do not count among its arguments.
const Needs Status = 240

// SetDigest makes a write the same as any other with its key, its ID and this digest.
func (op *Op) SetDigest(digest []byte) {
	op.Flags, op.Delta = op.Flags|Digested, int64(xxh3.Hash(digest))
}

// admitsUnfenced checks the conditions of a Put or an Erase.
func (e *entry) admitsUnfenced(op *Op) Status {
	switch {
	case e.found && op.Flags&IfAbsent != 0:
		return Exists
	case !e.found && (op.Kind == Erase || op.Flags&IfPresent != 0 || op.IfVersion != 0):
		return NotFound
	case e.typ != String:
		return WrongType
	case len(e.owner) > 0:
		return Fenced
	case op.IfVersion != 0 && op.IfVersion != e.version:
		return Conflict
	}
	return OK
}

func (s *Store) putSession(op *Op, res *Result) Status {
	e := s.lookUpForWrite(op.Key)
	if status := e.admitsUnfenced(op); status != OK {
		return status
	}
	kept := Labels(s.edited[:0])
	for l := range e.labels.All() {
		if l.Kind != Tag && !l.expires() {
			kept = kept.Append(l)
		}
	}
	s.edited, e.labels, e.value, e.deadline = kept, kept, op.Value, 0
	status := s.finish(&e, op, res)
	if status == Revoked {
		return Needs
	}
	if status == OK && !e.found {
		res.N = 1
	}
	return status
}

// withoutTokens appends the labels to dst with no token.
func (ls Labels) withoutTokens(dst Labels, inheritAsToken bool) Labels {
	for l := range ls.All() {
		if l.Kind == Alias {
			l.Token = 0
		}
		if l.reserves() || l.Inherited && inheritAsToken {
			l.Slot, l.Inherited = uint16(keyspace.HashSlot(l.Name)), false
		}
		dst = dst.Append(l)
	}
	return dst
}

func (s *Store) erase(op *Op, res *Result) Status {
	e := s.lookUpForWrite(op.Key)
	if status := e.admitsUnfenced(op); status != OK {
		return status
	}
	s.delete(e.row)
	res.Version = s.nextVersion()
	return OK
}

// AtEnd, as the offset of a splice, is the length of the value.
const AtEnd = MaxValue + 1

// AppendSplice adds to a Patch's Value the replacement of so many bytes at an offset.
// Offsets are those of the value before the Patch. Its splices come in order, and do not overlap.
func AppendSplice(splices []byte, offset, length int, with []byte) []byte {
	return binfmt.AppendBytes(binfmt.AppendNumbers(splices, uint64(offset), uint64(length)), with)
}

// splice calls emit with each run of the patched value, and reports whether the splices fit.
func splice(value, splices []byte, emit func([]byte)) bool {
	done, size, end := uint64(0), len(value), uint64(len(value))
	for d := newDecoder(splices); d.More(); {
		offset, length, with := d.Number(), d.Number(), d.Bytes()
		if offset == AtEnd {
			offset = end
		}
		if d.Failed() || offset < done || offset > end || length > end-offset {
			return false
		}
		emit(value[done:offset])
		emit(with)
		done, size = offset+length, size+len(with)-int(length)
	}
	emit(value[done:])
	return size <= MaxValue
}

// patched returns a value after splices that fit it. That is valid until the next op.
func (s *Store) patched(value, splices []byte) []byte {
	s.edited = s.edited[:0]
	splice(value, splices, func(run []byte) { s.edited = append(s.edited, run...) })
	return s.edited
}
