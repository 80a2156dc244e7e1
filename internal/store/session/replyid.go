package session

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/binfmt"
)

// A replyID names a remembered reply. It is a 128-bit hash of the write's key and ID, since
// those could take a kilobyte. It has no secret in it, so it means the same in every group.
//
// The first release's hash is XXH3, whose collisions can be computed. That is harmless while every
// writer may write every key. But a user with prefixes could take the ID of a key that it may not
// touch, and so have another's write refused, or acknowledged and not applied. So:
//
//   - From SecureIDLevel on, a store makes secure IDs, with SHA-256.
//   - No release has taken an ID below that level from a user with prefixes. So only those who may write
//     any key have ever made a reply whose ID is not secure.
//   - Those replies are still found by XXH3 until they are forgotten. No other reply ever is.
type replyID = xxh3.Uint128

// SecureIDLevel is the feature level from which no client can choose a collision of reply IDs.
const SecureIDLevel = 2

func (s *Store) hasSecureIDs() bool { return s.level >= SecureIDLevel }

// replyIDOf returns the ID under which the store would remember the reply to op.
func (s *Store) replyIDOf(op *Op) replyID {
	switch {
	case s.hasFenceID(op):
		return fenceReplyID(op, s.level)
	case s.hasSecureIDs():
		return secureReplyID(op)
	}
	return legacyReplyID(op)
}

// nextReplyID is replyIDOf for each op with an ID in turn.
func (s *Store) nextReplyID(op *Op) replyID {
	if len(s.hashedIDs) > 0 {
		id := s.hashedIDs[0]
		s.hashedIDs = s.hashedIDs[1:]
		if s.hasSecureIDs() && !s.hasFenceID(op) {
			return id
		}
	}
	return s.replyIDOf(op)
}

// fenceIDsLevel is the feature level from which the ID of a fence covers its prefixes.
// Its key is an owner, which any user may name, so only they keep users' IDs apart.
const fenceIDsLevel = 6

func (op *Op) isAboutFences() bool { return op.Kind == FenceOwner || op.Kind == UnfenceOwner }

func (s *Store) hasFenceID(op *Op) bool { return op.isAboutFences() && s.level >= fenceIDsLevel }

// namedPrefixIDsLevel is that from which it also covers a prefix that the command names, and not just its user's.
const namedPrefixIDsLevel = EighthLevel

func fenceReplyID(op *Op, level int) replyID {
	prefixes := op.Keys
	if len(op.Value) > 0 && level >= namedPrefixIDsLevel {
		prefixes = op.prefixes()
	}
	input := appendIDInput(nil, op)
	for _, prefix := range prefixes {
		input = binfmt.AppendBytes(input, prefix)
	}
	return hashOfID(binfmt.AppendNumbers(input, uint64(len(prefixes))))
}

// replyIDInput is enough room for an ID with most keys.
const replyIDInput = MaxID + 128

func secureReplyID(op *Op) replyID {
	var buf [replyIDInput]byte
	return hashOfID(appendIDInput(buf[:0], op))
}

func appendIDInput(input []byte, op *Op) []byte {
	input = binfmt.AppendBytes(binfmt.AppendBytes(input, op.Key), op.ID)
	if op.Kind.Anchored() {
		input = binfmt.AppendNumbers(input, op.Fence) // under another anchor it is another write
	}
	return input
}

func hashOfID(input []byte) replyID {
	sum := sha256.Sum256(input)
	return replyID{Hi: binary.BigEndian.Uint64(sum[:]), Lo: binary.BigEndian.Uint64(sum[8:])}
}

func legacyReplyID(op *Op) replyID {
	var buf [replyIDInput]byte
	id := xxh3.Hash128(append(binfmt.AppendBytes(buf[:0], op.Key), op.ID...))
	if op.Kind.Anchored() {
		id.Lo ^= op.Fence
	}
	return id
}

// remembered returns the reply to an earlier write with the same key and ID, or nil.
func (s *Store) remembered(next *decodedOp) *reply {
	r := s.replies.recall(next.id, s.now)
	if r == nil {
		r = s.heldReply(next)
	}
	if r == nil && s.hasFenceID(&next.op) { // this very write may have been applied at a lower level
		for _, id := range [...]replyID{fenceReplyID(&next.op, fenceIDsLevel), secureReplyID(&next.op)} {
			if old := s.replies.recall(id, s.now); old != nil && s.hasArguments(old, next) {
				return old
			}
		}
	}
	if r != nil || !s.hasSecureIDs() || s.replies.legacy == 0 {
		return r
	}
	r = s.replies.recall(legacyReplyID(&next.op), s.now)
	if r != nil && !r.secure {
		return r
	}
	return nil
}
