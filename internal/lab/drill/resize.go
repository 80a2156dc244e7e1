package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/store/keyspace"
)

// Each scene ends with the groups that it began with, in balance.
func resizeScenes() []scene {
	return []scene{
		{title: "the fleet grows and shrinks, and the command is killed again and again", play: (*stage).interruptedResize},
		{title: "the fleet grows and shrinks, while leaders are killed and frozen", play: (*stage).troubledResize},
		{title: "a leader is frozen with writes in flight, and all its hash slots move", play: (*stage).frozenThroughMove},
		{title: "a move is stuck, and its source's leader is killed", play: whileStuck(func(s *stage, g group) {
			leader := s.Leader(g...)
			s.crashAndRejoin(leader)
		})},
		{title: "a move is stuck, and its whole source restarts", play: whileStuck((*stage).restartWithOneEmpty)},
		{title: "a move is stuck, and its source is recovered", play: whileStuck((*stage).threeEmpty)},
		{title: "a move is stuck, and its target is recovered", play: (*stage).targetRecovered},
		{title: "hash slots move to and fro in a storm", play: func(s *stage, g group) { s.shuffling(g, func() { s.storm(g, nil) }) }},
		{title: "hash slots move to and fro in a storm, with copies and lost disks", play: func(s *stage, g group) {
			s.shuffling(g, func() { s.storm(g, s.draw(2, g)) })
		}},
	}
}

// growAndShrink adds two groups and retires them again. Later scenes find their old disks.
func (s *stage) growAndShrink(resize func(groups int)) {
	first := len(s.groups)
	s.mark(record.Repair, "start the voters of two more groups")
	for _, voters := range s.Enlarge(first + 2) {
		s.groups = append(s.groups, voters)
	}
	resize(first + 2)
	s.work(s.groups[first])
	resize(first)
	s.Reload()
	s.discard(slices.Concat(s.groups[first:]...)...)
	s.groups = s.groups[:first]
}

func (s *stage) resizeArgs(groups int) []string {
	return []string{"--groups", strconv.Itoa(groups), "--linger", s.opts.Linger.String()}
}

// resize is the operator's command, repeated until it succeeds.
func (s *stage) resize(groups int) {
	s.Await(fmt.Sprintf("a resize to %d groups ends", groups), func() error {
		_, err := s.Run("resize", s.resizeArgs(groups)...)
		return err
	})
	s.mark(record.Repair, "muster resize --groups %d has ended", groups)
}

// interruptedResize lets each run live a little longer than the last, so that the kills fall all along the way.
func (s *stage) interruptedResize(group) {
	s.growAndShrink(func(groups int) {
		for life := 10 * time.Millisecond; life < time.Second; life += life/16 + time.Duration(s.random.IntN(4))*time.Millisecond {
			cmd := exec.Command(s.Binary, append([]string{"resize", "--dir", s.Config.Dir}, s.resizeArgs(groups)...)...)
			s.must(rig.Spawn(cmd))
			kill := time.AfterFunc(life, func() { _ = cmd.Process.Kill() })
			err := cmd.Wait()
			if kill.Stop(); err == nil {
				break
			}
			s.mark(record.Fault, "kill -9 muster resize --groups %d, after %v", groups, life.Round(time.Millisecond))
		}
		s.resize(groups)
	})
}

func (s *stage) troubledResize(group) {
	const rounds = 4 // one resize is soon over
	for range rounds {
		s.troubledRound()
	}
}

func (s *stage) troubledRound() {
	s.growAndShrink(func(groups int) {
		ended := make(chan error, 1)
		go func() {
			_, err := s.Run("resize", s.resizeArgs(groups)...)
			ended <- err
		}()
		for len(ended) == 0 {
			s.sleep(time.Duration(s.random.ExpFloat64() * float64(30*time.Millisecond)))
			g := s.groups[s.random.IntN(len(s.groups))]
			if rig.AreReady(g...)() != nil {
				continue // it has yet to be formed, or to get over the last fault
			}
			// The command may retire a group at any moment. That then has no leader, and its voters cannot be started again.
			stays := g[0].Group < groups
			var leader *rig.Process
			s.Await("there is a leader", func() (err error) {
				leader, err = rig.FindLeader(g...)
				if !stays && len(ended) > 0 {
					return nil
				}
				return err
			})
			if leader == nil {
				break
			}
			if s.random.IntN(2) == 0 && stays {
				s.kill(leader)
				s.restart(leader)
			} else {
				s.mark(record.Fault, "SIGSTOP %v, for a moment", leader)
				leader.Pause()
				s.sleep(300 * time.Millisecond)
				leader.Resume()
			}
		}
		if err := <-ended; err != nil {
			s.mark(record.Note, "the command gave up: %v", err)
		}
		s.resize(groups)
	})
}

// neighbour returns the next group.
func (s *stage) neighbour(g group) group { return s.groups[(g[0].Group+1)%len(s.groups)] }

// move has the operator give some hash slots to a group.
func (s *stage) move(to group, hashSlots []keyspace.Range, flags ...string) error {
	var specs []string
	for _, r := range hashSlots {
		specs = append(specs, fmt.Sprintf("%d-%d", r.First, r.Last))
	}
	_, err := s.Run("move", append(flags, "--hash-slots", strings.Join(specs, ","), "--to", strconv.Itoa(to[0].Group))...)
	return err
}

