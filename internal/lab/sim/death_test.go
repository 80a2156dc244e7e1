//go:build full

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

// copiesOfThreeCutOff starts copies of three voters, which go on behind a silent partition.
func copiesOfThreeCutOff(w *World, three ...*Process) (copies []*Process) {
	for _, p := range three {
		copies = append(copies, p.Twin(p.Dir.Copy()))
	}
	w.Isolate(three...)
	return copies
}

// As with a network plugin that ignores hostPort: every name refuses connections, and the pods still vote.
func TestAClosedPortAtANameIsNoEvidence(t *testing.T) {
	for name, wildcards := range map[string]bool{"pods' own addresses": false, "wildcards": true} {
		variant(t, name, func(w *World) {
			w.Wildcards = wildcards
			a, b, c, d, _ := serving(w)
			for _, p := range []*Process{a, b, c} {
				w.Start(p.Namesake(w.NewDirectory())).Kill()
			}
			copies := copiesOfThreeCutOff(w, a, b, c)
			latched(w, d, "the incumbents of slots [0 1 2] are silent")
			kill(copies...)
			for _, p := range []*Process{a, b, c} {
				w.PointName(p)
			}
		})
	}
}

// The pods' addresses refuse connections for a moment, and then go with them.
func TestAProbeAfterAResetSeesADeathThatASurveyWouldMiss(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, _, _ := serving(w)
		kept := save(w, "session")
		kill(a, b, c)
		w.Run(20 * ms)
		for _, p := range []*Process{a, b, c} {
			p.Vanish()
			w.Start(p.Namesake(p.Dir))
		}
		w.AwaitNext("roll call: era in effect")
		kept()
	})
}

// A firewall rejects for a moment, first for one voter and then for the next.
func TestVerdictsThatWereWrongForAMomentDoNotAddUp(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, _ := serving(w)
		for _, p := range []*Process{a, b, c} {
			w.hangUp(p)
			w.Isolate(p)
			w.Rejecting = true
			w.Run(20 * ms)
			w.Rejecting = false
			w.Heal()
			w.Run(5 * second)
		}
		copies := copiesOfThreeCutOff(w, a, b, c)
		latched(w, d, "the incumbents of slots [0 1 2] are silent")
		kill(copies...)
	})
}

// With no leader, and so nothing but the voter's own word to correct the verdict.
func TestAVerdictIsDroppedOnHearingFromItsBootKey(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, _ := serving(w)
		copies := copiesOfThreeCutOff(w, a, b, c)
		defer onlyCoordinator(w, d.Slot).Lift()
		w.Run(d.Timing.Election)
		d.input(func(now time.Duration) { d.voter.Probed(now, b.self, roster.Gone) })
		Packet{To: d, Message: message.Message{From: b.self, Body: &message.RosterRequest{}}}.deliver()
		latched(w, d, "the incumbents of slots [0 1 2] are silent")
		kill(copies...)
	})
}

// The thief answers a survey with a roster that has the true boot keys at a port that is closed.
func TestOneCertificateAttachesNoClosedPortToAnothersBootKey(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		closed := e.Twin(w.NewDirectory())
		closed.Kill()
		forged := *w.Roster()
		for _, p := range []*Process{a, b, c} {
			forged.Seats[p.Slot].Voter.Bound = closed.bound
		}
		copies := copiesOfThreeCutOff(w, a, b, c)
		surveys := w.Catch(func(p Packet) bool { return is[message.Survey](p) && (p.From != d || p.To == e) })
		var nonce uint64
		w.Await("there is a survey", func() bool {
			i := slices.IndexFunc(surveys.Caught, func(p Packet) bool { return p.From == d })
			if i >= 0 {
				nonce = surveys.Caught[i].Body.(*message.Survey).Nonce
			}
			return i >= 0
		})
		lie := &message.Answer{Nonce: nonce, Known: forged.Processes()}
		lie.Storage = evidence.Summary{Roster: &forged, Last: storage.EntryID{Term: w.referee.term + 1, Index: 1}}
		Packet{To: d, Message: message.Message{From: newThief(a.Slot, 1).Process, Body: lie}}.deliver()
		w.Run(second)
		surveys.Lift()
		latched(w, d, "the incumbents of slots [0 1 2] are silent")
		kill(copies...)
	})
}

// Their handshakes work, and nothing else: as when their disks hang.
func TestAPlanShowsTheIncumbentsFoundAliveAndDependsOnThem(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, _ := serving(w)
		originals := []*Process{a, b, c}
		copies := []*Process{a.Twin(a.Dir.Copy()), b.Twin(b.Dir.Copy()), c.Twin(c.Dir.Copy())}
		w.Catch(func(p Packet) bool { return slices.Contains(originals, p.From) || slices.Contains(originals, p.To) })
		latched(w, d, "not all are dead")
		alive := plan(w, d)
		w.Require("the plan names all three, and calls none silent",
			len(alive.Alive) == 3 && slices.Contains(alive.Alive, a.self) && !strings.Contains(strings.Join(alive.Doubts, ""), "silent"))
		a.Pause()
		silent := plan(w, d)
		w.Require("the plan differs once one is not found", silent.Slots == alive.Slots && len(silent.Alive) == 2 && silent.ID != alive.ID)
		kill(copies...)
	})
}

// After the recover no name leads to the older era, and the new voters forget
// its addresses as they are replaced. Those have refused connections all along.
func TestLeadersGreetThePreviousEraEvenWhereItRefuses(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		w.ManualRollCall = true
		serving(w)
		w.Excuse()
		originals := w.Processes()
		var copies []*Process
		for _, p := range originals {
			copies = append(copies, namesake(w, p))
		}
		w.Isolate(originals...)
		w.Rejecting = true
		latched(w, copies[0], "manual")
		recoverGroup(w, copies[0])
		seated(w, copies...)
		for range 6 { // until the older era has left every directory
			for i, p := range copies {
				p.Kill()
				copies[i] = w.Start(p.Namesake(p.Dir))
				seated(w, copies[i])
			}
		}
		w.Run(30 * second)
		for _, p := range copies {
			w.DropName(p) // or the older leader would call the process that has its name
		}
		w.Require("both eras serve", originals[0].Ready() && copies[0].Ready())
		w.Heal()
		w.Require("the older era is fenced", w.Within(15*second, func() bool {
			return !slices.ContainsFunc(originals, func(p *Process) bool { return p.live != roster.Incarnation{} })
		}))
		w.Require("the newer goes on", copies[0].Ready())
		kill(originals...)
	})
}

func TestARefusedConnectionLatchesButStartsNoRollCall(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, _ := serving(w)
		w.firewall = true
		w.Isolate(a, b, c)
		latched(w, d, "slot 0 has no process that answers")
		w.Heal()
		seated(w, d)
		copies := copiesOfThreeCutOff(w, a, b, c)
		latched(w, d, "the incumbents of slots [0 1 2] are silent")
		noRollCall(w, 10*second)
		kill(copies...)
	})
}
