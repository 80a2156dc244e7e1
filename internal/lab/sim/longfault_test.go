package sim

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
)

// The time that a group takes to come back does not depend on how long the fault lasted.

// promptly demands something within a time that no fault's length may change.
func promptly(w *World, what string, so func() bool) {
	if !w.Within(20*second, so) {
		w.Fail("liveness", "20 s after the fault had ended, it is not so that %s%s", what, w.describe())
	}
}

// idling returns a group whose clients have fallen idle, so that minutes cost little. a leads.
func idling(w *World) (a, b, c, d, e *Process) {
	a, b, c, d, e = serving(w)
	w.Idle(100 * time.Hour)
	w.Run(second)
	return a, b, c, d, e
}

func someoneLeads(w *World) func() bool { return func() bool { return w.Leader() != nil } }

// loseFor drops the matching packets for a time.
func loseFor(w *World, d time.Duration, match func(Packet) bool) {
	var trap *Trap
	trap = w.Catch(func(p Packet) bool {
		trap.Caught = nil
		return match(p)
	})
	w.Run(d)
	trap.Lift()
}

func TestARollCallGoesOnAsSoonAsItsMessagesGetThrough(t *testing.T) {
	for name, lost := range map[string]func(Packet) bool{
		"prepare": is[message.Prepare], "notice": is[message.PromiseNotice], "recheck": is[message.Recheck],
		"begin": is[message.BeginEra], "chunk": is[message.Chunk],
		"answer": func(p Packet) bool {
			a, ok := p.Body.(*message.Answer)
			return ok && !a.Busy && len(a.Known) == 0 // to a prepare or a recheck
		},
	} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := idling(w)
			onlyCoordinator(w, e.Slot) // which is not the founder
			restart(&a, &b, &c, &d, &e)
			loseFor(w, 160*second, lost)
			promptly(w, "there is a leader", someoneLeads(w))
		})
	}
}

// Two take the founding, and so stop repeating their notices, which the other three have yet to hear.
func TestPromisersThatMissedTheNoticesOfTwoMembersStillTakeTheFounding(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		onlyCoordinator(w, e.Slot)
		restart(&a, &b, &c, &d, &e)
		notices := w.Catch(func(p Packet) bool { return is[message.PromiseNotice](p) && p.To != a && p.To != b })
		w.Await("two are members", func() bool { return a.Status().Era != 0 && b.Status().Era != 0 })
		notices.Lift()
		promptly(w, "there is a leader", someoneLeads(w))
		w.Require("it is of that founding", w.Count("roll call: era founded") == 2) // the first was the group's forming
	})
}

// The founder has no address or name that leads to it, and promises last. The others' notices went astray every time.
func TestAFounderThatOthersCannotDialHearsOfTheirPromises(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		onlyCoordinator(w, e.Slot)
		spoken := map[[2]*Process]uint64{} // the term in which one process has last made a link to another
		w.Catch(func(p Packet) bool {
			notice, ok := p.Body.(*message.PromiseNotice)
			if !ok {
				return false
			}
			isFirst := spoken[[2]*Process{p.From, p.To}] != notice.Term // lost too, whoever promises last or founds
			spoken[[2]*Process{p.From, p.To}] = notice.Term
			return p.From != e && (isFirst || p.To.Slot == a.Slot && spoken[[2]*Process{p.To, p.From}] != notice.Term)
		})
		restart(&a, &b, &c, &d, &e)
		a.Dir.Slow(Slowness{Sync: 10 * ms})
		promptly(w, "there is a leader", someoneLeads(w))
	})
}

func TestAGroupRestartsSoonAfterItsFounderStopsDying(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		onlyCoordinator(w, e.Slot) // so that the founder is told by a message
		told := w.Catch(is[message.BeginEra])
		restart(&a, &b, &c, &d, &e)
		for range 8 {
			promptly(w, "a founder is chosen", func() bool { return len(told.Caught) > 0 && told.Caught[len(told.Caught)-1].To.Is(voter.Joining)() })
			told.Caught[len(told.Caught)-1].To.Restart()
			told.Caught = nil
		}
		told.Lift()
		promptly(w, "there is a leader", someoneLeads(w))
	})
}

