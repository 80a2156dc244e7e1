package voter

import (
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/tuning/timers"
)

// If one site has three of a group's voters, it commits alone, and its loss would take saved writes along. The other
// voters are then far, and a note's base never passes what one of them has stored. So the better far log always
// fits the records, and their tails have the rest of what was answered. With no witness's majority in the larger site, all
// of that outlives it.
//
// The leader decides whether the rule applies (see waiver.go), and tells its followers how far their bases may go.
// A lower base only delays answers, so no other rule depends on this one.

const lacksFarReason = "no voter at this group's second site stores its writes; see `muster status`"

// A Protection says whether a group's second site has all that the group has answered. It is empty if it has no such site.
type Protection string

const (
	Protected Protection = "protected"
	// CatchingUp means that no far voter has yet stored an entry that could be a base. Answers wait for that.
	CatchingUp Protection = "catching-up"
	// LacksFarVoter means that they have waited so long that the leader refuses requests.
	LacksFarVoter Protection = "lacks-far-voter"
)

// farSite is what a member knows of its group's far voters, in one term. It is zero while the rule does not apply.
type farSite struct {
	term uint64
	// stored is an index of that term's log that some far voter has synced. It never falls.
	stored uint64
	timer  timers.Far
}

// A floor is the lowest base that a note may have. A note describes the list and the holdings as they
// have been applied, and its tail must be of its base's term, so none of those may have changed after the base.
type floor struct{ term, listedFrom, heldFrom, index uint64 }

// SetFar changes Config.IsFar.
func (v *Voter) SetFar(isFar ...func(roster.Process) bool) { v.cfg.IsFar = isFar }

// hearOfFarSite takes a leader's word on whether the rule applies, and on what a far voter has stored.
func (n *node) hearOfFarSite(term, stored uint64, applies bool) {
	switch {
	case term < n.far.term:
	case !applies:
		n.far = farSite{}
	case term > n.far.term:
		n.far = farSite{term, stored, timers.Far{Clock: n.clock}}
	default:
		n.far.stored = max(n.far.stored, stored)
	}
}

// farSlots goes by where each slot's voter runs now, which may not be its home.
func (n *node) farSlots() (far [roster.MaxSlots]bool) {
	for slot := 0; len(n.cfg.IsFar) > 0 && slot < n.Roster.Slots(); slot++ {
		voter := &n.Roster.Seats[slot].Voter
		far[slot] = !voter.IsAbsent() && n.cfg.IsFar[0](voter.Process)
	}
	return far
}

// reviewFarSite must run before a leader first sends anything, since a follower that is told of no limit has none.
func (l *leader) reviewFarSite() {
	needed := l.needsFarVoter()
	if !needed && !l.hasFarSite() {
		return
	}
	l.farVoters = l.farSlots()
	l.hearOfFarSite(l.term, l.storedFar(), needed && l.notes.needed())
}

// storedFar returns how far a base may go. While the third voter changes sites, each of them must have it.
func (l *leader) storedFar() (stored uint64) {
	for i, isFar := range l.waiver.isFar {
		if by := l.storedBy(isFar); i == 0 || by < stored {
			stored = by
		}
	}
	return stored
}

// storedBy returns the most that any far member has stored which is to stay. A learner counts in place of a voter that is leaving.
func (l *leader) storedBy(isFar func(roster.Process) bool) (stored uint64) {
	for slot, seat := range l.Roster.Seats.All() {
		stays := seat.Voter
		if h := &l.handoffs[slot]; h.leaving && seat.Learner.Exists() && h.generation == seat.Learner.Generation {
			stays = seat.Learner
		}
		if !stays.IsAbsent() && isFar(stays.Process) {
			stored = max(stored, l.match(l.Roster.Incarnation(stays)))
		}
	}
	return stored
}

// findBase sets the base of this turn's notes, and reports false if there is none yet.
func (ns *notes) findBase() bool {
	if !ns.hasFarSite() {
		ns.base, ns.floor = ns.Applied, floor{}
		return true
	}
	if now := (floor{ns.term, ns.listedFrom, ns.heldFrom, ns.floor.index}); now != ns.floor {
		ns.floor = now
		ns.floor.index = ns.Applied.Index
	}
	ns.far.timer.Review(ns.Applied.Index, ns.far.stored)
	if !ns.hasFarBase() {
		return false
	}
	ns.base = storage.EntryID{Term: ns.term, Index: min(ns.Applied.Index, ns.far.stored)}
	return true
}

func (ns *notes) hasFarBase() bool {
	return ns.far.term == ns.term && ns.floor.term == ns.term && ns.far.stored >= ns.floor.index
}

// lacksFarVoter reports whether answers wait for the far voters, and none is to be expected to store what they need.
func (ns *notes) lacksFarVoter() bool {
	return ns.hasFarSite() && ns.far.timer.Silent() && (!ns.hasFarBase() || ns.wanted.end.Index > ns.base.Index+uint64(len(ns.tail)))
}

func (l *leader) protection() Protection {
	switch {
	case !l.hasFarSite():
		return ""
	case l.lacksFar:
		return LacksFarVoter
	case !l.notes.hasFarBase():
		return CatchingUp
	}
	return Protected
}

// The fault may be the leader's own way to the other site. So one that hears no far voter asks whether its followers do.
// Far voters that have no leader greet them all.

func (l *leader) missesFarSite() bool {
	for slot, isFar := range l.farVoters {
		if isFar && (slot == l.me.Slot || l.hears(l.Roster.Seats[slot].Voter)) {
			return false
		}
	}
	return l.hasFarSite()
}

func (m *member) answerForFarSite(leader roster.Incarnation) {
	for slot, isFar := range m.farSlots() {
		if c := m.contacts[m.Roster.VoterOf(slot).RaftID()]; isFar && c != nil && !c.disconnected && m.clock.StillGreets(c.heardAt) {
			m.sendTo(leader, &message.Hello{HearsFarSite: true})
			return
		}
	}
}

func (l *leader) yieldIfCutFromFarSite(to roster.Incarnation) {
	l.farAppeals.Answered(to.Slot)
	if l.missesFarSite() && l.farAppeals.Convinces(to.Slot) {
		l.succession.YieldTo(to, "that voter hears the second site, and this one does not")
	}
}
