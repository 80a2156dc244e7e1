package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/tuning/directory"
)

// namesake starts a copy of p under p's name, which from then on leads to the copy.
func namesake(w *World, p *Process) *Process { return w.Start(p.Namesake(p.Dir.Copy())) }

// noClientIsStranded waits until a client gets to the leader from each of the processes.
func noClientIsStranded(w *World, from ...*Process) {
	w.Require("every redirect leads to the leader", w.Within(5*second, func() bool {
		return w.Leader() != nil && !slices.ContainsFunc(from, func(p *Process) bool { return w.Follow(p) != w.Leader() })
	}))
}

func TestBindingTheLeadersAddressInAnotherNetworkTakesNoSeat(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		refused(w, w.Start(a.Beside(w.NewDirectory()).Binding(a.bound)), evidence.IncumbentAnswers)
		w.Require("the leader keeps its seat", a.Ready() && a.Status().Generation == 1)
	})
}

func TestWithWildcardsACopyOfTheLeaderIsRefused(t *testing.T) {
	scenario(t, func(w *World) {
		w.Wildcards = true
		a, _, _, _, _ := serving(w)
		refused(w, w.Start(a.Beside(a.Dir.Copy()).Binding(wildcard)), evidence.IncumbentAnswers)
		w.Require("the leader keeps its seat", a.Ready() && a.Status().Generation == 1)
	})
}

func TestWithWildcardsTwoRestartsRejoin(t *testing.T) {
	scenario(t, func(w *World) {
		w.Wildcards = true
		_, _, _, d, e := serving(w)
		restart(&d, &e)
		seated(w, d, e)
	})
}

// Every process has that address, so a claimant's having it shows nothing.
func TestAWildcardDisplacesNobody(t *testing.T) {
	scenario(t, func(w *World) {
		w.Wildcards = true
		_, b, _, _, _ := serving(w)
		b.Pause()
		w.Run(second)
		empty := w.Start(b.Beside(w.NewDirectory()).Binding(wildcard))
		w.Run(second) // less than a rebuild must wait
		b.Resume()
		refused(w, empty, evidence.IncumbentAnswers)
	})
}

// The voter was silent for a moment, while an intruder for another slot had its address.
func TestAVoterThatSpeaksAgainIsNoLongerTakenForDisplaced(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, c, _, _ := serving(w)
		b.Pause()
		w.Run(second)
		intruder := w.Start(c.Beside(w.NewDirectory()).Binding(b.bound))
		refused(w, intruder, evidence.IncumbentAnswers)
		intruder.Kill()
		b.Resume()
		w.Run(second)
		refused(w, b.Twin(b.Dir.Copy()), evidence.IncumbentAnswers)
	})
}

func TestACopyThatTakesTheLeadersNameIsRefusedAndStrandsNoClient(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		clone := namesake(w, a)
		refused(w, clone, evidence.IncumbentAnswers)
		noClientIsStranded(w, clone, b, c, d, e)
		w.Require("the voters give the bound address", w.Within(3*second, func() bool {
			return a.Status().Redirect == a.self.DirectAddr() && b.Status().Redirect == a.self.DirectAddr()
		}))
		w.Require("the copy sends its clients on", ask(w, clone, get("k0")).Refusal.Leader == a.self.DirectAddr())

		w.Replace(clone)
		seated(w, clone)
		refused(w, a, evidence.SupersededStorage)
		w.Await("clients go by name again", func() bool { return w.Leader() == clone && b.Status().Redirect == clone.addr })
		noClientIsStranded(w, a, b, c, d, e)
	})
}

func TestACopyThatTakesAFollowersNameSendsItsClientsOn(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		clone, otherCopy := namesake(w, b), b.Twin(b.Dir.Copy())
		w.Await("both are refused", func() bool { return clone.Is(voter.Refused)() && otherCopy.Is(voter.Refused)() })
		w.Require("the namesake redirects", ask(w, clone, get("k0")).Refusal.Kind == voter.Moved)
		w.Require("the other copy does not", ask(w, otherCopy, get("k0")).Refusal.Kind == voter.Down)
	})
}

// No address that it knows leads to the leader, so the leader has to call.
func TestACopyWithTheLeadersNameAndAddressIsRefused(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		clone := w.Start(a.Namesake(a.Dir.Copy()).Binding(a.bound))
		refused(w, clone, evidence.IncumbentAnswers)
		noClientIsStranded(w, clone)
	})
}

// There is no address left to give to clients.
func TestALeaderOnAWildcardHandsOverWhenItLosesItsName(t *testing.T) {
	scenario(t, func(w *World) {
		w.Wildcards = true
		a, b, c, d, e := serving(w)
		clone := w.Start(a.Namesake(a.Dir.Copy()).Binding(wildcard))
		refused(w, clone, evidence.IncumbentAnswers)
		noClientIsStranded(w, clone, b, c, d, e)
		leader := w.Leader()
		w.Throughout(30*second, "leadership does not return to it", func() bool { return w.Leader() == leader })
	})
}

func TestClientsGetTheBoundAddressUntilTheLeadersNameFollowsIt(t *testing.T) {
	for name, end := range map[string]func(*Process){"the old address refuses": (*Process).Kill, "it is silent": (*Process).Vanish} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := serving(w)
			w.NameDelay = time.Hour
			end(a)
			a = w.Start(a.Namesake(a.Dir))
			w.Await("it leads again", func() bool { return w.Leader() == a })
			w.Run(second)
			noClientIsStranded(w, b, c, d, e)
			w.PointName(a)
			w.Require("clients go by name again", w.Within(5*second, func() bool { return a.Status().Redirect == a.addr && b.Status().Redirect == a.addr }))
		})
	}
}

