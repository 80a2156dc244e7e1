package sim

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	ownership "example.com/muster/internal/operate/owners"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
)

// operatorKey signs the orders of every world.
var operatorKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// Boot starts a process in each slot, on an empty directory, and returns the first five.
func (w *World) Boot() (five [roster.DataSlots]*Process) {
	w.chooseKind()
	for slot := range five {
		five[slot] = w.startAtHome(slot)
	}
	if w.Shape == roster.Six {
		w.startAtHome(roster.SixthSlot)
	}
	w.After(2*second, w.gossip)
	return five
}

func (w *World) startAtHome(slot int) *Process {
	at := Place{Slot: slot, Dir: w.NewDirectory(), addr: homeAddr(slot), bound: boundAddr(w.newName()), socket: &socket{}}
	if w.Wildcards {
		at = at.Binding(wildcard)
	}
	return w.Start(at)
}

// Widen gives a witness a sixth slot in fleet.toml, which those that run do not read, and starts its process.
func (w *World) Widen() *Process {
	w.Shape = roster.Six
	p := w.startAtHome(roster.SixthSlot)
	w.referee.speakers[p.Slot] = &bootKey{process: p, lineage: p.Dir.lineage} // any other directory is unsound
	return p
}

// Form creates the group, and returns its processes by slot. The first leads.
func (w *World) Form() (a, b, c, d, e *Process) {
	five := w.Boot()
	booted := slices.Clone(w.processes[len(w.processes)-w.slots():])
	defer w.Catch(func(p Packet) bool { return p.From.Slot != 0 && p.holds(pb.MsgPreVote) }).Lift()
	w.Await("the group is formed", func() bool {
		if w.referee.term == 0 {
			w.Order(orders.Form, five[0])
			w.Within(second, func() bool { return w.referee.term != 0 })
		}
		return w.Leader() != nil && !slices.ContainsFunc(booted, func(p *Process) bool { return !p.Seated() })
	})
	return five[0], five[1], five[2], five[3], five[4]
}

// completeForm adds to a form what its survey does not say, and gives it to a process.
func (w *World) completeForm(p *Process, order orders.Order) {
	order.Level = cmp.Or(w.Level, session.NewestLevel)
	order.Lossless = w.ward != nil && !w.forgets
	order.DatedIDs = w.ward == nil
	if f := w.fleet; f != nil {
		first := f.hints.FirstGroups()
		holdings := ownership.Take(fleetName, first, first, f.tables).HoldingsFor(w.group, nil)
		order.Grant = orders.NewGrant(fleetName, first, w.group, holdings, operatorKey)
	}
	w.give(p, order)
}

// Replace is muster replace: it names a claimant for its slot.
func (w *World) Replace(p *Process) {
	w.After(w.latency(), func() { w.give(p, orders.ReplaceOrder(fleetName, w.group, p.self.Boot)) })
}

// keepOne leaves one process in a slot: mostly, one on the seated incarnation's directory.
func (w *World) keepOne(slot int) {
	processes := w.inSlot(slot)
	keep := pick(w.rng, processes...)
	seated := w.referee.keys[w.Roster().Seats[slot].Voter.Boot]
	for _, p := range processes {
		if seated != nil && p.Dir == seated.process.Dir && w.rng.chance(0.8) {
			keep = p
		}
	}
	for _, p := range processes {
		if p != keep {
			p.Kill()
		}
	}
}
