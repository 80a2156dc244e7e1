package drill

import (
	"fmt"
	"slices"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
)

func diskScenes() []scene {
	return []scene{
		{title: "a copy starts beside its original", play: func(s *stage, g group) {
			p := s.victim(g)
			s.copyBeside(p, p.Backup())
		}},
		{title: "a hard-linked copy starts beside its original", play: func(s *stage, g group) {
			p := s.victim(g)
			s.copyBeside(p, s.HardLink(p.Data))
		}},
		{title: "two processes share one directory", play: (*stage).shareDirectory},
		{title: "two running voters' directories are swapped", play: (*stage).swapRunning},
		{title: "two voters restart on each other's directories", play: (*stage).swapStopped},
		{title: "a running voter's files are overwritten with older ones", play: (*stage).overwrite},
		{title: "a running voter's directory is deleted", play: func(s *stage, g group) { s.deleteUnder(s.victim(g)) }},
		{title: "all five directories are deleted under their voters", play: func(s *stage, g group) { s.deleteUnder(g...) }},
		{title: "a voter restarts on an empty disk", play: (*stage).wipe},
		{title: "an old backup is restored under a running voter", play: (*stage).restoreRunning},
		{title: "a voter restarts on a superseded backup", play: (*stage).restoreStopped},
		{title: "bits rot in a running voter's files", play: (*stage).corrupt},
	}
}

// copyBeside shows that the loser of a race stays refused when the winner dies.
func (s *stage) copyBeside(original *rig.Process, data string) {
	copied := s.Start(s.placeCopy(original.Place).On(data))
	s.mark(record.Fault, "start %v on a copy of %v", copied, original)
	winner, loser := s.settleRace(original, copied)
	s.forbidRetired(loser)
	s.kill(winner)
	s.sleep(2 * s.opts.Linger)
	s.expectRejoin(s.restart(winner)...)
	s.clearAway(loser)
}

// shareDirectory differs from a copy in that the loser sees the winner's files,
// current seal and all. So it may take over when the winner dies.
func (s *stage) shareDirectory(g group) {
	first := s.victim(g)
	second := s.Start(s.placeCopy(first.Place))
	s.mark(record.Fault, "start %v in the directory of %v", second, first)
	winner, loser := s.settleRace(first, second)
	s.linger()
	s.kill(winner)
	g[loser.Slot] = loser
	s.expectRejoin(loser)
}

func (s *stage) swapRunning(g group) {
	a := s.victim(g)
	b := s.draw(1, g.without(a))[0]
	rejoined := s.renewed(a, b)
	s.mark(record.Fault, "swap the directories of %v and %v", a, b)
	s.Swap(a.Data, b.Data)
	s.expect(record.Rejoins, "both give up their incarnations and rejoin", rejoined)
	s.restartInTurn(a, b)
}

func (s *stage) swapStopped(g group) {
	pair := s.draw(2, g)
	s.kill(pair...)
	s.mark(record.Fault, "swap their directories")
	s.Swap(pair[0].Data, pair[1].Data)
	pair = s.restart(pair...)
	s.forbid(record.OnePerSlot, "its storage was another slot's", pair...)
	s.expectRefusal(pair[0])
	s.expectRefusal(pair[1])
	s.linger()

	s.discard(pair...)
	s.mark(record.Repair, "swap the directories back")
	s.Swap(pair[0].Data, pair[1].Data)
	s.expectRejoin(s.restart(pair...)...)
}

func (s *stage) overwrite(g group) {
	p := s.victim(g)
	backup := p.Backup()
	s.work(g)
	s.mark(record.Fault, "overwrite the files of %v in place", p)
	s.Overwrite(p.Data, backup)
	s.linger()
	s.restartInTurn(p)
}

func (s *stage) deleteUnder(processes ...*rig.Process) {
	victims := slices.Clone(group(processes)) // the group itself changes below
	rejoined := s.renewed(victims...)
	s.mark(record.Fault, "delete the files of %v", victims)
	s.WipeDisks(victims...)
	s.expect(record.Rejoins, "each writes its memory out again and rejoins", rejoined)
	s.crashAndRejoin(victims...)
}

func (s *stage) wipe(g group) {
	p := s.victim(g)
	s.kill(p)
	s.mark(record.Fault, "wipe its directory")
	s.Wipe(p.Data)
	s.expectRejoin(s.restart(p)...)
}

func (s *stage) restoreRunning(g group) {
	p, backup := s.supersededBackup(s.victim(g))
	rejoined := s.renewed(p)
	s.mark(record.Fault, "restore the backup under %v", p)
	s.Restore(p.Data, backup)
	s.expect(record.Rejoins, "it writes its memory out again and rejoins", rejoined)
	s.restartInTurn(p)
}

func (s *stage) restoreStopped(g group) {
	p, backup := s.supersededBackup(s.victim(g))
	s.kill(p)
	s.mark(record.Fault, "restore the backup")
	s.Restore(p.Data, backup)
	p = s.restart(p)[0]
	s.forbid(record.OnePerSlot, "its storage was superseded", p)
	s.expectRefusal(p)
	s.linger()
	s.replace(p)
}

func (s *stage) corrupt(g group) {
	p := s.victim(g)
	s.mark(record.Fault, "flip a bit in every file of %v", p)
	s.Corrupt(p.Data, s.random)
	s.linger()
	s.restartInTurn(p)
}

// supersededBackup takes a backup, and makes it obsolete by a restart.
func (s *stage) supersededBackup(p *rig.Process) (next *rig.Process, backup string) {
	backup = p.Backup()
	s.mark(record.Note, "back up %v", p)
	s.restartInTurn(p)
	s.awaitWrites(s.groups[p.Group])
	return s.groups[p.Group][p.Slot], backup
}

// restartInTurn shows that what is on these voters' disks is good for a restart.
func (s *stage) restartInTurn(processes ...*rig.Process) {
	for _, p := range processes {
		s.crashAndRejoin(p)
	}
}

// renewed is the condition that processes are ready as other incarnations than now.
func (s *stage) renewed(processes ...*rig.Process) func() error {
	before := make([]rig.Status, len(processes))
	for i, p := range processes {
		var err error
		before[i], err = p.Status()
		s.must(err)
	}
	return func() error {
		for i, p := range processes {
			now, err := p.Status()
			if err != nil {
				return err
			}
			if now.Era == before[i].Era && now.Generation == before[i].Generation {
				return fmt.Errorf("%v is still generation %d", p, now.Generation)
			}
		}
		return rig.AreReady(processes...)()
	}
}
