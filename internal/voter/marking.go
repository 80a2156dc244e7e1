package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/marks"
	"example.com/muster/internal/replica"
)

// refreshEvery is how many periods pass before all holders get a mark
// even if there is no news, in case one has lost the last.
const refreshEvery = 10

// A marker sends a leader's marks to the holders. No request waits for it.
type marker struct {
	*node
	poll *poll // of the latest mark; nil before the first
	// polledAt is when that poll began, and askedAt when a period last began.
	polledAt, askedAt time.Duration
	// silent are the holders that had not answered by the end of the last period.
	silent []marks.Place
	// markedBytes is retention.Applied as of the latest mark.
	markedBytes int64
	// offered is the group's map of hash slots as of the latest mark, and of every mark from
	// entry offeredSince on. held is its map as of a mark that a holder has stored.
	offered, held keyspace.Map
	offeredSince  uint64
}

// history describes what this node has applied.
func (n *node) history() marks.History {
	return marks.History{Foundings: n.Roster.Foundings, End: n.Applied}
}

// work sends a new mark, or repeats the latest to silent holders, once in each period. A freeze or
// an install is marked at once, since its move waits for that. It sets no timer: every heartbeat calls it.
//
// It must not be called until the leader has applied an entry of its own term. A mark of an
// inherited entry could not be judged by its term, since a log with a later term may lack that entry.
func (k *marker) work() {
	period, owners := k.timing.Mark, k.Sessions.Ownership()
	if k.resigning() {
		period = 0 // the group may be about to stop, and the last second would go unmarked
	}
	switch {
	case k.cfg.Holders == nil:
	case owners != nil && !owners.Map.Same(k.offered):
		k.offered, k.offeredSince = owners.Map, k.Applied.Index
		k.offer(k.sign())
	case k.poll != nil && k.now < k.askedAt+period:
	case k.poll == nil || k.hasNews() || k.needsRefresh():
		k.offer(k.sign())
	case k.now >= k.askedAt+k.timing.Mark:
		k.askedAt, k.silent = k.now, k.poll.silent()
		k.poll.ask()
	}
}

// hasNews reports whether anything but log time has changed since the latest mark. An idle
// group commits that now and then, and each mark of it would cost five holders a sync.
func (k *marker) hasNews() bool {
	marked := k.poll.offer
	onlyHeaders := k.retention.Applied-k.markedBytes == int64(k.Applied.Index-marked.End.Index)*replica.HeaderSize
	return !onlyHeaders || uint64(k.Sessions.Len()) != marked.Sessions
}

// needsRefresh reports whether a holder may lack the latest mark, having lost it or been chosen since.
func (k *marker) needsRefresh() bool {
	return k.now >= k.polledAt+refreshEvery*k.timing.Mark || !slices.Equal(k.poll.holders, k.cfg.Holders())
}

func (k *marker) sign() *marks.Mark {
	m := marks.Mark{Group: k.cfg.Group, History: k.history(), Time: uint64(max(k.cfg.Wall().Unix(), 0)), Sessions: uint64(k.Sessions.Len())}
	return new(m.Sign(k.cfg.Fleet, k.cfg.GroupKey))
}

// offer uses the mark's index as the nonce, so that a reply says what is held even if later marks have overtaken it.
func (k *marker) offer(m *marks.Mark) {
	if k.poll != nil {
		k.silent = k.poll.silent()
	}
	k.poll, k.polledAt, k.askedAt = newPoll(k.env, m.End.Index, m), k.now, k.now
	k.markedBytes = k.retention.Applied
	k.poll.ask()
}

func (k *marker) receive(reply marks.Message) {
	if k.poll != nil {
		k.poll.Receive(reply)
		k.silent = slices.DeleteFunc(k.silent, k.poll.Answered)
	}
	// A holder that replies with another mark may have had no room for this one.
	if reply.Mark == nil && k.offeredSince <= reply.Nonce && reply.Nonce <= k.Applied.Index {
		k.held = k.offered
	}
}

// HasMarked reports whether this voter leads, and knows that a rollback of its group to before its
// part in a move would be noticed. A group without holders has nothing to wait for.
func (v *Voter) HasMarked(m *keyspace.Move) bool {
	if v.cfg.Holders == nil || len(v.cfg.Holders()) == 0 {
		return true
	}
	marker := v.leadersMarker()
	return marker != nil && marker.held.Groups() > 0 && !marker.held.IsBehind(m.HashSlots...)
}

// A HolderStatus is a leader's view of one of its group's holders.
type HolderStatus struct {
	marks.Place
	// Silent means that it has left a mark unanswered for a second or more.
	Silent bool `json:"silent,omitzero"`
}

func (k *marker) describe() (holders []HolderStatus) {
	if k.poll != nil {
		for _, holder := range k.poll.holders {
			holders = append(holders, HolderStatus{Place: holder, Silent: slices.Contains(k.silent, holder)})
		}
	}
	return holders
}

func (v *Voter) leadersMarker() *marker {
	if l := v.leader(); l != nil && l == v.marks.markerOf {
		return &v.marks.marker
	}
	return nil
}
