package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/store/witness"
)

// A HostRestart is one host's part in a rolling restart.
type HostRestart struct {
	Host string
	// Voters is how many run there, and Outdated means that another binary has been installed since one started.
	Voters   int
	Outdated bool

	groups []int
	since  time.Time // when its oldest voter started
	// started is when each voter of the fleet should have started, by address. A plan's hosts share it.
	started map[string]time.Time
}

// PlanRestart returns every host that has a voter, and is not lost. The one that has run longest comes
// first, so that a command which is run again begins with those that it had not reached.
func PlanRestart(ctx context.Context, c *admin.Client) (hosts []HostRestart, err error) {
	started := map[string]time.Time{}
	groups, err := moves.LookAtEvery(ctx, c, func(*admin.Group) error { return nil })
	if err != nil {
		return nil, err
	}
	for _, g := range groups {
		onHost := map[string]int{}
		slots := slotsInService(c, g)
		for _, p := range slots {
			name := fleet.HostOf(p.Addr)
			i := slices.IndexFunc(hosts, func(h HostRestart) bool { return h.Host == name })
			if i < 0 {
				i, hosts = len(hosts), append(hosts, HostRestart{Host: name, since: p.Started, started: started})
			}
			h := &hosts[i]
			onHost[name]++
			started[p.Addr] = p.Started
			switch {
			case !p.Condition.Serving():
				return nil, fmt.Errorf("%w. See `%s`", notServing(g, p), c.Command("status", ""))
			case onHost[name] > fleet.Spare:
				return nil, fmt.Errorf("%s has most of %s, which would stop with it: "+
					"if that will do, stop and start its `muster up`", name, witness.GroupName(g.Number))
			case len(slots)-onHost[name] < g.Shape().Quorum():
				return nil, fmt.Errorf("%s would stop with %s, since its other voters are lost: run `%s` again, or add a host first",
					witness.GroupName(g.Number), name, c.Command("site lose", "%s", c.Config.Sites.That(fleet.Lost)[0]))
			case hasEveryFarVoter(c, g, name):
				return nil, fmt.Errorf("%s has all the voters of %s in its second zone, so that group would stop with it: "+
					"return the lost hosts first, or if that will do, stop and start its `muster up`", name, witness.GroupName(g.Number))
			case !p.Status.Supervised:
				return nil, fmt.Errorf("the voter at %s cannot restart its host, since it "+
					"was not started by `muster up`: restart the hosts by hand, as "+
					"docs/operate/maintenance.md says", p.Addr)
			case p.Started.Before(h.since):
				h.since = p.Started
			}
			h.Voters, h.Outdated = h.Voters+1, h.Outdated || p.Status.Outdated
			h.groups = slices.Compact(append(h.groups, g.Number))
		}
	}
	slices.SortStableFunc(hosts, func(a, b HostRestart) int { return a.since.Compare(b.since) })
	return hosts, cmp.Or(ctx.Err(), moves.CheckKnowsGroups(c, groups))
}

// slotsInService leaves out the slots at lost sites. A group counts as whole if all the others serve.
func slotsInService(c *admin.Client, g *admin.Group) []admin.Process {
	return slices.DeleteFunc(slices.Clone(g.Slots), func(p admin.Process) bool { return c.Config.IsLost(fleet.HostOf(p.Addr)) })
}

// hasEveryFarVoter reports whether a group's answers wait for its second site, and no voter serves there but on one host.
func hasEveryFarVoter(c *admin.Client, g *admin.Group, host string) bool {
	p := c.PlacementOf(g)
	for slot, process := range g.Slots {
		p[g.Number].Seats[slot] = fleet.Seat{Host: c.Config.HostAt(process.Addr), Down: !process.Serves()}
	}
	return p.Without(host, g.Number).LacksFarVoter && !p.Without("", g.Number).LacksFarVoter
}

