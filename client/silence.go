package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// A loss is found by a call to the group that has it. But once a session is lost, its alias is freed,
// and the alias's group alone can then say that no session carries it. So before a look-up says so,
// the client calls each group that has writes of its own and has not been heard lately. Writes move with their
// hash slots, so it first checks its map, and does not count what it heard from a group before that had its present anchor.
//
// If one does not answer, the alias's group says whether it is merely down: no group frees the alias of a
// session that a recovery has lost before it has been told of that recovery. See session/recoveries.go.

// silentAfter is less than it takes to recover a group and free its aliases.
const silentAfter = time.Second

// probePatience is how long after its start look-ups wait for such a call to a group that is not known to have been recovered.
const probePatience = 2 * time.Second

// hearing is a group's part in this.
type hearing struct {
	// at is when the group last answered a call, which it does only once earlier writes have been judged.
	at    atomic.Int64
	probe atomic.Pointer[probe] // nil unless one is under way
	// probedFor is the last anchor for which a probe has had all writes judged, or found none.
	probedFor atomic.Pointer[string]
}

type probe struct {
	group    *group
	suspects []suspect
	began    time.Duration
	done     chan struct{}
	err      error       // is set before done is closed
	stale    atomic.Bool // it has failed only because the map was out of date
}

// A suspect is a group that has had a write, and so may have lost it.
type suspect struct {
	group    int
	position string
}

// suspects has, for one write from each group that has given their positions, both that group and g.
// A hash slot that has moved may have lost its write on either side. g.mu must be held.
func (g *group) suspects() (all []suspect, hashSlot int) {
	var writers []string
	for _, other := range g.audit.hashSlots {
		w := g.client.writes[other].Load()
		if w == nil {
			continue
		}
		position := cmp.Or(w.later, w.position)
		writer, _, _ := strings.Cut(position, ":")
		if slices.Contains(writers, writer) {
			continue
		}
		if writers == nil {
			hashSlot = other
		}
		writers, all = append(writers, writer), append(all, suspect{g.number, position})
		if number, err := strconv.Atoi(writer); err == nil && number != g.number {
			all = append(all, suspect{number, position})
		}
	}
	return all, hashSlot
}

// hasUnjudgedMoves reports whether hash slots have come or gone since all the group's writes were last judged. The client
// cannot tell where those have been meanwhile, so any group may have lost them, even one that it has never known. g.mu must be held.
func (g *group) hasUnjudgedMoves() bool { return g.audit.completeFor != *g.anchor.Load() }

var errNotJudged = errors.New("it has been recovered, and may have lost the session")

// await returns nil once the group's writes have been judged, or an alias's group knows of no recovery that could have lost them.
func (p *probe) await(ctx context.Context, alias string, patience time.Duration) error {
	patience += p.began - clock()
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	select {
	case <-p.done:
		if p.err == nil {
			return nil
		}
	case <-time.After(patience):
	case <-ctx.Done():
	}
	recovered, err := p.hasRecovery(ctx, alias)
	if !recovered {
		return err
	}
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return p.group.givenUp(ctx, ErrUnavailable, errNotJudged)
	}
}

// hasRecovery asks an alias's group whether it has heard of a recovery of any suspect.
func (p *probe) hasRecovery(ctx context.Context, alias string) (bool, error) {
	for _, s := range p.suspects {
		reply, err := p.group.client.do(asSteps(ctx), harmless, "ALIAS.RECOVERED", alias, s.group, s.position)
		if err != nil || string(reply) != ":0\r\n" {
			return err == nil, err
		}
	}
	return false, nil
}

// lossAnywhere returns a loss that has yet to be reported, or why there may be one, or nil.
func (c *Client) lossAnywhere(ctx context.Context, alias string) error {
	return c.probeAll(ctx, alias, probePatience, c.checkMap(asSteps(ctx), alias, false))
}

