package session

import "runtime"

// Apply performs the Writes of one or more batches. Any from outside this process must have passed [CheckEntry].
func (s *Store) Apply(writes []byte) {
	for d := newDecoder(writes); d.More(); {
		ops := s.decoded[:0]
		for len(ops) < lookahead && d.More() {
			ops = d.appendDecoded(ops)
		}
		s.performAll(ops, func(int, *Result) {})
	}
	s.skipping, s.late, s.together = 0, 0, 0 // even if a Guard has counted more writes than there were
}

// Run performs a batch's reads and writes in order, and calls answer once for
// each. It changes the store exactly as Apply(b.Writes()) does.
func (s *Store) Run(b *Batch, answer func(*Result)) {
	s.RunAll([]*Batch{b}, func(_ int, res *Result) { answer(res) })
}

// RunAll is Run for each batch in turn, and tells answer which that is. It is quicker, since their cache misses overlap.
func (s *Store) RunAll(batches []*Batch, answer func(batch int, res *Result)) {
	ops := s.decoded[:0]
	for i, b := range batches {
		if ahead := i + recordsAhead; ahead < len(batches) {
			batches[ahead].prefetch()
		}
		writes, reads := newDecoder(b.writes), newDecoder(b.reads)
		for _, kind := range b.order {
			if len(ops) == lookahead {
				s.performAll(ops, answer)
				ops = ops[:0]
			}
			if kind.Writes() {
				ops = writes.appendDecoded(ops)
			} else {
				ops = reads.appendDecoded(ops)
			}
			ops[len(ops)-1].batch, ops[len(ops)-1].recall = i, kind == recall
		}
	}
	s.performAll(ops, answer)
}

func (s *Store) performAll(ops []decodedOp, answer func(int, *Result)) {
	chains := s.prefetch(ops)
	for i := range ops {
		if ahead := i + recordsAhead; ahead < len(ops) {
			chains[ahead].prefetchRecord()
			ops[ahead].prefetch()
		}
		answer(ops[i].batch, s.perform(&ops[i]))
		ops[i].reset()
	}
	clear(chains)
	runtime.KeepAlive(s) // results point into slabs, which are unmapped once s is unreachable
}

func (s *Store) perform(next *decodedOp) *Result {
	op, res := &next.op, &s.result
	clear(res.Page) // or a long page would keep deleted records alive behind shorter ones
	*res = Result{Page: res.Page[:0]}
	if op.Kind.Writes() {
		s.compact(len(next.encoded) + (1+len(op.Keys))*writeOverhead)
	}
	if s.together > 0 && op.Kind.Writes() && !next.recall {
		s.together, next.together = s.together-1, true
	}
	if op.Kind.Writes() && !next.recall {
		s.payForExpiries(op)
	}
	notPerformed := NotPerformed
	if s.late > 0 && op.Kind.Writes() && !next.recall {
		s.late, next.recall, notPerformed = s.late-1, true, TooLate
	}
	switch refusal := s.moves.judge(op); {
	case s.skipping > 0 && op.Kind.Writes() && !next.recall:
		s.skipping--
		res.Status = Skipped
	case refusal != OK:
		res.Status = refusal
		if op.Kind.ByConsumer() {
			s.feedOf(op).consumerVersion(op, s.now, res) // so that the leader can keep it active
		}
	case s.recoveries.bars(op):
		res.Status = AliasesClosed
	case !op.Kind.Writes():
		res.Status = s.read(op, res)
	case len(op.ID) > 0:
		s.writeOnce(next, res)
	case next.recall:
		res.Status = NotPerformed
	default:
		res.Status = s.run(op, res)
	}
	if res.Status == NotPerformed {
		res.Status = notPerformed
	}
	if op.Kind == Atomic {
		res.expand(op, s.sums)
	}
	return res
}
