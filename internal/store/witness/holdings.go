package witness

import "crypto/sha256"

// Holdings say which hash slots a group has, or has had. They never change once made.
type Holdings struct {
	// Runs are in rising order and disjoint. They include the hash slots that are gone, since
	// a late parcel would otherwise make a recovered group their second owner.
	Runs []Run `json:"runs,omitempty"`
	// Barred are the groups that a shrink is retiring, to which this one moves nothing.
	Barred []int `json:"barred,omitempty"`
}

// A Run is some neighbouring hash slots with one epoch and one state. Last is part of it.
type Run struct {
	First int    `json:"first"`
	Last  int    `json:"last"`
	Epoch uint32 `json:"epoch"`
	State State  `json:"state"`
	// Target is the group for which they are frozen.
	Target int `json:"target,omitzero"`
}

// A State is what has become of a hash slot in one group. The values are stored.
type State uint8

// The states.
const (
	Owned State = iota
	Frozen
	Gone
)

// A Digest stands for some holdings in a note, since they rarely change and may be long.
type Digest [16]byte

// Digest returns the holdings' digest, which is zero if they are empty.
func (h *Holdings) Digest() Digest {
	if len(h.Runs)+len(h.Barred) == 0 {
		return Digest{}
	}
	sum := sha256.Sum256(h.append(nil))
	return Digest(sum[:len(Digest{})])
}
