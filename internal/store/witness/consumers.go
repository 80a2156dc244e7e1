package witness

import (
	"crypto/sha256"
	"slices"
)

// This file has what lets a founding tell a lost consumer from a new one. See session/lostconsumers.go.

// MaxConsumersBytes bounds Ceilings.Consumers.
const MaxConsumersBytes = 1 + 8<<10

// ticketKeepsConsumers goes in the Ticket of a note's reply, which an earlier build ignores.
const ticketKeepsConsumers = 1

// TakesLongTails reports whether this answers a note, and its witness can parse one with more than ShortTail.
func (r *Reply) TakesLongTails() bool { return r.KeepsConsumers() }

// KeepsConsumers reports whether this answers a note, and its witness can parse one that has Ceilings.Consumers.
func (r *Reply) KeepsConsumers() bool { return r.Op == Note && r.Ticket == ticketKeepsConsumers }

// A Formation tells a group from any other with the same name and keys, as when a fleet that was lost is formed again.
// It is a digest of the group's pass, and so lasts for as long as that has either a disk or a record.
type Formation Pass

func (f Formation) MarshalText() ([]byte, error)     { return ID(f).MarshalText() }
func (f *Formation) UnmarshalText(text []byte) error { return (*ID)(f).UnmarshalText(text) }

// formation returns zero if no record has a pass.
func (g *group) formation() Formation {
	for _, r := range slices.Backward(g.records) {
		if r.pass != (Pass{}) {
			digest := sha256.Sum256(append([]byte("muster formation: "), r.pass[:]...))
			return Formation(digest[:])
		}
	}
	return Formation{}
}
