package voter

// Leads reports whether the voter believes that it leads, and so would try to serve a request.
func (v *Voter) Leads() bool { return v.node != nil && v.node.lead != nil }

// RecordBytes is [session.Store.RecordBytes], as of what has been applied here.
func (v *Voter) RecordBytes(key []byte) int {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.RecordBytes(key)
}

// StoreBytes returns the memory that the group's data needs, which max_store_mib limits.
func (v *Voter) StoreBytes() int64 {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.Memory()
}

// ReplyBytes returns the part of StoreBytes that is remembered replies.
func (v *Voter) ReplyBytes() int64 {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.ReplyMemory()
}

// Reservations returns the number of aliases reserved in the group.
func (v *Voter) Reservations() int {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.Reservations()
}
