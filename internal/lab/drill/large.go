package drill

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"example.com/muster/internal/lab/rig"
)

// keptLine is what a voter logs when it has gone on from the files that it found.
const keptLine = "kept the log that was here"

// largeScenes first fills the groups, so that their voters keep their files when they restart. Every session is read back at the end.
func largeScenes(s *stage) iter.Seq[scene] {
	for number := range s.groups {
		s.say(fmt.Sprintf("giving group %d %d sessions of %d bytes", number, s.opts.Sessions, s.opts.ValueBytes))
		s.recorder.NewSessionSet(s.ctx, number, s.opts.Sessions)
	}
	return slices.Values([]scene{
		{title: "one voter restarts", play: func(s *stage, g group) { s.crashAndRejoin(s.victim(g)) }},
		{title: "three voters restart", play: func(s *stage, g group) { s.restartMajority(g, 3, 0) }},
		{title: "all five restart, two of them on old copies", play: func(s *stage, g group) { s.restartMajority(g, 5, 2) }},
		{title: "all five restart, two of them late", play: (*stage).twoLate},
		{title: "all five are killed again as soon as one has kept its log", play: (*stage).killedWhileKeeping},
		{title: "a second process takes over in one directory", play: (*stage).shareDirectory},
		{title: "all five restart", play: func(s *stage, g group) { s.restartMajority(g, 5, 0) }},
	})
}

func (s *stage) twoLate(g group) {
	victims := s.draw(5, g)
	s.kill(victims...)
	s.expectRejoin(s.restart(victims[:3]...)...)
	s.work(g)
	s.expectRejoin(s.restart(victims[3:]...)...)
}

func (s *stage) killedWhileKeeping(g group) {
	victims := s.draw(5, g)
	s.kill(victims...)
	victims = s.restart(victims...)
	s.Await("one has kept its log, or all are ready", func() error {
		if slices.ContainsFunc(victims, func(p *rig.Process) bool { return strings.Contains(p.Log(), keptLine) }) {
			return nil
		}
		return rig.AreReady(victims...)()
	})
	s.crashAndRejoin(victims...)
}
