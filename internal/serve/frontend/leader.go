package frontend

import (
	"slices"
	"time"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
)

// SESSION.LEADER tells a client who leads a group, at once or as soon as that changes.
// A follower learns of a new leader from its first message, so a client that has asked
// one need not poll, nor wait out a timeout on the old leader.

const (
	// maxLeaderWait bounds how long one such command holds up its connection's replies.
	maxLeaderWait = time.Second
	// leaderWaitStep is how late a wait may end. It bounds how often all are looked at.
	leaderWaitStep = 10 * time.Millisecond
)

// A leaderWait is a SESSION.LEADER that waits.
type leaderWait struct {
	conn  *Conn
	reply lateReply
	group int
	// numbered means that the group was named by its number, and that the reply has its anchor.
	numbered bool
	unless   string
	until    time.Duration
}

// leaderWaits has at most one for each connection.
type leaderWaits struct {
	waiting []leaderWait
	conns   map[*Conn]bool // theirs
	version uint64         // of the routing map, when they were last looked at
	due     time.Duration  // when to look again even if the map is the same
}

func (c *Conn) leader(call *resp.Call) {
	s := c.service
	m, key := s.cfg.Routes(), call.Key()
	q := leaderWait{conn: c, group: m.Keyspace.OwnerOfKey(key)}
	if group, numbered := keyspace.NumberOf(key); numbered && group < m.Groups() {
		q.group, q.numbered = group, true
	} else if numbered {
		call.Fail("TRYAGAIN this voter has yet to hear of that group")
	}
	if call.Option("UNLESS") {
		q.unless = string(call.Name("an address"))
		if !call.Option("WAIT") {
			call.Misuse("UNLESS needs WAIT")
		}
		q.until = s.cfg.Backend.Now() + time.Duration(call.Integer("WAIT", 1, maxLeaderWait.Milliseconds()))*time.Millisecond
	}
	switch route := m.Route(q.group); {
	case !call.Ended():
	case q.until == 0 || route.LeaderAddr() != q.unless || s.leaderWaits.conns[c]:
		q.appendRoute(s, c.reply(), route)
	default:
		q.reply, s.leaderWaits.conns[c] = c.replyLater(), true
		if len(s.leaderWaits.waiting) == 0 || q.until < s.leaderWaits.due {
			s.leaderWaits.due = q.until
		}
		s.leaderWaits.waiting = append(s.leaderWaits.waiting, q)
		s.leaderWaits.version = min(s.leaderWaits.version, m.Version)
	}
}

// AnswerLeaderWaits replies to each SESSION.LEADER whose leader has changed or whose wait
// is over. Call it at the end of every turn. It returns when the next turn is needed,
// which is no later than wake.
func (s *Service) AnswerLeaderWaits(now, wake time.Duration) time.Duration {
	qs := &s.leaderWaits
	if len(qs.waiting) == 0 {
		return wake
	}
	if m := s.cfg.Routes(); m.Version != qs.version || now >= qs.due {
		qs.version, qs.due = m.Version, now+maxLeaderWait
		qs.waiting = slices.DeleteFunc(qs.waiting, func(q leaderWait) bool {
			route := m.Route(q.group)
			if route.LeaderAddr() == q.unless && now < q.until && !q.conn.closed {
				qs.due = min(qs.due, max(q.until, now+leaderWaitStep))
				return false
			}
			q.answer(route)
			return true
		})
	}
	return min(wake, qs.due)
}

func (q leaderWait) answer(route *routes.Route) {
	q.appendRoute(q.conn.service, q.reply.Encoder, route)
	delete(q.conn.service.leaderWaits.conns, q.conn)
	q.reply.finish()
	q.conn.settle()
}

// appendRoute appends [era, term, leader, [member, ...]], and perhaps the anchor.
func (q leaderWait) appendRoute(s *Service, e resp.Encoder, r *routes.Route) {
	if q.numbered {
		e.Array(5)
	} else {
		e.Array(4)
	}
	e.Integer(int64(r.Stamp.Era))
	e.Integer(int64(r.Stamp.Term))
	e.Text(r.LeaderAddr())
	members := slices.Clone(r.Members[:])
	if s.cfg.Preference != nil {
		for rank, slot := range s.cfg.Preference(q.group) {
			members[rank] = r.Members[slot]
		}
	}
	members = slices.DeleteFunc(members, func(addr string) bool { return addr == "" })
	e.Array(len(members))
	e.Text(members...)
	if q.numbered {
		e.Text(s.anchors()[q.group])
	}
}
