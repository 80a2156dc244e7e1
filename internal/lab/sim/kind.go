package sim

import (
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// A Kind is what a world's group is, which decides how it restarts.
type Kind int

const (
	// DataGroup has witnesses: a pair, unless its script adds others.
	DataGroup Kind = iota
	// LoneWitness is a witness with no data group. It has no witness itself, and so needs all five slots
	// to restart. Its clients keep sessions in it, since those show a lost entry more surely than records do.
	LoneWitness
	// Unenrolled is a data group of an earlier release, which has no records yet and serves without receipts.
	Unenrolled
	// LoneWitnessOfSix is a LoneWitness with six slots.
	LoneWitnessOfSix
)

func (k Kind) String() string { return [...]string{"data", "witness", "unenrolled", "six"}[k] }

// leftItsKindOpen is counted in a run whose script would do for any kind of group.
const leftItsKindOpen = "run: seeds whose script chose no kind of group"

// Be chooses the kind of group, in place of Options.Kind. Call it before the group's processes start.
func (w *World) Be(kind Kind) {
	w.kindIsOpen = false
	switch kind {
	case DataGroup:
		w.AddWitnesses(2)
	case LoneWitness:
		w.group = witness.Group(0)
	case LoneWitnessOfSix:
		w.group, w.Shape = witness.Group(0), roster.Six
	}
}

// chooseKind is called as the first processes start.
func (w *World) chooseKind() {
	if w.kindIsOpen && w.fleet == nil && !w.witnessed() {
		w.tally[leftItsKindOpen]++
		w.Be(w.openKind)
	}
}
