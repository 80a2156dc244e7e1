package voter

// A voter that is short of memory gives up what it keeps for voters that are behind, before any client is refused.
// That costs only their time. First go the entries that no transfer needs, and then the transfers, the least advanced first.

// Relieve gives up the next part of that, and reports whether it was enough to matter.
func (v *Voter) Relieve() bool {
	m := v.member()
	if m == nil {
		return false
	}
	if m.shedEntries(m.cfg.Limits.Retained) {
		return true
	}
	postponed := m.transfers.postponeOne()
	if postponed {
		m.shedEntries(0)
	}
	return postponed
}

// shedEntries keeps only the entries that follow a transfer's snapshot, or that a voter which keeps up may need, if the rest is over some bytes.
func (m *member) shedEntries(least int64) bool {
	needed := m.retention.RecentIndex()
	for _, t := range m.transfers.active {
		needed = min(needed, t.index)
	}
	cut := m.retention.Shed(needed, least)
	m.dropEntries(cut)
	return cut != 0
}
