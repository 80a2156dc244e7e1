//go:build full

package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// Nothing that the holder of one certificate says can cause a latch or a loss, if it has had none of the group's disks.

func TestOneCertificateLatchesNoDataGroupWithAFalseFork(t *testing.T) {
	scenario(t, func(w *World) {
		servingWithWitnesses(w)
		reportFalseForks(w)
	})
}

func reportFalseForks(w *World) {
	era := w.Roster().Era
	thief := newThief(1, era)
	thief.roster.Foundings[0].ID = roster.FoundingID{1} // so that it is a rival's
	undisturbed(w, func(p *Process) {
		thief.tell(p, &message.Fork{}, &message.Fork{Older: era, Newer: era + 1},
			&message.RosterReply{Roster: thief.roster}, &message.Rejected{Target: p.live, Roster: thief.roster})
	})
}

func TestForgedRefusalsLatchNoRestartOfADataGroup(t *testing.T) {
	for name, ahead := range map[string]uint64{"of its own era": 0, "of a later era": 1 << 40} {
		variant(t, name, func(w *World) {
			five := atRestWithWitnesses(w, 2)
			kept, at := save(w, "saved"), five[0].voter.Position()
			at.Era, at.Entry.Term = at.Era+ahead, at.Entry.Term+ahead+1000
			restartAll(five)
			w.Run(100 * ms)
			for _, p := range five {
				seat := roster.Revision{Era: at.Era, Version: 1000}
				newThief(1, at.Era).tell(p, &message.Ruling{Claimant: p.self.Boot, Refusal: evidence.IncumbentAnswers, At: at, Seat: seat})
			}
			seated(w, five...)
			kept()
		})
	}
}

func TestOneCertificateLatchesNoWitnessWithAFalseFork(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		serving(w)
		reportFalseForks(w)
	})
}

func TestOneForgedRefusalLatchesNoRestartOfAWitness(t *testing.T) {
	trialScenario(t, func(w *World) {
		w.Be(LoneWitness)
		w.Form()
		w.Run(second)
		group := w.Processes()
		saveAmong(w, group, "saved")
		kill(group...)
		w.Require("it restarts by itself", !latchesOnItsOwnDisks(w, group, 4, func() { forgeRefusal(w, group[2]) }))
	})
}

// answerSurveys has a thief give one answer to every survey, ahead of the honest ones.
func (t *thief) answerSurveys(w *World, a message.Answer) *Trap {
	return w.Catch(func(p Packet) bool {
		if s, ok := p.Body.(*message.Survey); ok {
			answer := a
			answer.Nonce = s.Nonce
			w.After(0, Packet{To: p.From, Message: message.Message{From: t.Process, Body: &answer}}.deliver)
		}
		return false
	})
}

func TestAFalseReportOfAnUnreadableTailLatchesNoRestart(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := leaveOnlyInTails(w, flipABit)
		kill(five[4])
		lie := evidence.Summary{Foreign: true, Unreadable: w.Witnesses[0].Records()[0].End()}
		newThief(4, 1).answerSurveys(w, message.Answer{Storage: lie})
		seated(w, five[:4]...)
		w.Require("the write is kept", hasKey(w, five[:4], "last"))
		restart(&five[4])
	})
}

func TestAnAutomaticRollCallInstallsNoInventedLog(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		kept, term := save(w, "saved"), w.referee.term+1000
		kill(e)
		four := []*Process{a, b, c, d}
		surveys := w.Catch(is[message.Survey])
		restartAll(four)
		w.Run(second)

		thief := newThief(4, term, four...)
		prepare := &message.Prepare{Nonce: 1, Ballot: evidence.Ballot{Term: term}, Witnessed: w.witnessed()}
		for slot, seat := range thief.roster.Seats.All() {
			prepare.Promisers[slot] = seat.Voter.Process
		}
		for _, p := range four {
			thief.tell(p, prepare, &message.PromiseNotice{Term: term})
		}
		w.Await("all four promise", func() bool {
			return !slices.ContainsFunc(four, func(p *Process) bool { return !p.Is(voter.Joining)() })
		})
		w.Run(200 * ms)
		for _, p := range four {
			thief.sendSnapshot(p)
		}
		w.Throughout(3*second, "nobody is in the thief's era", func() bool {
			return !slices.ContainsFunc(four, func(p *Process) bool { return p.live.Era == term })
		})
		surveys.Lift()
		seated(w, append(four, e.Restart())...)
		kept()
	})
}

func TestOneCertificateLatchesAWitnessWithoutAPass(t *testing.T) {
	showsLimit(t, "one message from a thief has latched a healthy witness", func(w *World) bool {
		w.Be(LoneWitness)
		w.Excuse()
		a, b := servingWithoutAPass(w)
		era := w.Roster().Era
		newThief(1, era+1).tell(a, &message.Fork{Older: era, Newer: era + 1})
		return w.Within(patience, b.Is(voter.RecoveryRequired))
	})
}

func TestOpenBugOneCertificateHoldsUpARestart(t *testing.T) {
	showsOpenBug(t, "five voters on their own disks do not restart", func(w *World) bool {
		five := atRestWithWitnesses(w, 2)
		lies := newThief(4, 1).answerSurveys(w, message.Answer{HasLeader: true})
		restartAll(five)
		restarts := w.Within(patience, allServe(five))
		lies.Lift()
		seated(w, five...)
		return !restarts
	})
}

func TestOpenBugOneCertificateKeepsAGroupFromAnEmptiedWitness(t *testing.T) {
	showsOpenBug(t, "a false record keeps the true one out", func(w *World) bool {
		atRestWithWitnesses(w, 2)
		x := w.Witnesses[1]
		r := x.Records()[0]
		creates := w.CatchQueries(isRequest(witness.Create))
		x.LoseRecords()
		x.Await("the witness has a leader", func() bool { return x.Leader() != nil && x.Leader().Ready() })
		q := witness.Request{Op: witness.Create, ID: witness.ID{1}, Pass: witness.Pass{1}, Base: r.Base, Holdings: &r.Holdings}
		q.List = witness.List{{ID: witness.ID{2}}, {Witness: 1, ID: q.ID}}
		q.Ticket = x.Leader().voter.Sessions().Records().Apply(&witness.Request{Op: witness.Read}).Ticket
		q.Base.Index += 1000 // so that no leader deletes it
		status := x.tellWithoutPass(q)
		w.Require("the false record is accepted: "+status.String(), status == witness.OK)
		creates.Lift()
		isTrue := func(r witness.Record) bool { return r.ID != q.ID }
		return !w.Within(patience, func() bool { return slices.ContainsFunc(x.Records(), isTrue) })
	})
}
