package client

import (
	"context"
	"errors"
	"maps"
	"slices"
)

// A Found is the result of reading one of many sessions.
type Found[T any] struct {
	Session[T]
	// Err is as for [Store.Get].
	Err error
}

// GetMany reads sessions side by side, and returns a result for each key, in their order. Each read is
// linearizable by itself: together they are no snapshot. It starts one goroutine for each group.
func (s *Store[T]) GetMany(ctx context.Context, keys ...string) []Found[T] {
	found := s.getMany(ctx, keys)
	for _, f := range found {
		_ = s.client.losses.report(f.Err)
	}
	return found
}

// getMany is GetMany as a step: see asSteps.
func (s *Store[T]) getMany(ctx context.Context, keys []string) []Found[T] {
	calls := make([]*call, len(keys))
	for i, key := range keys {
		calls[i] = newCall([]any{"SESSION.DESCRIBE", key})
	}
	found := make([]Found[T], len(keys))
	for i, e := range s.client.performAll(ctx, harmless, calls) {
		found[i].Session, found[i].Err = s.described(e.reply, e.err)
	}
	return found
}

// A Batch is many writes that are sent together. Unlike those of a [Transaction] they are independent: they may
// be to any keys, take effect in any order, and each is made exactly once or fails by itself.
//
// Its methods are like those of [Store], but only collect the writes until [Batch.Send].
// It is not safe for concurrent use.
type Batch[T any] struct{ collector[T] }

// Batch returns an empty batch.
func (s *Store[T]) Batch() *Batch[T] { return &Batch[T]{collector[T]{store: s}} }

// A Written is the result of one write of a [Batch].
type Written struct {
	Key string
	Stamp
	// Err is as for the method of [Store].
	Err error
}

// Send makes the writes, and returns their results in the order in which they were added. It leaves the batch empty.
func (b *Batch[T]) Send(ctx context.Context) []Written {
	c, writes := b.store.client, b.writes
	b.writes = nil
	c.reserveAhead(ctx, writes)

	// A write whose alias is contested takes further steps, and takes them alone.
	results := make([]Written, len(writes))
	var calls []*call
	var together, alone []int
	for i, w := range writes {
		results[i] = Written{Key: w.key, Err: w.err}
		switch {
		case w.err != nil:
		case w.lacksTokens() || w.id != "" && len(w.aliases) > 0:
			alone = append(alone, i)
		default:
			calls, together = append(calls, w.call(idOr(w.id))), append(together, i)
		}
	}
	for n, e := range c.performAll(ctx, lasting, calls) {
		i := together[n]
		results[i].Stamp = fieldsOf(e.reply, &e.err).stamp()
		results[i].Err = e.err
		if errors.Is(e.err, errRevoked) {
			c.dropTokens(writes[i], e.err)
			alone = append(alone, i)
		}
	}
	_ = each(alone, c.atOnce(reservationsAtOnce), func(i int) error {
		w, r := writes[i], &results[i]
		r.Err = c.withAliases(asSteps(ctx), w.id, []*write{w}, func(id string) error {
			reply, err := c.perform(asSteps(ctx), lasting, w.call(id))
			r.Stamp = fieldsOf(reply, &err).stamp()
			return err
		})
		return nil
	})
	for _, r := range results {
		_ = c.losses.report(r.Err)
	}
	return results
}

// call returns a collected write as a call with an ID.
func (w *write) call(id string) *call {
	c := callFor([]byte(w.key))
	c.words, c.body = w.command.words, append(c.body, w.command.body...)
	w.addTokens(&c.command)
	c.add("ID", id)
	c.ownID = ownIDOf(w.key, w.id)
	return c
}

// reserveAhead makes the reservations that nothing stands in the way of. Any other failure is that of the write.
func (c *Client) reserveAhead(ctx context.Context, writes []*write) {
	var calls []*call
	var wanted []*reservation
	var forWrite []*write
	for _, w := range writes {
		c.reserveInWrite(w)
		for _, r := range w.aliases {
			if r.lacksToken() && w.err == nil && w.id == "" {
				calls = append(calls, newCall(r.command()))
				wanted, forWrite = append(wanted, r), append(forWrite, w)
			}
		}
	}
	for i, e := range c.performAll(ctx, minor, calls) {
		r, w := wanted[i], forWrite[i]
		switch token, err := textOf(e.reply, e.err); {
		case err == nil:
			r.token = token
			if !r.isLookup {
				c.guesses.remember(r.alias, r.key)
			}
		case !errors.Is(err, ErrExists):
			w.err = firstError(w.err, err)
		}
	}
}

// performAll is perform for many calls, which are steps (see asSteps). It recycles them. Each group's
// share has one goroutine, so a group that is down holds up no other, and leaves in one write if there is room.
func (c *Client) performAll(ctx context.Context, effect effect, calls []*call) []course {
	courses := make([]course, len(calls))
	byGroup := map[*group][]*course{}
	for i, call := range calls {
		g := c.fleet.owners[call.hashSlot].Load()
		courses[i].call = call
		byGroup[g] = append(byGroup[g], &courses[i])
	}
	shares, room := slices.Collect(maps.Values(byGroup)), c.atOnce(len(calls))
	_ = each(shares, max(len(shares), 1), func(share []*course) error {
		for wave := range slices.Chunk(share, max(len(share)*room/len(calls), 1)) {
			c.repeatAll(ctx, effect, wave)
		}
		return nil
	})
	for _, call := range calls {
		call.recycle()
	}
	return courses
}

// repeatAll is repeat for many calls. It makes an attempt at all that are unsettled, and then another.
func (c *Client) repeatAll(ctx context.Context, effect effect, all []*course) {
	var open []*course
	for _, r := range all {
		r.tell = c.callHook(ctx, r.call)
		admitted := c.begin(ctx, r, effect)
		if admitted {
			open = append(open, r)
		} else {
			r.err = ErrOverloaded
			r.tell(r.err)
		}
	}
	for ctx = asSteps(ctx); len(open) > 0; {
		for _, r := range open {
			c.followOwner(r)
		}
		c.enqueueAll(ctx, open)
		var again []*course
		mayPause := true // one pause does for all
		for _, r := range open {
			reply, sent, err := []byte(nil), false, r.err
			if err == nil {
				reply, sent, err = r.group.await(ctx, r.call)
			}
			if err == errUnjudged {
				err = r.group.judgeEarlierWrites(ctx, r.call)
				if err == nil {
					again = append(again, r)
					continue
				}
			}
			r.call.attempts++
			settled := c.settle(ctx, r, reply, sent, err, mayPause)
			if settled {
				c.admission.release(&r.group.share)
				r.tell(r.err)
			} else {
				again, mayPause = append(again, r), false
			}
		}
		open = again
	}
}

// enqueueAll queues the calls, or sets their errors. No group can send one of a run before it has the rest.
func (c *Client) enqueueAll(ctx context.Context, all []*course) {
	slices.SortStableFunc(all, func(a, b *course) int { return a.group.number - b.group.number })
	for len(all) > 0 {
		g := all[0].group
		g.mu.Lock()
		for ; len(all) > 0 && all[0].group == g; all = all[1:] {
			all[0].err = g.enqueue(ctx, all[0].call)
		}
		g.mu.Unlock()
		c.poller.WakeInTurn(g.wake)
	}
}
