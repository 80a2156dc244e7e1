package session

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"sort"
	"time"
)

// Fencing an owner refuses its creates, handovers to it, and all writes to its sessions but a handover.
// It can then gain no session, so one pass over the rows gives all that it has to its heirs.
// The client asks for each step of that pass, with a cursor, so the store keeps nothing about it.

const (
	// MaxFencedOwners bounds a group's fences, each of which is an owner and a prefix. Moves and restores may bring more.
	MaxFencedOwners = 4096
	// MaxHeirs is among how many owners a fenced one's sessions may be shared.
	MaxHeirs = 64

	// lookWeight is the weight of reading a session's owner.
	lookWeight = 128
	// replayShare turns that weight into the nanoseconds that a replay takes. Counted whole, each take-over would bring on a snapshot.
	replayShare = 8
	// ownerFenceBytes is what a fence costs beyond its owner and prefix.
	ownerFenceBytes = 96
)

type ownerFence struct {
	owner, prefix []byte
	until         time.Duration // in log time; zero for no end
}

func (f *ownerFence) holds(now time.Duration) bool { return f.until == 0 || now < f.until }

// left returns the time that remains, or zero if there is no end.
func (f *ownerFence) left(now time.Duration) time.Duration { return max(f.until-now, 0) }

type fencedOwners struct {
	byOwner map[string][]ownerFence // in order of prefix, since one owner may have them all
	count   int
	bytes   int64
}

// searchFences returns the place of a prefix among one owner's fences.
func searchFences(fences []ownerFence, prefix []byte) (at int, found bool) {
	return slices.BinarySearchFunc(fences, prefix, func(f ownerFence, prefix []byte) int { return bytes.Compare(f.prefix, prefix) })
}

func (fo *fencedOwners) shutOut(owner, key []byte, now time.Duration) bool {
	if fo.count == 0 {
		return false
	}
	for fences := fo.byOwner[string(owner)]; ; {
		at, found := searchFences(fences, key)
		if !found {
			at--
		}
		if at < 0 {
			return false
		}
		f := &fences[at]
		if f.holds(now) && bytes.HasPrefix(key, f.prefix) {
			return true
		}
		// An earlier fence can cover the key only by what this one has in common with it.
		common := sort.Search(len(key), func(n int) bool { return !bytes.HasPrefix(f.prefix, key[:n+1]) })
		fences, key = fences[:at], key[:common]
	}
}

// overlap reports whether an owner is shut out of any key that has a prefix.
func (fo *fencedOwners) overlap(owner, prefix []byte, now time.Duration) bool {
	fences := fo.byOwner[string(owner)]
	from, _ := searchFences(fences, prefix)
	next := slices.IndexFunc(fences[from:], func(f ownerFence) bool { return f.holds(now) })
	return next >= 0 && bytes.HasPrefix(fences[from+next].prefix, prefix) || fo.shutOut(owner, prefix, now)
}

func (fo *fencedOwners) find(owner, prefix []byte) *ownerFence {
	fences := fo.byOwner[string(owner)]
	if at, found := searchFences(fences, prefix); found {
		return &fences[at]
	}
	return nil
}

// add copies a fence. It never shortens one that is there.
func (fo *fencedOwners) add(f ownerFence) {
	switch old := fo.find(f.owner, f.prefix); {
	case old == nil:
		if fo.byOwner == nil {
			fo.byOwner = map[string][]ownerFence{}
		}
		f.owner, f.prefix = slices.Clone(f.owner), slices.Clone(f.prefix)
		at, _ := searchFences(fo.byOwner[string(f.owner)], f.prefix)
		fo.byOwner[string(f.owner)] = slices.Insert(fo.byOwner[string(f.owner)], at, f)
		fo.account(f, +1)
	case old.until != 0 && (f.until == 0 || f.until > old.until):
		old.until = f.until
	}
}

func (fo *fencedOwners) remove(owner string, when func(ownerFence) bool) {
	if !slices.ContainsFunc(fo.byOwner[owner], when) {
		return
	}
	for _, f := range fo.byOwner[owner] {
		if when(f) {
			fo.account(f, -1)
		}
	}
	fo.byOwner[owner] = slices.DeleteFunc(fo.byOwner[owner], when)
	if len(fo.byOwner[owner]) == 0 {
		delete(fo.byOwner, owner)
	}
}

func (fo *fencedOwners) removeEnded(owner string, now time.Duration) {
	fo.remove(owner, func(f ownerFence) bool { return !f.holds(now) })
}

func (fo *fencedOwners) account(f ownerFence, sign int) {
	fo.count, fo.bytes = fo.count+sign, fo.bytes+int64(sign*(ownerFenceBytes+2*len(f.owner)+len(f.prefix)))
}

// all yields the fences in order of owner, with those that have run out.
func (fo *fencedOwners) all() iter.Seq[ownerFence] {
	return func(yield func(ownerFence) bool) {
		for _, owner := range slices.Sorted(maps.Keys(fo.byOwner)) {
			for _, f := range fo.byOwner[owner] {
				if !yield(f) {
					return
				}
			}
		}
	}
}

// Fences returns what counts toward MaxFencedOwners. Those that have run out go when the next is added.
func (s *Store) Fences() int { return s.fenced.count }

// FencesThatHold counts those that have not run out, and how many of them have a chosen prefix.
func (s *Store) FencesThatHold(isChosen func(prefix []byte) bool) (all, chosen int) {
	for _, fences := range s.fenced.byOwner {
		for _, f := range fences {
			if f.holds(s.now) {
				all, chosen = all+1, chosen+int(bit(isChosen(f.prefix)))
			}
		}
	}
	return all, chosen
}

