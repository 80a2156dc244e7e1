package voter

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
