package session

// What the parts of a store take in memory, beyond the bytes of its records.
const (
	// pageBytes is a page with its cells of 16 bytes, rounded up to a whole number for each row.
	pageBytes = 17 * pageSize
	// indexEntryBytes is a row's two slots in the keyIndex, and the row's hash slot.
	indexEntryBytes = 16 + 2
	// deadlineBytes is an entry in the heap of deadlines, its position, and room to grow.
	deadlineBytes = 24
	// ReplyMemoryBytes is a remembered reply and its three slots in the index.
	ReplyMemoryBytes = replyBytes + 3*8
	// consumerBytes is a consumer with the longest name.
	consumerBytes = 1<<10 + 64
	// heapPageBytes is the unit in which Go allocates a record that is too large for a slab.
	heapPageBytes = 8 << 10
)

// Memory returns the memory that the store's contents need, indexes included. It is what
// max_store_mib limits. Stores in the same state give the same figure.
//
// The store may really hold about a tenth more, because blocks are rounded up and
// compaction tolerates some free ones. While a View is open it also holds the old
// copy of each record that has changed.
func (s *Store) Memory() int64 {
	deadlines := int64(s.deadlines.len()+s.timers.len()+s.census.len()) * deadlineBytes
	absences := int64(len(s.absences.ring)) * absenceBytes
	adopted := int64(max(len(s.feed.consumers)-MaxConsumers, 0)) * consumerBytes // only moves bring so many
	return adopted + s.selectedMemory() + s.fenced.bytes + s.sessions.memory() + s.reservations.memory() + deadlines + absences + s.feed.bytes + s.moves.parcelBytes() +
		s.ReplyMemory() + int64(s.held.replies.len)*ReplyMemoryBytes
}

func (s *Store) selectedMemory() int64 { return max(s.selective.bytes()-DefaultEventBufferMiB<<20, 0) }

// ReplyMemory returns the part of Memory that is remembered replies.
func (s *Store) ReplyMemory() int64 { return int64(s.replies.len) * ReplyMemoryBytes }

// Bytes returns roughly the size of a snapshot.
func (s *Store) Bytes() int64 {
	return s.sessions.bytes + s.reservations.bytes + s.feed.bytes + s.selective.bytes() + s.moves.parcelBytes() + s.ReplyBytes() + int64(s.held.replies.len)*replyBytes
}

// ReplyBytes returns the part of Bytes that is remembered replies.
func (s *Store) ReplyBytes() int64 { return int64(s.replies.len) * replyBytes }

func (t *table) memory() int64 {
	return t.bytes + t.padding + int64(t.pagesInUse)*pageBytes + int64(t.count)*indexEntryBytes + t.tally.heirs.bytes + t.tally.pools.bytes + t.tags.postings*postingBytes
}

// account adds a record of n bytes to the table's sizes or, with a sign of -1, takes it away.
func (t *table) account(n uint32, sign int64) {
	t.bytes += sign * int64(n)
	if n > maxShared {
		t.padding += sign * int64(-n%heapPageBytes)
	}
}
