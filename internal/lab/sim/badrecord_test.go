package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// These are about records that hold what no honest leader has noted.

// tell gives a witness a request, as anyone with one of the group's certificates can.
func (x *Witness) tell(q witness.Request) witness.Status {
	var reply *witness.Reply
	leader := x.Leader()
	leader.input(func(now time.Duration) { leader.voter.Witness(now, q.Group, &q, func(r witness.Reply) { reply = &r }) })
	x.Await("the witness replies", func() bool { return reply != nil })
	return reply.Status
}

// leaveOnlyInTails has a write reach both records' tails, with a bit flipped at some witnesses. It then rolls every disk back to before it.
func leaveOnlyInTails(w *World, garbling ...int) (five []*Process, write session.Op) {
	five = atRestWithWitnesses(w, 2)
	backups, write := backUpAll(five), create(w, "last")
	notes := w.CatchQueries(isRequest(witness.Note))
	w.Require("the write waits for a receipt", ask(w, five[0], write).Refusal != nil)
	note := notes.Caught[slices.IndexFunc(notes.Caught, func(e Exchange) bool { return len(e.Entries) > 0 })].Request
	for _, x := range w.Witnesses {
		q, entry := note, slices.Clone(note.Entries[0])
		if slices.Contains(garbling, x.Number) {
			entry[1] ^= 1
		}
		q.ID, q.Entries = x.Records()[0].ID, [][]byte{entry}
		w.Require("the note is accepted", x.tell(q) == witness.OK)
	}
	restartAllOn(five, backups)
	notes.Lift()
	return five, write
}

func TestAnEntryThatOneTailHasGarbledIsTakenFromTheOther(t *testing.T) {
	for garbling := range 2 {
		variant(t, fmt.Sprint("witness ", garbling), func(w *World) {
			five, _ := leaveOnlyInTails(w, garbling)
			seated(w, five...)
			w.Require("the write is kept", hasKey(w, five, "last"))
		})
	}
}

func TestATailThatDoesNotDecryptLatchesAndRecoverListsIt(t *testing.T) {
	scenario(t, func(w *World) {
		five, write := leaveOnlyInTails(w, 0, 1)
		five[4] = five[4].RestartOn(w.NewDirectory()) // this one has no key
		for _, p := range five {
			latched(w, p, "cannot be decrypted")
			risk := plan(w, p).Risk
			w.Require("its plan lists the loss", strings.HasPrefix(risk, "any write") && strings.Contains(risk, "cannot be decrypted"))
		}
		recoverGroup(w, five[4])
		seated(w, five...)
		w.Require("the write is gone", !hasKey(w, five, "last"))
		w.Require("its repeat is refused", w.Do(write).Status == session.TooLate)
	})
}

func TestARecoverThatPromisedNoLossFailsOnATailThatDoesNotDecrypt(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		five, _ := leaveOnlyInTails(w, 0, 1)
		latched(w, five[0], "manual")
		shown := plan(w, five[0])
		w.Require("the plan loses nothing", strings.HasPrefix(shown.Risk, "nothing"))
		w.Require("it can be signed", w.Confirm(orders.Recover, five[0], shown) == nil)
		noFounding(w, 10*second)
		next := plan(w, five[0])
		w.Require("the next plan lists the loss", next.ID != shown.ID && strings.Contains(next.Risk, "cannot be decrypted"))
		recoverGroup(w, five[0])
		seated(w, five...)
	})
}

func TestNoRecordTakesATermThatNoEraCouldOutbid(t *testing.T) {
	for _, op := range []witness.Op{witness.Note, witness.Take, witness.Create} {
		variant(t, op.String(), func(w *World) {
			five := atRestWithWitnesses(w, 2)
			kept, x := save(w, "saved"), w.Witnesses[0]
			kill(five...)
			w.Run(second)
			forge := func(term uint64) witness.Status {
				r := x.Records()[0]
				q := witness.Request{Op: op, ID: r.ID, Version: r.Version, Base: r.Base, List: r.List, Holdings: &r.Holdings}
				switch op {
				case witness.Note:
					q.Base.Term = term
				case witness.Take:
					q.Owner.Era = term
				case witness.Create:
					q.ID, q.Base.Founding.Era = witness.ID{1}, term
					q.Ticket = x.Leader().voter.Sessions().Records().Apply(&witness.Request{Op: witness.Read}).Ticket
				}
				return x.tell(q)
			}
			w.Require("a term above the ceiling is refused", forge(evidence.ImpossibleTerm-1) == witness.Forbidden)
			w.Require("one at the ceiling is taken", forge(evidence.LowestCeiling) == witness.OK)
			w.ManualRollCall = true
			restartAll(five)
			recoverGroup(w, five[0])
			kept()
		})
	}
}

func TestOpenBugAForgedNoteStopsAServingGroup(t *testing.T) {
	showsOpenBug(t, "a healthy group gets no more receipts", func(w *World) bool {
		five := atRestWithWitnesses(w, 2)
		kept := save(w, "saved")
		for _, x := range w.Witnesses {
			r := x.Records()[0]
			r.Base.Term += 1000
			w.Require("the note is accepted", x.tell(witness.Request{Op: witness.Note, ID: r.ID, Base: r.Base, List: r.List, Holdings: &r.Holdings}) == witness.OK)
		}
		w.Run(30 * second)
		isDown := !slices.ContainsFunc(five, (*Process).Ready)
		restartAll(five)
		latched(w, five[0], "the witnesses have recorded")
		recoverGroup(w, five[0])
		kept()
		return isDown
	})
}
