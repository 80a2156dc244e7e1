package voter

// Pressure tells the front end what to turn away before submitting it.
type Pressure int

const (
	Calm Pressure = iota
	// ShedCreates keeps what capacity there is for sessions that exist.
	ShedCreates
	ShedAll
)

// Pressure reports how far behind the voter is.
func (v *Voter) Pressure() Pressure {
	switch backlog := v.waiting.backlog; {
	case backlog >= v.limits.Backlog:
		return ShedAll
	case backlog >= v.limits.Backlog/2:
		return ShedCreates
	}
	return Calm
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
