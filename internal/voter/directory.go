package voter

import (
	"slices"

	"example.com/muster/internal/roster"
)

// A directory lists the processes that this one has heard from or of, the
// most recent last, one for each address. It only says where to send.
type directory []roster.Process

const maxKnown = 32

// meet records a process that has just spoken.
func (v *Voter) meet(p roster.Process) {
	v.known = slices.DeleteFunc(v.known, func(q roster.Process) bool { return q.Addr == p.Addr })
	v.learn(p)
}

// learn records a process that something else mentions.
func (v *Voter) learn(p roster.Process) {
	if p.Addr == "" || p.Addr == v.self.Addr || v.known.has(p.Addr) {
		return
	}
	v.known = appendDropping(v.known, p)
}

// appendDropping appends to a list of at most maxKnown, dropping the oldest.
func appendDropping[T any](list []T, item T) []T {
	return append(list[max(0, len(list)+1-maxKnown):], item)
}

func (v *Voter) learnRoster(r *roster.Roster) {
	for _, seat := range r.Seats {
		v.learn(seat.Voter.Process)
		v.learn(seat.Learner.Process)
	}
}

func (d directory) has(addr string) bool {
	return slices.ContainsFunc(d, func(p roster.Process) bool { return p.Addr == addr })
}

// Discover tells the voter of client addresses at which the routing map has
// seen processes of its group.
func (v *Voter) Discover(addrs ...string) {
	for _, addr := range addrs {
		v.learn(roster.Process{Addr: addr})
	}
}

// everyone returns all the other processes that might be running.
func (v *Voter) everyone() []roster.Process {
	all := slices.Clone(v.known)
	for slot, addr := range v.cfg.Peers {
		if addr != v.self.Addr && !all.has(addr) {
			all = append(all, roster.Process{Slot: slot, Addr: addr})
		}
	}
	return all
}

// tell sends a message as a process, which needs no slot.
func (v *Voter) tell(to roster.Process, body Body) { v.send(to, Message{Body: body}) }

func (v *Voter) tellEveryone(body Body) {
	for _, p := range v.everyone() {
		v.tell(p, body)
	}
}

func (v *Voter) send(to roster.Process, m Message) {
	m.From = v.self
	if to.Boot == v.self.Boot {
		v.toSelf = append(v.toSelf, m)
		return
	}
	v.out.Send = append(v.out.Send, Envelope{To: to, Message: m})
}
