package sim

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

// The sleeper's roster has a seal that the slot's own storage has since pruned.
// An operator who believed the refusal would run a replace, whose set-aside log takes room.
func TestALeaderThatSleptThroughAnElectionCallsNoVotersOwnStorageSuperseded(t *testing.T) {
	scenario(t, func(w *World) {
		sleeper, b, c, d, e := serving(w)
		sleeper.Suspend()
		w.Await("another leads", func() bool { return w.Leader() != nil && w.Leader() != sleeper })
		others := []*Process{b, c, d, e}
		p := others[slices.IndexFunc(others, func(p *Process) bool { return p != w.Leader() })]
		restart(&p)
		seated(w, p)
		w.Run(second)
		restart(&p)
		ruled := false
		trap := w.Catch(func(packet Packet) bool { // so that the two hear only each other
			r, ok := packet.Body.(*message.Ruling)
			ruled = ruled || ok && r.Refusal == evidence.SupersededStorage
			return (packet.To == sleeper || packet.To == p) != (packet.From == sleeper || packet.From == p)
		})
		w.Run(100 * ms)
		sleeper.Resume()
		w.Throughout(3*second, "it is not refused", func() bool { return !p.Is(voter.Refused)() })
		w.Require("the sleeper has ruled against it, unless that needs a receipt", ruled || w.witnessed())
		trap.Lift()
		seated(w, p)
	})
}

// The same, but the voter's log is damaged, so that it cannot show the later term.
func TestALeaderThatSleptCallsNoVotersOwnDamagedStorageSuperseded(t *testing.T) {
	scenario(t, func(w *World) {
		sleeper, b, c, d, e := serving(w)
		sleeper.Suspend()
		w.Await("another leads", func() bool { return w.Leader() != nil && w.Leader() != sleeper })
		others := []*Process{b, c, d, e}
		p := others[slices.IndexFunc(others, func(p *Process) bool { return p != w.Leader() })]
		restart(&p)
		seated(w, p)
		w.Run(second)
		p.Kill()
		damage(p.Dir)
		restart(&p)
		w.Catch(func(packet Packet) bool {
			return (packet.To == sleeper || packet.To == p) != (packet.From == sleeper || packet.From == p)
		})
		w.Run(100 * ms)
		sleeper.Resume()
		w.Require("a voter on its own storage does not say that it is refused", !w.Within(3*second, p.Is(voter.Refused)))
	})
}

// The same again, but the voter was seated under the sleeper. It has dropped that seal since, because of two copies.
func TestALeaderThatSleptThroughTwoResealsCallsNoVotersOwnDamagedStorageSuperseded(t *testing.T) {
	scenario(t, func(w *World) {
		sleeper, b, c, d, e := serving(w)
		sleeper.Suspend()
		w.Await("another leads", func() bool { return w.Leader() != nil && w.Leader() != sleeper })
		others := []*Process{b, c, d, e}
		p := others[slices.IndexFunc(others, func(p *Process) bool { return p != w.Leader() })]
		for range 2 {
			twin := p.Twin(p.Dir.Copy())
			w.Await("the copy is refused", twin.Is(voter.Refused))
			twin.Kill()
			w.Run(5 * second)
		}
		p.Kill()
		damage(p.Dir)
		restart(&p)
		ruled := false
		trap := w.Catch(func(packet Packet) bool {
			r, ok := packet.Body.(*message.Ruling)
			ruled = ruled || ok && r.Refusal == evidence.SupersededStorage
			return (packet.To == sleeper || packet.To == p) != (packet.From == sleeper || packet.From == p)
		})
		w.Run(100 * ms)
		sleeper.Resume()
		w.Throughout(3*second, "it is not refused", func() bool { return !p.Is(voter.Refused)() })
		w.Require("the sleeper has ruled against it, unless that needs a receipt", ruled || w.witnessed())
		trap.Lift()
		seated(w, p)
	})
}

// The second process cannot read the first one's seal, and is refused. The first has that seal in memory.
func TestAVoterRebuildsItsDamagedDirectoryThoughAnotherProcessWasRefusedThere(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		old := b.Dir.Copy()
		restart(&b)
		seated(w, b)
		w.Run(second)
		files, generation := b.Dir.Files(), w.Roster().Seats[b.Slot].Voter.Generation
		b.Pause()
		b.Dir.Overwrite(old)
		b.Dir.Truncate(files[slices.IndexFunc(files, func(file string) bool { return strings.HasSuffix(file, "/note") })], 30)
		refused(w, b.Twin(b.Dir), evidence.SupersededStorage)
		w.Run(3 * second) // so that it claims again
		b.Resume()
		w.Await("the first is seated again", func() bool { return b.Seated() && w.Roster().Seats[b.Slot].Voter.Generation > generation })
	})
}

