package drill

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/witness"
)

// drainPercent of all voters, the witnesses' too, are rescheduled at once.
const drainPercent = 15

// A fate is what the scheduler does to one voter.
type fate int

const (
	evicted fate = iota // SIGTERM, then a start elsewhere on the same storage
	crashed             // the same with kill -9
	raced               // a copy starts elsewhere, and the original lives on
	outrun              // a copy starts elsewhere, and the original dies in the race
)

// A move is one voter's part in a drain.
type move struct {
	fate
	old, heir *rig.Process
	to        rig.Place
}

func drainScenes() []scene {
	return []scene{
		{title: "15% of all voters are rescheduled, at most two in a group",
			play: func(s *stage, _ group) { s.drain(s.drawVoters(nil, 2)) }},
		{title: "15% of all voters are rescheduled at random, so that some groups lose their majority",
			// One group is given three to start with, lest a small fleet be lucky.
			play: func(s *stage, g group) { s.drain(s.drawVoters(s.draw(3, g), fleet.Slots)) }},
		{title: "15% of all voters are rescheduled at random, with a witness's leader and majority among them",
			play: func(s *stage, g group) {
				w := s.witnesses[s.Config.WitnessesOf(g[0].Group)[0]]
				leader := s.Leader(w...)
				s.drain(s.drawVoters(append(s.draw(2, w.without(leader)), leader), fleet.Slots))
			}},
	}
}

// drawVoters adds to those drawn already until the drain's share is reached.
func (s *stage) drawVoters(drawn group, mostInGroup int) group {
	all := s.everyone()
	inGroup := map[int]int{}
	for _, p := range drawn {
		inGroup[p.Group]++
	}
	for _, p := range s.draw(len(all), all) {
		if len(drawn)*100 < len(all)*drainPercent && inGroup[p.Group] < mostInGroup && !slices.Contains(drawn, p) {
			drawn = append(drawn, p)
			inGroup[p.Group]++
		}
	}
	return drawn
}

// planMoves deals out the fates in turn, with at most two copies to a group.
func (s *stage) planMoves(voters group) []*move {
	fates := []fate{crashed, evicted, crashed, raced, evicted, outrun}
	copies := map[int]int{}
	var moves []*move
	for i, p := range voters {
		m := &move{fate: fates[i%len(fates)], old: p, to: s.placeMove(p.Place)}
		if m.fate >= raced && copies[p.Group] == 2 {
			m.fate = crashed
		}
		if killed := m.fate == crashed || m.fate == outrun; killed && m.to.Host != p.Host && !s.letLeave(p, voters...) {
			m.to = s.Beside(p.Place).Lagging(m.to.NameLag)
		}
		if m.fate >= raced {
			copies[p.Group]++
			m.to.Data = p.Backup()
			s.watchClosely(p)
		}
		moves = append(moves, m)
	}
	return moves
}

func (s *stage) drain(voters group) {
	s.AwaitReady(s.everyone()...)
	moves := s.planMoves(voters)
	writers := s.startWriters()
	defer writers.stop()
	s.expectWritesThroughout(writers, "every group saves the Go client's writes", 0)
	byFate, lost := map[fate]group{}, map[int]int{}
	minorities := 0
	for _, m := range moves {
		byFate[m.fate] = append(byFate[m.fate], m.old)
		if m.fate != raced {
			if lost[m.old.Group]++; lost[m.old.Group] == 3 {
				minorities++
			}
		}
	}
	s.mark(record.Fault, "reschedule %d voters: %d by SIGTERM, %d by kill -9, %d raced by a copy (%d of those die in the race); majorities lost: %d",
		len(moves), len(byFate[evicted]), len(byFate[crashed]), len(byFate[raced])+len(byFate[outrun]), len(byFate[outrun]), minorities)

	began := time.Now()
	writers.forgetDelays()
	rig.Kill(byFate[crashed]...)
	s.Term(byFate[evicted]...)
	for _, m := range moves {
		m.heir = s.startHolder(m.to)
	}
	s.sleep(time.Duration(s.random.Int64N(int64(100 * time.Millisecond))))
	rig.Kill(byFate[outrun]...)

	var losers group
	s.expect(record.Rejoins, "every group has five ready voters, with no operator", func() error {
		var unsettled []error
		moves = slices.DeleteFunc(moves, func(m *move) bool {
			loser, err := s.settleMove(m)
			if loser != nil && err == nil {
				s.forbidRetired(loser)
				losers = append(losers, loser)
			}
			unsettled = append(unsettled, err)
			return err == nil
		})
		return errors.Join(unsettled...)
	})
	s.mark(record.Note, "that is %.1f s after the first was stopped", time.Since(began).Seconds())
	s.AwaitReady(s.everyone()...)
	s.expectNoStall(writers, s.untouched(voters, lost))
	s.unconfirmed = nil
	s.linger()
	s.clearAway(losers...)
}

// untouched returns the groups that have no voter in a drain, and have a witness that keeps its majority.
func (s *stage) untouched(drained group, lost map[int]int) (numbers []int) {
	keepsMajority := func(w int) bool { return lost[witness.Group(w)] <= fleet.Slots/2 }
	for number := range s.groups {
		isDrained := slices.ContainsFunc(drained, func(p *rig.Process) bool { return p.Group == number })
		if !isDrained && slices.ContainsFunc(s.Config.WitnessesOf(number), keepsMajority) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// settleMove returns no error once a moved voter's slot has a ready holder.
func (s *stage) settleMove(m *move) (loser *rig.Process, err error) {
	if m.fate == raced {
		winner, loser, err := raceResult(m.old, m.heir)
		if err == nil {
			s.groupOf(winner)[winner.Slot] = winner
		}
		return loser, err
	}
	// An original that answered before it died has left its copy superseded.
	// The scheduler's next try is on the original's storage.
	if status, _ := m.heir.Status(); m.fate == outrun && (status.State == rig.Refused || status.State == rig.RecoveryRequired) {
		m.heir.Kill()
		m.fate, m.heir = crashed, s.startHolder(m.old.Place)
		return nil, fmt.Errorf("%v has only just started", m.heir)
	}
	return nil, rig.AreReady(m.heir)()
}
