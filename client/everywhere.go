package client

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// everywhere calls do with anchors, so many at a time, until it has been called with all those of one
// map and none was stale. They then cover every hash slot, whatever moved meanwhile; but do may
// see a hash slot more than once. It returns the first other error, after trying the rest.
// The calls that do makes are steps: see asSteps.
func (c *Client) everywhere(ctx context.Context, atOnce int, do func(ctx context.Context, a anchor) error) error {
	ctx, wait := asSteps(ctx), backoff(0)
	t := tour{
		atOnce:  c.atOnce(atOnce),
		anchors: func() []anchor { return *c.fleet.anchors.Load() },
		visit: func(a anchor) error {
			err := do(ctx, a)
			if tell, wanted := ctx.Value(afterEachGroupKey{}).(func([]int)); wanted && err == nil {
				tell(c.knownGroup(a.group).hashSlotsOf(a))
			}
			return err
		},
		isLate: func(a anchor) bool {
			g := c.knownGroup(a.group)
			return g != nil && g.share.stalled.Load()
		},
		reload: func(stale anchor) error { return c.reloadAfter(ctx, stale, &wait) },
	}
	return t.run()
}

type afterEachGroupKey struct{}

// AfterEachGroup returns a context for one fence or subscription, or the lifting of one, which then tells of
// the hash slots in which it has succeeded. Several calls of tell may run at once, and must not change the slice.
func (r Raw) AfterEachGroup(ctx context.Context, tell func(hashSlots []int)) context.Context {
	return context.WithValue(ctx, afterEachGroupKey{}, tell)
}

// hashSlotsOf returns none if the anchor has been replaced. Its successor is then visited too.
func (g *group) hashSlotsOf(a anchor) []int {
	g.mu.Lock()
	defer g.mu.Unlock()
	if *g.anchor.Load() != a.key {
		return nil
	}
	return g.audit.hashSlots
}

// inAllGroups is everywhere for a method that returns its error. A loss that is known already
// ends it at once, so that repeating it after each of many losses costs the fleet nothing.
func (c *Client) inAllGroups(ctx context.Context, atOnce int, do func(ctx context.Context, a anchor) error) error {
	if known := c.losses.unreported(); len(known) > 0 && (isStep(ctx) || c.losses.claim(known[0])) {
		return known[0]
	}
	return c.losses.report(ctx, c.everywhere(ctx, atOnce, do))
}

// A tour is the work of everywhere. It reloads the map beside its visits, so a group that is down holds up no other's new anchor.
type tour struct {
	atOnce  int
	anchors func() []anchor
	visit   func(anchor) error
	reload  func(stale anchor) error
	isLate  func(anchor) bool // if set; a visit to such a group takes no room

	current    []anchor // of the map in use
	todo       []anchor
	visiting   map[int]anchor // by group
	done       map[anchor]bool
	staleSince map[anchor]time.Duration
	// stale has those that await the next reload, and says of each whether it has been stale for too long.
	stale     map[anchor]bool
	reloading bool
	outOfTime bool
	failure   error
	// ended takes what is to be done about the end of a visit or a reload.
	ended chan func()
}

func (t *tour) run() error {
	t.visiting, t.done, t.stale, t.staleSince = map[int]anchor{}, map[anchor]bool{}, map[anchor]bool{}, map[anchor]time.Duration{}
	t.ended = make(chan func(), 2) // for a reload, and a visit on this goroutine
	t.plan()
	for {
		if len(t.stale) > 0 && !t.reloading && !t.outOfTime {
			t.beginReload()
		}
		t.todo = slices.DeleteFunc(t.todo, t.beginVisit)
		if len(t.visiting) == 0 && !t.reloading {
			return t.failure
		}
		var recheck <-chan time.Time
		if len(t.todo) > 0 && t.isLate != nil {
			recheck = time.After(longestBackoff)
		}
		select {
		case then := <-t.ended:
			then()
		case <-recheck:
		}
	}
}

// plan takes the client's latest map. Anchors that have been stale go last, so that they cannot crowd out the rest.
func (t *tour) plan() {
	var again []anchor
	t.current, t.todo = t.anchors(), nil
	maps.DeleteFunc(t.stale, func(a anchor, _ bool) bool { return !slices.Contains(t.current, a) })
	for _, a := range t.current {
		_, isStale := t.stale[a]
		switch _, wasStale := t.staleSince[a]; {
		case isStale || t.done[a] || t.visiting[a.group] == a:
		case wasStale:
			again = append(again, a)
		default:
			t.todo = append(t.todo, a)
		}
	}
	t.todo = append(t.todo, again...)
}

func (t *tour) hasRoom() bool {
	taken := 0
	for _, a := range t.visiting {
		if t.atOnce == 1 || t.isLate == nil || !t.isLate(a) {
			taken++
		}
	}
	return taken < t.atOnce
}

// beginVisit reports whether there was room for it.
func (t *tour) beginVisit(a anchor) bool {
	if _, busy := t.visiting[a.group]; busy || !t.hasRoom() {
		return false
	}
	t.visiting[a.group] = a
	visit := func() {
		err := t.visit(a)
		t.ended <- func() { t.endVisit(a, err) }
	}
	if t.atOnce == 1 { // on the caller's goroutine, as an iterator's yield must be
		visit()
	} else {
		go visit()
	}
	return true
}

func (t *tour) endVisit(a anchor, err error) {
	delete(t.visiting, a.group)
	if !errors.Is(err, errStale) {
		t.done[a], t.failure = true, firstError(t.failure, err)
		clear(t.staleSince) // the time may have been the caller's own
		return
	}
	if _, known := t.staleSince[a]; !known {
		t.staleSince[a] = clock()
	}
	if slices.Contains(t.current, a) {
		t.stale[a] = clock()-t.staleSince[a] > patience
	}
}

// beginReload gives up the anchors that have been stale for too long only if the new map still has them.
func (t *tour) beginReload() {
	stale := t.stale
	t.stale, t.reloading = map[anchor]bool{}, true
	go func() {
		err := t.reload(slices.Collect(maps.Keys(stale))[rand.N(len(stale))])
		t.ended <- func() {
			t.reloading, t.outOfTime, t.failure = false, err != nil, firstError(err, t.failure)
			for a, tooLong := range stale {
				if tooLong && !t.done[a] && slices.Contains(t.anchors(), a) {
					t.outOfTime, t.failure = true, firstError(errStuck, t.failure)
				}
			}
			if !t.outOfTime {
				t.plan()
			}
		}
	}()
}
