package drill

import (
	"context"
	"fmt"
	"sync"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/drill/recorder"
)

// A signalling storm lasts for this many of Options.Linger before its fault, and as many after it.
const signallingLingers = 5

func overloadScenes() []scene {
	return []scene{
		{title: "a signalling storm, and no fault", play: func(s *stage, g group) { s.overload(g, func() {}) }},
		{title: "the leader is frozen in a signalling storm", play: func(s *stage, g group) {
			s.overload(g, func() {
				leader := s.Leader(g...)
				s.mark(record.Fault, "SIGSTOP %v", leader)
				leader.Pause()
				s.work(g)
				s.mark(record.Repair, "SIGCONT %v", leader)
				leader.Resume()
			})
		}},
		{title: "the leader is killed in a signalling storm", play: func(s *stage, g group) {
			var restarted group
			s.overload(g, func() {
				leader := s.Leader(g...)
				s.kill(leader)
				restarted = s.restart(leader)
			})
			s.expectRejoin(restarted...)
		}},
	}
}

// overload has a crowd call a group as fast as it can, with a fault half way.
// The steady load's stock clients must be served too.
func (s *stage) overload(g group, fault func()) {
	var crowd *recorder.Crowd
	s.Await("the crowd has connected", func() (err error) {
		homes := s.Config.Peers(g[0].Group)
		crowd, err = s.recorder.NewCrowd(s.ctx, g[0].Group, homes)
		return err
	})
	calling, stop := context.WithCancel(s.ctx)
	var callers sync.WaitGroup
	defer func() {
		stop()
		callers.Wait()
		s.mark(record.Repair, "the crowd leaves: %d of its calls were answered (%d of them ordinary), %d were not applied, and %d are in doubt",
			crowd.Answered.Load(), crowd.Ordinary.Load(), crowd.Refused.Load(), crowd.InDoubt.Load())
	}()
	s.mark(record.Fault, "%d callers begin", s.opts.Sessions)
	callers.Go(func() { crowd.Run(calling, s.opts.Sessions) })

	s.endure(g, crowd)
	fault()
	s.endure(g, crowd)
}

func (s *stage) endure(g group, crowd *recorder.Crowd) {
	enough, enoughOrdinary := crowd.Answered.Load()+int64(s.opts.Sessions/10), crowd.Ordinary.Load()+int64(s.opts.Sessions/20)
	s.sleep(signallingLingers * s.opts.Linger)
	s.awaitWrites(g)
	s.Await("the crowd is served", func() error {
		if missing := enough - crowd.Answered.Load(); missing > 0 {
			return fmt.Errorf("it is %d answers short", missing)
		}
		if missing := enoughOrdinary - crowd.Ordinary.Load(); missing > 0 {
			return fmt.Errorf("its ordinary callers are %d answers short", missing)
		}
		return nil
	})
}
