package marks

import (
	"slices"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/tuning/timers"
)

// A Marker sends one leader's marks to the holders. No request waits for it.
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
}

// NewMarker returns the marker of a leader that has just committed in its own term.
func NewMarker(l *Link) *Marker { return &Marker{Link: l, receipts: map[Place]uint64{}} }

// A State is what a leader has applied. It must end at an entry of the leader's own term. A mark of an
// inherited entry could not be judged by its term, since a log with a later term may lack that entry.
type State struct {
	History
	Sessions int
	// Written changes whenever anything but log time does. An idle group commits
	// that now and then, and each mark of it would cost every holder a sync.
	Written int64
	Owners  *keyspace.Ownership
}

// Work sends a new mark, or repeats the latest to silent holders, once in each period. A freeze or an install
// is marked at once, since its move waits for that. So is any news in a hurry, as when the group may be about to stop.
func (k *Marker) Work(s State, hurry bool) {
	k.applied = s.End.Index
	switch {
	case k.Holders == nil:
	case s.Owners != nil && !s.Owners.Map.Same(k.offered):
		k.offered, k.offeredSince = s.Owners.Map, s.End.Index
		k.offer(s)
	case !k.next.Over() && !hurry:
	case k.refresh.Over() || s.Written != k.marked.Written || s.Sessions != k.marked.Sessions,
		!slices.Equal(k.query.holders, k.Holders()):
		k.offer(s)
	case k.next.Over():
		k.next, k.silent = k.Timer.NextMark(), k.query.silent()
		k.query.ask()
	}
}

// offer uses the mark's index as the nonce, so that a reply says what is held even if later marks have overtaken it.
func (k *Marker) offer(s State) {
	if k.query != nil {
		k.silent = k.query.silent()
	}
	m := Mark{Group: k.Group, History: s.History, Time: uint64(max(k.Wall().Unix(), 0)), Sessions: uint64(s.Sessions)}
	k.query, k.marked = k.newQuery(s.End.Index, new(m.Sign(k.Fleet, k.Key))), s
	k.next, k.refresh = k.Timer.NextMark(), k.Timer.NextMarkRefresh()
	k.query.ask()
}

// Receive takes a part of a holder's reply.
func (k *Marker) Receive(reply Message) {
	if k.query != nil {
		k.query.Receive(reply)
		k.silent = slices.DeleteFunc(k.silent, k.query.Answered)
	}
	// A holder that replies with another mark may have had no room for this one.
	if k.query == nil || reply.Mark != nil || reply.Nonce > k.applied || !slices.Contains(k.query.holders, reply.Holder) {
		return
	}
	k.receipts[reply.Holder] = max(k.receipts[reply.Holder], reply.Nonce)
	if k.hasStored(k.offeredSince) {
		k.held = k.offered
	}
}

// hasStored reports whether enough fixed holders have a mark of this leader's that reaches an index.
func (k *Marker) hasStored(index uint64) bool {
	return IsStored(k.Group, k.query.holders, func(h Place) bool { return k.receipts[h] >= max(index, 1) })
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
}

// Describe returns the holders, if there is a marker.
func (k *Marker) Describe() (holders []HolderStatus) {
	if k != nil && k.query != nil {
		for _, holder := range k.query.holders {
			holders = append(holders, HolderStatus{Place: holder, Silent: slices.Contains(k.silent, holder)})
		}
	}
	return holders
}
