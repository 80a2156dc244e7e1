package voter

import (
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/flow"
)

// A latencySurvey measures how quickly each voter would lead. A leader that is slow
// cannot tell by itself whether another would be faster, because followers never
// speak to each other. So for a moment it has all five ping one another.
type latencySurvey struct {
	*node
	until, nextPing time.Duration
	meter           flow.LatencyMeter
	table           flow.LatencyTable
}

// runUntil begins a survey, or prolongs the one under way.
func (s *latencySurvey) runUntil(t time.Duration) {
	if s.now >= s.until {
		s.meter, s.table = flow.LatencyMeter{}, flow.LatencyTable{}
	}
	s.until = t
}

func (s *latencySurvey) work() {
	if s.now >= s.until || !s.due(s.nextPing) {
		return
	}
	s.nextPing = s.now + s.timing.Heartbeat
	s.meter.Add(s.me.Slot, s.disk.Sync)
	s.table[s.me.Slot] = s.meter.Means(s.now)
	s.pingAll(&Ping{Sent: s.now, Latencies: s.table[s.me.Slot]})
}

func (s *latencySurvey) pingAll(p *Ping) {
	for slot, seat := range s.Roster.Seats {
		if slot != s.me.Slot {
			s.meter.Sent(p.Sent, slot)
			s.sendTo(s.Roster.Incarnation(seat.Voter), &Hello{Ping: p})
		}
	}
}

func (s *latencySurvey) receive(from roster.Incarnation, p *Ping) {
	switch {
	case s.Roster.Judge(from) != roster.Seated:
	case p.Slow:
		s.avoid(from)
	case p.Echo != 0:
		s.meter.Add(from.Slot, s.now-p.Echo)
	default:
		if from.RaftID() == s.leaderID {
			s.runUntil(s.now + 5*s.timing.Heartbeat)
		}
		s.table[from.Slot] = p.Latencies
		s.sendTo(from, &Hello{Ping: &Ping{Echo: p.Sent}})
	}
}

// avoid keeps this member from handing leadership to an incarnation for a while. It may still campaign.
func (s *latencySurvey) avoid(i roster.Incarnation) { s.contact(i).avoidUntil = s.now + s.timing.Avoid }

func (s *latencySurvey) avoids(i roster.Incarnation) bool { return s.now < s.contact(i).avoidUntil }
