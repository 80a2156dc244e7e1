package voter

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"example.com/muster/internal/protocol/datadir"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

// setRole is the only way to change role. A member's Raft node stops for good.
func (v *Voter) setRole(next role) {
	old := v.member()
	v.memory = v.recall()
	v.role = next
	if old != nil {
		old.stop()
	}
}

// recall returns what this process knows of its latest incarnation, unless a witness has told that of another era.
func (v *Voter) recall() evidence.Memory {
	m := v.member()
	if m == nil {
		return v.memory
	}
	isTaken := func(c *cursor) bool { return c.refusal != "" && c.refusal != witness.Missing.String() }
	if m.notes.succeeded || slices.ContainsFunc(m.notes.cursors, isTaken) {
		return evidence.Memory{}
	}
	return evidence.Memory{Who: m.me, Boot: v.self.Boot, Stored: m.writer.durable}
}

// becomeClaimant gives up whatever this process held, and its boot key with it.
// A repeated ruling can then never start the same Raft id twice.
func (v *Voter) becomeClaimant() *claimant {
	c := &claimant{env: v.env, shared: v.shared, claims: v.outage.NewClaims(), fork: v.fork}
	v.setRole(c)
	if v.key != nil {
		c.shutdown = evidence.SignShutdown(v.key)
	}
	var seed [ed25519.SeedSize]byte
	v.fillRandom(seed[:])
	v.key = ed25519.NewKeyFromSeed(seed[:])
	v.self.Boot = roster.BootKey(v.key.Public().(ed25519.PublicKey))
	v.known.Self = v.self.Boot
	v.out.Send, v.toSelf = v.out.Send[:0], nil // they were from the old key
	v.coordinator.reset()
	v.coordinator.told = nil
	v.outage.ClaimantStarted()
	v.dir.Close()
	v.dir.ForgetReading()
	v.again()
	return c
}

// becomeMember starts the Raft node of a new incarnation.
func (v *Voter) becomeMember(s start) *member {
	m := newMember(v.env, v.shared, s)
	v.setRole(m)
	v.dir.StopLoading()
	v.fork, v.salvaged, v.named = nil, salvaged{}, false
	v.coordinator.finding = finding{}
	v.outage.MemberStarted()
	v.known.Adopt(&m.Roster)
	v.log.Info("started a Raft node", "incarnation", s.me, "from_index", m.Applied.Index)
	v.observe(Event{Kind: Started, Who: s.me, Term: s.term, Roster: &m.Roster})
	if m.standing().Refused() {
		v.becomeClaimant() // the log that it found had already moved on
	}
	v.again()
	return m
}

// diskFailed ends the incarnation. Local checks may take authority away, and never grant it.
func (v *Voter) diskFailed(err error) {
	v.log.Error("giving up this incarnation: its storage cannot be trusted", "error", err)
	v.counters.DiskFailures++
	v.dir.Failed(err)
	var memory *datadir.Salvage
	if m := v.member(); m != nil {
		memory = m.salvage()
	}
	v.becomeClaimant().afterDiskFailure(err, memory)
}

// latchFork stops the Raft node. The claimant records the fork in its manifest,
// where every later survey finds it until an operator recovers the group.
func (v *Voter) latchFork(f *message.Fork) {
	v.log.Error("the group has forked; latching", "older_era", f.Older, "newer_era", f.Newer)
	v.counters.Forks++
	v.fork = f
	v.becomeClaimant()
	v.coordinator.latch(evidence.Doubts{{Kind: evidence.Forked, Text: f.String()}})
}

// salvage returns all that this member has in memory, or nil if it turns out to be retired.
func (m *member) salvage() *datadir.Salvage {
	m.pump()
	if m.stopped {
		return nil
	}
	s := &datadir.Salvage{Replica: m.Replica, Manifest: m.dir.Manifest, Audience: m.audience()}
	s.Stored = cmp.Or(m.writer.durable, m.writer.found)
	s.Manifest.Term = max(s.Manifest.Term, m.term)
	s.Unacknowledged = m.beganEmpty && m.writer.durable == storage.EntryID{}
	s.Tail = m.unapplied()
	return s
}
