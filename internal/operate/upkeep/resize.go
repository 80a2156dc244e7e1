package upkeep

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// Enlist brings the targets that own nothing yet into service, and waits until they are healthy.
//
// A new group is formed. One that was retired may come back on its old disks, on empty ones or on a mixture, and
// does not restart by itself (see fleet/grows.go). Unless they hold sessions, it is recovered with no confirmation.
func Enlist(ctx context.Context, m *moves.Mover, p *moves.Plan) error {
	if err := CheckOwnersAdmitted(ctx, m, p); err != nil {
		return err
	}
	var numbers []int
	for _, group := range p.Groups() {
		if len(p.Before.RangesOf(group)) == 0 {
			numbers = append(numbers, group)
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	return m.Until(ctx, "the new groups", func(ctx context.Context) error {
		groups := m.Look(ctx, numbers...)
		if err := recovery.FormNew(ctx, m.Client, groups, nil); err != nil {
			return admin.Permanent(err)
		}
		if err := recoverIdle(ctx, m, groups); err != nil {
			return err
		}
		if t := health.Total(groups); t.Health != admin.Healthy {
			return fmt.Errorf("%d of their %d voters are running, and %d serving", t.VotersRunning, t.Voters, t.VotersServing)
		}
		for _, g := range groups { // or it could not restart by itself with the sessions that it is about to get
			if g.CountSlots(func(p admin.Process) bool { return p.Runs() && p.Status.Unadmitted }) > 0 {
				return fmt.Errorf("a voter of group %d has yet to note this resize in its data directory", g.Number)
			}
		}
		return ctx.Err()
	})
}

// CheckOwnersAdmitted refuses a plan that has learned of hash slots from the logs of a group which no grow has admitted.
func CheckOwnersAdmitted(ctx context.Context, m *moves.Mover, p *moves.Plan) error {
	owners := slices.DeleteFunc(m.EveryGroup(), func(group int) bool {
		return m.Config.GrowOf(group) == "" || len(p.Before.RangesOf(group)) == 0
	})
	if len(owners) == 0 {
		return nil
	}
	for _, g := range m.Look(ctx, owners...) {
		admitted := func(p admin.Process) bool { return !p.Status.Unadmitted }
		if running := g.Running(); !g.Health.Serving() && len(running) > 0 && !slices.ContainsFunc(running, admitted) {
			return fmt.Errorf("group %d has hash slots on disks that no resize has admitted, so it has not been started. "+
				"They may be from before the rest of the fleet was rolled back. Take care of that first: see `%s`",
				g.Number, m.Command("status", ""))
		}
	}
	return nil
}

// MayRunLevel4 reports whether some group may still admit a voter of feature level 4.
func MayRunLevel4(ctx context.Context, c *admin.Client) bool {
	return slices.ContainsFunc(c.LookAtAll(ctx), func(g *admin.Group) bool { return g.Roster.Level <= session.FloorLevel })
}

// recoverIdle recovers those of some groups that own nothing which need it, and have all five processes.
func recoverIdle(ctx context.Context, m *moves.Mover, groups []*admin.Group) error {
	formed, err := m.Config.Formed()
	if err != nil {
		return err
	}
	var numbers []int
	for _, g := range groups {
		if !g.HasSlotDown() && (g.Health == admin.Latched || g.Health == admin.Unformed && formed[g.Number]) {
			numbers = append(numbers, g.Number)
		}
		// An old disk may meet a group that has gone on without it.
		for _, p := range g.Stranded() {
			if err := nominate(ctx, m.Client, p); err != nil {
				return err
			}
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	plan, err := recovery.NewPlan(ctx, m.Client, recovery.Choices{}, numbers...)
	if err != nil {
		return err
	}
	var obstacles []error
	for _, g := range plan.Groups {
		obstacles = append(obstacles, g.Obstacle)
		if g.Obstacle == nil && (g.Lossy || len(g.MustBeDead) > 0) {
			return admin.Permanent(fmt.Errorf("group %d has not been started, since that could lose writes: see `%s`", g.Group.Number, m.RecoverCommand(g.Group.Number)))
		}
	}
	return errors.Join(recovery.Recover(ctx, m.Client, plan), errors.Join(obstacles...))
}

// Settle gives the last moves' routes time to reach the other groups. No promise depends on it.
func Settle(ctx context.Context, m *moves.Mover) { admin.Pause(ctx, 2*routes.ClaimsSettle) }

// AwaitUnused waits until no group's map sends clients to a group from the given one on.
func AwaitUnused(ctx context.Context, m *moves.Mover, first int) error {
	unused := func(r keyspace.Range) bool { return r.Group >= first }
	if record, err := m.RebuildWhole(ctx); err != nil {
		return err
	} else if err := checkEmptied(record, first); err != nil {
		return err
	} else if owing := moves.WithUnreadableEvents(record); len(owing) > 0 && slices.Max(owing) >= first && slices.Max(owing) < m.Config.Groups {
		return fmt.Errorf("group %d cannot be retired, since it has expiry events that are not acknowledged", slices.Max(owing))
	}
	return m.Until(ctx, "the routing map", func(ctx context.Context) error {
		for group, hint := range routingMaps(ctx, m.Client, m.LookGently(ctx, m.EveryGroup()[:first])) {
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
func LogShrink(ctx context.Context, m *moves.Mover, remaining int) error {
	if remaining != 2 {
		return nil
	}
	return m.Until(ctx, "the remaining groups to log the shrink", func(ctx context.Context) error {
		r, err := m.RebuildWhole(ctx)
		if err != nil {
			return admin.Permanent(err)
		} else if err := checkEmptied(r, remaining); err != nil {
			return admin.Permanent(err)
		}
		return admin.ForEach(r.Groups[:remaining], func(g *admin.Group) error {
			if !r.Serves(g.Number) {
				return fmt.Errorf("group %d is %s, and has not listed its hash slots", g.Number, g.Health)
			} else if slices.Contains(r.OutOfLine(), g) { // the entry would empty some
				return m.ErrOutOfLine(g)
			} else if err := m.Align(ctx, r, g); err != nil {
				return err
			}
			return m.Align(ctx, r, g)
		})
	})
}

// checkEmptied returns an error unless the groups from the given one on have no hash slot, and no move is unfinished.
func checkEmptied(r *admin.Ownership, first int) error {
	if len(r.Unfinished) > 0 || slices.ContainsFunc(r.Finished.Ranges(), func(owned keyspace.Range) bool { return owned.Group >= first }) {
		return fmt.Errorf("the groups from %d on cannot be retired, since they have not been emptied", first)
	}
	return nil
}

// Running counts the processes of some groups that answer.
func Running(ctx context.Context, c *admin.Client, numbers ...int) (n int) {
	for _, g := range c.Look(ctx, numbers...) {
		n += len(g.Running())
	}
	return n
}

// routingMaps returns the routing map of one process of each group, the leader if there is
// one. It is the zero map if that does not answer.
func routingMaps(ctx context.Context, c *admin.Client, groups []*admin.Group) []keyspace.Map {
	maps := make([]keyspace.Map, len(groups))
	_ = admin.ForEach(groups, func(g *admin.Group) error {
		ctx, cancel := context.WithTimeout(ctx, admin.LookTimeout)
		defer cancel()
		asked := g.Running()
		if leader := g.Leader(); leader != nil {
			asked = slices.Insert(asked, 0, *leader)
		}
		for _, p := range asked {
			if c.Call(ctx, http.MethodGet, p.Addr, adminapi.MapPath, nil, &maps[slices.Index(groups, g)]) == nil {
				break
			}
		}
		return nil
	})
	return maps
}
