package sim

import (
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
)

// In a group that has records, nothing that one slot says can cause a latch.

func TestOneCertificateLatchesNoDataGroupWithAFalseFork(t *testing.T) {
	scenario(t, func(w *World) {
		servingWithWitnesses(w)
		era := w.Roster().Era
		thief := newThief(1, era)
		thief.roster.Foundings[0].ID = roster.FoundingID{1} // so that it is a rival's
		undisturbed(w, func(p *Process) {
			thief.tell(p, &message.Fork{}, &message.Fork{Older: era, Newer: era + 1},
				&message.RosterReply{Roster: thief.roster}, &message.Rejected{Target: p.live, Roster: thief.roster})
		})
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
