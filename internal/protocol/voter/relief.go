package voter

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"example.com/muster/internal/protocol/roster"
)

// A voter that is short of memory gives up what it keeps for voters that are behind, before any client is refused.
// That costs only their time. First go the entries that no transfer needs, and then the transfers, the least advanced first.

// Relieve gives up the next part of that, and reports whether it was enough to matter.
func (v *Voter) Relieve() bool {
	m := v.member()
	if m == nil {
		return false
	}
	if m.shedEntries() > m.cfg.Limits.Retained {
		return true
	}
	postponed := m.transfers.postponeOne()
	if postponed {
		m.shedEntries()
	}
	return postponed
}

// shedEntries keeps only the entries that follow a transfer's snapshot, or that a voter which keeps up may need.
func (m *member) shedEntries() (freed int64) {
	needed := m.retention.RecentIndex()
	for _, t := range m.transfers.active {
		needed = min(needed, t.index)
	}
	cut, freed := m.retention.Shed(needed)
	m.dropEntries(cut)
	return freed
}

// postponeOne ends a transfer that writes have made costly, since its view keeps every record that they have replaced.
func (ts *transfers) postponeOne() bool {
	costly := slices.DeleteFunc(slices.Clone(ts.active), func(t *transfer) bool {
		return t.founding || ts.retention.Applied-t.applied < ts.cfg.Limits.Spare
	})
	if len(costly) == 0 {
		return false
	}
	least := slices.MinFunc(costly, func(a, b *transfer) int { return cmp.Compare(a.received, b.received) })
	ts.log.Warn("memory is short: putting off a snapshot for a voter that is behind", "to", least.to)
	ts.end(func(t *transfer) bool { return t == least })
	ts.postponed = append(ts.postponed, least.to)
	return true
}

// resumeOne has Raft ask for a postponed snapshot again once no other is being sent. So two that do not fit together each get their turn.
func (ts *transfers) resumeOne() {
	ts.postponed = slices.DeleteFunc(ts.postponed, func(i roster.Incarnation) bool { return ts.Roster.Judge(i).Refused() })
	if len(ts.postponed) > 0 && !ts.needThisLeader() {
		ts.raft.ReportSnapshot(ts.postponed[0].RaftID(), raft.SnapshotFailure)
		ts.postponed = ts.postponed[1:]
	}
}
