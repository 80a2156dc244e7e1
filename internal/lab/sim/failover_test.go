package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// writeSteadily sends a write every 3 ms to whichever of the processes leads.
func writeSteadily(w *World, d time.Duration, five ...*Process) {
	op := session.Op{Kind: session.Set, Key: []byte("busy"), Value: []byte("v")}
	for at := time.Duration(0); at < d; at += 3 * ms {
		w.After(at, func() {
			if p := leaderAmong(five...); p != nil {
				w.Send(p, &op, timeout, func(Reply) {})
			}
		})
	}
}

// busy returns a group whose only load is writeSteadily, which began a second ago and lasts as long as load. a leads.
func busy(w *World, load time.Duration) (a, b, c, d, e *Process) {
	a, b, c, d, e = serving(w)
	w.Idle(time.Hour)
	writeSteadily(w, load, a, b, c, d, e)
	w.Run(second)
	return a, b, c, d, e
}

func leaderAmong(ps ...*Process) *Process {
	if i := slices.IndexFunc(ps, func(p *Process) bool { return !p.paused && p.leads() }); i >= 0 {
		return ps[i]
	}
	return nil
}

func elections(w *World) int { return w.Count("raft: leader elected") }

// failoverTime freezes the leader, and returns how long it is until another leads.
func failoverTime(w *World, five ...*Process) time.Duration {
	old, began := leaderAmong(five...), w.now
	old.Pause()
	w.Await("another leads", func() bool { return leaderAmong(five...) != nil })
	took := w.now - began
	w.Run(20 * ms)
	old.Resume()
	w.Await("the old leader follows", func() bool { return old.Status().Role == voter.Follower })
	return took
}

// isQuick reports whether an election took under 30 ms, once the leader was suspected.
// It names the default wait, so that raising that fails here.
func isQuick(w *World, failover time.Duration) bool {
	return failover < min(w.Timing.Suspect, 140*ms)+30*ms
}

func TestABusyLeaderIsReplacedSoonAndLessSoonEachTime(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := busy(w, 8*second)
		w.Require("the first failover is quick", isQuick(w, failoverTime(w, a, b, c, d, e)))
		w.Run(second)
		w.Require("so is the second", isQuick(w, failoverTime(w, a, b, c, d, e)))
		w.Run(second)
		for _, wait := range []time.Duration{2 * w.Timing.Suspect, 4 * w.Timing.Suspect} {
			took := failoverTime(w, a, b, c, d, e)
			w.Require("each later one waits twice as long", took > wait-10*ms && took < wait+30*ms)
			w.Run(second)
		}
		w.Run(35 * second)
		writeSteadily(w, 2*second, a, b, c, d, e)
		w.Run(second)
		w.Require("the wait shrinks again", isQuick(w, failoverTime(w, a, b, c, d, e)))
	})
}

func TestALeaderWhoseLoadComesAndGoesIsNotReplaced(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		w.Run(second)
		before := elections(w)
		campaigns := w.Catch(func(p Packet) bool { return is[message.Raft](p) && p.From != a && p.To != a })
		for range 20 {
			writeSteadily(w, w.rng.upTo(300*ms), a, b, c, d, e)
			w.Run(300*ms + w.rng.upTo(2*second))
		}
		w.Require("nobody even campaigns", elections(w) == before && len(campaigns.Caught) == 0)
		campaigns.Lift()
	})
}

// In an overload the trouble goes with the leadership: each new leader is sent the whole backlog.
func TestLeadershipSettlesIfEveryLeaderStalls(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		before := elections(w)
		for range 30 {
			w.Await("there is a leader", func() bool { return w.Leader() != nil })
			writeSteadily(w, 100*ms, a, b, c, d, e)
			w.Run(100 * ms)
			stall(w, 700*ms, w.Leader())
			w.Run(10 * ms)
		}
		w.Require("most stalls cause no election", elections(w)-before < 15)

		w.Run(30 * second)
		writeSteadily(w, 2*second, a, b, c, d, e)
		w.Run(second)
		w.Require("the wait shrinks again", failoverTime(w, a, b, c, d, e) < w.Timing.Election)
	})
}

// stall keeps processes from running for a while, as a crowded machine does.
func stall(w *World, d time.Duration, ps ...*Process) {
	pause(ps...)
	w.Run(d)
	resume(ps...)
}

func TestAStarvedLeaderIsNotReplaced(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		writeSteadily(w, 11*second, a, b, c, d, e)
		w.Run(second)
		before := elections(w)
		for range 5 {
			stall(w, 25*ms, a)
			w.Run(100 * ms)
		}
		stall(w, 115*ms, a)
		w.Run(9 * second)
		w.Require("a long stall that follows short ones causes no election", elections(w) == before)
		w.Run(25 * second)
		writeSteadily(w, 2*second, a, b, c, d, e)
		w.Run(second)
		w.Require("failover is still quick", isQuick(w, failoverTime(w, a, b, c, d, e)))
	})
}

