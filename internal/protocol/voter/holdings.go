package voter

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"example.com/muster/internal/store/witness"
)

// A group's records are the authority on which hash slots it has. A step of a move is settled once every listed record
// has it at or below its base. No founding takes back a settled step, so only then may another group act on it.

// HasSettled reports whether this voter leads, and knows that every step of a move which it has applied is settled.
// A group that has yet to be enrolled has nothing to wait for.
func (v *Voter) HasSettled() bool {
	m := v.member()
	return m != nil && m.leader != nil && m.notes.haveSettledHoldings()
}

// CheckRecords returns an error unless a freeze could be settled at once. Until then nobody would serve its hash slots.
// It passes on a voter that does not lead, since that refuses the order anyway.
func (v *Voter) CheckRecords() error {
	l := v.leader()
	if l == nil {
		return nil
	} else if !l.notes.needed() {
		return errors.New("the group has no witnesses yet: run `muster migrate`")
	}
	for _, c := range l.notes.cursors {
		if c.refusal != "" || c.timer.Silent() {
			return fmt.Errorf("witness %d gives no receipts, and the group has yet to drop it", c.Witness)
		}
	}
	return nil
}

// AllRecords calls done with a witness's [witness.Table.All], as a quorum confirms it after this call.
func (v *Voter) AllRecords(now time.Duration, done func(map[int]*witness.Reply, error)) {
	var all map[int]*witness.Reply
	v.confirm(now, func() {
		if table := v.Sessions().Records(); table != nil {
			all = table.All()
		}
	}, func(err error) {
		if err != nil || all == nil {
			done(nil, cmp.Or(err, errors.New("this group keeps no records")))
			return
		}
		done(all, nil)
	})
}
