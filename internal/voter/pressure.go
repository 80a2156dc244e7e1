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

// StoreBytes returns the approximate size of the group's sessions.
func (v *Voter) StoreBytes() int64 {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.Bytes()
}

// ReplyBytes returns the part of StoreBytes that is remembered replies.
func (v *Voter) ReplyBytes() int64 {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.ReplyBytes()
}

// Reservations returns the number of aliases reserved in the group.
func (v *Voter) Reservations() int {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.Reservations()
}
