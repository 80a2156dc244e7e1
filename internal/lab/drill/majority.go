package drill

import (
	"fmt"
	"slices"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
)

func majorityScenes() []scene {
	var scenes []scene
	for restarted := 3; restarted <= 5; restarted++ {
		for stale, copies := range []string{"none", "one", "two"} {
			scenes = append(scenes, scene{
				title: fmt.Sprintf("%d voters restart at once, %s of them on an old copy", restarted, copies),
				play:  func(s *stage, g group) { s.restartMajority(g, restarted, stale) },
			})
		}
	}
	return append(scenes,
		scene{title: "all five restart, one of them on an empty disk", play: (*stage).oneEmpty},
		scene{title: "an old copy and two laggards try to outvote the two that hold the writes", play: (*stage).outvote},
		scene{title: "three originals are frozen, and three copies start", play: (*stage).frozenOriginals},
		scene{title: "three originals are cut off, and three copies start", play: (*stage).cutOffOriginals, needsNetwork: true},
		scene{title: "three restart, two of them on empty disks", play: (*stage).twoEmpty},
		scene{title: "three restart on empty disks", play: (*stage).threeEmpty},
		scene{title: "three restart, one of them on a superseded backup", play: (*stage).oneSuperseded},
		scene{title: "three die, and only one comes back on its disk", play: (*stage).twoMissing},
	)
}

// restartMajority uses copies of the current incarnations. Nothing about them
// looks wrong: they only lack the writes that were saved since.
func (s *stage) restartMajority(g group, restarted, stale int) {
	victims := s.draw(restarted, g)
	var backups []string
	for _, p := range victims[:stale] {
		backups = append(backups, p.Backup())
	}
	s.work(g)
	survivors := s.loseMajority(g, victims)
	for i, backup := range backups {
		s.mark(record.Fault, "roll back the directory of %v", victims[i])
		s.Restore(victims[i].Data, backup)
	}
	s.sleep(s.opts.Linger / 2)
	s.liftBans(survivors...)
	s.restart(victims...)
	s.expectRejoin(g...)
}

// loseMajority kills three or more, and forbids the survivors to serve.
func (s *stage) loseMajority(g, victims group) (survivors group) {
	s.kill(victims...)
	survivors = g.without(victims...)
	s.forbid(record.NeverGuesses, "its group had no majority", survivors...)
	return survivors
}

// restartInDoubt starts processes that must not bring their group back.
func (s *stage) restartInDoubt(dead ...*rig.Process) group {
	started := s.restart(dead...)
	s.forbid(record.NeverGuesses, "the evidence was ambiguous", started...)
	return started
}

func (s *stage) oneEmpty(g group) {
	s.restartWithOneEmpty(g)
	s.expectRejoin(g...)
}

func (s *stage) restartWithOneEmpty(g group) {
	victims := s.draw(5, g)
	s.kill(victims...)
	s.mark(record.Fault, "wipe the directory of %v", victims[0])
	s.Wipe(victims[0].Data)
	s.restart(victims...)
}

// outvote is the attack that a store whose disks carry votes cannot survive.
func (s *stage) outvote(g group) {
	drawn := s.draw(5, g)
	ab, c, de := drawn[:2], drawn[2], drawn[3:]
	backup := c.Backup()
	s.kill(de...)
	s.work(g) // writes are saved on A, B and C alone
	s.kill(drawn[:3]...)
	s.mark(record.Fault, "roll back the directory of %v", c)
	s.Restore(c.Data, backup)
	cde := s.restartInDoubt(drawn[2:]...)
	s.expectLatch(cde...)

	s.liftBans(cde...)
	s.restart(ab...)
	s.expectRejoin(g...)
}

func (s *stage) frozenOriginals(g group) {
	originals := s.draw(3, g)
	s.mark(record.Fault, "SIGSTOP %v", originals)
	rig.Pause(originals...)
	s.copyMajority(g, originals, s.placeCopy, func() {
		s.mark(record.Repair, "SIGCONT %v", originals)
		rig.Resume(originals...)
	})
}

