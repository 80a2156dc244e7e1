package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/operate/fleet"
)

// A HostRestart is one host's part in a rolling restart.
type HostRestart struct {
	Host string
	// Voters is how many run there, and Outdated means that another binary has been installed since one started.
	Voters   int
	Outdated bool

	groups []int
	since  time.Time // when its oldest voter started
}

// PlanRestart returns every host that has a voter. The one that has run longest comes
// first, so that a command which is run again begins with those that it had not reached.
func (c *Client) PlanRestart(ctx context.Context) (hosts []HostRestart, err error) {
	for _, g := range c.lookAtAll(ctx) {
		onHost := map[string]int{}
		for _, p := range g.Slots {
			name := fleet.HostOf(p.Addr)
			i := slices.IndexFunc(hosts, func(h HostRestart) bool { return h.Host == name })
			if i < 0 {
				i, hosts = len(hosts), append(hosts, HostRestart{Host: name, since: p.Started})
			}
			h := &hosts[i]
			onHost[name]++
			switch {
			case !p.Condition.Serving():
				return nil, fmt.Errorf("%w. See `%s`", notServing(g, p), c.Command("status", ""))
			case onHost[name] > fleet.Spare:
				return nil, fmt.Errorf("%s has most of group %d, which would stop with it: "+
					"if that will do, stop and start its `muster up`", name, g.Number)
			case !p.status.Supervised:
				return nil, fmt.Errorf("the voter at %s cannot restart its host, since it is of an earlier "+
					"release or was not started by `muster up`: restart the hosts by hand, as "+
					"docs/operate/maintenance.md says", p.Addr)
			case p.Started.Before(h.since):
				h.since = p.Started
			}
			h.Voters, h.Outdated = h.Voters+1, h.Outdated || p.status.Outdated
			h.groups = slices.Compact(append(h.groups, g.Number))
		}
	}
	slices.SortStableFunc(hosts, func(a, b HostRestart) int { return a.since.Compare(b.since) })
	return hosts, ctx.Err()
}

// Restart has a host's `muster up` start afresh, provided that the host's groups are whole. It waits until they are
// whole again, and have stayed so for the time given. It returns the build that the host runs now.
func (m *Mover) Restart(ctx context.Context, h HostRestart, watch time.Duration) (build string, err error) {
	before, err := m.votersOn(ctx, h)
	if err != nil {
		return "", err
	}
	if err := m.orderRestart(ctx, before[0]); err != nil {
		return "", err
	}
	var after []Process
	err = m.until(ctx, h.Host, func(ctx context.Context) (err error) {
		after, err = m.votersOn(ctx, h)
		if err == nil && survivors(before, after) > 0 {
			return errors.New("its voters have not restarted: see the output of its `muster up`")
		}
		return err
	})
	if err != nil {
		return "", err
	}
	for began := time.Now(); time.Since(began) < watch && pause(ctx, min(watch, time.Second)); {
		now, err := m.votersOn(ctx, h)
		if err == nil && survivors(after, now) < len(after) {
			err = fmt.Errorf("a voter on %s has ended since its restart: see the logs there", h.Host)
		}
		if err != nil {
			return "", err
		}
	}
	return after[0].Build, ctx.Err()
}

// votersOn returns a host's voters, or an error unless all their groups are whole.
func (c *Client) votersOn(ctx context.Context, h HostRestart) (voters []Process, err error) {
	for _, g := range c.Look(ctx, h.groups...) {
		for _, p := range g.Slots {
			if !p.Condition.Serving() {
				return nil, cmp.Or(ctx.Err(), notServing(g, p))
			}
			if fleet.HostOf(p.Addr) == h.Host {
				voters = append(voters, p)
			}
		}
	}
	if len(voters) == 0 {
		return nil, fmt.Errorf("%s has no voter any more", h.Host)
	}
	return voters, nil
}

// survivors counts the processes that are in both lists.
func survivors(before, after []Process) (n int) {
	for _, p := range after {
		if slices.ContainsFunc(before, func(q Process) bool { return p.Addr == q.Addr && p.Started.Equal(q.Started) }) {
			n++
		}
	}
	return n
}

func (c *Client) orderRestart(ctx context.Context, p Process) error {
	order := adminapi.Restart{Boot: p.status.Self.Boot}
	err := c.postOrder(ctx, askTimeout, p.status.Group, p.Addr, adminapi.RestartPath, order, nil)
	if IsUnreachable(err) || refusedWith(err, http.StatusServiceUnavailable) {
		return nil // the voter may have stopped before it could answer, and the caller is about to see
	}
	return err
}
