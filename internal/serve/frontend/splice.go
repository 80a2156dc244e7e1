package frontend

import (
	"slices"
	"time"

	"example.com/muster/internal/serve/frontend/resp"
)

// A client that cannot reach its leader sends CLIENT SPLICE to a follower, which from then on copies the
// connection's raw bytes to and from the leader. The client makes a new TLS handshake through it, and logs in
// again. So the leader serves an ordinary connection, and order, permissions and positions need no second path.
//
// One thing differs. A reset cannot take back the bytes that a frozen follower holds, so it could deliver a write
// after the write's ID has been forgotten. The client therefore begins with CLIENT SPLICED, which the follower can
// neither read nor remove, and the leader reads nothing from that connection once splicedLifetime is over.

const (
	// splicedLifetime is no longer than the time that the Go client leaves for its last attempt at a write.
	splicedLifetime = 10 * time.Second
	// A follower ends a splice a little later, whatever the other two do.
	spliceLifetime = splicedLifetime + 2*time.Second
	// maxSplices is enough for a thousand clients that spread over four followers. Each takes three descriptors.
	maxSplices = 256

	leaderSilent   = resp.Failure("TRYAGAIN this voter does not hear from a leader either")
	tooManySplices = resp.Failure("TRYAGAIN this voter has too many splices of this user: ask another follower")
)

// splice answers CLIENT SPLICE. The connection stays its user's, and is closed if that user is removed.
func (c *Conn) splice(call *resp.Call) {
	s := c.service
	route := s.cfg.Routes().Route(s.cfg.Group)
	switch {
	case !call.Ended():
	case len(c.bursts) > 0:
		call.Fail("ERR CLIENT SPLICE must wait for the replies to earlier commands")
	case c.mustLogIn && !s.cfg.NeedPassword:
		call.Fail("ERR the leader would take this connection for one of the fleet's own user: connect to it directly")
	case route.Leader == s.cfg.Slot:
		call.Fail("ERR this voter is the leader: send it commands without a splice")
	case s.cfg.Hears == nil || !s.cfg.Hears(route.Leader):
		call.Fail(leaderSilent)
	default:
		admitted := s.admitSplice(c)
		if !admitted {
			call.Fail(tooManySplices)
			return
		}
		c.reply().OK()
		c.wire.Splice(route.LeaderAddr(), spliceLifetime)
		c.ending = true
		s.visit().stats.Splices++
	}
}

// admitSplice charges a splice to c, unless there are too many and its user has the most. See reclaim.go.
func (s *Service) admitSplice(c *Conn) bool {
	home := s.visit()
	c.setUse(splices, 1)
	if home.used[splices] <= maxSplices {
		return true
	}
	a := s.greediest(splices, c.account.home)
	if a == c.account.home {
		c.setUse(splices, 0)
		return false
	}
	newest := a.conns.Back()
	for newest.Value.(*Conn).used[splices] == 0 {
		newest = newest.Prev()
	}
	s.displace(newest.Value.(*Conn), heldMostSplices)
	return true
}

// limitLifetime answers CLIENT SPLICED with the milliseconds for which the connection will still be read.
func (c *Conn) limitLifetime() {
	s := c.service
	if c.lastUntil == 0 {
		c.lastUntil = c.opened + splicedLifetime
		s.spliced = append(s.spliced, c)
	}
	c.reply().Integer(max(c.lastUntil-s.clock, 0).Milliseconds())
}

// endOutlived closes the spliced connections whose time is up, once they have their replies. They are only roughly
// in order, but Received reads none that is closed late. It returns when to call it again, no later than wake.
func (s *Service) endOutlived(now, wake time.Duration) time.Duration {
	for len(s.spliced) > 0 {
		c := s.spliced[0]
		if !c.closed && now < c.lastUntil {
			return min(wake, c.lastUntil)
		}
		s.spliced = slices.Delete(s.spliced, 0, 1)
		c.Ended()
	}
	return wake
}
