package marks

import (
	"slices"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/tuning/timers"
)

// These count a marker's periods, and not time, so that a leader which was frozen blames no holder.
const (
	// probeAfter is how often an idle leader checks that its holders are still there.
	probeAfter = 3
	// LateAfter periods without a stored mark are a problem, and not just a slow sync.
	LateAfter = 2
	// After passOnAfter periods, another voter should try, since the fault may be this one's network or keys.
	// Each tries for tryFor periods at least.
	passOnAfter, tryFor = 6, 2
	// After OverdueAfter periods the group counts as down for writes, and its clients are no longer told to try again.
	OverdueAfter = 10
)

// A Marker sends one leader's marks to the holders. Writes wait for them (see urgent.go),
// and are refused while the marks are overdue.
type Marker struct {
	*Link
	query *query // of the latest mark; nil before the first
	// next runs for one period after each sending, and refresh for several after each new mark.
	next, refresh timers.Timer
	// silent are the holders that had not answered by the end of the last period.
	silent []Place
	// marked is the state as of the latest mark, and applied is the latest entry.
	marked  State
	applied uint64
	// offered is the group's map of hash slots as of every mark from entry
	// offeredSince on. held is its map as of a mark that is stored.
	offered, held keyspace.Map
	offeredSince  uint64
	// receipts has the index of the latest mark that each holder has stored.
	receipts map[Place]uint64

	// awaited is the index of the first mark that has been sent since one was last stored, or 0 if
	// there is none. renewed are the holders that have acknowledged it, or a later one, since then.
	awaited uint64
	renewed map[Place]bool
	// late counts the periods that have ended with a mark awaited, since one was last stored. The first
	// inherited of those were an earlier leader's. idle counts the periods since a mark was last awaited.
	late, inherited, idle int
	// lastWait is how many periods this leader waited for the last mark that was stored.
	lastWait int
	period   timers.Timer

	urgent
}

// NewMarker returns the marker of a leader that has just committed in its own term.
// The group's marks may be late already, by some periods.
func NewMarker(l *Link, late int) *Marker {
	return &Marker{
		Link: l, receipts: map[Place]uint64{}, renewed: map[Place]bool{},
		late: late, inherited: late, period: l.Timer.NextMark(),
	}
}

// A State is what a leader has committed. It must end at an entry of the leader's own term. A mark of an
// inherited entry could not be judged by its term, since a log with a later term may lack that entry.
type State struct {
	History
	Sessions int
	// Written changes whenever anything but log time does. An idle group commits
	// that now and then, and each mark of it would cost every holder a sync.
	Written int64
	Owners  *keyspace.Ownership
	// Holding means that some entries wait for a mark. The fields above, but for History, may be from before those.
	Holding bool
}

// Work sends a new mark, or repeats the latest to silent holders, once in each period. A freeze or an install
// is marked at once, since its move waits for that. So is any news in a hurry, as when the group may be about to stop.
// It reports whether a period has ended.
func (k *Marker) Work(s State, hurry bool) (periodEnded bool) {
	k.applied = s.End.Index
	periodEnded = k.period.Over()
	if periodEnded {
		k.endPeriod()
	}
	switch {
	case k.Holders == nil:
	case s.Owners != nil && !s.Owners.Map.Same(k.offered):
		k.offered, k.offeredSince = s.Owners.Map, s.End.Index
		k.offer(s)
	case !k.next.Over() && !hurry:
	case k.refresh.Over() || s.Written != k.marked.Written || s.Sessions != k.marked.Sessions,
		s.Holding && s.End != k.marked.End, k.late > 0 && k.next.Over(), !slices.Equal(k.query.holders, k.Holders()):
		k.offer(s)
	case k.next.Over():
		k.next, k.silent = k.Timer.NextMark(), k.query.silent()
		k.query.ask()
	}
	k.hasten(s)
	return periodEnded
}

func (k *Marker) endPeriod() {
	k.period = k.Timer.NextMark()
	if k.awaited != 0 {
		k.late++
		return
	}
	k.idle++
	if k.idle >= probeAfter && k.query != nil {
		k.probe()
	}
}

// probe repeats the latest mark to just enough of the holders that have it, which costs them no sync.
func (k *Marker) probe() {
	for _, holder := range k.storersOf(k.query.Nonce) {
		k.query.askOne(holder)
	}
	k.await()
}

