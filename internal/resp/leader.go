package resp

import (
	"slices"
	"time"

	"example.com/muster/internal/routes"
)

// SESSION.LEADER tells a client who leads a group, at once or as soon as that changes.
// A follower learns of a new leader from its first message, so a client that has asked
// one need not poll, nor wait out a timeout on the old leader.

const (
	// maxLeaderWait bounds how long a question holds up its connection's replies.
	maxLeaderWait = time.Second
	// leaderWaitStep is how late a wait may end. It bounds how often all are looked at.
	leaderWaitStep = 10 * time.Millisecond
)

// A question is a SESSION.LEADER that waits. Its burst keeps its place among the replies.
type question struct {
	burst  *burst
	resp3  bool
	group  int
	unless string
	until  time.Duration
}

// questions has at most one for each connection.
type questions struct {
	waiting []question
	version uint64        // of the routing map, when they were last looked at
	due     time.Duration // when to look again even if the map is the same
}

func (c *Conn) leader(call *call) {
	s := c.service
	m := s.cfg.Routes()
	q := question{resp3: c.resp3, group: m.Keyspace.OwnerOfKey(call.key())}
	if call.option("UNLESS") {
		if q.unless = string(call.name("an address")); !call.option("WAIT") {
			call.misuse("UNLESS needs WAIT")
		}
		q.until = s.cfg.Backend.Now() + time.Duration(call.integer("WAIT", 1, maxLeaderWait.Milliseconds()))*time.Millisecond
	}
	if call.more() {
		call.misuse("unexpected " + quote(call.word()))
	}
	switch route := m.Routes[q.group]; {
	case call.failure != "":
	case q.until == 0 || route.LeaderAddr() != q.unless || c.asking:
		c.reply().route(route)
	default:
		c.submit()
		q.burst, c.asking = newBurst(c), true
		c.bursts = append(c.bursts, q.burst)
		if len(s.questions.waiting) == 0 || q.until < s.questions.due {
			s.questions.due = q.until
		}
		s.questions.waiting = append(s.questions.waiting, q)
		s.questions.version = min(s.questions.version, m.Version)
	}
}

// AnswerQuestions replies to each SESSION.LEADER whose leader has changed or whose wait
// is over. Call it at the end of every turn. It returns when the next turn is needed,
// which is no later than wake.
func (s *Service) AnswerQuestions(now, wake time.Duration) time.Duration {
	qs := &s.questions
	if len(qs.waiting) == 0 {
		return wake
	}
	if m := s.cfg.Routes(); m.Version != qs.version || now >= qs.due {
		qs.version, qs.due = m.Version, now+maxLeaderWait
		qs.waiting = slices.DeleteFunc(qs.waiting, func(q question) bool {
			route := m.Routes[q.group]
			if route.LeaderAddr() == q.unless && now < q.until && !q.burst.conn.closed {
				qs.due = min(qs.due, max(q.until, now+leaderWaitStep))
				return false
			}
			q.answer(route)
			return true
		})
	}
	return min(wake, qs.due)
}

func (q question) answer(route *routes.Route) {
	b, c := q.burst, q.burst.conn
	encoder{&b.ready, q.resp3, c.service}.route(route)
	c.held += len(b.ready)
	c.asking = false
	b.finish()
	c.settle()
}

// route appends [era, term, leader, [member, ...]].
func (e encoder) route(r *routes.Route) {
	e.array(4)
	e.integer(int64(r.Stamp.Era))
	e.integer(int64(r.Stamp.Term))
	e.text(r.LeaderAddr())
	members := slices.DeleteFunc(slices.Clone(r.Members[:]), func(addr string) bool { return addr == "" })
	e.array(len(members))
	e.text(members...)
}