// lossOfAliases is lossAnywhere for writes that are about to take aliases, which a loss may have freed.
// It waits for no other group, unless that is known to have been recovered.
func (c *Client) lossOfAliases(ctx context.Context, writes ...*write) error {
	if !slices.ContainsFunc(writes, c.mayHaveLostAliases) {
		return nil
	}
	asked := map[*group]bool{}
	for _, w := range writes {
		for _, r := range w.aliases {
			if g := c.groupOf([]byte(r.alias)); r.takesAlias() && !asked[g] {
				asked[g] = true
				if err := c.probeAll(ctx, r.alias, 0, c.checkMap(asSteps(ctx), w.key, true)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// mayHaveLost reports whether a search for losses would have anything to do. It never waits.
func (c *Client) mayHaveLost() bool {
	return c.mustCheckMap(clock()) || len(c.probeSilent()) > 0 || len(c.losses.unreported()) > 0
}

func (c *Client) mayHaveLostAliases(w *write) bool {
	return slices.ContainsFunc(w.aliases, (*reservation).takesAlias) && c.mayHaveLost()
}

func (r *reservation) takesAlias() bool { return !r.isLookup && r.token != inherit }

// probeSilent returns the probes of the groups whose writes have yet to be judged.
func (c *Client) probeSilent() (probes []*probe) {
	now := clock()
	for _, g := range *c.fleet.groups.Load() {
		if p := g.probeIfSilent(now); p != nil {
			probes = append(probes, p)
		}
	}
	return probes
}

// awaitProbes begins again with a new map if it has had to wait for a probe that a move has overtaken.
func (c *Client) awaitProbes(ctx context.Context, alias string, probeFor time.Duration) (doubt error) {
	began, wait := clock(), backoff(0)
	for probes := c.probeSilent(); len(probes) > 0 && doubt == nil && len(c.losses.unreported()) == 0; {
		p := probes[0]
		probes, doubt = probes[1:], p.await(ctx, alias, probeFor)
		if doubt != nil && p.stale.Load() && clock()-began < patience {
			doubt = c.reloadAfter(ctx, anchor{key: *p.group.anchor.Load()}, &wait)
			probes = c.probeSilent()
		}
	}
	return doubt
}

func (c *Client) probeAll(ctx context.Context, alias string, patience time.Duration, doubt error) error {
	if doubt == nil {
		doubt = c.awaitProbes(ctx, alias, patience)
	} else {
		c.probeSilent() // for a later call
	}
	for _, loss := range c.losses.unreported() {
		if isStep(ctx) || c.losses.claim(loss) {
			return loss
		}
	}
	if errors.Is(doubt, ErrLost) {
		return nil // another call has reported it
	}
	return doubt
}

// probeIfSilent returns the call that will have the group's writes judged, or nil if none is needed.
func (g *group) probeIfSilent(now time.Duration) *probe {
	c, h := g.client, &g.hearing
	if probed := h.probedFor.Load(); probed != nil && *probed == *g.anchor.Load() && now-time.Duration(h.at.Load()) < silentAfter {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if p := h.probe.Load(); p != nil {
		return p
	}
	anchor := g.anchor.Load()
	if suspects, hashSlot := g.suspects(); suspects != nil {
		if g.hasUnjudgedMoves() {
			suspects = append(suspects, suspect{keyspace.AnyGroup, suspects[0].position})
		}
		p := &probe{group: g, suspects: suspects, began: now, done: make(chan struct{})}
		h.probe.Store(p)
		// Any call would do. This one needs no round, and no right to any key.
		question := newCall([]any{"SESSION.POSITION", suspects[0].position, hashSlot})
		question.hashSlot, question.key, question.anchored, question.skipsFrozen = hashSlot, []byte(*anchor), true, true
		go func() {
			_, p.err = c.repeat(asSteps(c.ctx), harmless, question)
			if p.err == nil {
				h.probedFor.Store(anchor)
			} else if errors.Is(p.err, errStale) {
				p.err = g.givenUp(c.ctx, ErrUnavailable, errNotJudged)
				p.stale.Store(true)
			}
			h.probe.Store(nil)
			close(p.done)
		}()
		return p
	}
	h.at.Store(int64(now)) // it has nothing to lose
	h.probedFor.Store(anchor)
	return nil
}
