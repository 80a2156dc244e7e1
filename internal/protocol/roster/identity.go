package roster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"example.com/muster/internal/store/binfmt"
)

// A BootKey is the public half of a key pair that exists only in one
// process's memory. It is the one thing that no copy of a disk has.
type BootKey [ed25519.PublicKeySize]byte

// String returns enough of the key to tell processes apart in a log.
func (k BootKey) String() string                   { return hex.EncodeToString(k[:4]) }
func (k BootKey) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, k[:]), nil }
func (k *BootKey) UnmarshalText(text []byte) error { return binfmt.Unhex(k[:], text) }

// A Process is a running program that holds or wants a slot.
type Process struct {
	Slot int     `json:"slot"`
	Boot BootKey `json:"boot"`
	// Addr is the host:port that it advertises to clients. It may be a name,
	// and another live process may have the same one.
	Addr string `json:"addr"`
	// Bound is the IP:port of its peer listener. Two live processes cannot bind one address, so if
	// another process answers there, this one is gone. That would not hold for a name, which moves
	// with a pod. For a wildcard address, see [Process.BoundFor].
	Bound string `json:"bound"`
}

// An Incarnation is one boot key's place in one era of a group. It is given
// by a committed entry and never given again.
type Incarnation struct {
	Era        uint64 `json:"era"`
	Generation uint64 `json:"generation"`
	Slot       int    `json:"slot"`
}

const slotBits = 3

// RaftID returns the incarnation's Raft node id. Each era is a Raft instance
// of its own, so the id need not name the era.
func (i Incarnation) RaftID() uint64 { return i.Generation<<slotBits | uint64(i.Slot) }

// FromRaftID is the inverse of RaftID.
func FromRaftID(era, id uint64) Incarnation {
	return Incarnation{Era: era, Generation: id >> slotBits, Slot: int(id & (1<<slotBits - 1))}
}

func (i Incarnation) String() string {
	return fmt.Sprintf("slot %d generation %d of era %d", i.Slot, i.Generation, i.Era)
}

// A Seal is a random token in a voter's storage. It decides who is offered a
// slot; safety never depends on it.
type Seal [16]byte

// Hash returns what the roster keeps of a seal. Every log holds the roster,
// so the seal itself must stay out of it.
func (s Seal) Hash() SealHash {
	sum := sha256.Sum256(s[:])
	return SealHash(sum[:len(SealHash{})])
}

func (s Seal) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, s[:]), nil }
func (s *Seal) UnmarshalText(text []byte) error { return binfmt.Unhex(s[:], text) }

// A SealHash names a seal without giving it away.
type SealHash [16]byte

func (h SealHash) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, h[:]), nil }
func (h *SealHash) UnmarshalText(text []byte) error { return binfmt.Unhex(h[:], text) }