// A process that has just lost its slot scans no log. Its successor, in the same directory, has pruned the seal that the sleeper knows.
func TestALeaderThatSleptCallsNoRetiredProcessInTheVotersDirectorySuperseded(t *testing.T) {
	scenario(t, func(w *World) {
		sleeper, b, c, d, e := serving(w)
		sleeper.Suspend()
		w.Await("another leads", func() bool { return w.Leader() != nil && w.Leader() != sleeper })
		others := []*Process{b, c, d, e}
		p := others[slices.IndexFunc(others, func(p *Process) bool { return p != w.Leader() })]
		heir := p.Twin(p.Dir)
		refused(w, heir, evidence.IncumbentAnswers)
		w.Replace(heir)
		seated(w, heir)
		refused(w, p, evidence.IncumbentAnswers)
		w.Run(3 * second)
		ruled := false
		trap := w.Catch(func(packet Packet) bool { // so that the two hear only each other
			r, ok := packet.Body.(*message.Ruling)
			ruled = ruled || ok && r.Refusal == evidence.SupersededStorage
			return (packet.To == sleeper || packet.To == p) != (packet.From == sleeper || packet.From == p)
		})
		w.Run(3 * second)
		sleeper.Resume()
		w.Throughout(3*second, "its grounds stay", func() bool { return p.Status().Grounds == evidence.IncumbentAnswers })
		w.Require("the sleeper has ruled against it, unless that needs a receipt", ruled || w.witnessed())
		trap.Lift()
		heir.Kill()
		seated(w, p)
	})
}

// The process heard four slots answer from the sleeper's era before the roll call. That does not show that the era still runs.
func TestALeaderThatSleptThroughARollCallIsNotBelievedOnOldAnswers(t *testing.T) {
	scenario(t, func(w *World) {
		sleeper, p, c, d, e := serving(w)
		restart(&p) // it asks everyone for their roster before it joins
		seated(w, p)
		heir := p.Twin(p.Dir)
		refused(w, heir, evidence.IncumbentAnswers)
		w.Replace(heir)
		seated(w, heir)
		refused(w, p, evidence.IncumbentAnswers)
		w.Run(3 * second)
		p.Suspend()
		sleeper.Suspend()
		restart(&c, &d, &e)
		successor := sleeper.Twin(sleeper.Dir.Copy())
		w.AwaitNext("roll call: era in effect")
		seated(w, successor, heir, c, d, e)
		w.Run(3 * second)
		ruled := false
		trap := w.Catch(func(packet Packet) bool { // so that the two hear only each other
			r, ok := packet.Body.(*message.Ruling)
			ruled = ruled || ok && r.Refusal == evidence.SupersededStorage
			return (packet.To == sleeper || packet.To == p) != (packet.From == sleeper || packet.From == p)
		})
		boot := p.self.Boot
		p.Resume()
		w.Await("it finds its subdirectory pruned, and starts over", func() bool { return p.self.Boot != boot })
		w.Run(second)
		sleeper.Resume()
		w.Throughout(3*second, "it is not refused", func() bool { return !p.Is(voter.Refused)() })
		w.Require("the sleeper has ruled against it, unless that needs a receipt", ruled || w.witnessed())
		kill(sleeper, heir)
		trap.Lift()
		seated(w, p)
	})
}

// An operator who believed that another process is alive would run a replace, whose set-aside log takes room.
func TestALateMessageOfADeadLearnerDoesNotHoldOffItsRestart(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		restart(&b)
		learner := b
		late := w.Catch(func(p Packet) bool { return p.From == learner && p.holds(pb.MsgAppResp) })
		w.Await("it has answered as a learner", func() bool { return len(late.Caught) > 0 })
		learner.Kill()
		b = w.Start(learner.Namesake(learner.Dir))
		claims := 0
		w.Catch(func(p Packet) bool {
			if p.From == b && p.To == a && is[message.Claim](p) {
				claims++
			}
			return false
		})
		w.Await("its restart has claimed", func() bool { return claims > 0 })
		w.Run(20 * ms)
		late.Lift()
		late.Release(a)
		w.Await("it is seated", func() bool {
			w.Require("it does not say that another process is alive", !b.isHeldOff())
			return b.Seated()
		})
	})
}

// On slow disks another slot's reseals can follow each other so closely that every claim arrives during one.
func TestAReplaceThatArrivesDuringAnotherChangeTakesTheNextTurn(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, _, _ := idling(w)
		heir := c.Twin(w.NewDirectory())
		refused(w, heir, evidence.IncumbentAnswers)
		proposed := false // until then a record of progress could take the turn, and be the change that is held up
		acknowledgements := w.Catch(func(p Packet) bool {
			proposed = proposed || slices.ContainsFunc(changesIn(p), func(c roster.Change) bool { return c.Step == roster.Reseal })
			return proposed && p.holds(pb.MsgAppResp)
		})
		reseals := w.Count("handoff: reseal")
		b.Twin(b.Dir.Copy())
		w.Run(300 * ms)
		w.Replace(heir)
		w.Run(300 * ms)
		claims := w.Catch(func(p Packet) bool { return p.From == heir })
		w.Run(100 * ms)
		w.Require("nothing has been committed", w.Count("handoff: reseal") == reseals && w.Leader() == a)
		acknowledgements.Lift()
		acknowledgements.Release(a)
		w.Await("the order is committed", func() bool { return w.Roster().Seats[c.Slot].Replacement == heir.self.Boot })
		w.Require("the reseal came first", w.Count("handoff: reseal") > reseals)
		claims.Lift()
		seated(w, heir)
	})
}

// changesIn returns the changes to the roster whose entries a packet has.
func changesIn(p Packet) (changes []roster.Change) {
	body, ok := p.Body.(*message.Raft)
	if !ok {
		return nil
	}
	for _, e := range body.Message.GetEntries() {
		var cc pb.ConfChange
		var change roster.Change
		if e.GetType() == pb.EntryConfChange && proto.Unmarshal(e.GetData(), &cc) == nil && json.Unmarshal(cc.GetContext(), &change) == nil {
			changes = append(changes, change)
		}
	}
	return changes
}
