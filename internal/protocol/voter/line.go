package voter

// A Line is the requests of one connection, in order. Cutting it withdraws some, and all that join it later.
// A request that is withdrawn is refused, and none of it is applied, unless it is already in a round.
type Line struct {
	joined uint64
	// cutAt is the place of the first that is withdrawn, or zero. Places count from one.
	cutAt uint64
}

// Join puts a request at the end of the line.
func (l *Line) Join(r *Request) {
	l.joined++
	r.line, r.place = l, l.joined
}

// Cut withdraws every request of the line.
func (l *Line) Cut() { l.cutAt = 1 }

// WithdrawLater withdraws the requests that follow this one in its line.
func (r *Request) WithdrawLater() {
	if !r.Withdrawn() {
		r.line.cutAt = r.place + 1
	}
}

// Withdrawn reports whether the request's line is cut before it.
func (r *Request) Withdrawn() bool {
	return r.line != nil && r.line.cutAt != 0 && r.place >= r.line.cutAt
}
