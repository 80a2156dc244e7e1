package voter

import (
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
)

// A leader whose receipts are overdue refuses requests and holds log time, until the next receipt.
// The fault may be its own, so long before that it asks its followers to send notes too, and yields to one that gets receipts.

const unwitnessedReason = "none of this group's witnesses gives it receipts; see `muster status`"

// watchReceipts begins each turn of a leader.
func (l *leader) watchReceipts() {
	was := l.unwitnessed
	l.lacksFar = l.notes.lacksFarVoter()
	l.unwitnessed = l.notes.overdue() || l.lacksFar
	switch {
	case l.unwitnessed && !was:
		l.log.Error("refusing requests: " + l.whyUnwitnessed())
	case was && !l.unwitnessed:
		l.log.Info("a witness gives receipts again")
	}
	l.appeals.Work(l.notes.stalled(), func() { l.appeal(&message.Hello{LacksReceipts: true}) })
	l.farAppeals.Work(l.missesFarSite(), func() { l.appeal(&message.Hello{MissesFarSite: true}) })
}

func (l *leader) whyUnwitnessed() string {
	if l.lacksFar {
		return lacksFarReason
	}
	return unwitnessedReason
}

func (l *leader) appeal(h *message.Hello) {
	for slot := range l.Roster.Slots() {
		if slot != l.me.Slot {
			l.sendTo(l.Roster.VoterOf(slot), h)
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
	l.appeals.Answered(to.Slot)
	switch {
	case !l.notes.stalled():
	case l.appeals.Convinces(to.Slot):
		l.succession.YieldTo(to, "that voter gets receipts, and this one does not")
	default:
		for _, c := range l.notes.cursors {
			c.timer.MayHaveReturned()
		}
	}
}
