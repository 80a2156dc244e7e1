package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/drill/record"
	"example.com/muster/internal/drill/witness"
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/rig"
)

// A stage is what scenes are played on. It belongs to the script's goroutine.
type stage struct {
	*rig.Fleet
	opts    Options
	ctx     context.Context
	log     *record.Writer
	random  *rand.Rand
	witness *witness.Witness
	groups  []group
	bans    []ban

	clients   sync.WaitGroup
	clientCtx context.Context
}

// A group is the process that should hold each slot. Scenes keep it up to date.
type group []*rig.Process

// without returns the group's other processes.
func (g group) without(some ...*rig.Process) group {
	return slices.DeleteFunc(slices.Clone(g), func(p *rig.Process) bool { return slices.Contains(some, p) })
}

func (g group) String() string {
	names := make([]string, len(g))
	for i, p := range g {
		names[i] = p.Name
	}
	return strings.Join(names, ", ")
}

// A ban is in force until it is lifted, and only then recorded.
type ban struct {
	process *rig.Process
	record.Ban
}

// Helper, Context and Fatalf make a stage a rig.T.
func (s *stage) Helper()                  {}
func (s *stage) Context() context.Context { return s.ctx }

func (s *stage) Fatalf(format string, args ...any) { s.must(fmt.Errorf(format, args...)) }

// must ends the script if a step of its own has failed.
func (s *stage) must(err error) {
	if err != nil {
		s.find(0, "the drill stopped early", err)
		runtime.Goexit()
	}
}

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
	s.groups[winner.Group][winner.Slot] = winner
	return winner, loser
}

func raceResult(a, b *rig.Process) (winner, loser *rig.Process, err error) {
	if rig.AreIn(rig.Refused, a)() == nil {
		a, b = b, a
	}
	if err := rig.AreIn(rig.Refused, b)(); err != nil {
		return nil, nil, err
	}
	return a, b, rig.AreReady(a)()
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

// restart starts new processes in the places of dead ones.
func (s *stage) restart(dead ...*rig.Process) group {
	var started group
	for _, p := range dead {
		started = append(started, s.startHolder(p.Place))
	}
	s.mark(record.Repair, "start %v", started)
	return started
}

// startHolder starts the process that should hold its slot from now on.
func (s *stage) startHolder(place rig.Place) *rig.Process {
	p := s.Start(place)
	s.groups[p.Group][p.Slot] = p
	return p
}

// replace is the operator's answer to a refusal.
func (s *stage) replace(with *rig.Process) {
	s.liftBans(with)
	s.mark(record.Repair, "muster replace, with %v", with)
	s.must(s.Replace(with))
	s.groups[with.Group][with.Slot] = with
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

// tidy moves every voter back to its home address, one slot at a time, so that
// the next scene finds the fleet as the first did.
func (s *stage) tidy() {
	for slot := range fleet.Slots {
		var away, back group
		for _, g := range s.groups {
			if p := g[slot]; p.Addr() != s.Config.Addr(p.Group, slot) {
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

// awaitWrites waits until the load has had some writes saved in a group. A
// client may take a while to find a new leader, and a fault that comes before it
// has would have nothing to lose.
func (s *stage) awaitWrites(g group) {
	number := g[0].Group
	enough := s.witness.Saved(number) + int64(s.opts.Clients) + 1 // the rest may have been sent already
	s.Await("the load's writes are saved", func() error {
		if missing := enough - s.witness.Saved(number); missing > 0 {
			return fmt.Errorf("group %d is %d short", number, missing)
		}
		return nil
	})
}

// work is linger for a group that should be serving.
func (s *stage) work(g group) {
	s.awaitWrites(g)
	s.linger()
}

// linger leaves things as they are for a while.
func (s *stage) linger() { s.sleep(s.opts.Linger) }

func (s *stage) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
		s.Fatalf("interrupted")
	}
}

// watch has the witness question a process for as long as it lives.
func (s *stage) watch(p *rig.Process, pace time.Duration) {
	ctx, cancel := context.WithCancel(s.clientCtx)
	go func() {
		<-p.Exited()
		cancel()
	}()
	s.clients.Go(func() { s.witness.Watch(ctx, p.Addr(), p.Group, pace) })
}

// watchClosely is for a process that has a part in a scene.
func (s *stage) watchClosely(p *rig.Process) { s.watch(p, s.witness.ClosePace()) }

func (s *stage) mark(kind record.MarkKind, format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	s.log.Mark(record.Mark{At: s.log.Now(), Kind: kind, Text: text})
	if kind != record.Scene {
		text = "  " + text
	}
	s.say(text)
}

func (s *stage) say(text string) {
	fmt.Fprintf(s.opts.Progress, "%7.1fs  %s\n", s.log.Now().Seconds(), text)
}
