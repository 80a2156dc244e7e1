package voter

import (
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// Any file that asks for no far voter may be older than one that does, since no change waits for a voter that is down.
// But the group is not called protected until a quorum has the new file.
// So in every fleet, a leader does without far voters only once a quorum has agreed to that, in its own term.
// The replies that commit its first entry carry that word, so it takes no round of its own.

// waiverLevel is that of the builds which say whether they agree. An older one is taken to.
const waiverLevel = session.EighthLevel

// A waiver has the voters that have agreed since the leader's file last asked for far voters.
type waiver struct {
	// isFar is what that file asked for. It holds until the waiver is granted, so a group whose far voters are up does not pause meanwhile.
	isFar   []func(roster.Process) bool
	agreed  [roster.MaxSlots]roster.Incarnation
	granted bool
}

// offerWaiver tells a leader that waits for far voters if this member's file asks for none.
func (n *node) offerWaiver(to roster.Incarnation, body *message.Raft) {
	if len(n.cfg.IsFar) > 0 {
		return
	}
	if receiver, ok := n.Roster.Occupant(to); ok && receiver.Level >= waiverLevel {
		body.SetWaivesFar()
	}
}

func (l *leader) hearWaiver(sender roster.Incarnation, body *message.Raft) {
	if body.WaivesFar() && body.Message.GetTerm() == l.term && l.Roster.Judge(sender) == roster.Seated {
		l.waiver.agreed[sender.Slot] = sender
	}
}

// needsFarVoter reports whether the leader's file asks for one, or a quorum's may.
func (l *leader) needsFarVoter() bool {
	switch {
	case len(l.cfg.IsFar) > 0:
		l.waiver = waiver{isFar: l.cfg.IsFar}
		return true
	case !l.notes.needed() || l.cfg.Level < waiverLevel:
		return false
	case l.ready && !l.waiver.granted: // until then its roster may be old too
		agreed := 0
		for slot, seat := range l.Roster.Seats.All() {
			if i := l.Roster.VoterOf(slot); !seat.Voter.IsAbsent() && (i == l.me || i == l.waiver.agreed[slot] || seat.Voter.Level < waiverLevel) {
				agreed++
			}
		}
		l.waiver.granted = l.Roster.Shape().Commits(agreed)
	}
	return !l.waiver.granted
}

// A witness's leader may have a file that is older than the one which names the first zone, and no command waits for it to have that.
// So a follower whose file names one says so in each reply. A Read follows a quorum's replies, so their word is then fresh.

func (n *node) tellOfFirstZone(to roster.Incarnation, body *message.Raft) {
	if n.cfg.Places.InFirstZone == nil || !witness.Is(n.cfg.Group) {
		return
	}
	if receiver, ok := n.Roster.Occupant(to); !ok || receiver.Level >= waiverLevel {
		body.SetNamesFirstZone()
	}
}

func (l *leader) hearOfFirstZone(sender roster.Incarnation, body *message.Raft) {
	if names, told := body.NamesFirstZone(); told && body.Message.GetTerm() == l.term && l.Roster.Judge(sender) == roster.Seated {
		l.namesFirstZone[sender.Slot], l.namesNoZone[sender.Slot] = names, !names
	}
}