// storersOf returns just enough holders to show that a mark which reaches an index is stored, or none if it is not.
func (k *Marker) storersOf(index uint64) []Place {
	for _, neighbour := range Neighbours(k.Group) {
		some := slices.DeleteFunc(slices.Clone(k.query.holders), func(h Place) bool {
			return h.Group != neighbour || k.receipts[h] < index
		})
		some = some[:min(len(some), storers)]
		if k.query.isStored(func(h Place) bool { return slices.Contains(some, h) }) {
			return some
		}
	}
	return nil
}

// await notes that the latest mark has been sent. A receipt for an earlier one that is still awaited
// is as good, or holders that are slower than a period would stop the group's writes for ever.
func (k *Marker) await() {
	if k.FixedHolders() == 0 {
		k.awaited, k.late, k.inherited = 0, 0, 0
	} else if k.awaited == 0 {
		k.awaited, k.idle = k.query.Nonce, 0
		clear(k.renewed)
	}
}

// Late returns how many periods have ended since a mark was last stored, while one was awaited.
func (k *Marker) Late() int {
	if k == nil {
		return 0
	}
	return k.late
}

// HasTriedEnough reports whether the marks are late, and another leader might do better.
// Each tries for longer than the last, since the holders may only be slow.
func (k *Marker) HasTriedEnough() bool {
	return k.late-k.inherited >= max(passOnAfter-k.inherited, tryFor, k.inherited/3, 2*k.lastWait)
}

// offer uses the mark's index as the nonce, so that a reply says what is held even if later marks have overtaken it.
func (k *Marker) offer(s State) {
	if k.query != nil {
		k.silent = k.query.silent()
	}
	k.query, k.marked = k.newOffer(s), s
	k.next, k.refresh = k.Timer.NextMark(), k.Timer.NextMarkRefresh()
	k.query.ask()
	k.await()
}

func (k *Marker) newOffer(s State) *query {
	m := Mark{Group: k.Group, History: s.History, Time: uint64(max(k.Wall().Unix(), 0)), Sessions: uint64(s.Sessions)}
	q := k.newQuery(s.End.Index, new(m.Sign(k.Fleet, k.Key)))
	q.flags = wantsSignature
	return q
}

// Receive takes a part of a holder's reply.
func (k *Marker) Receive(reply Message) {
	reply.Nonce &^= wantsSignature
	if reply.Mark == nil && !k.believes(reply) {
		return
	}
	if k.query != nil {
		k.query.Receive(reply)
		k.silent = slices.DeleteFunc(k.silent, k.query.Answered)
	}
	// A holder that replies with another mark may have had no room for this one.
	if k.query == nil || reply.Mark != nil || reply.Nonce > k.applied || !slices.Contains(k.query.holders, reply.Holder) {
		return
	}
	k.receipts[reply.Holder] = max(k.receipts[reply.Holder], reply.Nonce)
	k.countReceipts()
	if k.hasStored(k.offeredSince) {
		k.held = k.offered
	}
	if k.awaited != 0 && reply.Nonce >= k.awaited {
		k.renewed[reply.Holder] = true
		if k.query.isStored(func(h Place) bool { return k.renewed[h] }) {
			k.lastWait = k.late - k.inherited
			k.awaited, k.late, k.inherited = 0, 0, 0
		}
	}
}

// hasStored reports whether enough fixed holders have a mark of this leader's that reaches an index.
func (k *Marker) hasStored(index uint64) bool {
	return k.query.isStored(func(h Place) bool { return k.receipts[h] >= max(index, 1) })
}

// HasMarked reports whether a mark is stored from after this group's part in a move.
func (k *Marker) HasMarked(m *keyspace.Move) bool {
	return k != nil && k.held.Groups() > 0 && !k.held.IsBehind(m.HashSlots...)
}

// A HolderStatus is a leader's view of one of its group's holders.
type HolderStatus struct {
	Place
	// Silent means that it has left a mark unanswered for a second or more.
	Silent bool `json:"silent,omitzero"`
	// Pending means that it has yet to acknowledge any of this leader's marks under the present key.
	Pending bool `json:"pending,omitzero"`
	// Has is the index of the latest of those marks that it has stored.
	Has uint64 `json:"has,omitzero"`
}

// Describe returns the holders, if there is a marker.
func (k *Marker) Describe() (holders []HolderStatus) {
	if k != nil && k.query != nil {
		for _, holder := range k.query.holders {
			has := k.receipts[holder]
			holders = append(holders, HolderStatus{Place: holder, Silent: slices.Contains(k.silent, holder), Pending: has == 0, Has: has})
		}
	}
	return holders
}