// cutOffOriginals leaves the originals a quorum, so clients go on writing to them.
func (s *stage) cutOffOriginals(g group) {
	originals := s.draw(3, g)
	s.isolate(originals)
	s.copyMajority(g, originals, s.placeCopyElsewhere, func() {
		s.awaitWrites(g)
		s.heal()
	})
}

// copyMajority starts copies of three originals that have gone silent. With the
// other two they make five slots, but silence is not evidence of death.
func (s *stage) copyMajority(g, originals group, placeFor func(rig.Place) rig.Place, bringBack func()) {
	var copies group
	for _, p := range originals {
		copies = append(copies, s.Start(placeFor(p.Place).On(p.Backup())))
	}
	s.mark(record.Fault, "start %v on copies of them", copies)
	pretenders := slices.Concat(copies, g.without(originals...))
	s.forbid(record.NeverGuesses, "three originals might have been a quorum", pretenders...)
	s.expectLatch(pretenders...)

	s.liftBans(pretenders...)
	bringBack()
	var losers group
	for i := range originals {
		_, loser := s.settleRace(originals[i], copies[i])
		s.forbidRetired(loser)
		losers = append(losers, loser)
	}
	s.expectRejoin(g...)
	s.linger()
	s.clearAway(losers...)
}

// twoEmpty leaves three current disks, which are enough.
func (s *stage) twoEmpty(g group) {
	victims := s.draw(3, g)
	survivors := s.loseMajority(g, victims)
	s.wipeAll(victims[:2])
	s.liftBans(survivors...)
	s.restart(victims...)
	s.expectRejoin(g...)
}

func (s *stage) wipeAll(dead group) {
	s.mark(record.Fault, "wipe the directories of %v", dead)
	s.WipeDisks(dead...)
}

// loseMajorityInTurn is loseMajority, except that the survivors are sure to have every saved write.
func (s *stage) loseMajorityInTurn(g, victims group) {
	s.kill(victims[:2]...)
	rest := g.without(victims[:2]...)
	s.AwaitCaughtUp(rest...)
	s.kill(victims[2])
	s.forbid(record.NeverGuesses, "its group had no majority", g.without(victims...)...)
}

func (s *stage) threeEmpty(g group) {
	victims := s.draw(3, g)
	s.loseMajorityInTurn(g, victims)
	s.wipeAll(victims)
	s.restartInDoubt(victims...)
	s.expectLatch(g...)

	s.mark(record.Note, "no restart clears a latch")
	all := s.draw(5, g)
	s.kill(all...)
	s.restartInDoubt(all...)
	s.expectLatch(g...)
	s.recover(g)
}

// oneSuperseded restarts on the four current disks, and the fifth process must never count.
func (s *stage) oneSuperseded(g group) {
	p, backup := s.supersededBackup(s.draw(1, g)[0])
	victims := s.draw(2, g.without(p))
	survivors := s.loseMajority(g, append(victims, p))
	s.mark(record.Fault, "restore the backup")
	s.Restore(p.Data, backup)
	superseded := s.restartInDoubt(p)[0]
	s.expectLatch(survivors...)

	s.liftBans(survivors...)
	s.restart(victims...)
	s.expectRejoin(g.without(superseded)...)
	s.expectRefusal(superseded)
	s.replace(superseded)
}

// twoMissing latches with two disks, and restarts with a third while the other slots are dark.
func (s *stage) twoMissing(g group) {
	victims := s.draw(3, g)
	survivors := s.loseMajority(g, victims)
	s.expectLatch(survivors...)

	s.liftBans(survivors...)
	s.expectRejoin(slices.Concat(survivors, s.restart(victims[0]))...)
	s.work(g)
	s.wipeAll(victims[1:])
	s.expectRejoin(s.restart(victims[1:]...)...)
}
