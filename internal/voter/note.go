package voter

import (
	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A note is what a process writes in each subdirectory that it makes, for
// whoever reads the directory next.
type note struct {
	// Term has been promised to a roll call, or salvaged. Other terms are in the log.
	Term uint64 `json:"term,omitzero"`
	// Seals are oldest first. After a reseal there are two, since the group may
	// or may not commit the new one.
	Seals []roster.Seal `json:"seals"`
	// Seated marks storage on which a voter has sat. Without it, storage that
	// lacks the current seal is merely empty.
	Seated   bool      `json:"seated,omitzero"`
	Pledge   *Pledge   `json:"pledge,omitempty"`
	Farewell *Farewell `json:"farewell,omitempty"`
	Fork     *Fork     `json:"fork,omitempty"`
}

// newest returns the hash of the seal that was written last.
func (n *note) newest() roster.SealHash { return n.Seals[len(n.Seals)-1].Hash() }

// begin moves this process into a new subdirectory with this note.
func (v *Voter) begin(n note) error {
	v.closeOwn()
	var own *storage.Own
	var err error
	took := v.block(func() { own, err = v.cfg.Disk.Begin(encode(n)) })
	v.gauge.took(took / syncsPerBegin)
	// Processes that a slow disk has held up together must not all call the roll as it lets them go.
	v.caller.next = max(v.caller.next, v.now+v.jitter(v.slack()/2))
	if err != nil {
		return err
	}
	v.own, v.note = own, n
	return nil
}

// beginAndLook looks second. The subdirectories that begin lists will be
// deleted one day, so no term that is in them may go unseen.
func (v *Voter) beginAndLook(n note) (Holding, error) {
	if err := v.begin(n); err != nil {
		return Holding{}, err
	}
	return v.look()
}

func (v *Voter) closeOwn() {
	if v.own != nil {
		v.own.Close()
		v.own = nil
	}
}

// discardOwn undoes an attempt to move in. Nobody has heard of its seal, and
// any salvage in it is still in memory.
func (v *Voter) discardOwn() {
	if v.own != nil {
		v.own.Discard()
		v.own = nil
	}
}

// amend durably replaces the note with an edited one.
func (v *Voter) amend(edit func(*note)) error {
	edit(&v.note)
	return v.own.Amend(encode(v.note))
}

func (v *Voter) newSeal() (seal roster.Seal) {
	v.fillRandom(seal[:])
	return seal
}
