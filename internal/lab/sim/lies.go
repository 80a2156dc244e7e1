package sim

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
)

// This is the part of the adversary that misleads the voters: with packets
// that are lost, late, repeated or astray, with false seals, and with wrong timers.

// carry loses, repeats, delays or falsifies a packet.
func (m *adversary) carry(p Packet) {
	late, isRaft := m.late, false
	switch body := p.Body.(type) {
	case *message.Raft:
		isRaft = true
	case *message.Prepare, *message.Recheck, *message.BeginEra, *message.Chunk, *message.Ruling, *message.Rejected, *message.RosterReply, *message.PromiseNotice:
		late += m.lateCall
	case *message.Claim:
		claim := *body
		m.forgeSeals(p.From.Slot, &claim.Storage)
		p.Body = &claim
	case *message.Answer:
		answer := *body
		m.forgeSeals(p.From.Slot, &answer.Storage)
		p.Body = &answer
	}
	m.stray(p)
	if m.rng.chance(m.loss) || isRaft && m.now < m.blackoutUntil {
		m.tally["network: lost"]++
		return
	}
	delay := m.latency()
	if m.rng.chance(late) {
		m.tally["network: late"]++
		delay += m.rng.span(20*ms, 500*ms, 4*second)
	}
	m.After(delay, p.deliver)
	if m.rng.chance(m.repeat) {
		m.tally["network: repeated"]++
		again := p
		again.Message = m.overWire(p.Message)
		again.Message.From = p.Message.From
		m.After(m.rng.span(ms, 100*ms, 4*second), again.deliver)
	}
}

// stray may hand a copy of a packet to any process of the group, as a stale name or a reused address would.
func (m *adversary) stray(p Packet) {
	chance := m.strays
	switch p.Body.(type) {
	case *message.Raft, *message.Hello, *message.Claim, *message.Survey:
		chance /= 100 // these are most of the traffic
	}
	if chance == 0 || !m.rng.chance(chance) {
		return
	}
	sender := p.Message.From
	p.Message = m.overWire(p.Message)
	p.Message.From = sender
	m.later(pick(m.rng, 0, m.rng.upTo(5*ms), m.rng.upTo(300*ms), m.rng.upTo(10*second)), func() {
		p.To = pick(m.rng, pick(m.rng, m.inSlot(p.To.Slot), m.processes)...)
		if p.To != p.From {
			m.tally["network: astray"]++
			p.deliver()
		}
	})
}

// forgeSeals makes storage look current, or empty, whatever it is.
func (m *adversary) forgeSeals(slot int, h *evidence.Summary) {
	if len(h.Seals) == 0 || !m.lie("lie: seals") {
		return
	}
	if m.rng.chance(0.7) {
		h.Seals, h.Damage = append(slices.Clip(h.Seals), m.Roster().Seats[slot].Voter.Seal), ""
	} else {
		h.Seals, h.Seated, h.Foreign = nil, false, false
	}
}

func (m *adversary) lie(what string) bool {
	lie := m.rng.chance(m.lies)
	if lie {
		m.tally[what]++
	}
	return lie
}

// startSoon starts a process after a while, perhaps with timers that are wrong.
func (m *adversary) startSoon(at Place) *Process {
	p := m.launch(at)
	if m.lie("lie: timers") {
		t := &p.Timing
		for _, d := range []*time.Duration{
			&t.Election, &t.Suspect, &t.Slow, &t.Avoid, &t.Stagger, &t.Idle, &t.Settle, &t.Hold, &t.Round, &t.Retention,
			&t.Silent, &t.SilentForRebuild, &t.Learner, &t.Survey, &t.Promise, &t.Deadlock,
			&t.Forgive, &t.Greet, &t.Unanswered, &t.NameCheck, &t.PathCheck,
		} {
			*d = pick(m.rng, *d, *d, *d/20, *d*10)
		}
		if m.witnessed() {
			t.Note, t.Witness = pick(m.rng, t.Note, t.Note/20, t.Note*10), pick(m.rng, 0, t.Witness)
		}
		t.Silent, t.Deadlock = pick(m.rng, 0, t.Silent), pick(m.rng, 0, t.Deadlock)
		p.clock.slow = pick[time.Duration](m.rng, 1, 1, 3)
	}
	m.After(m.rng.span(10*ms, 10*ms, 300*ms, 300*ms, 2*second, 6*second), p.boot)
	return p
}
