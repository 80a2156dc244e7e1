package sim

import (
	"math"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// A thief has one slot's certificate, and says what it likes from an era of its own making.
type thief struct {
	roster.Process
	roster roster.Roster
	key    roster.TailKey
}

// newThief founds an era of invented voters, and of any real ones that are given.
func newThief(slot int, era uint64, victims ...*Process) *thief {
	var voters roster.BySlot[roster.Occupant]
	for s := range roster.DataSlots {
		voters[s].Process = roster.Process{Slot: s, Boot: roster.BootKey{1, byte(s)}, Addr: "thief:7000", Bound: boundAddr(0)}
		voters[s].Level = session.NewestLevel
	}
	for _, p := range victims {
		voters[p.Slot].Process = p.self
	}
	t := &thief{Process: voters[slot].Process}
	t.roster.Found(roster.Founding{Era: era, Index: 1, ByOperator: true}, voters)
	return t
}

func (t *thief) incarnation(slot int) roster.Incarnation {
	return t.roster.Incarnation(t.roster.Seats[slot].Voter)
}

// tell has the thief speak as a process, twice over, under two boot keys.
func (t *thief) tell(to *Process, bodies ...message.Body) {
	twin := t.Process
	twin.Boot[0]++
	for _, from := range []roster.Process{twin, t.Process} {
		for _, body := range bodies {
			Packet{To: to, Message: message.Message{From: from, Body: body}}.deliver()
		}
	}
}

// send has the thief speak as its incarnation.
func (t *thief) send(to *Process, body message.Body) {
	m := message.Message{From: t.Process, Sender: t.incarnation(t.Slot), Receiver: t.incarnation(to.Slot), Body: body}
	Packet{To: to, Message: m}.deliver()
}

// undisturbed runs for a while, in which every process must keep its seat and its term.
func undisturbed(w *World, attack func(victim *Process)) {
	term := w.Leader().Status().Term
	for _, p := range w.Processes() {
		attack(p)
	}
	w.Throughout(5*time.Second, "nobody is disturbed", func() bool {
		for _, p := range w.processes {
			if !p.Seated() || p.Status().Term != term {
				return false
			}
		}
		return true
	})
}

func TestOneCertificateFencesNobody(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		thief := newThief(1, w.Roster().Era+1)
		undisturbed(w, func(p *Process) {
			thief.tell(p, &message.Rejected{Target: p.live, Roster: thief.roster}, &message.RosterReply{Roster: thief.roster})
		})
	})
}

// servingWithoutAPass forms a witness as release 85a9e87a did. The pass stays on its founder's disk, which is then lost.
func servingWithoutAPass(w *World) (a, b *Process) {
	var founder *Process
	trap := w.Catch(func(p Packet) bool {
		if chunk, ok := p.Body.(*message.Chunk); ok && chunk.Head != nil {
			founder, chunk.Head.TailKey = p.From, roster.TailKey{}
		}
		return false
	})
	serving(w)
	trap.Lift()
	founder.RestartOn(w.NewDirectory())
	five := w.Processes()
	seated(w, five...)
	return five[0], five[1]
}

// This is the stated limit: a single report of a fork is believed, and a thief can make one up.
func TestOneCertificateCanLatchAGroupUntilRecover(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, _ := servingWithoutAPass(w)
		kept, era := save(w, "session"), w.Roster().Era
		thief := newThief(1, era+1)
		undisturbed(w, func(p *Process) { thief.tell(p, &message.Fork{Older: math.MaxUint64}) }) // no recover could write that off
		w.Excuse()
		thief.tell(a, &message.Fork{Older: era, Newer: era + 1})
		for _, p := range w.Processes() {
			latched(w, p, "the group has forked")
		}
		recoverGroup(w, a)
		kept()
	})
}

// Its era has the true one's number, and it looks like a voter that was seated a moment ago.
func TestOneCertificateLeadsNobody(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		thief := newThief(1, w.Roster().Era)
		seat := &thief.roster.Seats[thief.Slot]
		seat.Voter.Generation, seat.Issued = 2, 2
		term := w.Leader().Status().Term + 1
		undisturbed(w, func(p *Process) {
			thief.tell(p, &message.RosterReply{Roster: thief.roster})
			thief.send(p, &message.Raft{Message: &pb.Message{
				Type: pb.MsgHeartbeat.Enum(), From: new(thief.incarnation(thief.Slot).RaftID()), To: new(p.live.RaftID()), Term: &term,
			}})
		})
	})
}

