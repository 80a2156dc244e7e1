package voter

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A note is what a process writes in each subdirectory that it makes.
type note struct {
	Term  uint64        `json:"term,omitzero"`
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

// A Holding sums up a data directory: all its subdirectories, whoever wrote them.
type Holding struct {
	Term      uint64
	Seals     []roster.SealHash
	Seated    bool       `json:",omitzero"`
	Foreign   bool       `json:",omitzero"`
	Damage    string     `json:",omitzero"`
	Pledges   []Pledge   `json:",omitempty"`
	Farewells []Farewell `json:",omitempty"`
	Forks     []Fork     `json:",omitempty"`
	// Last is where the best log ends, and Roster is the roster there,
	// committed or not. They are zero without a log.
	Last   storage.Position `json:",omitzero"`
	Roster *roster.Roster   `json:",omitempty"`

	log *storage.Found
}

// A Condition is the first column of the handoff table.
type Condition string

const (
	Current    Condition = "current"
	Empty      Condition = "empty"
	Damaged    Condition = "damaged"
	Superseded Condition = "superseded"
	Foreign    Condition = "foreign"
)

// condition judges storage against the seal that the roster calls current.
func (h *Holding) condition(current roster.SealHash, rebuildSuperseded bool) Condition {
	sealed := h.holds(current)
	switch {
	case sealed && h.Damage == "":
		return Current
	case sealed:
		return Damaged
	case h.Seated && !rebuildSuperseded:
		return Superseded
	case h.Foreign:
		return Foreign
	case h.Damage != "":
		return Damaged
	}
	return Empty
}

func (h *Holding) holds(seal roster.SealHash) bool { return slices.Contains(h.Seals, seal) }

// blank reports whether the storage shows no trace of the group, nor of having
// been mixed up with another's.
func (h *Holding) blank() bool { return h.Roster == nil && !h.Seated && !h.Foreign && h.Damage == "" }

// glance reads the notes in the directory afresh. Another process may have
// written there since the last time, and then died.
func (v *Voter) glance() (Holding, error) { return v.sumUp(v.cfg.Disk.Glance()) }

// look is glance, and reads the logs too.
func (v *Voter) look() (Holding, error) {
	h, err := v.sumUp(v.cfg.Disk.Look())
	if err == nil && h.Seated && h.log == nil && h.Damage == "" {
		h.Damage = "a voter has sat on this storage, but it has no log"
	}
	return h, err
}

var errSealGone = errors.New("the seal that this process wrote is no longer in its data directory")

func (v *Voter) sumUp(c storage.Contents, err error) (Holding, error) {
	if err != nil {
		return Holding{}, err
	}
	h := Holding{Term: c.Term, Foreign: len(c.Foreign) > 0}
	for _, raw := range c.Notes {
		var n note
		if err := json.Unmarshal(raw, &n); err != nil {
			c.Damage = append(c.Damage, fmt.Sprintf("unreadable note: %v", err))
		}
		h.add(&n)
	}
	if !h.holds(v.note.newest()) {
		return Holding{}, errSealGone
	}
	if c.Log != nil {
		if r, err := rosterAtEnd(c.Log); err != nil {
			c.Damage = append(c.Damage, err.Error())
		} else {
			h.Last, h.Roster, h.log = c.Log.Last, r, c.Log
			v.learnRoster(r)
		}
	}
	if len(c.Damage) > 0 {
		h.Damage = c.Damage[0]
	}
	return h, nil
}

func (h *Holding) add(n *note) {
	h.Term, h.Seated = max(h.Term, n.Term), h.Seated || n.Seated
	for _, seal := range n.Seals {
		h.Seals = append(h.Seals, seal.Hash())
	}
	if n.Pledge != nil {
		h.Pledges = append(h.Pledges, *n.Pledge)
	}
	if n.Farewell != nil {
		h.Farewells = append(h.Farewells, *n.Farewell)
	}
	if n.Fork != nil {
		h.Forks = append(h.Forks, *n.Fork)
	}
}

// begin moves this process into a new subdirectory with this note.
func (v *Voter) begin(n note) error {
	v.closeOwn()
	v.timeBegin()
	own, err := v.cfg.Disk.Begin(encode(n))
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
