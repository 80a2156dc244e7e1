package voter

import (
	"slices"

	"example.com/muster/internal/protocol/datadir"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// This file has a witness's part in the rule that the second of two zones decides nothing alone (evidence/firstzone.go).

// An ownersSighting is an index by which a group's records had their present owners.
type ownersSighting struct {
	owners []witness.Founding
	index  uint64
}

// countFirstZone completes the reply to a Read. It counts the voters in the first zone that answer, and that have
// stored each Take which the reply shows. So an operator who later gives the second zone up finds those in their logs.
func (l *leader) countFirstZone(group int, reply *witness.Reply) {
	if l.cfg.Places.InFirstZone == nil {
		if l.mayLackFirstZone() {
			reply.SetFirstZone(0)
		}
		return
	}
	seen := l.sightOwners(group, reply.Records)
	var voters uint64
	for _, i := range l.healthyVoters(seen) {
		if l.cfg.Places.SpeaksForFirstZone(l.Roster.Seats[i.Slot].Voter) {
			voters++
		}
	}
	reply.SetFirstZone(voters)
}

// mayLackFirstZone reports whether some follower's file names one, and no quorum that answers is without. See waiver.go.
func (l *leader) mayLackFirstZone() bool {
	without := 0
	for slot, seat := range l.Roster.Seats.All() {
		if slot == l.me.Slot || l.namesNoZone[slot] && l.hears(seat.Voter) {
			without++
		}
	}
	return slices.Contains(l.namesFirstZone[:], true) && !l.Roster.Shape().Commits(without)
}

// admitsUnvouched reports whether a contest's claimant is to be marked so.
func (l *leader) admitsUnvouched(c *contest, seat *roster.Seat) bool {
	isUnvouched := l.cfg.Places.IsUnvouched
	if l.cfg.Places.InFirstZone == nil && l.mayLackFirstZone() {
		isUnvouched = roster.MayBeUnvouched
	}
	return witness.Is(l.cfg.Group) && c.basis != roster.Replacement && isUnvouched(c.claimant.Process, seat, c.basis == roster.Restart)
}

// mayVouch reports whether some voter is unvouched, and a group has had a receipt since the last was seated.
func (l *leader) mayVouch() bool {
	return slices.ContainsFunc(l.Roster.Seats.All(), func(s roster.Seat) bool { return s.Voter.Unvouched }) &&
		l.progress.lastReceipt >= l.Roster.LastChange().Index
}

// sightOwners returns an index by which the records had these owners. It stays the same while they do, so a slow disk can reach it.
func (l *leader) sightOwners(group int, records []witness.Record) uint64 {
	now := ownersSighting{index: l.Applied.Index}
	for _, r := range records {
		now.owners = append(now.owners, r.Owner)
	}
	if before, seen := l.owners[group]; seen && slices.Equal(before.owners, now.owners) {
		return before.index
	}
	l.owners[group] = now
	return now.index
}

// loggedOwners returns the latest era that owns a record of each data group, at the end of a witness's log. It is nil in a data group.
func (v *Voter) loggedOwners(found *datadir.Contents) ([]uint64, error) {
	if !witness.Is(v.cfg.Group) || found.Log == nil || found.Damage != "" {
		return nil, nil
	}
	state, err := v.dir.LoadCopy(found)
	if err != nil {
		return nil, err
	}
	return state.WholeLog().Records().Owners(), nil
}

// hasGivenUp reports whether the claimant's log has left an era behind with its zone. It obeys no leader of that era, unless an operator names it.
func (c *claimant) hasGivenUp(era uint64) bool {
	return c.order == nil && c.scanned.Roster != nil && era < c.scanned.Roster.GivenUp.Before
}

// rejectGivenUp shows a member of such an era the roster that has ended it, as the gate would if this process were seated.
// That member then gives way, or latches if both zones have gone on.
func (c *claimant) rejectGivenUp(member roster.Process) {
	c.tell(member, &message.RosterReply{Roster: withoutPast(*c.scanned.Roster), Proof: roster.Prove(c.dir.Pass, c.self.Boot)})
}