// A claimant that joined the thief's era would be its second certificate.
func TestOneCertificateAdmitsNobody(t *testing.T) {
	scenario(t, func(w *World) {
		_, _, c, _, _ := serving(w)
		w.Catch(is[message.Claim])
		restart(&c)
		w.Run(100 * ms)
		thief := newThief(1, w.Roster().Era+1)
		seat := &thief.roster.Seats[c.Slot]
		seat.Learner, seat.Issued = roster.Occupant{Process: c.self, Generation: 2}, 2
		admitted := &message.Ruling{Claimant: c.self.Boot, Admitted: thief.roster.Incarnation(seat.Learner)}
		thief.tell(c, admitted, &message.RosterReply{Roster: thief.roster})
		w.Throughout(second, "it starts no Raft node", func() bool { return c.live == roster.Incarnation{} })
	})
}

// So would one that took part in a roll call of invented voters. This thief has the pass too, as a stolen disk would give it.
func TestOneCertificateFoundsNoEraWithARestartingVoter(t *testing.T) {
	scenario(t, func(w *World) {
		var key roster.TailKey
		w.Catch(func(p Packet) bool {
			if chunk, ok := p.Body.(*message.Chunk); ok && chunk.Head != nil {
				key = chunk.Head.TailKey
			}
			return false
		})
		_, _, c, _, _ := serving(w)
		w.Catch(is[message.Claim])
		restart(&c)
		w.Run(100 * ms)
		era := w.Leader().Status().Term + 1
		thief := newThief(1, era, c)
		thief.key = key
		promise, found := &message.Prepare{Ballot: evidence.Ballot{Term: era}, Witnessed: w.witnessed()}, &message.BeginEra{Term: era}
		for slot, seat := range thief.roster.Seats.All() {
			promise.Promisers[slot], found.Voters[slot] = seat.Voter.Process, seat.Voter
		}
		thief.tell(c, promise, &message.PromiseNotice{Term: era})
		w.AwaitNext("roll call: promise made")
		w.Run(100 * ms)

		thief.tell(c, found)
		thief.sendSnapshot(c)
		w.Throughout(second, "it starts no Raft node", func() bool { return c.live == roster.Incarnation{} })
	})
}

// The price of those rules must not be that a voter which has missed a handoff follows nobody.
func TestALaggardElectsALeaderThatItHasNotHeardOf(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Isolate(e)
		restart(&b)
		seated(w, b)
		kill(a, d)
		w.Catch(func(p Packet) bool { return p.From != b && p.holds(pb.MsgPreVote) })
		w.Heal()
		w.Require("they elect the newcomer", w.Within(3*second, func() bool { return w.Leader() == b }))
		w.Require("all three serve", b.Ready() && c.Ready() && e.Ready())
		restart(&a, &d)
	})
}

// It knows no address at which anyone could vouch, until it asks the unknown sender itself.
func TestALaggardFollowsAGroupThatHasAllMovedAway(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Isolate(e)
		for _, p := range []*Process{a, b, c, d} {
			p.Kill()
			seated(w, p.Twin(p.Dir))
		}
		w.Heal()
		w.Require("it is ready", w.Within(3*second, e.Ready))
	})
}

// A refused claimant asks slowly, and the first roster replies that it gets may come too soon.
func TestAReplacementAsksAgainPromptlyForASecondSlotsRoster(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		clone := b.Twin(w.NewDirectory())
		refused(w, clone, evidence.IncumbentAnswers)
		replies := w.Catch(is[message.RosterReply])
		w.Replace(clone)
		w.Await("it has asked", func() bool { return len(replies.Caught) > 0 })
		w.Run(300 * ms)
		replies.Lift()
		w.Require("it joins", w.Within(500*ms, func() bool { return clone.live != roster.Incarnation{} }))
	})
}

// A learner that had missed another's handoff used to be seated all the same, and could vouch for nobody.
func TestAnyThreeLiveVotersCanVouchForTheirLeader(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Isolate(e)
		b.Kill()
		heir := c.Twin(w.NewDirectory())
		refused(w, heir, evidence.IncumbentAnswers)
		w.Replace(heir)
		w.AwaitNext("raft: snapshot installed")
		w.Run(500 * ms)
		w.Isolate(e, heir)
		restart(&b)
		seated(w, b)
		w.Run(second)
		kill(a, d)
		w.Heal()
		w.Require("the three that are left serve", w.Within(5*second, func() bool { return w.Leader() != nil && b.Ready() }))
		restart(&a, &d)
	})
}

// sendSnapshot sends the founding of the thief's era, with no sessions.
func (t *thief) sendSnapshot(to *Process) {
	era := t.roster.Era
	head := &message.SnapshotHead{Term: era, At: storage.EntryID{Term: era, Index: 1}, Roster: t.roster, TailKey: t.key}
	t.send(to, &message.Chunk{Transfer: 1, Head: head})
	view := session.New().View()
	defer view.Close()
	for sequence, last := 1, false; !last; sequence++ {
		data := view.Next(nil)
		last = data == nil
		t.send(to, &message.Chunk{Transfer: 1, Sequence: sequence, Data: data, Last: last})
	}
}
