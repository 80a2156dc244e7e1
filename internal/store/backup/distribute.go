package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/muster/internal/store/session"
)

// A Loss is an alias that a restore has taken from a session.
type Loss struct{ Alias, Key string }

func (l Loss) String() string { return fmt.Sprintf("session %q lost alias %q", l.Key, l.Alias) }

// Distribute reads the backup again, and passes each group's share to send, in pieces that send may keep.
// Calls for one group do not overlap. Every piece is sound, but a share is whole only if Distribute returns no error.
func (s *Split) Distribute(ctx context.Context, send func(group int, piece []byte) error, advance func(sessions int)) ([]Loss, error) {
	d := &distributor{Split: s, send: send, outboxes: make([]outbox, len(s.Shares))}
	err := s.eachPart(ctx, func(ctx context.Context, i int) error {
		index := 0
		return s.readPart(ctx, &s.Parts[i], func(it *session.Item) error {
			if it.Kind == session.ReplyItem {
				return d.add(it)
			}
			if it.Kind != session.SessionItem {
				return nil
			}
			index++
			return d.addSession(*it, placeOf(i, index))
		}, advance)
	})
	for _, r := range s.keyspace.Ranges() {
		if out := &d.outboxes[r.Group]; err == nil && !out.ended {
			out.ended = true
			// Any group may now hold a session that a consumer was waiting for.
			for _, name := range s.Consumers[:min(len(s.Consumers), session.MaxConsumers)] {
				out.piece = (&session.Item{Kind: session.ConsumerItem, Key: []byte(name)}).Append(out.piece)
			}
			err = s.sendShared(out.piece, func(piece []byte) error { return send(r.Group, piece) })
		}
	}
	slices.SortFunc(d.losses, func(a, b Loss) int { return cmp.Or(cmp.Compare(a.Alias, b.Alias), cmp.Compare(a.Key, b.Key)) })
	return d.losses, err
}

type distributor struct {
	*Split
	send     func(group int, piece []byte) error
	outboxes []outbox // by group

	mu     sync.Mutex
	losses []Loss
}

// An outbox holds a group's next piece.
type outbox struct {
	sync.Mutex
	piece []byte
	ended bool
}

func (d *distributor) addSession(it session.Item, at place) error {
	it.Labels = d.withoutLostAliases(&it, at)
	if d.Amend != nil {
		d.Amend(&it)
	}
	for l := range it.Labels.All() {
		if l.Kind == session.Alias {
			if err := d.add(&session.Item{Kind: session.ReservationItem, Key: l.Name, Value: it.Key}); err != nil {
				return err
			}
		}
	}
	return d.add(&it)
}

func (d *distributor) withoutLostAliases(it *session.Item, at place) (kept session.Labels) {
	if len(d.keepers) == 0 {
		return it.Labels
	}
	for l := range it.Labels.All() {
		if keeper, contested := d.keepers[string(l.Name)]; l.Kind != session.Alias || !contested || keeper == at {
			kept = kept.Append(l)
			continue
		}
		d.mu.Lock()
		d.losses = append(d.losses, Loss{Alias: string(l.Name), Key: string(it.Key)})
		d.mu.Unlock()
	}
	return kept
}

func (d *distributor) add(it *session.Item) error {
	group := d.keyspace.Owner(it.HashSlot())
	out := &d.outboxes[group]
	out.Lock()
	defer out.Unlock()
	out.piece = it.Append(out.piece)
	if len(out.piece) < session.PieceBytes {
		return nil
	}
	full := out.piece
	out.piece = make([]byte, 0, session.PieceBytes+session.PieceBytes/16)
	return d.send(group, full)
}
