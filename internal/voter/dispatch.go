package voter

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
)

// A dispatcher decides when a leader's appends and heartbeats leave.
//
// A quorum is the leader and two followers, so only two are sent each round at
// once. The other two get several rounds together a little later, which costs
// them one wake-up and one sync instead of many. If a round is slow it goes to
// all four, and the two that have lately been quickest become the prompt ones.
//
// Raft cannot tell any of this from a slow network, so none of it bears on safety.
type dispatcher struct {
	// line holds the other four slots. The first two are prompt.
	line []*follower
	// hurryUntil suspends all holding back, while the roster or the leader changes.
	hurryUntil time.Duration
}

const promptFollowers = roster.Quorum - 1

// A late batch leaves once it is this fraction of the largest round. On a disk
// that voters share, prompt syncs queue behind it.
const lateShare = 5

// A follower is another slot's voter, as the dispatcher sees it.
type follower struct {
	slot int
	outbox
	stopwatch stopwatch
}

// An outbox is what is being held back from a follower.
type outbox struct {
	append    *pb.Message
	heartbeat *pb.Message
	bytes     int
	// since is when the oldest message that must not wait for ever was put in.
	since time.Duration
	urged bool // such a message is there
}

func newDispatcher(preference [roster.Slots]int, self int) dispatcher {
	var d dispatcher
	for _, slot := range preference {
		if slot != self {
			d.line = append(d.line, &follower{slot: slot})
		}
	}
	return d
}

func (d *dispatcher) follower(slot int) *follower {
	return d.line[slices.IndexFunc(d.line, func(f *follower) bool { return f.slot == slot })]
}

// follower returns nil unless this node leads, and i is another seated voter.
func (n *node) follower(i roster.Incarnation) *follower {
	if n.lead == nil || i.Slot == n.me.Slot || n.roster.Judge(i) != roster.Seated {
		return nil
	}
	return n.lead.dispatcher.follower(i.Slot)
}

// holdBack puts a message in its outbox, and reports false if it is to go at once.
func (n *node) holdBack(to roster.Incarnation, m *pb.Message) bool {
	f := n.follower(to)
	if f == nil {
		return false
	}
	switch m.GetType() {
	case pb.MsgHeartbeat:
		f.heartbeat = m
	case pb.MsgApp:
		if f.append != nil && (f.bytes >= n.limits.RoundBytes || !extend(f.append, m)) {
			n.flush(f)
		}
		if f.append == nil {
			f.append = m
		}
		if len(m.GetEntries()) == 0 {
			return true // news of a commit can wait for the next round or heartbeat
		}
		f.bytes += entryBytes(m)
	default:
		n.flush(f)
		return false
	}
	if !f.urged {
		f.urged, f.since = true, n.now
	}
	return true
}

// extend joins an append to the one before it, if it carries straight on. It
// takes the later commit index, as Raft would have: a voter that stores a
// configuration entry must learn with it that the one before is committed.
func extend(m, next *pb.Message) bool {
	if !carriesOn(m, next) {
		return false
	}
	m.Entries, m.Commit = append(slices.Clip(m.Entries), next.Entries...), next.Commit // the old slice is Raft's
	return true
}

func carriesOn(m, next *pb.Message) bool {
	return next.GetTo() == m.GetTo() && next.GetIndex() == m.GetIndex()+uint64(len(m.GetEntries()))
}

// dispatch sends whatever should be held no longer.
func (n *node) dispatch() {
	d := &n.lead.dispatcher
	everyone := n.hedge() || !n.lead.ready || n.lead.idle || n.now < d.hurryUntil
	prompt := promptFollowers
	if delay := n.hedgeDelay(); n.gauge.sync > delay || n.journal.stalled(n.now, delay) {
		prompt++ // in place of the leader's own disk
	}
	roundBegan := n.now == n.lead.pacer.beganAt // leaving with a round saves the leader a wake-up
	for place, f := range d.line {
		switch {
		case everyone || place < prompt && f.urged || f.bytes >= n.limits.RoundBytes/lateShare:
			n.flush(f)
		case !f.urged:
		case roundBegan && n.now >= f.since+n.timing.Lag/2, n.due(f.since + n.timing.Lag):
			if f.bytes > 0 {
				f.heartbeat = nil
			}
			n.flush(f)
		}
	}
}

func (n *node) flush(f *follower) {
	for _, m := range [...]*pb.Message{f.append, f.heartbeat} {
		if m != nil {
			n.sendToRaft(roster.FromRaftID(n.me.Era, m.GetTo()), m)
			f.stopwatch.start(n.now, m)
		}
	}
	f.outbox = outbox{}
}

// hedgeDelay is twice what the slower of the prompt followers usually takes.
func (n *node) hedgeDelay() time.Duration {
	line := n.lead.dispatcher.line
	return min(max(2*line[0].stopwatch.usual, 2*line[1].stopwatch.usual, n.timing.Hedge), n.timing.Lag)
}

// hedge reports whether a round has just become overdue, and if so puts the
// quickest followers first.
func (n *node) hedge() bool {
	at := slices.IndexFunc(n.rounds, func(r *round) bool { return !r.hedged })
	if at < 0 || !n.due(n.rounds[at].began+n.hedgeDelay()) {
		return false
	}
	for _, r := range n.rounds {
		r.hedged = true
	}
	slices.SortStableFunc(n.lead.dispatcher.line, func(a, b *follower) int {
		return cmp.Compare(n.expected(a), n.expected(b))
	})
	return true
}

// expected guesses how long a follower would take to store the next round. One
// that is catching up answers heartbeats quickly, and is of no use.
func (n *node) expected(f *follower) time.Duration {
	if !n.keepsUp(n.roster.Incarnation(n.roster.Seats[f.slot].Voter)) {
		return time.Hour
	}
	return f.stopwatch.expected(n.now)
}

// hurry sends everything at once for a moment.
func (n *node) hurry() {
	if n.lead != nil {
		n.lead.dispatcher.hurryUntil = n.now + n.timing.Retry
	}
}
