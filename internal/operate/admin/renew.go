package admin

import (
	"context"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/keyspace"
)

// A parcel keeps the order that froze it, and a target obeys only the operators' present keys.
// So once a key has been replaced, each parcel that it had signed must be signed again.

const trustAdvice = "If a key that has since been replaced ordered that move, and no thief did, run " +
	"`muster move --finish --trust-keys FILE`, with an earlier operators.pem. " +
	"`muster rotate operator` keeps one in " + fleet.ReplacedOperatorsPath

// renewOrders signs again the parcels that a group is sending under a key which is no longer listed. Its word is
// not enough for that: the record must have ordered them. It returns an error that names any other.
func (m *Mover) renewOrders(ctx context.Context, g *Group, ledger *keyspace.Ledger) (unproven error) {
	operators, errOperators := m.fleet.Operators()
	key, errKey := m.fleet.OperatorKey()
	if errOperators != nil || errKey != nil {
		return nil // and no order can be given either
	}
	for _, frozen := range frozenMoves([]*Group{g}) {
		switch parcel := &frozen.Move; {
		case parcel.Source != g.Number || parcel.Check() != nil || parcel.SignedBy(operators):
		case ledger.HasOrdered(parcel) || parcel.SignedBy(m.Trusted):
			_ = m.expectStage(ctx, g, ledger.Order(*parcel, key), keyspace.Dropped) // whoever needs that waits for it
		default:
			unproven = permanentError{fmt.Errorf("group %d has frozen %v, and shows no signature of a key in "+
				"credentials/operators.pem. %s", g.Number, parcel, trustAdvice)}
		}
	}
	return unproven
}

// RenewOrders is renewOrders for every group, by the folder's record. It does not wait for the moves.
func (m *Mover) RenewOrders(ctx context.Context) error {
	record, err := m.fleet.Moves()
	if err != nil {
		return err
	}
	return forEach(m.lookAtAll(ctx), func(g *Group) error { return m.renewOrders(ctx, g, &record.Ledger) })
}
