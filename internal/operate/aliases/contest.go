package aliases

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
)

// Of two sessions that carry one alias, at least one had given it up, and has come back. A repair takes the alias only
// from a session of which the fleet shows that, and otherwise leaves the choice to the operator.
//
// A command's plan and flags say which aliases to look at, and never who loses. So two repairs cannot choose
// opposite losers: that would take a doubt that ends, and no group is reopened while it has a contest.

// A Contest is an alias that two sessions carry.
type Contest struct {
	Alias string
	// Holder is the key of the session that has the reservation.
	Holder, Other string
	// Incident is that of the [Doubts], so that a choice does not also settle a later pair with the same names.
	Incident string
}

// Doubts say what the fleet's unrepaired recoveries may have done. Calls may be concurrent.
type Doubts interface {
	MayHaveComeBack(key string) bool
	MayHaveLostReservation(alias string) bool
	// HasMoved reports whether the hash slot of a key or an alias has ever changed groups.
	HasMoved(name string) bool
	// Incident changes whenever a session may have come back.
	Incident() string
}

// Loser returns the session that had given the alias up, if just one of the two can have.
// A session that never gave it up keeps its reservation, unless the alias's own group loses that.
// A hash slot that has moved may have gone back in a group whose record of that is gone. That is no evidence
// against a session, but it is enough to leave the choice to the operator.
func (c Contest) Loser(d Doubts) (key string, known bool) {
	other := d.MayHaveComeBack(c.Other)
	holder := d.MayHaveComeBack(c.Holder) && d.MayHaveLostReservation(c.Alias)
	if holder {
		return c.Holder, !other && !d.HasMoved(c.Other)
	}
	holderUnseen := (d.MayHaveComeBack(c.Holder) || d.HasMoved(c.Holder)) && (d.MayHaveLostReservation(c.Alias) || d.HasMoved(c.Alias))
	return c.Other, other && !holderUnseen
}

func (c Contest) rivalOf(key string) string {
	if key == c.Holder {
		return c.Other
	}
	return c.Holder
}

// Code names the choice to take the alias from one of the two. Keys and aliases may be any bytes, and so do not fit in a flag.
func (c Contest) Code(loser string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q%q%q%q", c.Alias, loser, c.rivalOf(loser), c.Incident))
	return fmt.Sprintf("%x", sum[:6])
}

// chosenLoser returns the session that the operator has named, if that is just one of the two.
func (c Contest) chosenLoser(codes []string) (key string, chosen bool) {
	other := slices.Contains(codes, c.Code(c.Other))
	if slices.Contains(codes, c.Code(c.Holder)) {
		return c.Holder, !other
	}
	return c.Other, other
}

// settleContests returns those that nothing decides. It goes round until they are all that is left, since a third session may carry an alias too.
func (r *Repair) settleContests(parent context.Context) (undecided []Contest, _ error) {
	var incident string
	for len(r.contests) > 0 {
		doubts, err := r.Doubts(parent) // only now, since another recover may have brought a session back during the listing
		if err != nil {
			return nil, err
		}
		incident = doubts.Incident()
		before := r.contests
		r.contests = map[Contest]bool{}
		steps, ctx := errgroup.WithContext(parent)
		steps.SetLimit(atOnce)
		for c := range before {
			c.Incident = incident
			steps.Go(func() error { return r.settle(ctx, c, doubts) })
		}
		if err := steps.Wait(); err != nil {
			return nil, err
		}
		if maps.Equal(before, r.contests) {
			break
		}
	}
	for c := range r.contests {
		c.Incident = incident
		undecided = append(undecided, c)
	}
	slices.SortFunc(undecided, func(a, b Contest) int {
		return cmp.Or(cmp.Compare(a.Alias, b.Alias), cmp.Compare(a.Other, b.Other))
	})
	return undecided, nil
}

// settle takes the alias from the loser, if that is known, and then notes whatever contest is left.
func (r *Repair) settle(ctx context.Context, c Contest, doubts Doubts) error {
	var err error
	if loser, known := c.Loser(doubts); known {
		err = r.take(ctx, c, loser, false)
	} else if loser, chosen := c.chosenLoser(r.Take); chosen {
		err = r.take(ctx, c, loser, true)
	}
	if err != nil {
		return err
	}
	return r.reserve(ctx, c.Alias, c.Other)
}

// retryWithin spreads the attempts of two repairs that spoil each other's.
const retryWithin = 100 * time.Millisecond

// take returns once the loser does not carry the alias, or its rival does not.
func (r *Repair) take(ctx context.Context, c Contest, loser string, byOperator bool) error {
	return untilUnspoilt(func() error { return r.tryToTake(ctx, c.Alias, loser, c.rivalOf(loser), byOperator) })
}

// untilUnspoilt repeats a compare-and-set for as long as other writes come in between.
func untilUnspoilt(attempt func() error) error {
	for {
		err := attempt()
		if !errors.Is(err, client.ErrConflict) && !errors.Is(err, client.ErrFenced) && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		time.Sleep(rand.N(retryWithin))
	}
}

// tryToTake is a compare-and-set on the loser. Two operators may choose opposite losers at once, so an operator's choice
// also raises the keeper's version, between that read and that write. At least one of the two writes then fails.
func (r *Repair) tryToTake(ctx context.Context, alias, loser, keeper string, byOperator bool) error {
	lost, carries, err := r.carrier(ctx, alias, loser)
	if err != nil || !carries {
		return err
	}
	kept, carries, err := r.carrier(ctx, alias, keeper)
	if err != nil || !carries {
		return err
	}
	if byOperator {
		if err := r.rewrite(ctx, kept); err != nil {
			return err
		}
	}
	if err := MarkContested(ctx, r.Client, lost.Info, alias); err != nil {
		return err
	}
	err = r.rewrite(ctx, lost, client.Unalias(alias))
	if err == nil {
		r.Taken(alias, loser, keeper)
	}
	return err
}

// rewrite updates a session that has not changed since it was read. It returns ErrFenced only if the session has been handed over.
func (r *Repair) rewrite(ctx context.Context, s client.Session[[]byte], options ...client.Option) error {
	sessions := client.Bytes(r.Client)
	_, err := sessions.Update(ctx, s.Key, s.Fence, s.Value, append(options, client.IfVersion(s.Version))...)
	if !errors.Is(err, client.ErrFenced) {
		return err
	}
	if now, readErr := sessions.Get(ctx, s.Key); readErr == nil && now.Fence == s.Fence {
		return fmt.Errorf("session %q shares an alias, and its owner %q is fenced: "+
			"hand the session over or run `muster upgrade --finish`, and then `muster recover --aliases`", s.Key, s.Owner)
	}
	return err
}
