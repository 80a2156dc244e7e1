package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/witness"
)

const (
	// AskTimeout bounds a request that reads no log. Whoever makes one tries again.
	AskTimeout = 30 * time.Second
	// WhileTheCommandWaits is for one that reads a whole log.
	WhileTheCommandWaits time.Duration = 1 << 62
	// ParallelOrders is how many groups are surveyed or ordered at once.
	ParallelOrders = 32
	// errorsShown is how many of their failures are told.
	errorsShown = 5
)

// Survey has a process of the group gather the evidence for a roll call. The
// plan's order must go to that process, whose address is returned.
func (c *Client) Survey(ctx context.Context, g *Group) (plan orders.Plan, coordinator string, err error) {
	return c.SurveySide(ctx, g, "")
}

// SurveySide is Survey for a plan that goes on from the history with this name, unless that is empty.
func (c *Client) SurveySide(ctx context.Context, g *Group, side string) (plan orders.Plan, coordinator string, err error) {
	err = fmt.Errorf("no process of %s is running: start one in each slot, on an empty directory if need be", witness.GroupName(g.Number))
	for _, slot := range c.Config.Preference(g.Number) {
		p := g.Slots[slot]
		if p.Condition == Down {
			continue
		}
		var permit fleet.Permit
		permit, err = c.Config.Permit(fleet.Voter{Group: g.Number, Slot: slot})
		if err != nil {
			break
		}
		var made orders.Plan
		err = c.Call(ctx, http.MethodPost, p.Addr, c.surveyPath(g, side), binfmt.JSON(permit), &made)
		if err == nil && made.Group != g.Number {
			err = fmt.Errorf("%s has made a plan for %s, and not for %s", p.Addr, witness.GroupName(made.Group), witness.GroupName(g.Number))
		}
		if err != nil {
			continue
		}
		// A process that the others refuse, or cannot reach, finds nobody but itself.
		if made.Serving || slotsIn(made) > 1 || g.CountSlots(Process.Runs) == 1 {
			return made, p.Addr, nil
		}
		plan, coordinator = made, p.Addr
	}
	if coordinator != "" {
		return plan, coordinator, nil
	}
	return plan, "", err
}

func slotsIn(plan orders.Plan) (n int) {
	for _, s := range plan.Slots.All() {
		if s.Present {
			n++
		}
	}
	return n
}

// Deliver signs an order and hands it over. Success means only that the process
// has begun on it.
func (c *Client) Deliver(ctx context.Context, addr string, order orders.Order) error {
	key, err := c.Config.OperatorKey()
	if err != nil {
		return err
	}
	order.Sign(key)
	return c.PostOrder(ctx, AskTimeout, order.Group, addr, adminapi.OrderPath, order, nil)
}

// Withholds reports whether a process runs, but this folder's credentials cannot get its status.
func (p Process) Withholds() bool { return Forbidden(p.Err) || Untrusted(p.Err) }

// ForEach works on every item, a few at a time, and returns the first few errors.
func ForEach[T any](items []T, work func(T) error) error {
	errs := make([]error, len(items))
	var workers errgroup.Group
	workers.SetLimit(ParallelOrders)
	for i, item := range items {
		workers.Go(func() error { errs[i] = work(item); return nil })
	}
	_ = workers.Wait()
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	if len(errs) > errorsShown {
		errs = append(errs[:errorsShown], fmt.Errorf("and %d more", len(errs)-errorsShown))
	}
	return errors.Join(errs...)
}

// surveyPath names the slots that are silent at a lost site, so that the survey does not wait long for them.
func (c *Client) surveyPath(g *Group, side string) string {
	query := url.Values{}
	if side != "" {
		query.Set("side", side)
	}
	for slot, p := range g.Slots {
		if !p.Runs() && c.Config.IsLost(fleet.HostOf(p.Addr)) {
			query.Add("lost", strconv.Itoa(slot))
		}
	}
	return (&url.URL{Path: adminapi.SurveyPath, RawQuery: query.Encode()}).String()
}
