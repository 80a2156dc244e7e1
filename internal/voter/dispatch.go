package voter

import (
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
// all four, and whoever held it up joins the back of the line.
//
// Raft cannot tell any of this from a slow network, so none of it bears on safety.
type dispatcher struct {
	// line holds the other four slots. The first two are prompt.
	line []*outbox
	// typical is about the median time that a round takes.
	typical time.Duration
	// hurryUntil suspends all holding back, while the roster or the leader changes.
	hurryUntil time.Duration
}

const promptFollowers = roster.Quorum - 1

// An outbox is what is being held back from one slot's voter.
type outbox struct {
	slot      int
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
			d.line = append(d.line, &outbox{slot: slot})
		}
	}
	return d
}

// hold puts a message in its outbox, and reports false if it is to go at once.
func (n *node) hold(to roster.Incarnation, m *pb.Message) bool {
	if n.lead == nil || to.Slot == n.me.Slot || n.roster.Judge(to) != roster.Seated {
		return false
	}
	d := &n.lead.dispatcher
	o := d.line[slices.IndexFunc(d.line, func(o *outbox) bool { return o.slot == to.Slot })]
	switch m.GetType() {
	case pb.MsgHeartbeat:
		o.heartbeat = m
	case pb.MsgApp:
		if o.append != nil && (o.bytes >= n.limits.RoundBytes || !extend(o.append, m)) {
			n.flush(o)
		}
		if o.append == nil {
			o.append = m
		}
		if len(m.GetEntries()) == 0 {
			return true // news of a commit can wait for the next round or heartbeat
		}
		for _, e := range m.GetEntries() {
			o.bytes += len(e.GetData())
		}
	default:
		n.flush(o)
		return false
	}
	if !o.urged {
		o.urged, o.since = true, n.now
	}
	return true
}

// extend joins an append to the one before it, if it carries straight on.
func extend(m, next *pb.Message) bool {
	if next.GetTo() != m.GetTo() || next.GetIndex() != m.GetIndex()+uint64(len(m.GetEntries())) {
		return false
	}
	m.Entries, m.Commit = append(slices.Clip(m.Entries), next.Entries...), next.Commit // the old slice is Raft's
	return true
}

// dispatch sends whatever should be held no longer.
func (n *node) dispatch() {
	d := &n.lead.dispatcher
	everyone := n.hedge() || !n.lead.ready || n.lead.idle || n.now < d.hurryUntil
	prompt := promptFollowers
	if n.journal.stalled(n.now, n.hedgeDelay()) {
		prompt++ // in place of the leader's own disk
	}
	for place, o := range d.line {
		switch {
		case everyone || place < prompt && o.urged || o.bytes >= n.limits.RoundBytes/2:
			n.flush(o)
		case !o.urged:
		case n.now == n.lead.pacer.beganAt && n.now >= o.since+n.timing.Lag/2, n.due(o.since + n.timing.Lag):
			// Leaving with a round saves the leader a wake-up of its own.
			if o.bytes > 0 {
				o.heartbeat = nil
			}
			n.flush(o)
		}
	}
}

func (n *node) flush(o *outbox) {
	for _, m := range [...]*pb.Message{o.append, o.heartbeat} {
		if m != nil {
			n.sendTo(roster.FromRaftID(n.me.Era, m.GetTo()), &Raft{Message: m, Idle: n.lead.idle})
		}
	}
	*o = outbox{slot: o.slot}
}

func (n *node) hedgeDelay() time.Duration {
	return min(max(2*n.lead.dispatcher.typical, n.timing.Hedge), n.timing.Lag)
}

// hedge reports whether a round has just become overdue.
func (n *node) hedge() bool {
	at := slices.IndexFunc(n.rounds, func(r *round) bool { return !r.hedged })
	if at < 0 || !n.due(n.rounds[at].began+n.hedgeDelay()) {
		return false
	}
	overdue, d := n.rounds[at], &n.lead.dispatcher
	for _, r := range n.rounds {
		r.hedged = true
	}
	n.counters.Hedges++
	var keep, demote []*outbox
	for place, o := range d.line {
		voter := n.roster.Incarnation(n.roster.Seats[o.slot].Voter)
		behind := n.heardAt(voter) <= overdue.began || n.match(voter) < overdue.entryIndex
		if place < promptFollowers && behind || n.now-n.heardAt(voter) > 2*(n.timing.Heartbeat+n.timing.Lag) {
			demote = append(demote, o)
		} else {
			keep = append(keep, o)
		}
	}
	d.line = append(keep, demote...)
	return true
}

// took moves the estimate of a typical round a step toward this one.
func (d *dispatcher) took(t time.Duration) {
	if step := d.typical/16 + time.Microsecond; t > d.typical {
		d.typical += step
	} else {
		d.typical -= step
	}
}

// hurry sends everything at once for a moment.
func (n *node) hurry() {
	if n.lead != nil {
		n.lead.dispatcher.hurryUntil = n.now + n.timing.Retry
	}
}
