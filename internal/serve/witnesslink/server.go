package witnesslink

import (
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
	"example.com/muster/internal/store/witness"
)

// maxUnanswered bounds the requests of one link that the voter holds.
const maxUnanswered = 4 * maxWaiting

// A Keeper is a witness's voter.
type Keeper interface {
	// Witness is voter.Voter's.
	Witness(from int, q *witness.Request, done func(witness.Reply))
	// Discover is told the client addresses at which data voters have seen this witness's processes.
	Discover(addrs ...string)
}

// A Server is a witness's voter's side of its links. Its methods belong to the loop.
type Server struct {
	*hub
	keeper    Keeper
	announced Whereabouts
	text      []byte // its encoding; nil before the first Announce
	hasLeader bool
	members   []roster.Process // scratch
}

// NewServer returns a server. Call Announce in every turn.
func NewServer(l *loop.Loop, cfg Config, keeper Keeper) *Server {
	s := &Server{keeper: keeper}
	s.hub = newHub(l, cfg, s)
	return s
}

// Announce tells every link of any change in this process's standing. It leads in
// the given term, unless that is zero. The roster is nil unless it knows of a leader.
func (s *Server) Announce(self roster.Process, term uint64, r *roster.Roster) {
	now := Whereabouts{Self: self, Members: s.announced.Members}
	if r != nil {
		s.members = s.members[:0]
		for i := range r.Seats.All() {
			if seat := &r.Seats[i]; !seat.Retired {
				s.members = append(s.members, seat.Voter.Process)
			}
			if learner := &r.Seats[i].Learner; learner.Exists() {
				s.members = append(s.members, learner.Process)
			}
		}
		now.Members = s.members
	}
	if r != nil && term != 0 {
		now.Era, now.Term = r.Era, term
	}
	if s.hasLeader != (r != nil) || now.leads() != s.announced.leads() {
		s.hasLeader = r != nil
		s.tendBy(0)
	}
	if was := &s.announced; now.Self == was.Self && now.Era == was.Era && now.Term == was.Term && slices.Equal(now.Members, was.Members) {
		return
	}
	s.announced = now
	s.announced.Members = slices.Clone(now.Members)
	s.text = s.announced.append(nil)
	for _, l := range s.links {
		s.tell(l)
	}
}

// tell drops a link that has no room for the news, since only a new link would be told again.
func (s *Server) tell(l *link) {
	sent := s.text == nil || l.send(whereaboutsFrame, func(buf []byte) []byte { return append(buf, s.text...) })
	if !sent {
		l.drop()
	}
}

// opened admits a voter of any data group, since this copy of fleet.toml may be behind.
func (s *Server) opened(l *link) bool {
	if witness.Is(l.who.Group) {
		return false
	}
	s.tell(l)
	return true
}

func (s *Server) closed(*link) {}

func (s *Server) received(l *link, kind byte, payload []byte) error {
	switch {
	case kind == requestFrame:
		return s.receiveRequest(l, payload)
	case kind == straysFrame:
		return s.receiveStray(l, payload)
	case kind == whereaboutsFrame && !s.hasLeader:
		seen, err := parseWhereabouts(payload)
		for i := 0; err == nil && i < len(seen.Members); i++ {
			s.keeper.Discover(seen.Members[i].Addr)
		}
		return err
	}
	return nil
}

func (s *Server) receiveRequest(l *link, payload []byte) error {
	var q witness.Request
	if err := q.Decode(payload); err != nil || l.unanswered >= maxUnanswered {
		return err
	}
	l.unanswered++
	s.keeper.Witness(l.who.Group, &q, func(reply witness.Reply) {
		l.unanswered--
		if reply.Op == witness.Note && reply.Status == witness.OK {
			l.receiptAt = s.loop.Now()
		} else if reply.Op == witness.Read {
			reply.LinkedQuiet = s.quietOf(l.who.Group, reply.LinkedQuiet)
		}
		l.send(replyFrame, reply.Append)
	})
	return nil
}

// quietOf returns the time since the last receipt on a group's open links, by slot, or on those of other voters.
func (s *Server) quietOf(group int, elsewhere []time.Duration) []time.Duration {
	quiet := slices.Repeat([]time.Duration{witness.Never}, roster.DataSlots)
	copy(quiet, elsewhere)
	for _, l := range s.links {
		if l.who.Group == group && l.receiptAt != 0 {
			quiet[l.who.Slot] = min(quiet[l.who.Slot], s.loop.Now()-l.receiptAt)
		}
	}
	return quiet
}

// wanted asks for nothing as a rule, since data voters dial the homes, and the members that those name. But the
// homes may all be empty. So a process that is away from its home dials its groups, unless another leads and will name it.
func (s *Server) wanted(want func(hostPort string, urgent bool)) {
	f := s.cfg.Fleet()
	if f.Addr(s.cfg.Self.Group, s.cfg.Self.Slot) == s.cfg.Addr || s.hasLeader && !s.announced.leads() {
		return
	}
	linked := map[fleet.Voter]bool{}
	for _, l := range s.links {
		linked[l.who] = true
	}
	w, _ := witness.Of(s.cfg.Self.Group)
	for v := range f.All() {
		if !linked[v] && slices.Contains(f.WitnessesOf(v.Group), w) {
			want(fleet.PeerAddr(s.cfg.Home(v)), false)
		}
	}
}
