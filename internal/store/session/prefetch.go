package session

import "example.com/muster/internal/store/cacheline"

// A large store is far beyond any cache, and finding a record takes a chain of dependent loads: the index's
// slot, the page, its cell, and the record. One at a time, each costs 100 to 300 ns. So the store decodes many
// ops ahead, and asks for each link of all their chains together. Nothing here changes what any op does.
// See journal/large-stores.md.

const (
	// lookahead is how many ops are decoded before the first of them is performed.
	lookahead = 32
	// recordsAhead is how many ops ahead a whole record is asked for. The processor can await only so many lines.
	recordsAhead = 3
)

// A decodedOp is an op that has been decoded and not yet performed.
type decodedOp struct {
	op      Op
	encoded []byte
	id      replyID // if it has an ID
	batch   int     // its place among those of RunAll
	recall  bool
	// together is set if it follows a Guard that lists IDs. See guardids.go.
	together bool
}

// reset keeps the room for keys, and drops every slice, since each would keep a whole entry alive.
func (d *decodedOp) reset() {
	keys := d.op.Keys
	clear(keys)
	*d = decodedOp{}
	d.op.Keys = keys[:0]
}

// appendDecoded decodes the next op onto the end of ops, which must have spare capacity.
func (d *decoder) appendDecoded(ops []decodedOp) []decodedOp {
	ops = ops[:len(ops)+1]
	next := &ops[len(ops)-1]
	next.encoded, next.recall = d.op(&next.op), false
	return ops
}

// A chain is the way to the record that a key probably has.
type chain struct {
	table *table
	shard *shard
	hash  uint32
	row   row
	// record is empty if there is none. It may be overwritten or freed at any time, so it is only for prefetching.
	record []byte
}

func (t *table) chainOf(key []byte) chain {
	s, hash := t.index.locate(key)
	cacheline.Prefetch(s)
	return chain{table: t, shard: s, hash: hash, row: noRow}
}

// follow follows some chains as far as the first line of each record.
func follow(chains []chain) {
	for i := range chains {
		chains[i].shard.prefetch(chains[i].hash)
	}
	for i := range chains {
		c := &chains[i]
		c.row = c.shard.likelyRow(c.hash)
		if c.row != noRow {
			cacheline.Prefetch(&c.table.pages[c.row/pageSize])
		}
	}
	for i := range chains {
		if c := &chains[i]; c.row != noRow {
			cacheline.PrefetchAll(c.table.pages[c.row/pageSize].cells[c.row%pageSize:][:1])
		}
	}
	for i := range chains {
		if c := &chains[i]; c.row != noRow {
			c.record = c.table.at(c.row)
			cacheline.PrefetchAll(c.record[:1])
		}
	}
}

// prefetch asks for the slots where a search for a hash usually ends.
func (s *shard) prefetch(hash uint32) {
	home := s.home(hash)
	cacheline.PrefetchAll(s.slots[home:min(home+4, len(s.slots))])
}

func (s *shard) likelyRow(hash uint32) row {
	for i := s.home(hash); s.used > 0 && s.slots[i].hash != 0; i = s.after(i) {
		if s.slots[i].hash == hash {
			return row(s.slots[i].number)
		}
	}
	return noRow
}

func (c *chain) prefetchRecord() { prefetchRecord(c.record) }

// prefetchRecord leaves the end of a long one to the processor, which follows a copy by itself.
func prefetchRecord(encoded []byte) { cacheline.PrefetchAll(encoded[:min(len(encoded), smallRecord)]) }

// prefetch asks for the memory that some ops will need, and returns a chain for each.
func (s *Store) prefetch(ops []decodedOp) []chain {
	chains := s.chains[:len(ops)]
	for i := range ops {
		switch op := &ops[i].op; op.Kind {
		case Reserve, Resolve, Release:
			chains[i] = s.reservations.chainOf(op.Key)
		default:
			chains[i] = s.sessions.chainOf(op.Key)
		}
	}
	for i := range ops {
		if op := &ops[i].op; len(op.ID) > 0 {
			ops[i].id = s.nextReplyID(op)
		}
	}
	for i := range ops { // apart from the hashing, since only requests that are close together overlap their walks of the page tables
		if len(ops[i].op.ID) > 0 {
			s.replies.prefetch(ops[i].id)
		}
	}
	followToRecords(chains)
	return chains
}

// prefetchSessions is the part of prefetch that diffs need.
func (s *Store) prefetchSessions(ops []decodedOp) []chain {
	chains := s.chains[:len(ops)]
	for i := range ops {
		chains[i] = s.sessions.chainOf(ops[i].op.Key)
	}
	followToRecords(chains)
	return chains
}

// followToRecords is follow, and asks for the whole of the first few records. prefetchAhead asks for the others in turn.
func followToRecords(chains []chain) {
	follow(chains)
	for i := range chains[:min(recordsAhead, len(chains))] {
		chains[i].prefetchRecord()
	}
}

func prefetchAhead(chains []chain, i int) {
	if i+recordsAhead < len(chains) {
		chains[i+recordsAhead].prefetchRecord()
	}
}

// prefetch asks for the beginning of a batch, which another thread may have made.
func (b *Batch) prefetch() {
	const header = 128
	cacheline.PrefetchAll(b.order[:min(len(b.order), 1)])
	cacheline.PrefetchAll(b.reads[:min(len(b.reads), header)])
	cacheline.PrefetchAll(b.writes[:min(len(b.writes), header)])
}

// prefetch asks for the op's value, which decoding has passed over.
func (d *decodedOp) prefetch() { prefetchRecord(d.op.Value) }
