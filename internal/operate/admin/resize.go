package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// Enlist brings the targets that own nothing yet into service, and waits until they are healthy.
//
// A new group is formed. One that was retired may come back on its old disks, on empty ones or on a mixture, and
// does not restart by itself (see fleet/grows.go). Unless they hold sessions, it is recovered with no confirmation.
func (m *Mover) Enlist(ctx context.Context, p *MovePlan) error {
	if err := m.CheckOwnersAdmitted(ctx, p); err != nil {
		return err
	}
	var numbers []int
	for _, group := range p.groups() {
		if len(p.Before.RangesOf(group)) == 0 {
			numbers = append(numbers, group)
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	return m.until(ctx, "the new groups", func(ctx context.Context) error {
		groups := m.Look(ctx, numbers...)
		if err := m.formNew(ctx, groups, nil); err != nil {
			return permanentError{err}
		}
		if err := m.recoverIdle(ctx, groups); err != nil {
			return err
		}
		if t := total(groups); t.Health != Healthy {
			return fmt.Errorf("%d of their %d voters are running, and %d serving", t.VotersRunning, t.Voters, t.VotersServing)
		}
		for _, g := range groups { // or it could not restart by itself with the sessions that it is about to get
			if g.count(func(p Process) bool { return p.runs() && p.status.Unadmitted }) > 0 {
				return fmt.Errorf("a voter of group %d has yet to note this resize in its data directory", g.Number)
			}
		}
		return ctx.Err()
	})
}

// CheckOwnersAdmitted refuses a plan that has learned of hash slots from the logs of a group which no grow has admitted.
func (m *Mover) CheckOwnersAdmitted(ctx context.Context, p *MovePlan) error {
	owners := slices.DeleteFunc(m.everyGroup(), func(group int) bool {
		return m.fleet.GrowOf(group) == "" || len(p.Before.RangesOf(group)) == 0
	})
	if len(owners) == 0 {
		return nil
	}
	for _, g := range m.Look(ctx, owners...) {
		admitted := func(p Process) bool { return !p.status.Unadmitted }
		if running := g.running(); !g.Health.Serving() && len(running) > 0 && !slices.ContainsFunc(running, admitted) {
			return fmt.Errorf("group %d has hash slots on disks that no resize has admitted, so it has not been started. "+
				"They may be from before the rest of the fleet was rolled back. Take care of that first: see `%s`",
				g.Number, m.Command("status", ""))
		}
	}
	return nil
}

// MayRunLevel4 reports whether some group may still admit a voter of feature level 4.
func (c *Client) MayRunLevel4(ctx context.Context) bool {
	return slices.ContainsFunc(c.lookAtAll(ctx), func(g *Group) bool { return g.roster.Level <= session.FloorLevel })
}

// recoverIdle recovers those of some groups that own nothing which need it, and have all five processes.
func (m *Mover) recoverIdle(ctx context.Context, groups []*Group) error {
	formed, err := m.fleet.Formed()
	if err != nil {
		return err
	}
	var numbers []int
	for _, g := range groups {
		if !g.hasSlotDown() && (g.Health == Latched || g.Health == Unformed && formed[g.Number]) {
			numbers = append(numbers, g.Number)
		}
		// An old disk may meet a group that has gone on without it.
		for _, p := range g.stranded() {
			if err := m.nominate(ctx, p); err != nil {
				return err
			}
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	plan, err := m.PlanRecovery(ctx, numbers...)
	if err != nil {
		return err
	}
	var obstacles []error
	for _, g := range plan.Groups {
		obstacles = append(obstacles, g.Obstacle)
		if g.Obstacle == nil && len(unseenQuorum(g.Plan)) > 0 { // a parcel could go to them
			return fmt.Errorf("three earlier voters of group %d may still be running: see `%s`", g.Group, m.recoverCommand(g.Group))
		}
		if g.Obstacle == nil && len(g.After) > 0 {
			return permanentError{fmt.Errorf("group %d has not been started, since group %d might then drop the only copy of some hash slots: see `%s`",
				g.Group, g.After[0], m.recoverCommand(g.Group))}
		}
		if g.Obstacle == nil && len(plan.record.Finished.RangesOf(g.Group)) > 0 {
			return permanentError{fmt.Errorf("group %d has seen a move that the plan does not know of, so it has not been started. "+
				"If its disks are from before the rest of the fleet was rolled back, stop its voters, move their directories away, "+
				"and start them again. If not, see `%s`", g.Group, m.recoverCommand(g.Group))}
		}
		if g.Sessions > 0 {
			return permanentError{fmt.Errorf("the disks of group %d date from before it was emptied: `%s` shows "+
				"what they hold", g.Group, m.recoverCommand(g.Group))}
		}
	}
	return errors.Join(m.Recover(ctx, plan), errors.Join(obstacles...))
}

// Settle gives the last moves' routes time to reach the other groups. No promise depends on it.
func (m *Mover) Settle(ctx context.Context) { pause(ctx, 2*routes.ClaimsSettle) }

// AwaitUnused waits until no group's map sends clients to a group from the given one on.
func (m *Mover) AwaitUnused(ctx context.Context, first int) error {
	unused := func(r keyspace.Range) bool { return r.Group >= first }
	if record, err := m.rebuildWhole(ctx); err != nil {
		return err
	} else if err := record.checkEmptied(first); err != nil {
		return err
	} else if owing := record.withUnreadableEvents(); len(owing) > 0 && slices.Max(owing) >= first && slices.Max(owing) < m.fleet.Groups {
		return fmt.Errorf("group %d cannot be retired, since it has expiry events that are not acknowledged", slices.Max(owing))
	}
	return m.until(ctx, "the routing map", func(ctx context.Context) error {
		for group, hint := range m.maps(ctx, m.lookGently(ctx, m.everyGroup()[:first])) {
			if slices.ContainsFunc(hint.Ranges(), unused) {
				return fmt.Errorf("group %d still sends clients to an emptied group; check that UDP passes between the peer ports", group)
			}
		}
		return ctx.Err()
	})
}

// LogShrink puts the whole map of hash slots in the logs of the two groups that remain, if there are two. Whichever voter
// leads then knows that the rest are empty, and saves no write on their word, whatever its routing hints say.
//
// It does so twice. Every later leader has the second entry, and was sent that with the news that the first is committed.
func (m *Mover) LogShrink(ctx context.Context, remaining int) error {
	if remaining != 2 {
		return nil
	}
	return m.until(ctx, "the remaining groups to log the shrink", func(ctx context.Context) error {
		r, err := m.rebuildWhole(ctx)
		if err != nil {
			return permanentError{err}
		} else if err := r.checkEmptied(remaining); err != nil {
			return permanentError{err}
		}
		return forEach(r.groups[:remaining], func(g *Group) error {
			if !r.serves(g.Number) {
				return fmt.Errorf("group %d is %s, and has not listed its hash slots", g.Number, g.Health)
			} else if slices.Contains(r.outOfLine(), g) { // the entry would empty some
				return m.errOutOfLine(g)
			} else if err := m.align(ctx, r, g); err != nil {
				return err
			}
			return m.align(ctx, r, g)
		})
	})
}

// checkEmptied returns an error unless the groups from the given one on have no hash slot, and no move is unfinished.
func (r *record) checkEmptied(first int) error {
	if len(r.Unfinished) > 0 || slices.ContainsFunc(r.Finished.Ranges(), func(owned keyspace.Range) bool { return owned.Group >= first }) {
		return fmt.Errorf("the groups from %d on cannot be retired, since they have not been emptied", first)
	}
	return nil
}

// Running counts the processes of some groups that answer.
func (c *Client) Running(ctx context.Context, numbers ...int) (n int) {
	for _, g := range c.Look(ctx, numbers...) {
		n += len(g.running())
	}
	return n
}

// maps returns the routing map of one process of each group, the leader if there is
// one. It is the zero map if that does not answer, or is of a build from before moves.
func (c *Client) maps(ctx context.Context, groups []*Group) []keyspace.Map {
	maps := make([]keyspace.Map, len(groups))
	_ = forEach(groups, func(g *Group) error {
		ctx, cancel := context.WithTimeout(ctx, lookTimeout)
		defer cancel()
		asked := g.running()
		if leader := g.leader(); leader != nil {
			asked = slices.Insert(asked, 0, *leader)
		}
		for _, p := range asked {
			if c.call(ctx, http.MethodGet, p.Addr, adminapi.MapPath, nil, &maps[slices.Index(groups, g)]) == nil {
				break
			}
		}
		return nil
	})
	return maps
}
