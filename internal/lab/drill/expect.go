package drill

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/witness"
)

// The words in which a scene says what must happen, and what must not.

// expect waits for what a promise says will happen, and ends the script if it does not.
func (s *stage) expect(promise record.Promise, what string, condition func() error) {
	began := time.Now()
	err := s.Eventually(condition)
	s.must(s.ctx.Err())
	if s.find(promise, what, err); err != nil {
		runtime.Goexit()
	}
	s.mark(record.Note, "%s (after %.1f s)", what, time.Since(began).Seconds())
}

func (s *stage) find(promise record.Promise, what string, err error) {
	finding := record.Finding{At: s.log.Now(), Promise: promise, Text: what}
	if err != nil {
		finding.Failure = err.Error()
		s.mark(record.Note, "FAILED: %s: %v", what, err)
	}
	s.log.Finding(finding)
}

// expectRejoin expects processes to be ready with no operator's help.
func (s *stage) expectRejoin(processes ...*rig.Process) {
	s.expect(record.Rejoins, fmt.Sprintf("ready again unaided: %v", group(processes)), rig.AreReady(processes...))
	for _, p := range processes {
		s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(q *rig.Process) bool { return q.Group == p.Group && q.Slot == p.Slot })
	}
}

// expectService expects a group to serve the load, and also a new client that
// starts from any one of the group's names.
func (s *stage) expectService(g group) {
	if witness.Is(g[0].Group) {
		return // it has no clients
	}
	s.expect(record.Rejoins, fmt.Sprintf("new clients are served in group %d", g[0].Group), func() error {
		for _, p := range g {
			if p.NameLag == rig.Never {
				continue
			}
			if err := s.NewClientIsServed(p.NamedAddr(), p.Group)(); err != nil {
				return err
			}
		}
		return nil
	})
	s.awaitWrites(g)
}

// expectRefusal expects a process to say that it is refused.
func (s *stage) expectRefusal(p *rig.Process) {
	s.expect(record.OnePerSlot, p.Name+" is refused", rig.AreIn(rig.Refused, p))
}

// expectLatch expects processes to call for recovery, and lets them stew.
func (s *stage) expectLatch(processes ...*rig.Process) {
	s.expect(record.NeverGuesses, "the group latches recovery-required", rig.AreIn(rig.RecoveryRequired, processes...))
	s.linger()
}

// settleRace waits until one of two processes for a slot is ready and the other
// refused. Either may win: who gets a slot is a matter of timers.
func (s *stage) settleRace(a, b *rig.Process) (winner, loser *rig.Process) {
	s.expect(record.OnePerSlot, fmt.Sprintf("one of %v and %v is refused", a, b), func() error {
		var err error
		winner, loser, err = raceResult(a, b)
		return err
	})
	s.groupOf(winner)[winner.Slot] = winner
	return winner, loser
}

func raceResult(a, b *rig.Process) (winner, loser *rig.Process, err error) {
	hasLost := func(p *rig.Process) error {
		if a.Data == b.Data && rig.AreHeldOff(p)() == nil { // it has no copy, and so may yet succeed the winner
			return nil
		}
		return rig.AreIn(rig.Refused, p)()
	}
	if hasLost(a) == nil {
		a, b = b, a
	}
	if err := hasLost(b); err != nil {
		return nil, nil, err
	}
	return a, b, rig.AreReady(a)()
}

// A ban is in force until it is lifted, and only then recorded.
type ban struct {
	process *rig.Process
	record.Ban
}

// forbid records that from now on these processes must not be ready, nor answer.
func (s *stage) forbid(promise record.Promise, why string, processes ...*rig.Process) {
	for _, p := range processes {
		s.bans = append(s.bans, ban{p, record.Ban{To: p.Addr(), Span: record.Span{From: s.log.Now()}, Promise: promise, Why: why}})
	}
}

// forbidRetired is forbid for a process whose slot has gone to another for good.
func (s *stage) forbidRetired(p *rig.Process) {
	s.forbid(record.OnePerSlot, "it had been superseded", p)
	s.bans[len(s.bans)-1].Retired = true
}

// liftBans must come before whatever would let the processes serve again.
func (s *stage) liftBans(processes ...*rig.Process) {
	s.bans = slices.DeleteFunc(s.bans, func(b ban) bool {
		if !slices.Contains(processes, b.process) {
			return false
		}
		b.Until = s.log.Now()
		s.log.Ban(b.Ban)
		return true
	})
}
