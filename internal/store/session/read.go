package session

import "bytes"

// Bounds on one page, which keep a listing from delaying the writes behind it.
const (
	// MaxPage is the most records that a page holds, or a scan looks at.
	MaxPage = 1024
	// maxPageBytes ends a page after the record that takes it past this size.
	maxPageBytes = 256 << 10
	// maxPageEffort ends it likewise once its filters may have compared this many bytes.
	maxPageEffort = 64 << 10
)

func (s *Store) read(op *Op, res *Result) Status {
	status := s.run(op, res)
	if s.recoveries.withholds(op, res) {
		res.Session = Session{}
		clear(res.Page)
		res.Page = res.Page[:0]
		return AliasesClosed
	}
	return status
}

func (s *Store) getSession(op *Op, res *Result) Status {
	if s.get(&s.sessions, op.Key, op, res) == OK {
		return OK
	}
	return s.getHeir(op, res)
}

func (s *Store) resolve(op *Op, res *Result) Status {
	status := s.get(&s.reservations, op.Key, op, res)
	if status == OK && !op.sees(res.Value) {
		res.Session, status = Session{}, Hidden
	}
	return status
}

func (s *Store) scanSessions(op *Op, res *Result) Status { return s.scan(&s.sessions, op, res) }

func (s *Store) scanReservations(op *Op, res *Result) Status { return s.scan(&s.reservations, op, res) }

// Peek performs a read on what has been applied so far. That is not linearizable, so it is only for hints.
func (s *Store) Peek(op *Op) (res Result) {
	res.Status = s.moves.judge(op)
	if res.Status == OK {
		res.Status = s.read(op, &res)
	}
	return res
}

func (s *Store) get(t *table, key []byte, op *Op, res *Result) Status {
	e := lookUp(t, key)
	if !e.found || s.hasEnded(&e.record) || !e.matches(op) || !e.carries(op.Labels) {
		return NotFound
	}
	res.Session = e.session(s.now)
	return OK
}

// scan fills a page, which may be empty before the end. The cursor is the
// row to go on from, or zero at the end. A record that exists from the
// first page to the last appears on exactly one page.
func (s *Store) scan(t *table, op *Op, res *Result) Status {
	if op.Fence == AnyAnchor && s.level >= movesLevel {
		return s.scanUnanchored(t, op, res)
	}
	from, ok := s.rowOf(op)
	if !ok {
		return OldCursor
	}
	q, counts := &s.search, op.Limit == 0 && op.isSearch()
	q.begin(t, op, from)
	var r record
	seen, size, effort := 0, 0, 0
	p, more := t.used.next(from)
	last := p
	for ; more; p, more = t.used.next(from) {
		spent := q.divisor*seen >= MaxPage || q.divisor*size > maxPageBytes || q.divisor*effort > maxPageEffort || q.spent(p)
		if spent || len(res.Page) >= max(op.Limit, 1) {
			res.Cursor = s.cursorTag() | uint64(p)
			break
		}
		from = q.skip(p)
		if from > p {
			continue
		}
		from, last = p+1, p
		r.parse(t.at(p))
		visible := op.sees(r.key) && (op.Kind != ScanReservations || op.sees(r.value))
		if visible || !q.blind {
			seen++
		}
		if !visible {
			continue // before the filters, or the cursor would tell whether it matches them
		}
		effort += q.effort(&r, op)
		switch {
		case s.hasEnded(&r) || !r.matches(op) || !q.matches(&r, op) || !s.moves.servesHashSlot(t.hashSlot(p)):
		case counts:
			res.N++
		default:
			if t == &s.sessions && op.Flags&WithValues == 0 {
				r.value = nil // or a page that waits for its receipt would keep a copy
			}
			res.Page = append(res.Page, r.session(s.now))
			size += len(r.key) + len(r.owner) + len(r.labels) + len(r.value)
		}
	}
	if res.Cursor == 0 && op.Flags&Partial != 0 && op.Fence != s.moves.digest {
		if len(res.Page) == 0 {
			return Stale
		}
		res.Cursor = s.cursorTag() | (uint64(last) + 1)
	}
	return OK
}

// sees reports whether a key or alias is within a read's prefixes.
func (op *Op) sees(key []byte) bool {
	return len(op.Keys) == 0 || hasAnyPrefix(key, op.Keys)
}

func (r *record) matches(filter *Op) bool {
	if len(filter.Owner) > 0 && !bytes.Equal(r.owner, filter.Owner) {
		return false
	}
	if filter.Flags&OfType != 0 && r.typ != Type(filter.Delta) {
		return false
	}
	return filter.Flags&WithValue == 0 || Glob(filter.Value, r.key)
}

func (r *record) carries(labels Labels) bool {
	for l := range labels.All() {
		if !r.labels.Has(l) {
			return false
		}
	}
	return true
}