// frozenThroughMove wakes a leader that still believes that it serves the hash slots, and holds requests for them.
func (s *stage) frozenThroughMove(g group) {
	set, leader := s.recorder.NewSessionSet(s.ctx, g[0].Group, s.opts.Sessions), s.Leader(g...)
	var hoses sync.WaitGroup
	defer hoses.Wait()
	defer leader.Resume()
	writer, err := set.DirectConn(s.ctx, leader.Addr(), s.Patience)
	s.must(err)
	reader, err := set.DirectConn(s.ctx, leader.Addr(), s.Patience)
	s.must(err)
	s.mark(record.Fault, "SIGSTOP %v, with writes in flight", leader)
	hoses.Go(func() { writer.Write(s.ctx); writer.Close() })
	s.sleep(time.Duration(s.random.IntN(10)) * time.Millisecond)
	leader.Pause()

	owned := s.Owners().RangesOf(leader.Group)
	s.Await("the hash slots move", func() error { return s.move(s.neighbour(g), owned) })
	s.mark(record.Note, "every hash slot has left group %d; %d writes were in flight", leader.Group, set.MoveOn(s.ctx))
	hoses.Go(func() { reader.Read(s.ctx); reader.Close() })
	s.linger()
	s.mark(record.Repair, "SIGCONT %v", leader)
	leader.Resume()
	hoses.Wait()
	s.resize(len(s.groups))
}

// stick has a source freeze half of its hash slots, for a target that is not serving.
// The command would not order that.
// So the order is sent here, as if by a command that looked a moment earlier and was then killed.
func (s *stage) stick(source, target group) {
	known := s.Owners()
	owned := known.RangesOf(source[0].Group)
	half, _ := keyspace.Split(owned, keyspace.Count(owned)/2)
	move, err := keyspace.NewMove(s.Config.Name, known, target[0].Group, half...)
	s.must(err)
	s.mark(record.Fault, "order the move of %v", move)
	operator, err := s.Config.OperatorKey()
	s.must(err)
	order := moves.Sign(move, known, operator).Encode()
	s.expect(record.NeverGuesses, "status says that the move is stuck", func() error {
		if _, err := s.Post(s.Leader(source...).Addr(), adminapi.MovePath, order); err != nil {
			return err
		}
		if _, err := s.Run("move", "--finish", "--timeout", "8s"); err == nil {
			return errors.New("the move has finished, though its target is not serving")
		}
		if out, _ := s.Run("status"); !strings.Contains(out, "is stuck") {
			return fmt.Errorf("it says:\n%s", out)
		}
		return nil
	})
}

// expectUnstuck needs no operator: the command only records what the groups have done.
func (s *stage) expectUnstuck(g group) {
	s.expect(record.Rejoins, "the groups finish the move unaided", func() error {
		if out, _ := s.Run("status"); strings.Contains(out, ": frozen") || !strings.Contains(out, "Every group is serving") {
			return fmt.Errorf("status says:\n%s", out)
		}
		return nil
	})
	s.work(g)
	s.resize(len(s.groups))
}

func whileStuck(fault func(*stage, group)) func(*stage, group) {
	return func(s *stage, source group) {
		target := s.neighbour(source)
		victims := s.draw(3, target)
		survivors := s.loseMajority(target, victims)
		s.stick(source, target)
		fault(s, source)
		s.liftBans(survivors...)
		s.restart(victims...)
		s.expectRejoin(slices.Concat(target, source)...)
		s.RepairAliases(source[0].Group) // which a recover could not do while the target was down
		s.expectUnstuck(source)
	}
}

func (s *stage) targetRecovered(source group) {
	target := s.neighbour(source)
	victims := s.draw(3, target)
	s.loseMajorityInTurn(target, victims)
	s.stick(source, target)
	s.wipeAll(victims)
	s.restartInDoubt(victims...)
	s.expectLatch(target...)
	s.recover(target)
	s.RepairAliases(target[0].Group)
	s.expectUnstuck(source)
}

// shuffling keeps hash slots moving into and out of a group during some trouble. The command
// refuses or gives up whenever it should, and the next run finishes what the last one left.
func (s *stage) shuffling(g group, trouble func()) {
	ends, random := []group{slices.Clone(g), slices.Clone(s.neighbour(g))}, rand.New(rand.NewPCG(s.random.Uint64(), 0))
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	count := make(chan int, 1)
	go func() {
		n := 0
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) { // in which `muster recover` can have the lock
			// Both groups' hash slots are in play, since a group that is not healthy is given none.
			first := random.IntN(keyspace.HashSlots * 3 / 4)
			if s.move(ends[random.IntN(2)], []keyspace.Range{{First: first, Last: first + keyspace.HashSlots/8}}, "--timeout", "3s") == nil {
				n++
			}
		}
		count <- n
	}()
	s.linger()
	trouble()
	s.linger()
	stop()
	s.mark(record.Note, "muster move succeeded %d times", <-count)
	s.resize(len(s.groups))
}
