package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

// A Finding is what has been observed of a group or a witness.
type Finding struct {
	Group *admin.Group
	// Side is the history that the operator has chosen, if any.
	Side string
	// Survey is the evidence that the process at Coordinator has gathered. It is nil if none was asked for, or Err is set.
	Survey      *orders.Plan
	Coordinator string
	Err         error
	// Log is what the winning log holds, if [Finding.NeedsLog], and Arrivals is how its hash slots came.
	Log      *keyspace.Holding
	Arrivals []keyspace.Arrival
}

// A survey is repeated for a while if someone is missing who will probably answer soon. A plan
// that was made without them would write them off, and would be out of date before it was confirmed.
const (
	// witnessPatience is for a silent witness, which may only be electing a leader.
	witnessPatience = 3 * time.Second
	// voterPatience is for a voter that is known to run, whose disk may only have stalled.
	voterPatience = 10 * time.Second
)

// MayImprove reports whether to survey again, after trying for so long.
func (f *Finding) MayImprove(waited time.Duration) bool {
	if f.Err != nil {
		return admin.Busy(f.Err)
	}
	witnessIsSilent := f.Survey.Records != nil && len(f.Survey.Records.Silent) > 0
	return f.checkNotStalled() != nil || witnessIsSilent && waited < witnessPatience || len(f.Survey.Alive) > 0 && waited < voterPatience
}

// NeedsLog reports whether the winning log may have other hash slots than the group is to have.
func (f *Finding) NeedsLog() bool {
	return f.Err == nil && !f.Survey.Serving && f.Survey.Records != nil && !f.Survey.Records.Vouch()
}

// obstacle returns why the group cannot be recovered as it was found, or nil.
func (f *Finding) obstacle(op Operator) error {
	if f.Err != nil {
		return f.Err
	}
	_, err := f.Survey.Order(orders.Recover, time.Time{})
	if f.Survey.Serving {
		return fmt.Errorf("%w%s", err, f.whatIsLeft(op))
	}
	if err == nil || errors.Is(err, orders.ErrNameASide) {
		err = errors.Join(f.checkWitnesses(op), f.checkSide(op))
	}
	return cmp.Or(f.checkStandbys(op), f.checkNotStalled(), err)
}

// whatIsLeft returns the next step for a group that serves, in case an earlier recover was interrupted.
func (f *Finding) whatIsLeft(op Operator) string {
	if awaited := f.Group.AwaitedWitnesses(); awaited != "" {
		return ". But it waits for receipts from " + awaited + ". If none will come, run this again once it has waited for a minute"
	}
	if len(f.Group.Unrepaired()) == 0 {
		return ""
	}
	return fmt.Sprintf(". It refuses commands on aliases until they are repaired: run `%s`", op.Command("recover", "--group %d --aliases", f.Group.Number))
}

func (f *Finding) lacks(slot int) bool { return !f.Survey.Serving && !f.Survey.Slots[slot].Present }

// checkNotStalled returns an error if the survey lacks a slot only because its process is slow.
func (f *Finding) checkNotStalled() error {
	for slot, p := range f.Group.Slots {
		if f.lacks(slot) && p.Stalled {
			return fmt.Errorf("slot %d of %s is running, but is too busy with its disk to answer", slot, witness.GroupName(f.Group.Number))
		}
	}
	return nil
}

// checkStandbys returns an error if a witness's slot has only a process that stands by. A plan must not name that: the
// witness could then restart by itself, with an empty disk in place of one that may have the only copy of a write.
func (f *Finding) checkStandbys(op Operator) error {
	for _, p := range f.Group.Others {
		if own := f.Group.Slots[p.Slot]; f.Group.IsWitness() && p.Status.Standby && f.lacks(p.Slot) && !own.Runs() {
			return fmt.Errorf("slot %d of %s has only an empty process that stands by, and its voter's disk may have "+
				"writes that no other has. Start the voter at %s. If its host is dead for good, run `%s`",
				p.Slot, witness.GroupName(f.Group.Number), own.Addr, op.Command("host remove", "%s --gone", fleet.HostOf(own.Addr)))
		}
	}
	return nil
}

// checkWitnesses returns an error if a recovery would leave the group with no record.
func (f *Finding) checkWitnesses(op Operator) error {
	terms := f.Survey.Records
	if terms == nil || len(terms.Take) > 0 ||
		slices.ContainsFunc(op.WitnessesOf(f.Group.Number), func(w int) bool { return !slices.Contains(terms.Silent, w) }) {
		return nil
	}
	return fmt.Errorf("group %d cannot serve without a witness, and witnesses %v do not answer it. "+
		"Start them, or recover them first: see `%s`", f.Group.Number, terms.Silent, op.Command("status", ""))
}

// checkSide returns an error if a side must be named, or the survey does not go on from the one that was.
func (f *Finding) checkSide(op Operator) error {
	name, which := witness.GroupName(f.Group.Number), witness.GroupFlag(f.Group.Number)
	if len(f.Survey.Sides) > 0 {
		text := ""
		for _, side := range f.Survey.Sides {
			text += fmt.Sprintf("\n  slots %v, to entry %d of term %d:  %s",
				side.Slots, side.Last.Index, side.Last.Term, op.Command("recover", "%s --side %s", which, side.Name))
			if len(side.Addrs) > 0 {
				text += fmt.Sprintf("\n    held at %v", side.Addrs)
			}
		}
		return fmt.Errorf("%s has no plan yet: %w. Name the one to keep, and the others' writes will be set aside:%s", name, orders.ErrNameASide, text)
	}
	if f.Side != "" && f.Survey.Side != f.Side {
		return fmt.Errorf("no process that %s would seat has the history %q: run `%s` to see what they have",
			name, f.Side, op.Command("recover", "%s", which))
	}
	return nil
}

// logs returns the hash slots of the logs that have been read, by group.
func (e Evidence) logs() map[int]*witness.Holdings {
	logs := map[int]*witness.Holdings{}
	for _, f := range slices.Concat(e.Found, e.Others) {
		if f.hasEntries() {
			logs[f.Group.Number] = witness.HoldingsOf(f.Log.Ownership(e.Census.FirstGroups))
		}
	}
	return logs
}

// last returns where the winning log ends.
func (f *Finding) last() storage.EntryID { return f.Survey.Slots[f.Survey.Winner].Last }

// hasEntries reports whether the winning log has been read, and is not that of empty disks.
func (f *Finding) hasEntries() bool { return f.Log != nil && f.last().Index > 0 }

// IsHalfRestored reports whether the winning log has been read, and is from the middle of a restore. It is no copy, and can take none.
func (f *Finding) IsHalfRestored() bool { return f.Log != nil && f.Log.Restoring }

// hasRead reports whether a group's winning log has been read.
func (e Evidence) hasRead(group int) bool {
	f := e.findingOf(group)
	return f != nil && f.Log != nil
}

// findingOf returns nil unless a group has been examined.
func (e Evidence) findingOf(group int) *Finding {
	for _, f := range slices.Concat(e.Found, e.Others) {
		if f.Group.Number == group {
			return &f
		}
	}
	return nil
}

// isSound reports whether there is a finding, and its group has just what its records show.
func (f *Finding) isSound() bool { return f != nil && f.Err == nil && f.Survey.Records.Vouch() }
