package drill

import (
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
)

// These scenes go beyond two unsound slots, so only the witnesses can show what has happened.
// Each keeps the newer disks aside, and ends by putting them back. So nothing may be
// lost, and a single answer from the old data breaks linearizability.

func rollbackScenes() []scene {
	var scenes []scene
	for _, c := range []struct{ backups, empty int }{{5, 0}, {4, 0}, {3, 0}, {4, 1}, {2, 1}, {0, 5}} {
		scenes = append(scenes, scene{
			title: fmt.Sprintf("%d slots start on backups and %d on empty disks, and the rest had fallen behind", c.backups, c.empty),
			play:  func(s *stage, g group) { s.rollBack(g, c.backups, c.empty, func() {}) },
		})
	}
	return append(scenes,
		scene{title: "all five start on backups, and the rest of the fleet loses power with them", play: func(s *stage, g group) {
			s.rollBack(g, fleet.Slots, 0, func() {
				others := s.others(g)
				s.kill(others...)
				s.restart(others...)
			})
		}},
		scene{title: "an honest restart while the witnesses are frozen", play: (*stage).restartWithoutWitnesses},
		scene{title: "an honest restart of the whole fleet", play: func(s *stage, _ group) {
			s.crashAndRejoin(s.everyone()...)
		}},
	)
}

// rollBack does whatever meanwhile says while the group is down.
func (s *stage) rollBack(g group, backups, empty int, meanwhile func()) {
	drawn := s.draw(fleet.Slots, g)
	spoiled, laggards := drawn[:backups+empty], drawn[backups+empty:]
	var old, newer []string
	for _, p := range spoiled[:backups] {
		old = append(old, p.Backup())
	}
	if len(laggards) > 0 {
		s.kill(laggards...)
	}
	s.work(g)
	s.kill(spoiled...)
	meanwhile()

	s.mark(record.Fault, "roll back the directories of %v", spoiled)
	for i, p := range spoiled {
		if newer = append(newer, s.Copy(p.Data)); i < backups {
			s.Restore(p.Data, old[i])
		} else {
			s.Wipe(p.Data)
		}
	}
	s.restartInDoubt(drawn...)
	s.expectRollbackLatch(g)

	s.mark(record.Note, "neither a restart nor the witnesses' silence lets it serve")
	thaw := s.freezeOthers(g)
	all := slices.Clone(g)
	s.kill(all...)
	s.restartInDoubt(all...)
	if empty < fleet.Slots {
		s.expectEvidence(g, "only they can show that its disks are the latest")
	} else {
		s.expect(record.NeverGuesses, "the group waits, as a new one would", rig.AreIn(rig.Unformed, g...))
	}
	s.linger()
	thaw()
	s.expectRollbackLatch(g)

	all = slices.Clone(g)
	s.kill(all...)
	s.mark(record.Repair, "put the newer disks back")
	for i, p := range spoiled {
		s.Restore(p.Data, newer[i])
	}
	s.expectRejoin(s.restart(all...)...)
}

func (s *stage) expectRollbackLatch(g group) {
	s.expectEvidence(g, "the witnesses have recorded")
	s.expectLatch(g...)
}

func (s *stage) expectEvidence(g group, evidence string) {
	s.expect(record.NeverGuesses, fmt.Sprintf("every voter says %q", evidence), func() error {
		for _, p := range g {
			if status, err := p.Status(); err != nil || !strings.Contains(fmt.Sprint(status.Evidence), evidence) {
				return fmt.Errorf("%v is %v (%v)", p, status, err)
			}
		}
		return nil
	})
}

// others returns the voters of all other groups, and of the witnesses.
func (s *stage) others(g group) group { return s.everyone().without(g...) }

func (s *stage) freezeOthers(g group) (thaw func()) {
	others := s.others(g)
	s.mark(record.Fault, "SIGSTOP %v", others)
	rig.Pause(others...)
	return func() {
		s.mark(record.Repair, "SIGCONT %v", others)
		rig.Resume(others...)
	}
}

func (s *stage) restartWithoutWitnesses(g group) {
	thaw := s.freezeOthers(g)
	all := slices.Clone(g)
	s.kill(all...)
	s.restartInDoubt(all...)
	if s.haveLeftSilentAddresses(all, g) {
		s.expectLatch(g...)
		s.expectRejoinAfter(thaw, g) // the others can now confirm the deaths
		thaw = s.freezeOthers(g)
		s.restartInPlaceInDoubt(g)
	}
	s.expect(record.NeverGuesses, "the group waits for its witnesses", rig.AreIn(rig.NoQuorum, g...))
	s.expectRejoinAfter(thaw, g)
}

func (s *stage) expectRejoinAfter(thaw func(), g group) {
	s.liftBans(g...)
	thaw()
	s.expectRejoin(s.everyone()...)
}

// haveLeftSilentAddresses is for a group that has restarted while all other voters are frozen, and so confirm no death.
// It reports whether three of its voters have left their machines. It must then latch, since they might be alive.
func (s *stage) haveLeftSilentAddresses(dead, g group) bool {
	left := slices.DeleteFunc(slices.Clone(dead), func(p *rig.Process) bool { return g[p.Slot].Host == p.Host || s.canConfirm(p, g) })
	return len(left) > fleet.Slots/2
}

func (s *stage) restartInPlaceInDoubt(g group) {
	all := slices.Clone(g)
	s.kill(all...)
	for _, p := range all {
		s.startHolder(p.Place)
	}
	s.mark(record.Repair, "start %v", g)
	s.forbid(record.NeverGuesses, "the evidence was ambiguous", g...)
}
