package server

import (
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/marks"
)

// A holder that has gone back to an older build signs nothing, and its replies are the same bytes as a thief of
// hints.key would forge. A TLS handshake with its peer port tells the two apart, since the thief lacks its certificate.
const (
	// olderFor is how long such a handshake holds. It is repeated after half of that.
	olderFor = 10 * time.Second
	// buildCheckGap is the least time between two handshakes with one holder.
	buildCheckGap = 250 * time.Millisecond
)

// A holderBuild is what the loop knows of whether a holder can sign.
type holderBuild struct {
	olderUntil, nextCheck time.Duration
	checking              bool
}

// cannotSign reports whether the sender of a reply has lately proved to be of an older build. If
// the voter needs to know, it begins to find out. The query will be repeated.
func (s *server) cannotSign(reply marks.Message) bool {
	if !slices.Contains(s.holderPlaces(), reply.Holder) {
		return false
	}
	b, now := s.holderBuilds[reply.Holder], s.loop.Now()
	if b == nil {
		b = &holderBuild{}
		s.holderBuilds[reply.Holder] = b
	}
	if reply.Signed || reply.ReceiptOf != (marks.Position{}) {
		b.olderUntil = 0
	} else if !b.checking && now >= max(b.nextCheck, b.olderUntil-olderFor/2) && s.voter.DemandsSignatures() {
		b.checking = true
		home := s.homeOf(reply.Holder)
		go func() {
			older := s.runsOlderBuild(fleet.Voter(reply.Holder), home)
			s.loop.Post(func() {
				*b = holderBuild{nextCheck: s.loop.Now() + buildCheckGap}
				if older {
					b.olderUntil = s.loop.Now() + olderFor
				}
			})
		}()
	}
	return now < b.olderUntil
}

func (s *server) runsOlderBuild(v fleet.Voter, home string) bool {
	addrs := []string{home}
	if m := s.gossip.Map(); v.Group < m.Groups() {
		addrs = slices.Compact(slices.Insert(addrs, 0, m.Route(v.Group).Members[v.Slot]))
	}
	return slices.ContainsFunc(addrs, func(addr string) bool {
		host, port, err := fleet.SplitAddr(addr)
		return err == nil && s.peers.RunsOlderBuild(fleet.JoinAddr(host, port+fleet.PeerOffset), v)
	})
}
