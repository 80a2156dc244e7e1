package upkeep

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// Resize carries out a plan, once fleet.toml has all the groups that it needs. It forms any new witnesses first.
// After a shrink the groups that are left out are empty, and no map sends clients to them. [moves.Mover.Run] then closes them.
func Resize(ctx context.Context, m *moves.Mover, p *moves.Plan) error {
	if err := formWitnesses(ctx, m, m.Config.WitnessGroups()[:m.Config.WitnessesInUse()]); err != nil {
		return err
	}
	m.Found = func(ctx context.Context, steps []moves.Step) error {
		all := m.LookAtAll(ctx)
		return admin.ForEach(steps, func(s moves.Step) error { return found(ctx, m.Client, all, s) })
	}
	emptying := *p
	emptying.KeepsOpen = p.Goal < m.Config.Groups
	if err := m.Run(ctx, &emptying); err != nil {
		return err
	}
	if err := m.Config.RecordFormed(m.EveryGroup()[:p.Goal]...); err != nil {
		return err
	}
	if p.Goal < m.Config.Groups {
		return awaitUnused(ctx, m, p.Goal)
	}
	if len(p.Transfers) > 0 { // the last moves' routes are still spreading
		admin.Pause(ctx, 2*routes.ClaimsSettle)
	}
	return ctx.Err()
}

// FormAddedWitnesses forms those that have no groups yet, and waits until they serve.
func FormAddedWitnesses(ctx context.Context, m *moves.Mover) error {
	added := m.Config.WitnessGroups()[m.Config.WitnessesInUse():]
	if err := formWitnesses(ctx, m, added); err != nil {
		return err
	}
	return m.Until(ctx, "the new witnesses", func(ctx context.Context) error {
		for _, w := range m.Look(ctx, added...) {
			if !w.Health.Serving() {
				return fmt.Errorf("%s is %s", witness.GroupName(w.Number), w.Health)
			}
		}
		return nil
	})
}

func formWitnesses(ctx context.Context, m *moves.Mover, numbers []int) error {
	return m.Until(ctx, "the new witnesses", func(ctx context.Context) error {
		formed, err := recovery.FormNewWitnesses(ctx, m.Client, m.Look(ctx, numbers...), nil)
		if err != nil {
			return admin.Permanent(err)
		} else if !formed {
			return errors.New("not all of their voters are running")
		}
		return nil
	})
}

// ResumeWitnesses forms those that an interrupted grow has added, if their voters run, and waits for their groups.
// It comes before the checks of a plan, since a group that has restarted meanwhile does not serve until they answer.
func ResumeWitnesses(ctx context.Context, m *moves.Mover) error {
	witnesses := m.Look(ctx, m.Config.WitnessGroups()...)
	var added []int
	for _, w := range witnesses {
		if w.Health == admin.Unformed && !w.HasSlotDown() && !w.HasServed() {
			added = append(added, w.Number)
		}
	}
	if len(added) == 0 || !witnesses[0].Health.Serving() {
		return nil
	}
	if err := formWitnesses(ctx, m, added); err != nil {
		return err
	}
	isAdded := func(w int) bool { return slices.Contains(added, witness.Group(w)) }
	return m.Until(ctx, "the new witnesses' groups", func(ctx context.Context) error {
		for _, g := range m.LookAtAll(ctx) {
			if g.Health == admin.Unavailable && g.Answers() && slices.ContainsFunc(m.Config.WitnessesOf(g.Number), isAdded) {
				return fmt.Errorf("group %d is %s", g.Number, g.Health)
			}
		}
		return nil
	})
}

func found(ctx context.Context, c *admin.Client, all []*admin.Group, s moves.Step) error {
	g := all[s.Group]
	if g.HasSlotDown() {
		return fmt.Errorf("%d of the five voters of group %d are running", g.CountSlots(admin.Process.Runs), g.Number)
	}
	err := recovery.Found(ctx, c, all, g, s, true)
	if admin.Forbidden(err) {
		return admin.Permanent(err)
	}
	return err
}

// awaitUnused waits until no group's map sends clients to a group from the given one on.
func awaitUnused(ctx context.Context, m *moves.Mover, first int) error {
	unused := func(r keyspace.Range) bool { return r.Group >= first }
	return m.Until(ctx, "the routing map", func(ctx context.Context) error {
		for group, hint := range routingMaps(ctx, m.Client, m.LookGently(ctx, m.EveryGroup()[:first])) {
			if slices.ContainsFunc(hint.Ranges(), unused) {
				return fmt.Errorf("group %d still sends clients to an emptied group; check that UDP passes between the peer ports", group)
			}
		}
		return ctx.Err()
	})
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
		ctx, cancel := context.WithTimeout(ctx, admin.LookTime(ctx))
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
