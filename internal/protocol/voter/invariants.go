package voter

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// Check verifies the invariants that are stated beside the fields of the voter
// and its parts. They hold after every Work, where the simulator checks them.
func (v *Voter) Check() error {
	operations := 0
	for _, r := range v.queue.requests {
		operations += r.Len()
	}
	c := v.coordinator
	return cmp.Or(
		holds(v.self.Boot == roster.BootKey(v.key[ed25519.SeedSize:]), "the boot key is the one that peers know"),
		holds(!v.stopped || v.claimant() != nil, "a stopped process is a claimant"),
		holds(v.fork == nil || v.member() == nil, "a member has seen no fork"),
		holds(v.dir.Own == nil || len(v.dir.Manifest.Seals) > 0, "a manifest has a seal"),
		holds(v.queue.operations == operations, "the queue counts its operations"),
		holds(c.survey == nil || c.rollCall == nil, "a survey and a roll call never overlap"),
		holds(!c.latched() || len(c.finding.doubts) > 0, "a latch has evidence"),
		v.role.check(),
	)
}

func (c *claimant) check() error {
	return holds(c.dir.Own == nil || c.salvage == nil && c.diskError == nil,
		"a claimant with a subdirectory has no salvage or disk error")
}

func (p *promiser) check() error {
	return holds(p.dir.Own != nil && p.dir.Manifest.Term == p.term, "a promise is in the manifest")
}

func (m *member) check() error {
	members, agrees := 0, true
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		standing := m.Roster.Judge(m.incarnation(id))
		members++
		agrees = agrees && (id == roster.Ballast || standing == roster.Seated && !p.IsLearner || standing == roster.Learning && p.IsLearner)
	})
	voters, learners := m.Roster.Members()
	byNumber := func(a, b *round) int { return cmp.Compare(a.Number, b.Number) }
	return cmp.Or(
		holds(m.Void == 0, "no honest leader makes a void entry"),
		holds(!m.stopped && !m.standing().Refused(), "a member has not been retired"),
		holds(m.standing() == roster.Newer || m.Roster.Names(m.self, m.me),
			"the roster names a member by its boot key"),
		holds(agrees && members == len(voters)+len(learners), "Raft's configuration is the roster's"),
		holds(m.Applied.Term <= m.term, "no applied entry has a later term than the node"),
		holds((m.leader != nil) == (m.leaderID == m.me.RaftID()),
			"a member has a leader's state exactly when it leads"),
		holds(m.leader == nil || m.leader.term == m.term, "a leader's state is of the current term"),
		holds(m.leader == nil || len(m.backlog.messages) == 0, "a leader has no backlog"),
		holds(m.dir.Own != nil && m.writer.own == m.dir.Own, "a member writes its log in its own subdirectory"),
		holds(m.maintenance.planned || !m.maintenance.running, "a running task was planned"),
		holds(m.rounds.unanswered() <= max(m.cfg.Limits.Rounds, int(m.cfg.Limits.Unapplied)) && slices.IsSortedFunc(m.rounds.inFlight, byNumber),
			"rounds are bounded and in order"),
		holds(slices.EqualFunc(m.notes.cursors, m.Roster.Records, func(c *cursor, r witness.Ref) bool { return c.Ref == r }),
			"there is a cursor for each listed record"),
		holds(len(m.readiness.checks) <= maxChecks, "readiness checks are bounded"),
	)
}

func holds(ok bool, invariant string) error {
	if !ok {
		return errors.New("broken invariant: " + invariant)
	}
	return nil
}