func TestALeaderIsNotReplacedInTheBurstThatBeginsItsLoad(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		w.Run(second)
		before := elections(w)
		writeSteadily(w, 2*second, a, b, c, d, e)
		w.Run(500 * ms)
		stall(w, 100*ms, a)
		w.Run(second)
		w.Require("there is no election", elections(w) == before)
	})
}

func TestAShortStallOfTheWholeMachineCausesNoElection(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		writeSteadily(w, 2*second, a, b, c, d, e)
		w.Run(second)
		before := elections(w)
		a.Pause()
		w.Run(5 * ms) // so that the followers have nothing left to read
		stall(w, w.Timing.Suspect-40*ms, b, c, d, e)
		w.Run(25 * ms)
		a.Resume()
		w.Run(second)
		w.Require("there is no election, though the leader ran last", elections(w) == before)
	})
}

type noClient struct{}

func (noClient) Answer(*session.Result)              {}
func (noClient) Done(*voter.Request, *voter.Refusal) {}

func TestALeaderIsNotReplacedWhileItAnswersAHeavyRequest(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		writeSteadily(w, 2*second, a, b, c, d, e)
		w.Run(second)
		isAnswering := false
		heavy := voter.NewRequest(new(get("large")), func(*session.Result, *voter.Refusal) { isAnswering = true })
		heavy.Heavy = true
		a.input(func(now time.Duration) { a.voter.Submit(now, heavy) })
		w.Await("it begins to answer", func() bool { return isAnswering })
		before := elections(w)
		a.Pause()
		w.Run(300 * ms)
		a.Resume()
		w.Run(second)
		w.Require("there is no election", elections(w) == before)
	})
}

func TestALateBusyLeaderLetsNoRollCallBegin(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		writeSteadily(w, second, a, b, c, d, e)
		w.Run(900 * ms)
		w.Isolate(e)
		w.Run(w.Timing.Election / 2)
		serving := false
		e.input(func(now time.Duration) {
			e.voter.Plan(now, "", nil, func(p orders.Plan, _ error) { serving = p.Serving })
		})
		w.Require("it still tells a survey that it has a leader", w.Within(20*ms, func() bool { return serving }))
	})
}

func TestALeaderOnASlowMachineHandsOverAndIsLeftAlone(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := busy(w, 6*second)
		quick := a.lag
		a.lag, b.lag = 10*ms, 10*ms
		w.Require("a quick voter leads", w.Within(4*second, func() bool { return leaderAmong(c, d, e) != nil }))
		before := elections(w)
		a.lag = quick
		w.Throughout(w.Timing.Avoid-5*second, "leadership stays where it is", func() bool { return elections(w) == before })
		w.Await("it returns to the voter that has recovered", a.leads)
	})
}

// A machine whose host is busy is seldom three times as slow, and yet its groups make a fleet's p99.
func TestALeaderThatIsTwiceAsSlowAsAQuickVoterHandsOver(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := busy(w, 8*second)
		for _, p := range []*Process{b, c, d, e} {
			p.lag = 3 * ms / 4
		}
		a.lag = 3 * ms
		w.Require("a quick voter leads", w.Within(6*second, func() bool { return leaderAmong(b, c, d, e) != nil }))
	})
}

// Otherwise any client could pass leadership around for as long as it liked.
func TestALeaderThatIsSlowedByItsClientsStays(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := busy(w, 10*second)
		a.lag, a.Load.Own = 10*ms, 0.5
		w.Throughout(8*second, "it stays", a.leads)
	})
}

func TestALeaderThatIsSlowForAMomentStays(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := busy(w, 8*second)
		quick, pinged := a.lag, false
		a.lag = 20 * ms
		w.Catch(func(p Packet) bool {
			hello, ok := p.Body.(*message.Hello)
			pinged = pinged || ok && hello.Ping != nil
			return false
		})
		w.Await("it compares the voters", func() bool { return pinged })
		w.Run(900 * ms)
		a.lag = quick
		w.Throughout(4*second, "it stays", a.leads)
	})
}

func TestLeadershipDoesNotReturnToAMachineThatIsStillSlow(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		a.lag = 10 * ms
		restart(&a)
		a.lag = 10 * ms
		seated(w, a)
		w.Await("another leads", func() bool { return leaderAmong(b, c, d, e) != nil })
		w.Throughout(w.Timing.Avoid+time.Minute, "it does not lead", func() bool { return !a.leads() })
	})
}