// Restart has a host's `muster up` start afresh, provided that the host's groups are whole, and that nothing else has
// restarted one of their voters since the plan was made. It waits until they are whole again, and have stayed so for
// the time given. It returns the build that the host runs now.
func Restart(ctx context.Context, m *moves.Mover, h HostRestart, watch time.Duration) (build string, err error) {
	if err := InTurn(ctx, m, func(ctx context.Context) error { return stopHost(ctx, m, h) }); err != nil {
		return "", err
	}
	var voters []admin.Process
	err = m.Until(ctx, h.Host, func(ctx context.Context) (err error) {
		voters, err = votersOn(ctx, m.Client, h, nil)
		if slices.ContainsFunc(voters, func(p admin.Process) bool { return p.Started.Equal(h.started[p.Addr]) }) {
			return errors.New("its voters have not restarted: see the output of its `muster up`")
		}
		return err
	})
	if err != nil {
		return "", err
	}
	for _, p := range voters {
		h.started[p.Addr] = p.Started
	}
	for began := time.Now(); time.Since(began) < watch && admin.Pause(ctx, min(watch, time.Second)); {
		if _, err := votersOn(ctx, m.Client, h, h.started); err != nil {
			return "", err
		}
	}
	return voters[0].Build, ctx.Err()
}

// stopHost checks a host's groups, and orders its restart. It returns once another
// operator's check would see that, or has waited as long as it may.
func stopHost(ctx context.Context, m *moves.Mover, h HostRestart) error {
	if err := moves.CheckKnowsGroups(m.Client, m.Look(ctx, h.groups...)); err != nil {
		return err
	}
	voters, err := votersOn(ctx, m.Client, h, h.started)
	if err != nil {
		return err
	}
	if err := cmp.Or(ctx.Err(), orderRestart(ctx, m.Client, voters[0])); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, m.Patience)
	defer cancel()
	lingers := func(g *admin.Group) bool {
		return g.CountSlots(func(p admin.Process) bool {
			return fleet.HostOf(p.Addr) == h.Host && p.Serves() && p.Started.Equal(h.started[p.Addr])
		}) > 0
	}
	for slices.ContainsFunc(m.Look(ctx, h.groups...), lingers) && admin.Pause(ctx, admin.PollEvery) {
	}
	return nil
}

// votersOn returns a host's voters, or an error unless all their groups are whole.
// If started is not nil, each voter of those groups must also have run since the time that it gives.
func votersOn(
	ctx context.Context, c *admin.Client, h HostRestart, started map[string]time.Time,
) (voters []admin.Process, err error) {
	for wait := admin.NewWait(admin.CheckPatience); ; {
		groups := c.Look(ctx, h.groups...)
		voters, err = checkWhole(c, groups, h, started)
		mayPass := errors.Is(err, admin.ErrBehind) || slices.ContainsFunc(groups, c.MayOnlyBeSlow)
		if err == nil || !mayPass || !wait.Again(ctx, err) {
			return voters, cmp.Or(ctx.Err(), err)
		}
	}
}

// checkWhole is votersOn for one look.
func checkWhole(c *admin.Client, groups []*admin.Group, h HostRestart, started map[string]time.Time) (voters []admin.Process, behind error) {
	for _, g := range groups {
		behind = cmp.Or(behind, g.CheckUpToDate())
		for _, p := range slotsInService(c, g) {
			switch {
			case !p.Condition.Serving():
				return nil, notServing(g, p)
			case started != nil && !p.Started.Equal(started[p.Addr]):
				return nil, fmt.Errorf("the voter at %s has started meanwhile, and not by this command: "+
					"another operator is restarting or moving voters, or it has crashed, as its log would say", p.Addr)
			case fleet.HostOf(p.Addr) == h.Host:
				voters = append(voters, p)
			}
		}
		if g.CountSlots(func(p admin.Process) bool { return p.Serves() && fleet.HostOf(p.Addr) != h.Host }) < g.Shape().Quorum() || hasEveryFarVoter(c, g, h.Host) {
			return nil, fmt.Errorf("%s would stop with %s", witness.GroupName(g.Number), h.Host)
		}
	}
	if len(voters) == 0 {
		return nil, fmt.Errorf("%s has no voter any more", h.Host)
	}
	return voters, behind
}

func orderRestart(ctx context.Context, c *admin.Client, p admin.Process) error {
	order := adminapi.Restart{Boot: p.Status.Self.Boot}
	err := c.PostOrder(ctx, admin.AskTimeout, p.Status.Group, p.Addr, adminapi.RestartPath, order, nil)
	if bundles.IsUnreachable(err) || admin.RefusedWith(err, http.StatusServiceUnavailable) {
		return nil // the voter may have stopped before it could answer, and the caller is about to see
	}
	return err
}
