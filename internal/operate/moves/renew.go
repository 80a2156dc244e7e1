package moves

import (
	"context"
	"fmt"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

// A parcel keeps the order that froze it, and a target obeys only the operators' present keys.
// So once a key has been replaced, each parcel that it had signed must be signed again.

// renewOrders signs again the parcels that a group is sending under a key which is no longer listed. Its word is
// not enough for that: the record must have ordered them. It returns an error that names any other.
func (m *Mover) renewOrders(ctx context.Context, g *admin.Group, ledger *keyspace.Ledger) (unproven error) {
	operators, errOperators := m.Config.Operators()
	key, errKey := m.Config.OperatorKey()
	if errOperators != nil || errKey != nil {
		return nil // and no order can be given either
	}
	for _, frozen := range FrozenMoves([]*admin.Group{g}) {
		switch parcel := &frozen.Move; {
		case parcel.Source != g.Number || parcel.Check() != nil || parcel.SignedBy(operators):
		case ledger.HasOrdered(parcel) || parcel.SignedBy(m.Trusted):
			_ = m.expectStage(ctx, g, ledger.Order(*parcel, key), keyspace.Dropped) // whoever needs that waits for it
		default:
			unproven = admin.Permanent(fmt.Errorf("group %d has frozen %v, and shows no signature of a key in "+
				"credentials/operators.pem. %s", g.Number, parcel, admin.TrustAdvice))
		}
	}
	return unproven
}

// RenewOrders is renewOrders for every group, by the folder's record. It does not wait for the moves.
func (m *Mover) RenewOrders(ctx context.Context) error {
	record, err := m.Config.Moves()
	if err != nil {
		return err
	}
	return admin.ForEach(m.LookAtAll(ctx), func(g *admin.Group) error { return m.renewOrders(ctx, g, &record.Ledger) })
}

const Ordered, Held keyspace.Stage = "ordered", "held"

// FrozenMoves returns the moves for which the groups' leaders still have a parcel.
func FrozenMoves(groups []*admin.Group) (moves []voter.MoveStatus) {
	for _, g := range groups {
		if g.Leader() == nil {
			continue
		}
		for _, s := range g.Leader().Status.Moves {
			if s.Stage != keyspace.Frozen {
				continue
			}
			if s.Held {
				s.Stage = Held
			}
			moves = append(moves, s)
		}
	}
	return moves
}
