package voter

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
)

// A voter that has fallen behind is owed megabytes, and copying, encrypting and
// sending them all at once would hold up the leader's clients. So while rounds are
// going out, each takes along a ration of old entries or of a snapshot: as much as
// the round itself holds, so as to keep pace, and Limits.CatchUp on top.
//
// If the group cannot commit without that voter, rounds stop, and a lull brings far more.

// catchUp is a leader's account of what it sends to those that are behind.
type catchUp struct {
	// granted is the sum of all rations, and lapsed that of those before grantedAt.
	granted, lapsed       int64
	grantedAt, nextInLull time.Duration
	laggards              []*laggard
}

// A ration is one receiver's use of what has been granted.
type ration struct {
	used    int64
	drawnAt time.Duration
}

func (r *ration) draw(now time.Duration, bytes int) { r.used, r.drawnAt = r.used+int64(bytes), now }

// A laggard is an incarnation for which appends are waiting.
type laggard struct {
	who     roster.Incarnation
	appends []*pb.Message // each carries on from the one before
	ration  ration
}

// lullRation is granted every millisecond during a lull. It still keeps each turn
// short, since the lull may be a hand-over that must not be held up.
const lullRation = 512 << 10

// lull is how long a leader must have begun no round for there to be one.
func (n *node) lull() time.Duration { return 3 * n.timing.Pace }

// grant lets earlier rations lapse, but not those of this turn: nobody has had the chance to draw them.
func (c *catchUp) grant(now time.Duration, bytes int64) {
	if now > c.grantedAt {
		c.lapsed, c.grantedAt = c.granted, now
	}
	c.granted += bytes
}

// grantRation is called as a round of so many bytes begins.
func (n *node) grantRation(bytes int) {
	since := min(n.now-n.lead.pacer.beganAt, n.lull())
	n.lead.catchUp.grant(n.now, int64(bytes)+n.limits.CatchUp*int64(since)/int64(time.Second))
}

// mayDraw reports whether one more piece may be sent. It may overdraw the ration,
// but no debt keeps a receiver waiting for longer than Timing.Retry.
func (n *node) mayDraw(r *ration) bool {
	if n.lead == nil {
		r.used = 0 // a founding, which must not be in debt when the founder comes to lead
		return true
	}
	c := &n.lead.catchUp
	if n.due(n.lead.pacer.beganAt+n.lull()) && n.every(&c.nextInLull, time.Millisecond) {
		c.grant(n.now, lullRation)
	}
	r.used = max(r.used, c.lapsed)
	return r.used < c.granted || n.due(r.drawnAt+n.timing.Retry)
}

// holdOld queues an append that is for a voter that is behind, and reports
// whether it was one. Raft offers all others their entries before they are applied.
func (n *node) holdOld(to roster.Incarnation, m *pb.Message) bool {
	if n.lead == nil || m.GetType() != pb.MsgApp {
		return false
	}
	c := &n.lead.catchUp
	at := slices.IndexFunc(c.laggards, func(l *laggard) bool { return l.who == to })
	if at < 0 {
		if len(m.GetEntries()) == 0 || m.GetIndex() >= n.applied.Index {
			return false
		}
		if f := n.follower(to); f != nil {
			n.flush(f)
		}
		c.laggards = append(c.laggards, &laggard{who: to, appends: []*pb.Message{m}})
		return true
	}
	l := c.laggards[at]
	switch last := l.appends[len(l.appends)-1]; {
	case !carriesOn(last, m):
		l.appends = []*pb.Message{m} // Raft has given the others up
	case len(m.GetEntries()) == 0:
		extend(last, m)
	default:
		l.appends = append(l.appends, m)
	}
	return true
}

// sendRations sends what waits for each laggard, as far as its ration goes.
func (n *node) sendRations() {
	c := &n.lead.catchUp
	c.laggards = slices.DeleteFunc(c.laggards, func(l *laggard) bool {
		for len(l.appends) > 0 && n.mayDraw(&l.ration) {
			n.sendToRaft(l.who, l.appends[0])
			l.ration.draw(n.now, entryBytes(l.appends[0]))
			l.appends = slices.Delete(l.appends, 0, 1)
		}
		return len(l.appends) == 0
	})
}

func entryBytes(m *pb.Message) (bytes int) {
	for _, e := range m.GetEntries() {
		bytes += len(e.GetData())
	}
	return bytes
}
