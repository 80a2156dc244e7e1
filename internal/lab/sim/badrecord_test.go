//go:build full

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// These are about records that hold what no honest leader has noted.

// tell gives a witness a request, as anyone can who has one of the group's certificates and one of its disks.
func (x *Witness) tell(q witness.Request) witness.Status {
	q.Pass = x.ward.groupPass
	return x.tellWithoutPass(q)
}

func (x *Witness) tellWithoutPass(q witness.Request) witness.Status {
	var reply *witness.Reply
	leader := x.Leader()
	leader.input(func(now time.Duration) { leader.voter.Witness(now, q.Group, &q, func(r witness.Reply) { reply = &r }) })
	x.Await("the witness replies", func() bool { return reply != nil })
	return reply.Status
}

// A garbler is given an encrypted entry, and an earlier one of the same term.
type garbler func(entry, earlier []byte) []byte

func flipABit(entry, _ []byte) []byte {
	entry[1] ^= 1
	return entry
}

var garblers = map[string]garbler{
	"a bit is flipped":                 flipABit,
	"it is cut short":                  func(entry, _ []byte) []byte { return entry[:len(entry)-1] },
	"it is empty":                      func(_, _ []byte) []byte { return nil },
	"it has another type":              func(entry, _ []byte) []byte { return append([]byte{entry[0] ^ 1}, entry[1:]...) },
	"an earlier entry is in its place": func(_, earlier []byte) []byte { return earlier },
}

// leaveOnlyInTails has a write reach both records' tails, garbled at some witnesses. It then rolls every disk back to before it.
func leaveOnlyInTails(w *World, garble garbler, garbling ...int) (five []*Process, write session.Op) {
	five = atRestWithWitnesses(w, 2)
	earlier := w.CatchQueries(func(e Exchange) bool { return e.Reply == nil && len(e.Entries) > 0 })
	save(w, "earlier")
	earlier.Lift()
	w.Run(3 * second)
	backups, write := backUpAll(five), create(w, "last")
	notes := w.CatchQueries(isRequest(witness.Note))
	w.Require("the write waits for a receipt", ask(w, five[0], write).Refusal != nil)
	note := notes.Caught[slices.IndexFunc(notes.Caught, func(e Exchange) bool { return len(e.Entries) > 0 })].Request
	for _, x := range w.Witnesses {
		q, entry := note, slices.Clone(note.Entries[0])
		if slices.Contains(garbling, x.Number) {
			entry = garble(entry, earlier.Caught[0].Entries[0])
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
			five, _ := leaveOnlyInTails(w, flipABit, garbling)
			seated(w, five...)
			w.Require("the write is kept", hasKey(w, five, "last"))
		})
	}
}

func TestATailThatDoesNotDecryptLatchesAndRecoverListsIt(t *testing.T) {
	for name, garble := range garblers {
		variant(t, name, func(w *World) {
			five, write := leaveOnlyInTails(w, garble, 0, 1)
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
}

func TestARecoverThatPromisedNoLossFailsOnATailThatDoesNotDecrypt(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		five, _ := leaveOnlyInTails(w, flipABit, 0, 1)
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

func TestAGarbledTailDoesNotMatterIfTheLogsHaveItsEntries(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		setStuck(w.Witnesses, true)
		w.Require("the write waits for a receipt", ask(w, five[0], create(w, "last")).Refusal != nil)
		for _, x := range w.Witnesses {
			r := x.Records()[0]
			q := witness.Request{Op: witness.Note, ID: r.ID, Base: r.Base, After: r.End().Index, Entries: [][]byte{make([]byte, 40)}}
			w.Require("the note is accepted", x.tell(q) == witness.OK)
		}
		restartAll(five)
		setStuck(w.Witnesses, false)
		seated(w, five...)
		w.Require("the write is kept", hasKey(w, five, "last"))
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

func TestOneCertificateChangesNoRecord(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		kept, stop := save(w, "saved"), failNoCall(w, five[0], 50*ms)
		for _, x := range w.Witnesses {
			for _, op := range []witness.Op{witness.Note, witness.Take, witness.Delete, witness.Create, witness.Close} {
				r := x.Records()[0]
				r.Base.Term += 1000
				q := witness.Request{Op: op, ID: r.ID, Version: r.Version, Base: r.Base, List: r.List, Holdings: &r.Holdings}
				q.Owner.Era, q.Ticket = r.Base.Term, x.Leader().voter.Sessions().Records().Apply(&witness.Request{Op: witness.Read}).Ticket
				if op == witness.Create {
					q.ID = witness.ID{1}
				}
				used := orders.Order{Kind: orders.Form, Fleet: fleetName, Ballot: evidence.Ballot{Term: r.Owner.Era - 1}}
				used.Sign(operatorKey)
				for _, q.Proof = range [][]byte{nil, []byte("{}"), binfmt.JSON(used)} {
					w.Require("the witness forbids a "+op.String(), x.tellWithoutPass(q) == witness.Forbidden)
				}
			}
		}
		w.Run(10 * second)
		stop()
		restartAll(five)
		seated(w, five...)
		kept()
	})
}

// Witness 1 misses the recover, and keeps a record that only the earlier pass can delete.
func TestARecoverFromEmptyDisksGetsThePassBack(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		w.Witnesses[1].Down = true
		loseAllDisks(w, five)
		w.Run(2 * second)
		recoverGroup(w, five[0])
		w.Witnesses[1].Down = false
		w.Await("it has two records again", func() bool { return len(w.Roster().Records) == 2 && w.Roster().Joining == witness.ID{} })
	})
}

func TestOpenBugAStolenDiskAndCertificateStopAServingGroup(t *testing.T) {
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