func TestAVoterRejoinsSoonAfterACrashLoopEnds(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		for range 30 { // it dies before its first message as a learner
			b = b.Restart()
			loseFor(w, 5*second, func(p Packet) bool { return is[message.RosterReply](p) && p.To == b })
		}
		promptly(w, "it is seated", b.Restart().Seated)
	})
}

func scansItsLog(op memfs.Op, path string) bool {
	return op == memfs.Open && strings.HasSuffix(path, ".snapshot")
}

func TestAPauseDuringAScanIsNotTakenForASlowDisk(t *testing.T) {
	variant(t, "in a promiser", func(w *World) {
		a, b, c, d, e := idling(w)
		onlyCoordinator(w, a.Slot)
		rechecks := w.Catch(func(p Packet) bool { return is[message.Recheck](p) && p.To == e })
		restart(&a, &b, &c, &d, &e)
		w.Await("it is asked for its report", func() bool { return len(rechecks.Caught) > 0 })
		rechecks.Lift()
		e.PauseBefore(scansItsLog)
		rechecks.Release(e)
		w.Await("it is paused", e.Paused)
		restart(&a, &b, &c, &d)
		w.Run(40 * second)
		e.Resume()
		promptly(w, "all five serve", allSeated(a, b, c, d, e))
	})
	variant(t, "in a voter", func(w *World) {
		a, b, c, d, e := idling(w)
		e.PauseBefore(scansItsLog)
		restart(&a, &b, &c)
		w.Await("it is paused", e.Paused)
		w.Run(2 * time.Minute)
		e.Resume()
		promptly(w, "all five serve", allSeated(a, b, c, d, e))
	})
}

func TestThreeVotersElectALeaderSoonAfterTheirVotesGetThrough(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := idling(w)
		kill(a, b)
		loseFor(w, 5*time.Minute, func(p Packet) bool { return p.holds(pb.MsgVoteResp) })
		w.Require("there is a leader", w.Within(2*second, someoneLeads(w)))
		restart(&a, &b)
	})
}

// narrowLink passes all snapshots through one queue at so many bytes a second, and returns how many it has taken.
func narrowLink(w *World, rate int64) *int64 {
	var sent int64
	var freeAt time.Duration
	var trap *Trap
	trap = w.Catch(func(p Packet) bool {
		chunk, ok := p.Body.(*message.Chunk)
		if ok {
			trap.Caught, sent = nil, sent+int64(len(chunk.Data))
			freeAt = max(freeAt, w.now) + ms + time.Duration(len(chunk.Data))*second/time.Duration(rate)
			w.After(freeAt-w.now, p.deliver)
		}
		return ok
	})
	return &sent
}

func TestASnapshotCrossesASlowNetworkOnce(t *testing.T) {
	variant(t, "as a founding", func(w *World) {
		a, b, c, d, e, size := bulky(w)
		w.Idle(100 * time.Hour)
		sent := narrowLink(w, 1<<20)
		restart(&a, &b, &c, &d, &e)
		w.Await("all five serve", allSeated(a, b, c, d, e))
		w.Require("little is sent twice", *sent < 5*size)
	})
	variant(t, "to a learner", func(w *World) {
		_, b, _, _, _, size := bulky(w)
		w.Idle(100 * time.Hour)
		sent := narrowLink(w, 64<<10)
		seated(w, b.RestartOn(w.NewDirectory()))
		w.Require("little is sent twice", *sent < size*5/4)
	})
	variant(t, "though a chunk takes longer than the timeout", func(w *World) {
		_, b, _, _, _, _ := bulky(w)
		w.Idle(100 * time.Hour)
		narrowLink(w, 16<<10)
		w.Require("it is seated", w.Within(10*time.Minute, b.RestartOn(w.NewDirectory()).Seated))
	})
}

func TestLostChunksAreSentAgain(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _, _ := bulky(w)
		lost := false
		w.Catch(func(p Packet) bool {
			if chunk, ok := p.Body.(*message.Chunk); ok && chunk.Sequence == 3 && !lost {
				lost = true
				return true
			}
			return false
		})
		w.Require("it is seated before a transfer times out", w.Within(w.Timing.Learner, b.RestartOn(w.NewDirectory()).Seated))
	})
}

