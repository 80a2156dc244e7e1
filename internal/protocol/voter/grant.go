package voter

import (
	"cmp"

	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// This file says which hash slots a record is told of, and with which an era begins.

func (e *env) firstGroups() int { return cmp.Or(e.cfg.FirstGroups, 1) }

// holdingsOf returns a replica's hash slots as a record has them.
func (e *env) holdingsOf(state *replica.Replica) *witness.Holdings {
	return state.Holdings(e.cfg.Group, e.firstGroups())
}

// firstHoldings returns those of the records that a founder creates.
func (t *takeover) firstHoldings() *witness.Holdings {
	if t.order != nil && t.order.Grant != nil {
		return &t.order.Grant.Holdings
	}
	return witness.HoldingsOf(keyspace.FirstOwnership(t.firstGroups(), t.cfg.Group))
}

// adoptHoldings ends a founding. It reports whether that gave up sessions which the log holds.
func (t *takeover) adoptHoldings(state *replica.Replica, salvaged [][]byte) (gaveUp bool) {
	grant := t.order.Grants(t.Set, t.Log)
	if grant == nil {
		return false
	}
	want := grant.Ownership(t.cfg.Fleet, t.firstGroups(), t.cfg.Group)
	if t.Set.Fits(t.Log) && !t.order.Restores() && !grant.Overrules { // the surviving record's tail may have steps that the operator could not read
		state.Sessions.FinishPacking()
		own := state.Sessions.OwnershipIn(t.firstGroups(), t.cfg.Group)
		want = own.CaughtUpWith(want)
		if want == own {
			return false
		}
	}
	sendsAgain := grant.InPlaceOf != nil && len(want.Frozen) > 0 // to a target that may confirm the parcel unread
	gaveUp = state.Sessions.Adopt(want, grant.Carried, salvaged)
	state.RecordLevel()
	return gaveUp || sendsAgain
}