func TestOneCertificateDoesNotChangeTheLeadersAddress(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		Packet{To: a, Message: message.Message{From: b.self, Sender: b.live, Receiver: a.live, Body: &message.Hello{Reach: directory.Unreachable}}}.deliver()
		w.Throughout(3*second, "it leads under its name", func() bool { return w.Leader() == a && a.Status().Redirect == a.addr })
	})
}

// A second restart on the first one's directory takes its place at once. One on an
// earlier copy lacks the learner's seal. So it must wait, and hears from the zombie meanwhile.
func TestARefusedProcessWithTheLeadersNameKeepsNoRestartOut(t *testing.T) {
	for _, dir := range []string{"same", "earlier", "earlier, and the zombie always speaks last"} {
		variant(t, dir, func(w *World) {
			zombie, _, c, _, _ := serving(w)
			zombie.Pause()
			a := namesake(w, zombie)
			seated(w, a)
			zombie.Resume()
			refused(w, zombie, evidence.SupersededStorage)
			w.Await("the successor leads", func() bool { return w.Leader() == a })
			c.Kill()
			dirs := map[string]*Directory{"same": c.Dir, "earlier": c.Dir.Copy()}
			c = w.Start(c.Namesake(c.Dir))
			w.AwaitNext("handoff: admit for a restart")
			c.Kill()
			dir, _, last := strings.Cut(dir, ",")
			c = w.Start(c.Namesake(dirs[dir]))
			if last {
				request := Packet{From: zombie, To: c, Message: message.Message{From: zombie.self, Body: &message.RosterRequest{}}}
				w.Catch(func(p Packet) bool {
					if p.To == c && p.From != zombie {
						w.After(ms, func() {
							p.deliver()
							request.deliver()
						})
					}
					return p.To == c && p.From != zombie
				})
			}
			seated(w, c)
		})
	}
}

// The claimant knows the leader from its own log alone, since no name leads there.
func TestNoCrowdOfProcessesEvictsTheRosterFromADirectory(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		w.DropName(a)
		w.Idle(time.Minute)
		w.Isolate(b)
		restart(&b)
		w.Run(second)
		for i := range 100 {
			from := roster.Process{Slot: a.Slot, Boot: roster.BootKey{1, byte(i)}, Addr: a.addr, Bound: boundAddr(1000 + i)}
			Packet{To: b, Message: message.Message{From: from, Body: &message.RosterRequest{}}}.deliver()
		}
		w.Run(10 * ms)
		w.Require("it still knows the leader, and not all of the crowd", slices.Contains(b.Status().Known, a.self) && len(b.Status().Known) < 20)
		w.Heal()
		seated(w, b)
	})
}

func TestFiveCopiesUnderTheSameNamesFindTheirOriginals(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		originals := w.Processes()
		var copies []*Process
		for _, p := range originals {
			copies = append(copies, namesake(w, p))
		}
		for _, p := range copies {
			w.Await("the copy is refused", p.Is(voter.Refused))
		}
		noClientIsStranded(w, copies...)
		w.Require("recover has nothing to do", plan(w, copies[0]).Serving)
		kill(copies...)
	})
}

// Each used to overwrite the other's name in the roster, before either had been admitted.
func TestTwoReplaceOrdersForOneSlotAreCarriedOutInTurn(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		first, second := b.Twin(w.NewDirectory()), b.Twin(w.NewDirectory())
		claims := w.Catch(is[message.Claim])
		w.Run(50 * ms)
		w.Replace(first)
		w.Replace(second)
		// Deliver their claims strictly in turn.
		latest := func(p *Process) Packet {
			for _, claim := range slices.Backward(claims.Caught) {
				if claim.From == p && claim.To == w.Leader() {
					return claim
				}
			}
			panic("no claim")
		}
		w.Run(300 * ms)
		for range 10 {
			for _, p := range []*Process{first, second} {
				latest(p).deliver()
				w.Run(150 * ms)
			}
		}
		claims.Lift()
		w.Require("one of them has been admitted", w.Count("handoff: admit for a replacement") > 0)
	})
}

func TestTwoReplaceOrdersForOneSlotDoNotUndoEachOtherWhileCommitsAreSlow(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := idling(w)
		first, second := b.Twin(w.NewDirectory()), b.Twin(w.NewDirectory())
		w.Run(50 * ms)
		stored := w.Catch(func(p Packet) bool { return p.holds(pb.MsgAppResp) })
		w.Replace(first)
		w.Run(300 * ms)
		w.Replace(second)
		// The claims of the first are slower, so the second would take any turn that had ended.
		for range 8 {
			claims := w.Catch(func(p Packet) bool { return p.From == first && is[message.Claim](p) })
			w.Run(400 * ms)
			claims.Lift()
			claims.Release(a)
		}
		stored.Lift()
		stored.Release(a)
		w.Await("one of them is admitted", func() bool { return w.Count("handoff: admit for a replacement") > 0 })
		w.Require("the first order was not undone", w.Roster().Seats[b.Slot].Learner.Boot == first.self.Boot)
	})
}
