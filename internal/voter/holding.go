package voter

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A Holding sums up a data directory: all its subdirectories, whoever wrote them.
type Holding struct {
	// Term is the highest in any note or log.
	Term uint64
	// Seals and the lists below are those of all the notes together.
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

// A Condition is the first column of the handoff table in docs/design.md.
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
	var h Holding
	var err error
	v.gauge.look = v.block(func() { h, err = v.sumUp(v.cfg.Disk.Look()) })
	if err == nil && h.Seated && h.log == nil && h.Damage == "" {
		h.Damage = "a voter has sat on this storage, but it has no log"
	}
	return h, err
}

// checkAndLook is look for a process that is about to offer its storage as
// evidence. If that has been swapped, its memory is the better witness.
func (v *Voter) checkAndLook() (Holding, error) {
	if err := v.own.Check(); err != nil {
		return Holding{}, err
	}
	return v.look()
}

var errSealGone = errors.New("the seal that this process wrote is no longer in its data directory")

// sumUp takes the results of a Glance or a Look.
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
			if v.node == nil {
				v.adoptRoster(r)
			}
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
