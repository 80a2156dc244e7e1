package moves

import (
	"context"
	"fmt"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// DeliverEvents ends a command's moves. A group's expiry events are read by an anchor, which it has only while it owns a hash slot.
// So a move of its last ones waits for the consumers. A recover cannot wait, and may leave it with events and no hash slot.
// Each such group is lent one, and giving that back waits like any other move.
func (m *Mover) DeliverEvents(ctx context.Context) error {
	r, err := m.RebuildWhole(ctx)
	if err != nil {
		return err
	}
	for _, group := range WithUnreadableEvents(r) {
		lent, lender := quietestHashSlot(r)
		m.Say("group %d has %s to deliver, so it is lent hash slot %d", group, admin.Count(r.Holdings[group].Events, "expiry event"), lent.First)
		for _, target := range []int{group, lender} {
			p, err := NewPlan(ctx, m.Client, func(now keyspace.Map) []keyspace.Transfer { return now.Gather(target, []keyspace.Range{lent}) })
			if err == nil {
				err = m.Finish(ctx, p)
			}
			if err == nil {
				err = m.Transfer(ctx, p)
			}
			if err != nil {
				return fmt.Errorf("delivering the expiry events of group %d: %w", group, err)
			}
		}
	}
	return nil
}

// WithUnreadableEvents returns the groups that have expiry events, and no hash slot.
func WithUnreadableEvents(r *admin.Ownership) (groups []int) {
	for _, g := range r.Groups {
		if h := r.Holdings[g.Number]; h != nil && h.Events > 0 && len(r.Finished.RangesOf(g.Number)) == 0 {
			groups = append(groups, g.Number)
		}
	}
	return groups
}

// quietestHashSlot returns a hash slot with the fewest sessions, and its owner.
func quietestHashSlot(r *admin.Ownership) (quietest keyspace.Range, owner int) {
	fewest := -1
	for hashSlot := range keyspace.HashSlots {
		h := r.Holdings[r.Finished.Owner(hashSlot)]
		if h != nil && (fewest < 0 || h.Sessions[hashSlot] < fewest) {
			fewest, quietest = h.Sessions[hashSlot], keyspace.Range{First: hashSlot, Last: hashSlot}
		}
	}
	return quietest, r.Finished.Owner(quietest.First)
}