func TestALeaderDoesNotYieldToThePreferredVoterDuringASnapshot(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, d, e, _ := bulky(w)
		w.Idle(100 * time.Hour)
		restart(&a)
		seated(w, a)
		leader := w.Leader()
		if leader == e { // it is a follower that is to be rebuilt
			e = d
		}
		narrowLink(w, 64<<10)
		e = e.RestartOn(w.NewDirectory())
		w.Await("it is seated", func() bool {
			w.Require("the leader stays", w.Leader() == leader || w.Count("raft: snapshot installed") > 0)
			return e.Seated()
		})
		w.Await("the preferred voter leads", func() bool { return w.Leader() == a })
	})
}

// The leader's heartbeats wait behind the chunks, and it has no quorum without their receiver.
func TestASnapshotReachesTheThirdVoterOverASlowLink(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Retained = 4 << 10
		a, _, c, d, e := idling(w)
		w.Isolate(e)
		w.addBallast()
		w.Run(20 * second)
		kill(c, d)
		var freeAt time.Duration
		var link *Trap
		link = w.Catch(func(p Packet) bool {
			if p.To == e {
				link.Caught, freeAt = nil, max(freeAt, w.now)+time.Duration(len(message.Append(nil, p.Message)))*second/(128<<10)
				w.After(freeAt-w.now, p.deliver)
			}
			return p.To == e
		})
		w.Heal()
		applied := a.Status().Applied
		w.Await("it catches up", func() bool { return e.Status().Applied >= applied })
		restart(&c, &d)
	})
}

func TestAVoterRejoinsSoonAfterItsAddressStopsVanishing(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := idling(w)
		loading := w.Catch(func(p Packet) bool { return is[message.RosterReply](p) && p.To.Slot == b.Slot })
		for range 9 {
			admitted := w.Count("handoff: admit")
			b.Vanish()
			b = w.Start(b.Beside(b.Dir))
			promptly(w, "it is admitted", func() bool { return w.Count("handoff: admit") > admitted })
			w.Run(100 * ms)
		}
		loading.Lift()
		promptly(w, "it is seated", b.Seated)
	})
}

// A probe of an address that has vanished meets silence, as one of a paused founder does.
func TestAGroupRestartsSoonAfterItsFounderStopsVanishing(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		onlyCoordinator(w, e.Slot) // so that the founder is told by a message
		told := w.Catch(func(p Packet) bool { return is[message.BeginEra](p) && p.To.Is(voter.Joining)() })
		restart(&a, &b, &c, &d, &e)
		for range 6 {
			w.Require("a founder is chosen", w.Within(time.Hour, func() bool { return len(told.Caught) > 0 }))
			founder := told.Caught[0].To
			founder.Vanish()
			w.Start(founder.Beside(founder.Dir))
			told.Caught = nil
		}
		told.Lift()
		promptly(w, "there is a leader", someoneLeads(w))
	})
}

// No founder has been chosen, so there is no port to knock at. Only the claim from another address shows that the wait is useless.
func TestAGroupRestartsSoonAfterItsCoordinatorStopsVanishing(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		onlyCoordinator(w, e.Slot)
		asked := w.Catch(is[message.Recheck])
		restart(&a, &b, &c, &d, &e)
		for range 6 {
			w.Require("all have promised", w.Within(time.Hour, func() bool { return len(asked.Caught) > 0 }))
			e.Vanish()
			e = w.Start(e.Beside(e.Dir))
			w.Run(100 * ms) // for what it had sent
			asked.Caught = nil
		}
		asked.Lift()
		promptly(w, "there is a leader", someoneLeads(w))
	})
}

