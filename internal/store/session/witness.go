package session

import (
	"cmp"

	"example.com/muster/internal/store/witness"
)

// A witness is a group whose store has no sessions, but a table of other groups' records. That table
// is logged, snapshotted and read as sessions are, so a witness's voters run the ordinary protocol.

// WitnessLevel is the feature level that witnesses need.
const WitnessLevel = 5

// LongTailsLevel is the feature level of [witness.Table.LongTails]. The data group needs it too, since its founders read the tail.
const LongTailsLevel = ConsumersLevel

// RecordsOp returns the op that performs a request. It is a read if the request would not change the store as it is now.
func (s *Store) RecordsOp(q *witness.Request, scratch []byte) Op {
	if q.Ceilings.Consumers != "" && s.level < ConsumersLevel { // it was not invited, and a follower may be unable to parse it
		plain := *q
		plain.Ceilings.Consumers, q = "", &plain
	}
	op := Op{Kind: ChangeRecords, Value: q.Append(scratch[:0])}
	unparsable := s.level < LongTailsLevel && witness.TailBytes(q.Entries...) > witness.ShortTail // by an older follower; as a read it is refused
	if s.records == nil || unparsable || s.records.OnlyReads(q) {
		op.Kind = ReadRecords
	}
	return op
}

// ForgetRecords is part of a founding that makes a witness, or that may have lost some of its writes. A record that had
// gone back in time could let two eras answer, whereas one that is gone is only replaced. The seed must be random.
func (s *Store) ForgetRecords(seed uint64) {
	s.records = witness.NewTable(seed)
	s.RaiseLevel(WitnessLevel)
}

// DoubtRecords is ForgetRecords, but leaves the records as evidence. See [witness.Table.InDoubt].
func (s *Store) DoubtRecords(seed uint64) {
	s.records = cmp.Or(s.records, new(witness.Table)).InDoubt(seed)
}

// Records returns a witness's table, which must not be changed, or nil in a data group.
func (s *Store) Records() *witness.Table { return s.records }

func (op *Op) checkRecords() error { return new(witness.Request).Decode(op.Value) }

// pinsSourcesLevel is the feature level of [witness.Table.PinsSources].
const pinsSourcesLevel = 6

func (s *Store) useRecords(op *Op, res *Result) Status {
	var q witness.Request
	err := q.Decode(op.Value)
	if err != nil || s.records == nil || op.Kind == ReadRecords && !s.records.OnlyReads(&q) {
		s.recordsReply = q.Refuse(witness.Unavailable)
	} else {
		s.records.PinsSources = s.level >= pinsSourcesLevel
		s.records.KeepsConsumers = s.level >= ConsumersLevel
		s.records.LongTails = s.level >= LongTailsLevel
		s.recordsReply = s.records.Apply(&q)
	}
	res.Records = &s.recordsReply
	return OK
}

// recordItems returns the part of a snapshot that holds the records.
func (s *Store) recordItems() [][]byte {
	if s.records == nil {
		return nil
	}
	return s.records.Items()
}

func (l *Loader) recordItem(item []byte) error {
	if l.store.records == nil {
		l.store.records = new(witness.Table)
	}
	return l.store.records.Load(item)
}
