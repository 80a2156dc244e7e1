package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/timers"
)

// A data voter that cannot reach a witness's leader asks a follower, which relays the request and its reply.
// The leader still decides everything, so to the protocol that is only a slower link.

// relays are the requests whose replies a follower awaits, oldest first.
type relays []relay

type relay struct {
	number      uint64
	wait        timers.Timer
	unavailable witness.Reply
	done        func(witness.Reply)
}

// send reports whether m follows a leader to which it could send the request. That must be from its own group.
func (rs *relays) send(m *member, q *witness.Request, done func(witness.Reply)) bool {
	if m == nil || m.leader != nil || m.leaderID == 0 {
		return false
	}
	leader := m.incarnation(m.leaderID)
	r := relay{m.nextNumber(), m.clock.WaitForRelay(), q.Refuse(witness.Unavailable), done}
	*rs = append(*rs, r)
	m.sendTo(leader, &message.Hello{Relay: &message.Relay{Number: r.number, Request: q.Append(nil)}})
	return true
}

// answer passes a reply on. Only the leader knows which processes are linked to it, so all are taken to be.
func (rs *relays) answer(m *message.Relay) {
	var reply witness.Reply
	err := reply.Decode(m.Reply)
	i := slices.IndexFunc(*rs, func(r relay) bool { return r.number == m.Number })
	if err != nil || i < 0 {
		return
	}
	done := (*rs)[i].done
	*rs = slices.Delete(*rs, i, i+1)
	if reply.Op == witness.Read {
		reply.LinkedQuiet = slices.Repeat([]time.Duration{reply.Quiet}, roster.DataSlots)
	}
	done(reply)
}

func (rs *relays) expire() {
	for len(*rs) > 0 && (*rs)[0].wait.Over() {
		r := (*rs)[0]
		*rs = (*rs)[1:]
		r.done(r.unavailable)
	}
}
