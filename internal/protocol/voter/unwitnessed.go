package voter

import (
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
)

// A leader whose receipts are overdue refuses requests and holds log time, until the next receipt.
// The fault may be its own, so it asks its followers to send notes too, and yields to one that gets a receipt.

const unwitnessedReason = "none of this group's witnesses gives it receipts; see `muster status`"

// watchReceipts begins each turn of a leader.
func (l *leader) watchReceipts() {
	was := l.unwitnessed
	l.unwitnessed = l.notes.overdue()
	switch {
	case l.unwitnessed && !was:
		l.log.Error("refusing requests: " + unwitnessedReason)
	case was && !l.unwitnessed:
		l.log.Info("a witness gives receipts again")
	}
	if l.unwitnessed && l.nextAppeal.Over() {
		l.nextAppeal = l.clock.NextWitnessReview()
		for slot := range roster.Slots {
			if slot != l.me.Slot {
				l.sendTo(l.Roster.VoterOf(slot), &message.Hello{LacksReceipts: true})
			}
		}
	}
}

// tryWitnesses tells a leader that lacks receipts if this member can get one.
func (m *member) tryWitnesses(leader roster.Incarnation) {
	if m.triesWitnesses {
		return
	}
	m.triesWitnesses = true
	m.notes.await(func(err error) {
		m.triesWitnesses = false
		if err == nil {
			m.sendTo(leader, &message.Hello{GotReceipt: true})
		}
	})
}

func (l *leader) yieldIfUnwitnessed(to roster.Incarnation) {
	if l.notes.overdue() {
		l.succession.YieldTo(to, "that voter gets receipts, and this one does not")
	}
}
