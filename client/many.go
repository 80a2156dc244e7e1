package client

import (
	"context"
	"errors"
	"slices"
	"sync"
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
		_ = s.client.losses.report(ctx, f.Err)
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
	s := sending{lanes: c.newLanes(ctx), turns: make(chan struct{}, max(c.atOnce(2*reservationsAtOnce)/2, 1))}
	results := make([]Written, len(writes))
	s.mayHaveLost = sync.OnceValue(c.mayHaveLost)
	for i, w := range writes {
		results[i].Key = w.key
		s.reserve(w, &results[i])
	}
	s.run()
	s.alone.Wait()
	for _, r := range results {
		_ = c.losses.report(ctx, r.Err)
	}
	return results
}

// A sending is a batch on its way. Each write waits for its own reservations only.
type sending struct {
	*lanes
	alone sync.WaitGroup
	turns chan struct{} // of the writes that go alone

	mayHaveLost         func() bool
	mapChecks, searches sync.Map // see once
}

// reserve makes those of a write's reservations that nothing stands in the way of, and then sends it.
func (s *sending) reserve(w *write, result *Written) {
	s.client.reserveInWrite(w)
	if w.err != nil || w.id != "" || !w.lacksTokens() {
		s.send(w, result)
		return
	}
	lacking := slices.DeleteFunc(slices.Clone(w.aliases), func(r *reservation) bool { return !r.lacksToken() })
	var mu sync.Mutex
	left := len(lacking)
	for _, r := range lacking {
		s.add(minor, r.call(), func(reply []byte, err error) {
			mu.Lock()
			defer mu.Unlock()
			r.token, err = textOf(reply, err)
			if err == nil && !r.isLookup {
				s.client.guesses.remember(r.alias, r.key)
			} else if !needsMoreSteps(err) {
				w.err = firstError(w.err, err)
			}
			left--
			if left == 0 {
				s.send(w, result)
			}
		})
	}
}

func (s *sending) send(w *write, result *Written) {
	switch {
	case w.err != nil:
		result.Err = w.err
	case w.lacksTokens() || w.id != "" && len(w.aliases) > 0:
		s.sendAlone(w, result)
	case slices.ContainsFunc(w.aliases, (*reservation).takesAlias) && s.mayHaveLost():
		s.workers.Go(func() { // since it may wait for the alias's group
			result.Err = s.lossOfAliases(w)
			if result.Err == nil {
				s.sendInLane(w, result)
			}
		})
	default:
		s.sendInLane(w, result)
	}
}

// lossOfAliases is like the client's, but asks each group once for the whole batch.
func (s *sending) lossOfAliases(w *write) error {
	err := s.once(&s.mapChecks, w.key, s.checkMap)
	for _, r := range w.aliases {
		if err == nil && r.takesAlias() {
			err = s.once(&s.searches, r.alias, func(ctx context.Context, alias string) error { return s.client.probeAll(ctx, alias, 0, nil) })
		}
	}
	return err
}

// once takes a step for all the names of one group. Many writes share its error, so it tries again for a while to find room.
func (s *sending) once(byGroup *sync.Map, name string, step func(ctx context.Context, name string) error) error {
	outcome, _ := byGroup.LoadOrStore(s.client.groupOf([]byte(name)), sync.OnceValue(func() error {
		ctx, cancel := context.WithTimeout(s.ctx, s.expires-clock())
		defer cancel()
		for wait := backoff(0); ; {
			err := step(ctx, name)
			if !errors.Is(err, ErrOverloaded) || wait == backoff(longestBackoff) || wait.sleep(ctx) != nil {
				return err
			}
		}
	}))
	return outcome.(func() error)()
}

// checkMap is like the client's, but first asks in the key's lane, which takes no more room than the batch has.
func (s *sending) checkMap(ctx context.Context, key string) (err error) {
	c, began, agrees, answered := s.client, clock(), false, make(chan struct{})
	if !c.mustCheckMap(began) {
		return nil
	}
	s.add(judging, askForAnchors(key), func(reply []byte, failure error) {
		err = failure
		agrees = c.compareAnchors(began, fieldsOf(reply, &err))
		close(answered)
	})
	<-answered
	if agrees || err != nil {
		return err
	}
	return c.checkMap(ctx, key, true)
}

func (s *sending) sendInLane(w *write, result *Written) {
	s.add(lasting, w.call(idOr(w.id)), func(reply []byte, err error) {
		result.Stamp = fieldsOf(reply, &err).stamp()
		result.Err = err
		if errors.Is(err, errRevoked) {
			dropTokens(w, err)
			s.sendAlone(w, result)
		}
	})
}

// sendAlone is for a write whose alias is contested, which takes further steps.
func (s *sending) sendAlone(w *write, result *Written) {
	s.alone.Go(func() {
		s.turns <- struct{}{}
		defer func() { <-s.turns }()
		ctx, cancel := context.WithTimeout(s.ctx, s.expires-clock())
		defer cancel()
		result.Err = s.client.withAliases(ctx, w.id, []*write{w}, func(id string) error {
			reply, err := s.client.perform(ctx, lasting, w.call(id))
			result.Stamp = fieldsOf(reply, &err).stamp()
			return err
		})
	})
}

// call returns a collected write as a call with an ID.
func (w *write) call(id string) *call {
	c := callFor([]byte(w.key))
	c.words, c.body = w.command.words, append(c.body, w.command.body...)
	w.addTokens(&c.command)
	c.add("ID", id)
	c.ownID = w.ownID(w.key, w.id)
	return c
}
