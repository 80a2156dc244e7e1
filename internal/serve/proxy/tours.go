package proxy

import (
	"context"
	"slices"
	"sync"

	"example.com/muster/internal/store/keyspace"
)

// A fence or a subscription goes to every group, and one that is down keeps it from ending. So a second rule qualifies departures.go:
//
//	Such a write holds up no command in the hash slots where it has ended. Nor does a repeat that waits behind it.
//
// It may be applied there again, by that repeat or after a move, which changes nothing. That is not true of
// SESSION.TAKEOVER, which would take the sessions that its owner has made since, and so it reports no progress.

// A tour is the progress of a write that goes everywhere.
type tour struct {
	print fingerprint
	mu    sync.Mutex
	ended hashSlotSet
}

// beginTour is called before such a write waits for anything.
func (c *conn) beginTour(cmd *command, args [][]byte) (end func()) {
	c.departure.tour.Store(&tour{print: cmd.printOf(append([][]byte{[]byte(c.prefix())}, args...))})
	return func() { c.departure.tour.Store(nil) }
}

// reportingProgress returns the context for a write whose repeat changes nothing.
func (c *conn) reportingProgress(ctx context.Context) context.Context {
	return c.server.cfg.Client.Raw().AfterEachGroup(ctx, c.departure.tour.Load().endIn)
}

func (t *tour) endIn(hashSlots []int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended.add(hashSlots)
}

func (t *tour) hasEndedIn(hashSlots []int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !slices.ContainsFunc(hashSlots, func(hashSlot int) bool { return hashSlot >= keyspace.HashSlots || !t.ended.has(hashSlot) })
}

// hasToured reports whether all of a departed connection's writes that go everywhere have ended in some hash slots. Its survey must be made.
func (q *departures) hasToured(c *conn, hashSlots []int) bool {
	own := c.departure.tour.Load()
	return own != nil && c.departure.survey.tours == 1 && slices.ContainsFunc(q.present(), func(other *conn) bool {
		t := other.departure.tour.Load()
		return t != nil && t.print == own.print && t.hasEndedIn(hashSlots)
	})
}