// The founder is slower than any figure says, and another process claims its slot all the while.
func TestASlowFounderBesideARivalIsStillGivenLongerEachTime(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		onlyCoordinator(w, e.Slot)
		w.Catch(func(p Packet) bool {
			if is[message.BeginEra](p) {
				w.After(10*second, p.deliver)
			}
			return is[message.BeginEra](p)
		})
		rival := a.Twin(w.NewDirectory())
		w.Await("it is held off", rival.isHeldOff)
		restart(&a, &b, &c, &d, &e)
		w.Require("there is a leader", w.Within(time.Minute, someoneLeads(w)))
	})
}

// The rival is a pod that keeps being made anew.
func TestASlowFounderIsGivenLongerThoughARivalKeepsChangingItsAddress(t *testing.T) {
	script := func(slot int) func(*World) {
		return func(w *World) {
			a, b, c, d, e := idling(w)
			onlyCoordinator(w, e.Slot)
			w.Catch(func(p Packet) bool {
				if is[message.BeginEra](p) {
					w.After(time.Minute, p.deliver)
				}
				return is[message.BeginEra](p)
			})
			rival := w.inSlot(slot)[0].Twin(w.NewDirectory())
			w.Await("it is held off", rival.isHeldOff)
			restart(&a, &b, &c, &d, &e)
			for began := w.now; !w.Within(10*second, someoneLeads(w)); {
				w.Require("there is a leader", w.now < began+10*time.Minute)
				rival.Vanish()
				rival = w.Start(rival.Beside(w.NewDirectory()))
			}
		}
	}
	variant(t, "in the founder's slot", script(0))
	variant(t, "in another", script(2))
}

// Two processes run in one directory, and the network lets each roll call hear only the one that the last did not.
func TestASlowFounderIsGivenLongerThoughTwoPromisersAlternateInASlot(t *testing.T) {
	script := func(slot int) func(*World) {
		return func(w *World) {
			a, b, c, d, e := idling(w)
			onlyCoordinator(w, e.Slot)
			terms := map[uint64]bool{}
			w.Catch(func(p Packet) bool {
				order, ok := p.Body.(*message.BeginEra)
				if ok {
					terms[order.Term] = true
					w.After(10*second, p.deliver)
				}
				return ok
			})
			rival := w.inSlot(slot)[0].Twin(w.inSlot(slot)[0].Dir)
			w.Await("it is held off", rival.isHeldOff)
			restart(&a, &b, &c, &d, &e)
			w.Catch(func(p Packet) bool {
				return is[message.Survey](p) && p.To.Slot == slot && (p.To == rival) == (len(terms)%2 == 0)
			})
			w.Require("there is a leader", w.Within(2*time.Minute, someoneLeads(w)))
		}
	}
	variant(t, "in the founder's slot", script(0))
	variant(t, "in another", script(2))
}

// The promiser really does vanish each time, but the founding no longer depends on it.
func TestASlowFounderIsGivenLongerThoughAnotherPromiserKeepsMoving(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		onlyCoordinator(w, e.Slot)
		w.Catch(func(p Packet) bool {
			if is[message.BeginEra](p) {
				w.After(time.Minute, p.deliver)
			}
			return is[message.BeginEra](p)
		})
		restart(&a, &b, &c, &d, &e)
		for began := w.now; !w.Within(10*second, someoneLeads(w)); {
			w.Require("there is a leader", w.now < began+10*time.Minute)
			c.Vanish()
			c = w.Start(c.Beside(c.Dir))
		}
	})
}

// Their timeouts are long for another reason than doubling, so it is not enough that they lose the doubled part.
func TestPatientPromisersGiveUpOnceThreeOthersHave(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		noFoundings := w.Catch(func(p Packet) bool { return is[message.BeginEra](p) || is[message.Chunk](p) })
		onlyCoordinator(w, b.Slot) // which is not the founder
		usual := w.Timing
		w.Timing.Promise = time.Minute
		restart(&d, &e)
		w.Timing = usual
		restart(&a, &b, &c)
		promised := func(p *Process) bool { return p.up() && strings.Contains(p.Status().Reason, "has promised") }
		w.Await("all five have promised", func() bool { return promised(a) && promised(b) && promised(c) && promised(d) && promised(e) })
		w.Await("one of the three gives up", func() bool { return !promised(c) })
		noFoundings.Lift()
		promptly(w, "there is a leader", someoneLeads(w))
	})
}
