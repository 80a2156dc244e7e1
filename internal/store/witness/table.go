package witness

import (
	"cmp"
	"slices"
)

// A Table is all the records of one witness. Tables that apply the same requests are equal.
// The zero value is empty and ready for use.
type Table struct {
	// firstTicket differs each time that the witness starts afresh, so that no earlier ticket is valid.
	firstTicket uint64
	groups      map[int]*group
	ballot      uint64 // the highest that was bid
	// PinsSources keeps first in Granted, and never drops, the last era that a founder has gone on from. It is not stored.
	PinsSources bool
	// KeepsConsumers invites notes with Ceilings.Consumers. It is not stored either.
	KeepsConsumers bool
	// LongTails allows MaxTail. It is not stored, and is set at the same feature level, so one invitation serves for both.
	LongTails bool
}

// A group is what a table has of one data group.
type group struct {
	records []*kept // oldest first
	changes uint64  // how many have been created or deleted
	pledged *Pledged
}

// A kept record has beside it the digest of its holdings, and what no Read shows.
type kept struct {
	Record
	digest Digest
	pass   Pass
}

// NewTable returns an empty table for a witness that is formed, or has lost its records. The seed must be random.
func NewTable(seed uint64) *Table { return &Table{firstTicket: seed} }

// Len returns the number of records.
func (t *Table) Len() (n int) {
	for _, g := range t.groups {
		n += len(g.records)
	}
	return n
}

// Owners returns, by data group, the latest era that owns an open record, or zero. The table may be nil.
func (t *Table) Owners() (eras []uint64) {
	if t == nil {
		return nil
	}
	for number, g := range t.groups {
		for _, r := range g.records {
			if !r.Closed() {
				eras = append(eras, make([]uint64, max(0, number+1-len(eras)))...)
				eras[number] = max(eras[number], r.Owner.Era)
			}
		}
	}
	return eras
}

// HasOwnerAfter reports whether some record's owner is later than its group's era in a list. One whose era is unknown
// has zero there, and goes by the latest of all. Those beyond the list are out of use.
func (t *Table) HasOwnerAfter(eras []uint64) bool {
	for number, g := range t.groups {
		for _, r := range g.records {
			if number < len(eras) && r.Owner.Era > cmp.Or(eras[number], slices.Max(eras)) {
				return true
			}
		}
	}
	return false
}

func (t *Table) find(q *Request) *kept {
	if g := t.groups[q.Group]; g != nil {
		for _, r := range g.records {
			if r.ID == q.ID {
				return r
			}
		}
	}
	return nil
}

func (t *Table) ensure(number int) *group {
	if t.groups == nil {
		t.groups = map[int]*group{}
	}
	if t.groups[number] == nil {
		t.groups[number] = &group{}
	}
	return t.groups[number]
}

func (t *Table) ticket(number int) uint64 {
	if g := t.groups[number]; g != nil {
		return t.firstTicket + g.changes
	}
	return t.firstTicket
}

// Apply performs a request, which must be within the bounds that [Request.Decode] checks. It keeps none of its memory but the holdings.
func (t *Table) Apply(q *Request) Reply {
	if q.Op == Read {
		return t.read(q)
	}
	reply := q.Refuse(t.change(q))
	if q.Op == Bid || q.Op == Pledge {
		reply.Ticket = t.ballot
	} else if r := t.find(q); r != nil {
		reply.Owner, reply.Base, reply.End, reply.Digest = r.Owner, r.Base, r.End().Index, r.digest
		if q.Op == Note && t.KeepsConsumers {
			reply.Ticket = ticketKeepsConsumers
		}
		if q.Op == Take && reply.Status == OK && len(q.Proof) > 0 && len(r.Granted) > 0 {
			reply.Pass = r.pass
		}
	}
	return reply
}

// OnlyReads reports whether a request is a Read, or a note that would be accepted and change nothing. Neither need be logged.
func (t *Table) OnlyReads(q *Request) bool {
	if q.Op != Note {
		return q.Op == Read
	}
	r := t.find(q)
	return r != nil && r.opensTo(q) && r.judge(q) == OK && r.covers(q)
}

