package witness

import (
	"errors"
	"math"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

// Numbers are varints, and a series follows its count. Every operation has the same layout.
//
//	request    number op group id position after entries list digest (0 | 1 holdings) ceilings version ticket founding founding pass proof
//	reply      number op id status founding position end digest pass records ticket quiet quiets (0 | 1 ballot holdings)
//	record     id version founding noted position entries foundings list holdings ceilings
//	position   founding term index
//	founding   era, 8 bytes
//	list       a series of: witness id
//	holdings   a series of: first last epoch state target; and a series of groups
//	ceilings   counter born restores [consumers]; the count of born has hasConsumers added if those follow
//
// An awaited run is written as an owned one, with its target plus one. So a witness of any feature level keeps it.

// Bounds on encodings.
const (
	maxProof    = 1 << 20
	maxHoldings = 20 * keyspace.HashSlots
	maxRecord   = MaxTail + maxHoldings + MaxConsumersBytes + 4<<10
	// MaxRequest and MaxReply are more than the length of any.
	MaxRequest = maxRecord + maxProof
	MaxReply   = (MaxRecords + 1) * maxRecord
	// maxIndex keeps the end of a tail from overflowing.
	maxIndex = math.MaxInt64
)

// hasConsumers is above any count of spans.
const hasConsumers = 64

// ErrMalformed means that some bytes are not what they should encode, or pass a bound.
var ErrMalformed = errors.New("a witness's request, reply or record is malformed")

// Append appends the encoded request to buf.
func (q *Request) Append(buf []byte) []byte {
	buf = append(binfmt.AppendNumbers(buf, q.Number, uint64(q.Op), uint64(q.Group)), q.ID[:]...)
	buf = binfmt.AppendNumbers(q.Base.append(buf), q.After)
	buf = appendSeries(buf, q.Entries, appendEntry)
	buf = append(q.List.Append(buf), q.Digest[:]...)
	buf = appendFlag(buf, q.Holdings != nil)
	if q.Holdings != nil {
		buf = q.Holdings.append(buf)
	}
	buf = binfmt.AppendNumbers(q.Ceilings.append(buf), q.Version, q.Ticket)
	return binfmt.AppendBytes(append(q.From.append(q.Owner.append(buf)), q.Pass[:]...), q.Proof)
}

// Decode reads a request from untrusted input. Its Entries and Proof point into that.
func (q *Request) Decode(input []byte) error {
	d := &decoder{binfmt.NewReader(input)}
	*q = Request{
		Number: d.Number(), Op: d.op(), Group: d.group(), ID: d.id(), Base: d.position(), After: d.index(),
		Entries: d.entries(), List: d.list(), Digest: d.digest(),
	}
	if d.flag() {
		q.Holdings = new(d.holdings())
	}
	q.Ceilings, q.Version, q.Ticket = d.ceilings(), d.Number(), d.Number()
	q.Owner, q.From, q.Pass = d.founding(), d.founding(), d.pass()
	if proof := d.Bytes(); len(proof) > 0 {
		q.Proof = proof
	}
	d.Require(len(q.Proof) <= maxProof && (q.Op != Create && q.Op != Note || q.Base.Founding.Era > 0))
	d.Require(q.Op != Pledge || q.Holdings != nil)
	return d.end()
}

// Append appends the encoded reply to buf.
func (r *Reply) Append(buf []byte) []byte {
	buf = append(binfmt.AppendNumbers(buf, r.Number, uint64(r.Op)), r.ID[:]...)
	buf = r.Base.append(r.Owner.append(append(buf, byte(r.Status))))
	buf = append(append(binfmt.AppendNumbers(buf, r.End), r.Digest[:]...), r.Pass[:]...)
	buf = binfmt.AppendNumbers(appendSeries(buf, r.Records, Record.append), r.Ticket)
	buf = appendFlag(appendSeries(appendQuiet(r.Quiet, buf), r.LinkedQuiet, appendQuiet), r.Pledged != nil)
	if r.Pledged != nil {
		buf = r.Pledged.append(buf)
	}
	return buf
}

func (p *Pledged) append(buf []byte) []byte {
	return p.Holdings.append(binfmt.AppendNumbers(buf, p.Ballot))
}

func (d *decoder) pledged() *Pledged { return &Pledged{d.Number(), d.holdings()} }

func appendQuiet(quiet time.Duration, buf []byte) []byte {
	return binfmt.AppendNumbers(buf, uint64(max(quiet, 0)))
}

func (d *decoder) quiet() time.Duration { return time.Duration(d.Int(int(Never))) }

// Decode reads a reply from untrusted input. Its records' tails point into that.
func (r *Reply) Decode(input []byte) error {
	const slots = 5 // of the data group that a record is about, whatever the witness has
	d := &decoder{binfmt.NewReader(input)}
	*r = Reply{
		Number: d.Number(), Op: d.op(), ID: d.id(), Status: Status(d.Int(int(endOfStatuses) - 1)),
		Owner: d.founding(), Base: d.position(), End: d.Number(), Digest: d.digest(), Pass: d.pass(),
		Records: series(d, MaxRecords, d.record), Ticket: d.Number(), Quiet: d.quiet(), LinkedQuiet: series(d, slots, d.quiet),
	}
	if d.flag() {
		r.Pledged = d.pledged()
	}
	return d.end()
}

func (r Record) append(buf []byte) []byte {
	buf = binfmt.AppendNumbers(append(buf, r.ID[:]...), r.Version)
	buf = r.Base.append(appendFlag(r.Owner.append(buf), r.Noted))
	buf = appendSeries(appendSeries(buf, r.Tail, appendEntry), r.Granted, Founding.append)
	return r.Ceilings.append(r.Holdings.append(r.List.Append(buf)))
}

// Append appends the encoded list to buf.
func (l List) Append(buf []byte) []byte {
	return appendSeries(buf, l, func(r Ref, buf []byte) []byte {
		return append(binfmt.AppendNumbers(buf, uint64(r.Witness)), r.ID[:]...)
	})
}

// ReadList reads what [List.Append] wrote, or fails the reader.
func ReadList(r *binfmt.Reader) List {
	d := &decoder{*r}
	list := d.list()
	*r = d.Reader
	return list
}

func (h *Holdings) append(buf []byte) []byte {
	buf = appendSeries(buf, h.Runs, func(r Run, buf []byte) []byte {
		if r.State == Awaited {
			r.State, r.Target = Owned, r.Target+1
		}
		return binfmt.AppendNumbers(buf, uint64(r.First), uint64(r.Last), uint64(r.Epoch), uint64(r.State), uint64(r.Target))
	})
	return binfmt.AppendNumbers(buf, h.Bar.Rank())
}

func (f Founding) append(buf []byte) []byte {
	return append(binfmt.AppendNumbers(buf, f.Era), f.ID[:]...)
}

func (p Position) append(buf []byte) []byte {
	return binfmt.AppendNumbers(p.Founding.append(buf), p.Term, p.Index)
}

func (c Ceilings) append(buf []byte) []byte {
	count := len(c.Born.Spans())
	if c.Consumers != "" {
		count += hasConsumers
	}
	buf = binfmt.AppendNumbers(buf, c.Counter, uint64(count))
	for _, births := range c.Born.Spans() {
		buf = binfmt.AppendNumbers(buf, uint64(births.First), uint64(births.Last))
	}
	buf = binfmt.AppendNumbers(buf, c.Restores)
	if c.Consumers != "" {
		buf = binfmt.AppendBytes(buf, []byte(c.Consumers))
	}
	return buf
}

func appendEntry(entry, buf []byte) []byte { return binfmt.AppendBytes(buf, entry) }

func appendFlag(buf []byte, set bool) []byte {
	if set {
		return append(buf, 1)
	}
	return append(buf, 0)
}

func appendSeries[T any](buf []byte, items []T, appendItem func(T, []byte) []byte) []byte {
	buf = binfmt.AppendNumbers(buf, uint64(len(items)))
	for _, item := range items {
		buf = appendItem(item, buf)
	}
	return buf
}

type decoder struct{ binfmt.Reader }

func series[T any](d *decoder, limit int, item func() T) (items []T) {
	for n := d.Int(limit); n > 0 && !d.Failed(); n-- {
		items = append(items, item())
	}
	return items
}

func (d *decoder) end() error {
	if !d.Complete() {
		return ErrMalformed
	}
	return nil
}

func (d *decoder) op() Op {
	op := Op(d.Int(int(Pledge)))
	d.Require(op >= Read)
	return op
}

func (d *decoder) flag() bool         { return d.Int(1) == 1 }
func (d *decoder) group() int         { return d.Int(firstGroup - 1) }
func (d *decoder) hashSlot() int      { return d.Int(keyspace.HashSlots - 1) }
func (d *decoder) index() uint64      { return uint64(d.Int(maxIndex)) }
func (d *decoder) id() ID             { return ID(d.Fixed(len(ID{}))) }
func (d *decoder) pass() Pass         { return Pass(d.Fixed(len(Pass{}))) }
func (d *decoder) digest() Digest     { return Digest(d.Fixed(len(Digest{}))) }
func (d *decoder) founding() Founding { return Founding{d.Number(), [8]byte(d.Fixed(8))} }
func (d *decoder) position() Position { return Position{d.founding(), d.Number(), d.index()} }
func (d *decoder) ceilings() Ceilings {
	c := Ceilings{Counter: d.Number()}
	count := d.Int(hasConsumers + writeid.MaxSpans)
	d.Require(count%hasConsumers <= writeid.MaxSpans)
	for n := count % hasConsumers; n > 0 && !d.Failed(); n-- {
		births := writeid.Span{First: writeid.Birth(d.Number()), Last: writeid.Birth(d.Number())}
		d.Require(births.Valid())
		c.Born.Add(births)
	}
	c.Restores = d.Number()
	if count >= hasConsumers {
		c.Consumers = string(d.Bytes())
		d.Require(c.Consumers != "" && len(c.Consumers) <= MaxConsumersBytes)
	}
	return c
}

func (d *decoder) entries() [][]byte {
	entries := series(d, MaxTail/entryOverhead, d.Bytes)
	d.Require(TailBytes(entries...) <= MaxTail)
	return entries
}

func (d *decoder) list() List {
	return series(d, MaxList, func() Ref { return Ref{d.Int(MaxWitnesses - 1), d.id()} })
}

func (d *decoder) holdings() Holdings {
	next := 0
	run := func() Run {
		r := Run{d.hashSlot(), d.hashSlot(), uint32(d.Int(math.MaxUint32)), State(d.Int(int(Gone))), d.Int(firstGroup)}
		d.Require(next <= r.First && r.First <= r.Last)
		next = r.Last + 1
		if r.State == Owned && r.Target > 0 {
			r.State, r.Target = Awaited, r.Target-1
		}
		d.Require(r.Target < firstGroup)
		return r
	}
	runs := series(d, keyspace.HashSlots, run)
	return Holdings{runs, keyspace.BarOfRank(uint64(d.Int(1<<49 - 1)))}
}

func (d *decoder) record() Record {
	return Record{
		ID: d.id(), Version: d.Number(), Owner: d.founding(), Noted: d.flag(), Base: d.position(), Tail: d.entries(),
		Granted: series(d, MaxGranted, d.founding), List: d.list(), Holdings: d.holdings(), Ceilings: d.ceilings(),
	}
}
