package voter

import (
	"slices"

	"example.com/muster/internal/roster"
)

// A directory says where to look for the other processes of the group. It is
// never evidence.
//
// A boot key is in at most one of its lists, each of which is more trusted than
// the next and cannot be crowded out by it. The last three are bounded, drop
// their oldest entries first, and do so for each slot separately, so a process
// can evict only what is known of its own slot, or what is second-hand.
type directory struct {
	// members are the voters and learners in this process's own roster.
	members []roster.Process
	// met have spoken to this process, and have not hung up since.
	met []roster.Process
	// mentioned are known at second hand, or were once in the lists above. They
	// are only places to look, so there is one for each pair of addresses.
	mentioned []roster.Process
	// names are client addresses from the routing map, with no slot or boot key.
	names []roster.Process
}

const (
	// maxPerSlot bounds a slot's entries in met, and in mentioned.
	maxPerSlot = 4
	// maxListed bounds the lists that are not divided by slot.
	maxListed = 32
)

// all returns every entry, the most trusted last.
func (d *directory) all() []roster.Process {
	return slices.Concat(d.names, d.mentioned, d.met, d.members)
}

// meet records a process that has just spoken.
func (v *Voter) meet(p roster.Process) {
	d := &v.known
	v.suspectName(p)
	if p.Boot == v.self.Boot || slices.Contains(d.members, p) {
		return
	}
	d.mentioned = slices.DeleteFunc(d.mentioned, hasKey(p.Boot))
	var evicted roster.Process
	d.met, evicted = appendToSlot(slices.DeleteFunc(d.met, hasKey(p.Boot)), p)
	v.learn(evicted)
}

// part notes that a process has hung up. Its successor may be at its addresses.
func (v *Voter) part(boot roster.BootKey) {
	if i := slices.IndexFunc(v.known.met, hasKey(boot)); i >= 0 {
		p := v.known.met[i]
		v.known.met = slices.Delete(v.known.met, i, i+1)
		v.learn(p)
	}
}

// learn records a process that something else mentions. It changes nothing
// that is known at first hand.
func (v *Voter) learn(p roster.Process) {
	switch d := &v.known; {
	case p.Addr == "" || p.Slot < 0 || p.Slot >= roster.Slots || p.Boot == v.self.Boot:
	case p.Boot == roster.BootKey{}:
		if name := (roster.Process{Addr: p.Addr}); !slices.Contains(d.names, name) {
			d.names = appendDropping(d.names, name)
		}
	case !slices.ContainsFunc(d.members, hasKey(p.Boot)) && !slices.ContainsFunc(d.met, hasKey(p.Boot)):
		repeats := func(q roster.Process) bool { return q.Boot == p.Boot || q.Addr == p.Addr && q.Bound == p.Bound }
		d.mentioned, _ = appendToSlot(slices.DeleteFunc(d.mentioned, repeats), p)
	}
}

// learnRoster records the members of another process's roster.
func (v *Voter) learnRoster(r *roster.Roster) {
	for _, p := range r.Processes() {
		v.learn(p)
	}
}

// adoptRoster records the members of this process's own roster: the one that
// its Raft node has applied, or else the one in its storage.
func (v *Voter) adoptRoster(r *roster.Roster) {
	d, former := &v.known, v.known.members
	d.members = slices.DeleteFunc(r.Processes(), hasKey(v.self.Boot))
	for _, p := range d.members {
		d.met, d.mentioned = slices.DeleteFunc(d.met, hasKey(p.Boot)), slices.DeleteFunc(d.mentioned, hasKey(p.Boot))
	}
	for _, p := range former {
		v.learn(p)
	}
}

// Discover tells the voter of client addresses at which the routing map has
// seen processes of its group.
func (v *Voter) Discover(addrs ...string) {
	for _, addr := range addrs {
		v.learn(roster.Process{Addr: addr})
	}
}

// everyone returns every place where another process might be running. That
// includes this process's own name, which may lead to its original.
func (v *Voter) everyone() []roster.Process {
	all := v.known.all()
	for slot, addr := range v.cfg.Peers {
		all = append(all, roster.Process{Slot: slot, Addr: addr})
	}
	return all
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
		if count++; count == maxPerSlot {
			return append(slices.Delete(list, i, i+1), p), q
		}
	}
	return append(list, p), roster.Process{}
}

// appendDropping appends to a list of at most maxListed, dropping the oldest.
func appendDropping[T any](list []T, item T) []T {
	return append(list[max(0, len(list)+1-maxListed):], item)
}

// tell sends a message as a process, which needs no slot.
func (v *Voter) tell(to roster.Process, body Body) { v.send(to, Message{Body: body}) }

func (v *Voter) tellEveryone(body Body) { v.broadcast(v.everyone(), Message{Body: body}) }

func (v *Voter) send(to roster.Process, m Message) {
	m.From = v.self
	if to.Boot == v.self.Boot {
		v.toSelf = append(v.toSelf, m)
		return
	}
	v.out.Send = append(v.out.Send, Envelope{To: to, Message: m})
}

// broadcast sends one copy of a message to each other process that the entries lead to.
func (v *Voter) broadcast(to []roster.Process, m Message) {
	if m.From = v.self; len(to) > 0 {
		v.out.Send = append(v.out.Send, Envelope{ToAll: to, Message: m})
	}
}