func TestLeadershipStaysWhenNobodyWouldBeFaster(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		w.Run(second)
		for _, p := range []*Process{a, b, c, d} {
			p.lag = 10 * ms
		}
		writeSteadily(w, 15*second, a, b, c, d, e)
		w.Throughout(15*second, "the leader stays", a.leads)
	})
}

// A partition seldom reaches every link at once. The leader used to withdraw its promise
// as soon as its rounds stopped, so the follower that still heard it waited the long time.
func TestALeaderThatIsCutOffByDegreesIsReplacedSoon(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := busy(w, 2*second)
		b.Pause()
		w.Catch(func(p Packet) bool { return p.From == a && p.To != e || p.To == a && p.From != e })
		w.Run(150 * ms)
		w.Isolate(a)
		w.Require("another soon leads", w.Within(250*ms, func() bool { return leaderAmong(c, d, e) != nil }))
		b.Resume()
	})
}

func TestAnElectionThatFailsIsSoonRepeated(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := busy(w, 2*second)
		// Losing the requests for votes leaves candidates waiting, as a split vote does.
		votes := w.Catch(func(p Packet) bool {
			r, ok := p.Message.Body.(*message.Raft)
			return ok && r.Message.GetType() == pb.MsgVote
		})
		a.Pause()
		w.Await("a vote is asked for", func() bool { return len(votes.Caught) > 0 })
		w.Run(5 * ms)
		votes.Lift()
		w.Require("another soon leads", w.Within(120*ms, func() bool { return leaderAmong(b, c, d, e) != nil }))
	})
}

// The round trip is longer than the followers' turns, and all three that are left must vote alike.
func TestAnElectionOnASlowNetworkTakesTwoRoundTrips(t *testing.T) {
	t.Parallel()
	play(t, seedsByTier(6, 60), func(w *World) { // two support each other in about one seed in seven
		const roundTrip = 70 * ms
		a, b, c, d, e := busy(w, 2*second)
		term := a.Status().Term
		w.Isolate(a, b)
		c.lag, d.lag, e.lag = roundTrip/4, roundTrip/4, roundTrip/4
		elected := w.Within(w.Timing.Suspect+2*roundTrip+60*ms, func() bool { return leaderAmong(c, d, e) != nil })
		w.Require("another leads", elected)
		w.Require("no vote was split", leaderAmong(c, d, e).Status().Term == term+1)
		w.Heal()
	})
}

// The candidate's term deposes the leader, but the others have heard the leader again, and give it no vote.
// In about one seed in eight it is paused during a sync, and so takes its disk to be slow.
func TestALeaderThatRunsAgainInTheMiddleOfAnElectionSoonLeadsAgain(t *testing.T) {
	t.Parallel()
	play(t, 6*scriptSeeds(), func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		writeSteadily(w, 2*second, a, b, c, d, e)
		w.Run(second)
		votes := w.Catch(func(p Packet) bool { return p.holds(pb.MsgVote) && p.From != a })
		a.Pause()
		w.Await("a vote is asked for", func() bool { return len(votes.Caught) > 0 })
		a.Resume()
		w.Await("the leader steps down", func() bool { return !a.leads() })
		w.Require("it soon leads again", w.Within(50*ms, a.leads))
		votes.Lift()
		w.Settle()
	})
}

// Here the pause is aimed at a sync, which then seems to have been slow.
func TestALeaderThatWasPausedDuringASyncSoonLeadsAgain(t *testing.T) {
	t.Parallel()
	play(t, 6*scriptSeeds(), func(w *World) {
		a, _, _, _, _ := busy(w, 2*second)
		votes := w.Catch(func(p Packet) bool { return p.holds(pb.MsgVote) && p.From != a })
		a.Dir.Slow(Slowness{Sync: 10 * ms})
		w.Run(8 * ms)
		a.Pause()
		a.Dir.Slow(Slowness{})
		w.Await("a vote is asked for", func() bool { return len(votes.Caught) > 0 })
		a.Resume()
		w.Await("the leader steps down", func() bool { return !a.leads() })
		w.Require("it soon leads again", w.Within(50*ms, a.leads))
		votes.Lift()
		w.Settle()
	})
}

func TestAHandoverToAVoterThatShutsDownTooIsNotAwaited(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		w.Run(second)
		handover := w.Catch(func(p Packet) bool { return isTimeoutNow(p) && p.To == b })
		a.Resign()
		w.Await("it chooses the next voter", func() bool { return len(handover.Caught) > 0 })
		b.Resign()
		w.Require("a third soon leads", w.Within(50*ms, func() bool { return leaderAmong(c, d, e) != nil }))
		handover.Lift()
		w.Await("both have resigned", func() bool { return a.Dead() && b.Dead() })
		restart(&a, &b)
	})
}
