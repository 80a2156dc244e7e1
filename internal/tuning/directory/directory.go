// Package directory says where to look for the other processes of a group, and
// which address to give to clients. It is never evidence, so a review of safety can skip it.
package directory

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
)

// A Directory lists the other processes that one has heard from or of.
//
// A boot key is in at most one of its lists, each of which is more trusted than
// the next and cannot be crowded out by it. The last three are bounded and drop
// their oldest entries first. A process can evict only what is known of its own
// slot, or what is second-hand.
type Directory struct {
	// Self is the owner's boot key, which is never added.
	Self  roster.BootKey
	Names Names

	// members are the voters and learners in the owner's own roster.
	members []roster.Process
	// met have spoken to the owner, and have not disconnected since.
	met []roster.Process
	// mentioned are known at second hand, or were once in the lists above. They
	// are only places to look, so there is one for each pair of addresses.
	mentioned []roster.Process
	// addresses come from the routing map, and have no slot or boot key.
	addresses []roster.Process
}

const (
	// maxPerSlot bounds a slot's entries in met, and in mentioned.
	maxPerSlot = 4
	// maxListed bounds the lists that are not divided by slot.
	maxListed = 32
)

// All returns every entry, the most trusted last.
func (d *Directory) All() []roster.Process {
	return slices.Concat(d.addresses, d.mentioned, d.met, d.members)
}

// Member returns the voter or learner of the owner's roster that has a boot key.
func (d *Directory) Member(boot roster.BootKey) (roster.Process, bool) {
	if i := slices.IndexFunc(d.members, hasKey(boot)); i >= 0 {
		return d.members[i], true
	}
	return roster.Process{}, false
}

// Meet records a process that has just spoken.
func (d *Directory) Meet(p roster.Process) {
	d.Names.suspect(p)
	if p.Boot == d.Self || slices.Contains(d.members, p) {
		return
	}
	d.mentioned = slices.DeleteFunc(d.mentioned, hasKey(p.Boot))
	var evicted roster.Process
	d.met, evicted = appendToSlot(slices.DeleteFunc(d.met, hasKey(p.Boot)), p)
	d.Learn(evicted)
}

// Disconnected records that a process has closed its links. Its successor may be at its addresses.
func (d *Directory) Disconnected(boot roster.BootKey) {
	if i := slices.IndexFunc(d.met, hasKey(boot)); i >= 0 {
		p := d.met[i]
		d.met = slices.Delete(d.met, i, i+1)
		d.Learn(p)
	}
}

// Learn records processes that something else mentions. It changes nothing that is known at first hand.
func (d *Directory) Learn(processes ...roster.Process) {
	for _, p := range processes {
		switch {
		case p.Addr == "" || p.Check() != nil || p.Boot == d.Self:
		case p.Boot == roster.BootKey{}:
			if address := (roster.Process{Addr: p.Addr}); !slices.Contains(d.addresses, address) {
				d.addresses = AppendBounded(d.addresses, address)
			}
		case !slices.ContainsFunc(d.members, hasKey(p.Boot)) && !slices.ContainsFunc(d.met, hasKey(p.Boot)):
			repeats := func(q roster.Process) bool { return q.Boot == p.Boot || q.Addr == p.Addr && q.Bound == p.Bound }
			d.mentioned, _ = appendToSlot(slices.DeleteFunc(d.mentioned, repeats), p)
		}
	}
}

// Adopt records the members of the owner's own roster: the one that its Raft
// node has applied, or else the one in its storage.
func (d *Directory) Adopt(r *roster.Roster) {
	former := d.members
	d.members = slices.DeleteFunc(r.Processes(), hasKey(d.Self))
	for _, p := range d.members {
		d.met, d.mentioned = slices.DeleteFunc(d.met, hasKey(p.Boot)), slices.DeleteFunc(d.mentioned, hasKey(p.Boot))
	}
	d.Learn(former...)
}

func hasKey(boot roster.BootKey) func(roster.Process) bool {
	return func(p roster.Process) bool { return p.Boot == boot }
}

// appendToSlot appends p, and drops the oldest entry of p's slot if that has too many.
func appendToSlot(list []roster.Process, p roster.Process) (_ []roster.Process, dropped roster.Process) {
	count := 0
	for i, q := range slices.Backward(list) {
		if q.Slot != p.Slot {
			continue
		}
		count++
		if count == maxPerSlot {
			return append(slices.Delete(list, i, i+1), p), q
		}
	}
	return append(list, p), roster.Process{}
}

// AppendBounded appends to a list that peers can fill, and drops its oldest item if it is full.
func AppendBounded[T any](list []T, item T) []T {
	return append(list[max(0, len(list)+1-maxListed):], item)
}