func (t *Table) read(q *Request) Reply {
	reply := q.Refuse(OK)
	reply.Ticket, reply.Quiet = t.ticket(q.Group), Never
	if g := t.groups[q.Group]; g != nil {
		reply.Pledged = g.pledged
		for _, r := range g.records {
			record := r.Record
			record.Tail, record.Granted = append([][]byte(nil), r.Tail...), slices.Clone(r.Granted)
			reply.Records = append(reply.Records, record)
		}
	}
	return reply
}

// All returns the reply to a Read of each group that has had a record here. The entries of the tails are blank, the consumers
// are left out, and its Pass is the group's [Formation].
func (t *Table) All() map[int]*Reply {
	all := map[int]*Reply{}
	for group, g := range t.groups {
		all[group] = new(t.read(&Request{Op: Read, Group: group}))
		all[group].Pass = Pass(g.formation())
		for i, r := range all[group].Records {
			clear(r.Tail)
			all[group].Records[i].Ceilings.Consumers = ""
		}
	}
	return all
}

func (t *Table) change(q *Request) Status {
	switch r := t.find(q); {
	case !t.permits(q):
		return Forbidden
	case q.Op == Bid:
		return t.bid(q)
	case q.Op == Pledge:
		return t.pledge(q)
	case r == nil && q.Op == Create:
		return t.create(q)
	case r == nil:
		return Missing
	case q.Op == Delete:
		return t.delete(r, q)
	case q.Op == Close:
		return r.close(q)
	case r.Closed():
		return Closed
	case q.Op == Note:
		return t.groups[q.Group].note(r, q, t.longestTail())
	case q.Op == Take:
		return r.take(q, t.PinsSources)
	}
	return OK // a Create was repeated, since IDs are random
}

func (t *Table) longestTail() int {
	if t.LongTails {
		return MaxTail
	}
	return ShortTail
}

func (t *Table) create(q *Request) Status {
	if q.Ticket != t.ticket(q.Group) {
		return Changed
	}
	g := t.ensure(q.Group)
	if len(g.records) >= MaxRecords {
		return Full
	}
	r := &kept{Record: Record{ID: q.ID, Version: 1, Owner: q.Base.Founding, Ceilings: q.Ceilings}, pass: q.Pass}
	r.setBase(q)
	g.records = append(g.records, r)
	g.changes++
	return OK
}

func (t *Table) delete(r *kept, q *Request) Status {
	if q.Base.Compare(r.Base) < 0 {
		return Outranked // the sender has been deposed or fenced, and cannot know which records are in use
	}
	g := t.groups[q.Group]
	g.records = slices.DeleteFunc(g.records, func(other *kept) bool { return other == r })
	g.changes++
	return OK
}

func (r *kept) take(q *Request, pinsSource bool) Status {
	switch {
	case r.Owner == q.Owner && r.Version-q.Version <= 1:
		return OK // it was repeated, or its founder has read the record again
	case q.Owner.Era <= max(r.Owner.Era, r.Base.Term):
		return Outranked
	case q.Version != r.Version:
		return Changed
	}
	pinned := 0
	if pinsSource {
		pinned = 1
		if i := slices.Index(r.Granted, q.From); i > 0 {
			r.Granted = slices.Insert(slices.Delete(r.Granted, i, i+1), 0, q.From)
		}
	}
	if len(r.Granted) >= MaxGranted {
		// The founding that this Take goes on from must stay, or the log of a founder that dies now would no longer fit.
		oldest := pinned + max(slices.IndexFunc(r.Granted[pinned:], func(f Founding) bool { return f != q.From }), 0)
		r.Granted = slices.Delete(r.Granted, oldest, oldest+1)
	}
	r.Owner, r.Granted = q.Owner, append(r.Granted, q.Owner)
	r.Version++
	return OK
}

func (r *kept) close(q *Request) Status {
	switch {
	case r.Closed():
	case q.Version != r.Version:
		return Changed
	default:
		r.Owner = Founding{}
		r.Version++
	}
	return OK
}
