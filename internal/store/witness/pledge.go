package witness

// Pledged are the hash slots with which an operator may found a group that has lost a record. They stand
// in for its records until those are whole again. owners.Pledger says how that keeps two operators apart.
type Pledged struct {
	Ballot   uint64
	Holdings Holdings
}

func (t *Table) bid(q *Request) Status {
	if q.Ticket <= t.ballot {
		return Outranked // even a repeat, so that no two operators win one ballot
	}
	t.ballot = q.Ticket
	return OK
}

func (t *Table) pledge(q *Request) Status {
	if q.Ticket != t.ballot || t.ballot == 0 {
		return Outranked
	}
	t.ensure(q.Group).pledged = &Pledged{t.ballot, *q.Holdings}
	return OK
}

// note performs one for a record of the group. A pledge ends once a note tells of another era, list or holdings.
func (g *group) note(r *kept, q *Request, longestTail int) Status {
	if g.pledged == nil {
		return r.note(q, longestTail)
	}
	was := *r
	status := r.note(q, longestTail)
	if r.Noted != was.Noted || r.Base.Founding != was.Base.Founding || !r.List.Equal(was.List) || r.digest != was.digest {
		g.pledged = nil
	}
	return status
}