// AddsFence reports whether a FenceOwner op needs a further place.
func (s *Store) AddsFence(op *Op) bool {
	return slices.ContainsFunc(op.prefixes(), func(prefix []byte) bool {
		f := s.fenced.find(op.Key, prefix)
		return f == nil || !f.holds(s.now)
	})
}

// addFence fences an owner for a time or, with none, for good.
func (s *Store) addFence(owner, prefix []byte, ttl time.Duration) {
	f := ownerFence{owner: owner, prefix: prefix}
	if ttl > 0 {
		f.until = s.now + min(ttl, MaxTTL)
	}
	s.fenced.add(f)
	s.useEvents()
}

// NamedFencesLevel is the feature level of a FenceOwner whose IfOwner names its sender.
const NamedFencesLevel = EighthLevel

func (op *Op) levelOfFence() int {
	if len(op.IfOwner) > 0 {
		return NamedFencesLevel
	}
	return 0
}

// fenceOwner fences an owner, and does one step of handing its sessions over. An heir or a sender that is itself fenced makes it fail with Fenced.
func (s *Store) fenceOwner(op *Op, res *Result) Status {
	from, ok := s.rowOf(op)
	if !ok {
		return Conflict
	}
	isFenced := func(owner []byte) bool {
		return slices.ContainsFunc(op.prefixes(), func(prefix []byte) bool { return s.fenced.overlap(owner, prefix, s.now) })
	}
	if len(op.IfOwner) > 0 && !bytes.Equal(op.IfOwner, op.Key) && isFenced(op.IfOwner) {
		return Fenced
	}
	var heirs [][]byte
	for l := range op.Labels.All() {
		heirs = append(heirs, l.Name)
		if bytes.Equal(l.Name, op.Key) || isFenced(l.Name) {
			return Fenced
		}
	}
	if s.AddsFence(op) {
		from = 0 // the owner has been free to create sessions behind the cursor
		for owner := range s.fenced.byOwner {
			s.fenced.removeEnded(owner, s.now)
		}
		if s.fenced.count >= MaxFencedOwners {
			return TooMany
		}
	}
	for _, prefix := range op.prefixes() {
		s.addFence(op.Key, prefix, op.TTL)
	}
	if len(heirs) > 0 {
		res.Version, res.N = s.bequeath(op.Key, op.prefixes(), heirs, from)
	}
	return OK
}

// bequeath hands over some of an owner's sessions, from a row on. The cursor is zero once it has seen the last row.
// Sessions of one hash slot go to one heir, so that those which share a hash tag stay together.
func (s *Store) bequeath(owner []byte, prefixes, heirs [][]byte, from row) (cursor uint64, count int64) {
	t, work, allowed := &s.sessions, 0, pageWeight
	if s.level < AllowancesLevel {
		allowed = fixedTakeOverWork
	}
	singly := s.handsOverSingly()
	var saved Result
	p, more := t.used.next(from)
	for ; more && work < allowed && !(singly && count > 0); p, more = t.used.next(p + 1) {
		e, hashSlot, size := entry{row: p, found: true}, t.hashSlot(p), len(t.at(p))
		e.parse(t.at(p))
		work += lookWeight
		if bytes.Equal(e.owner, owner) && hasAnyPrefix(e.key, prefixes) && !s.hasEnded(&e.record) && s.moves.servesHashSlot(hashSlot) {
			if p > 0 && s.mustAwaitConsumers(&e.record, size) { // a cursor of zero would mean the end
				break
			}
			e.owner, e.fence = heirs[hashSlot%len(heirs)], 0
			s.markBequeathed(&e)
			s.save(&e, &saved)
			s.compact(size)
			count, work = count+1, work+s.recordWeight()+size+s.selective.eventWeight()
		}
	}
	s.hiddenWork += int64(work / replayShare)
	s.effort[TakingOver] += int64(work)
	if more {
		cursor = s.cursorTag() | uint64(p)
	}
	return cursor, count
}

// unfenceOwner lifts those of an owner's fences that lie within the op's prefixes.
func (s *Store) unfenceOwner(op *Op, res *Result) Status {
	s.fenced.removeEnded(string(op.Key), s.now)
	before := s.fenced.count
	s.fenced.remove(string(op.Key), func(f ownerFence) bool { return hasAnyPrefix(f.prefix, op.prefixes()) })
	res.N = int64(before - s.fenced.count)
	return OK
}

// listFences gives a page of the fences that bear on the op's keys, for the owners after its Key. A page has all of an owner's.
func (s *Store) listFences(op *Op, res *Result) Status {
	size := 0
	for f := range s.fenced.all() {
		if size > maxPageBytes && !bytes.Equal(f.owner, res.Page[len(res.Page)-1].Owner) {
			break
		}
		covers := func(prefix []byte) bool { return bytes.HasPrefix(prefix, f.prefix) }
		if bytes.Compare(f.owner, op.Key) > 0 && f.holds(s.now) && (op.sees(f.prefix) || slices.ContainsFunc(op.Keys, covers)) {
			r := record{key: f.prefix, owner: f.owner, deadline: f.until}
			res.Page, size = append(res.Page, r.session(s.now)), size+ownerFenceBytes+len(f.owner)+len(f.prefix)
		}
	}
	return OK
}
