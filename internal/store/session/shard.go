package session

// A shard is a part of an index: an open-addressed table, at most three quarters used. A look-up
// touches one place, whose address can be prefetched. Shards are small, so that resizing one is quick.
type shard struct {
	slots      []slot
	used, live int32
}

type slot struct {
	hash   uint32 // odd, or zero if the slot is unused
	number uint32 // a row, or the low 32 bits of a reply's sequence number
}

// home is where the search for a hash begins.
func (s *shard) home(hash uint32) int { return int(uint64(hash) * uint64(len(s.slots)) >> 32) }

func (s *shard) after(i int) int {
	if i+1 == len(s.slots) {
		return 0
	}
	return i + 1
}

// isFull reports whether the shard must be rebuilt before another insert.
func (s *shard) isFull() bool { return 4*int(s.used+1) > 3*len(s.slots) }

func (s *shard) insert(sl slot) {
	i := s.home(sl.hash)
	for s.slots[i].hash != 0 {
		i = s.after(i)
	}
	s.slots[i] = sl
	s.used++
}

// remove takes a slot out, and moves into its place those that would otherwise be cut off from their homes.
func (s *shard) remove(sl slot) {
	vacant := s.home(sl.hash)
	for s.slots[vacant] != sl {
		vacant = s.after(vacant)
	}
	for i := s.after(vacant); s.slots[i].hash != 0; i = s.after(i) {
		if home := s.home(s.slots[i].hash); uint(i-home) >= uint(i-vacant) { // going back from i, and round, vacant comes first
			s.slots[vacant], vacant = s.slots[i], i
		}
	}
	s.slots[vacant] = slot{}
	s.used--
}

// refill empties the shard, gives it a size, and inserts those of some slots that are in use.
func (s *shard) refill(size int, slots []slot) {
	if size != len(s.slots) {
		s.slots = make([]slot, size)
	}
	clear(s.slots) // new ones too, since a fresh page that is read before it is written faults twice
	s.used = 0
	for _, sl := range slots {
		if sl.hash != 0 {
			s.insert(sl)
		}
	}
}

// between returns a number from least to most. With one fixed ratio of slots to entries, all shards would fill at the same moment.
func between(least, most int, random uint32) int {
	return least + int(uint64(most-least)*uint64(random>>8&0xffff)>>16)
}
