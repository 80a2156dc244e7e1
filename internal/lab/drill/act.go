package drill

import (
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
)

// The words in which a scene says what is done to the fleet, and to whom.

// kill is kill -9, as a fault.
func (s *stage) kill(processes ...*rig.Process) {
	s.mark(record.Fault, "kill -9 %v", group(processes))
	s.discard(processes...)
}

// discard does away with processes that have played their part.
func (s *stage) discard(processes ...*rig.Process) {
	rig.Kill(processes...)
	s.liftBans(processes...)
}

// clearAway discards superseded processes, but first shows that they hinder
// nobody: while they run, another slot of each one's group restarts and rejoins,
// and clients are served.
func (s *stage) clearAway(superseded ...*rig.Process) {
	var bystanders group
	for _, g := range s.everyGroup() {
		others := slices.Clone(g)
		for _, p := range superseded {
			if p.Group == g[0].Group {
				others = others.without(g[p.Slot])
			}
		}
		if len(others) < len(g) && len(others) > 0 {
			s.expectService(g)
			bystanders = append(bystanders, others[s.placing.IntN(len(others))])
		}
	}
	if len(bystanders) > 0 {
		s.crashAndRejoin(bystanders...)
	}
	for _, p := range bystanders {
		s.expectService(s.groupOf(p))
	}
	s.discard(superseded...)
}

// restart starts new processes on the disks of dead ones.
func (s *stage) restart(dead ...*rig.Process) group {
	var started group
	for _, p := range dead {
		started = append(started, s.startHolder(s.placeRestart(p)))
	}
	s.mark(record.Repair, "start %v", started)
	return started
}

// crashAndRejoin kills processes together, starts them again, and expects them to rejoin.
func (s *stage) crashAndRejoin(processes ...*rig.Process) {
	s.kill(processes...)
	s.expectRejoin(s.restart(processes...)...)
}

// startHolder starts the process that should hold its slot from now on.
func (s *stage) startHolder(place rig.Place) *rig.Process {
	p := s.Start(place)
	s.groupOf(p)[p.Slot] = p
	return p
}

// replace is the operator's answer to a refusal.
func (s *stage) replace(with *rig.Process) {
	s.liftBans(with)
	s.mark(record.Repair, "muster replace, with %v", with)
	s.must(s.Replace(with))
	s.groupOf(with)[with.Slot] = with
}

// recover is the operator's answer to a latch.
func (s *stage) recover(g group) {
	s.liftBans(g...)
	s.mark(record.Repair, "muster recover, confirmed")
	s.Await("a plan is confirmed", func() error { return s.Recover(g[0].Group) })
	s.AwaitReady(g...)
}

// draw picks n of a group's processes at random.
func (s *stage) draw(n int, g group) group {
	drawn := slices.Clone(g)
	s.random.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	return drawn[:n]
}

// victim draws the leader half of the time, since that is where most can go wrong.
func (s *stage) victim(g group) *rig.Process {
	if drawn := s.draw(1, g)[0]; s.random.IntN(2) == 0 {
		return drawn
	}
	return s.Leader(g...)
}

// moveAllHome moves every voter back to its home address, one slot at a time, so that
// the next scene finds the fleet as the first did.
func (s *stage) moveAllHome() {
	for slot := range fleet.Slots {
		var away, back group
		for _, g := range s.everyGroup() {
			if p := g[slot]; !s.IsHome(p.Place) {
				away = append(away, p)
			}
		}
		if len(away) == 0 {
			continue
		}
		s.Term(away...)
		for _, p := range away {
			back = append(back, s.startHolder(s.Home(p.Group, slot).On(p.Data)))
		}
		s.expect(record.Rejoins, fmt.Sprintf("slot %d is home again in %d of the groups", slot, len(back)), rig.AreReady(back...))
	}
	s.Sweep()
}
