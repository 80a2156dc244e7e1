package drill

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/drill/recorder"
	"example.com/muster/internal/lab/rig"
)

// A step is a point in a handoff. All but the first are named as in a voter's log.
type step string

const beforeTheClaim step = "claim"

func pauseScenes() []scene {
	var scenes []scene
	for _, role := range []string{"leader", "follower"} {
		for _, at := range []step{beforeTheClaim, "replace", "admit", "retire", "seat"} {
			scenes = append(scenes, scene{
				title: fmt.Sprintf("a %s is frozen at the %s step of its own handoff", role, at),
				play:  func(s *stage, g group) { s.pauseDuringHandoff(g, role, at) },
			})
		}
	}
	return scenes
}

// pauseDuringHandoff freezes an incumbent while its slot passes to another process.
// It wakes to the writes that it was working on, as many again in its socket, and
// reads of sessions that have changed since.
func (s *stage) pauseDuringHandoff(g group, role string, at step) {
	old := s.Leader(g...)
	if role == "follower" {
		old = s.draw(1, g.without(old))[0]
	}
	set := s.recorder.NewSessionSet(s.ctx, old.Group, s.opts.Sessions)
	toLeader, writes, reads := s.connectDirectly(set, s.Leader(g...)), s.connectDirectly(set, old), s.connectDirectly(set, old)
	var inFlight sync.WaitGroup
	defer func() {
		for _, conn := range []*recorder.DirectConn{toLeader, writes, reads} {
			conn.Close()
		}
		inFlight.Wait()
	}()

	flooding, stopFlooding := context.WithCancel(s.ctx)
	defer stopFlooding()
	flood := func() {
		inFlight.Go(func() {
			for flooding.Err() == nil {
				toLeader.Write(s.ctx)
			}
		})
	}
	var operator errgroup.Group
	heir := s.freezeAt(g, old, at, flood, &operator)
	wakeAt := time.Now().Add(s.opts.Pause)
	stopFlooding()
	inFlight.Go(func() { writes.Write(s.ctx) })

	s.expect(record.OnePerSlot, heir.Name+" takes the slot", rig.AreReady(heir))
	g[old.Slot] = heir
	s.forbidRetired(old)
	s.must(operator.Wait())
	s.mark(record.Note, "%d writes are in flight; clients resend half of them and move on", set.MoveOn(s.ctx))
	inFlight.Go(func() { reads.Read(s.ctx) })

	s.sleep(max(time.Until(wakeAt), s.opts.Linger))
	s.mark(record.Repair, "SIGCONT %v", old)
	old.Resume()
	inFlight.Wait()
	s.expectRefusal(old)
	s.linger()
	s.clearAway(old)
}

func (s *stage) connectDirectly(set *recorder.SessionSet, to *rig.Process) *recorder.DirectConn {
	conn, err := set.DirectConn(s.ctx, to.Addr(), s.opts.Pause+s.Patience)
	s.must(err)
	return conn
}

// freezeAt starts a handoff from old to a new process, calls flood as it begins,
// and freezes old at a step. It returns the new process.
func (s *stage) freezeAt(g group, old *rig.Process, at step, flood func(), operator *errgroup.Group) *rig.Process {
	if at == beforeTheClaim {
		flood()
		s.sleep(time.Duration(s.random.Int64N(int64(100 * time.Millisecond))))
		old.Pause()
		s.mark(record.Fault, "SIGSTOP %v, and replace it with a copy", old)
		heir := s.Start(s.placeCopy(old.Place).On(old.Backup()))
		s.Supplant(heir)
		return heir
	}

	// Only an operator can take a slot from an incumbent that answers.
	heir := s.Start(s.placeCopy(old.Place).On(s.EmptyDir()))
	s.expect(record.OnePerSlot, heir.Name+" is held off", rig.AreHeldOff(heir))
	frozen := s.freezeOnLog(g, old, at)
	s.mark(record.Repair, "muster replace %v, with %v", old, heir)
	flood()
	operator.Go(func() error { return s.Replace(heir) })
	select {
	case reached := <-frozen:
		s.mark(record.Fault, "SIGSTOP %v: %s", old, reached)
	case <-time.After(s.Patience):
		s.Fatalf("the handoff never reached %s: %v", at, operator.Wait())
	case <-s.ctx.Done():
		s.Fatalf("interrupted")
	}
	return heir
}

// freezeOnLog freezes a process as soon as any voter logs a step for its slot.
// Voters have no hooks for this, so the handoff may get further before the
// signal lands. The channel tells how far it really got.
func (s *stage) freezeOnLog(g group, old *rig.Process, at step) <-chan string {
	logged := map[*rig.Process]int{}
	for _, p := range g {
		logged[p] = len(p.Log())
	}
	lastStep := func(processes ...*rig.Process) step {
		var longest []step
		for _, p := range processes {
			if taken := steps(p.Log()[logged[p]:], old.Slot); len(taken) > len(longest) {
				longest = taken
			}
		}
		if len(longest) == 0 {
			return ""
		}
		return longest[len(longest)-1]
	}

	frozen := make(chan string, 1)
	freeze := sync.OnceFunc(func() {
		old.Pause()
		frozen <- fmt.Sprintf("it has applied %s, and its group %s", cmp.Or(lastStep(old), "no step"), lastStep(g...))
	})
	for _, p := range g {
		p.OnLog(func(line string) bool {
			taken := steps(line, old.Slot)
			return len(taken) > 0 && taken[0] == at
		}, freeze)
	}
	return frozen
}

var stepField = regexp.MustCompile(` step=(\w+)`)

// steps returns the changes to one slot that a piece of a log tells of.
func steps(log string, slot int) []step {
	var taken []step
	for line := range strings.Lines(log) {
		if match := stepField.FindStringSubmatch(line); match != nil && strings.Contains(line, fmt.Sprintf(" of_slot=%d", slot)) {
			taken = append(taken, step(match[1]))
		}
	}
	return taken
}
