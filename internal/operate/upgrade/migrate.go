package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

// A Migration restarts the groups that have stopped before they were enrolled. It changes nothing while any is in doubt.
type Migration struct {
	*Upgrade
	// Unattended means that no operator has asked for it. It then restarts only what the earlier release would have, by itself.
	Unattended bool
	// Unchecked does without the marks of voters that cannot be asked.
	Unchecked bool
	// Confirm names the plan that the operator has accepted. See confirm.go.
	Confirm   string
	confirmed map[int]storage.EntryID // where each of its groups' logs ended
	// mayLackRecords means that a witness has been recovered. A group that it knows nothing of may then have been enrolled.
	mayLackRecords bool
}

// A restart is the signed roll call of one group.
type restart struct {
	coordinator string
	plan        orders.Plan
	holding     *keyspace.Holding // of the best log
}

// Run also enrols the groups that serve already.
func (m *Migration) Run(ctx context.Context) error {
	if m.Unattended && m.Config.ManualRollCall() {
		return errors.New(`fleet.toml has roll_call = "manual"`)
	}
	groups := m.LookAtAll(ctx)
	if err := cmp.Or(admin.CheckNotOutdated(groups), m.CheckPlaced(ctx, groups)); err != nil {
		return err
	}
	// Witnesses come first, so that each founding makes its records, and no group serves without them.
	if !m.Config.HasWitnesses() {
		if !m.canSendFiles() {
			return fmt.Errorf("this command cannot send fleet.toml to this fleet's voters: first run `%s`, as docs/operate/upgrade.md says",
				m.Command("migrate", "--files-only"))
		} else if _, err := m.awaitPlans(ctx); err != nil {
			return fmt.Errorf("%w\nNothing has been changed", err)
		} else if err := admin.CheckUpgraded(m.LookAtAll(ctx), session.SeventhLevel); err != nil { // which reads retired credentials
			return err
		} else if err := m.AddWitnesses(ctx); err != nil {
			return err
		}
	}
	for _, step := range []func(context.Context) error{m.formWitnesses, m.lookAtWitnesses, m.restartAll, m.enrol} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// restartAll weighs all the evidence again before each attempt, since an order is good only for the processes and logs that it names.
func (m *Migration) restartAll(ctx context.Context) error {
	return m.Until(ctx, "the groups", func(ctx context.Context) error {
		restarts, err := m.awaitPlans(ctx)
		if err != nil {
			return admin.Permanent(err)
		} else if len(restarts) == 0 {
			return nil
		}
		m.tell("Calling the roll of %s.", admin.Count(len(restarts), "group"))
		return cmp.Or(admin.ForEach(restarts, func(r restart) error { return m.restart(ctx, r) }), errors.New("they are restarting"))
	})
}

func (m *Migration) restart(ctx context.Context, r restart) error {
	order, err := r.plan.MigrationOrder(time.Now())
	key, keyErr := m.Config.OperatorKey()
	if err := cmp.Or(err, keyErr); err != nil {
		return err
	}
	f := m.Config
	order.Grant = orders.NewGrant(f.Name, f.FirstGroups, order.Group, witness.HoldingsOf(r.holding.Ownership(f.FirstGroups)), key) // for the new records
	if err := m.Deliver(ctx, r.coordinator, order); err != nil {
		return err
	}
	return m.steadily(ctx, func() error {
		if m.Look(ctx, order.Group)[0].Leader() == nil {
			return fmt.Errorf("group %d has no leader yet", order.Group)
		}
		return nil
	})
}

// A doubt is evidence against a restart. It is final once it has outlasted the voters' start.
type doubt struct{ error }

// doubtsLast is how long that may take, once every slot has a process.
const doubtsLast = 5 * time.Second

func (m *Migration) awaitPlans(ctx context.Context) (restarts []restart, err error) {
	var since time.Time
	err = m.Until(ctx, "the voters", func(ctx context.Context) (err error) {
		restarts, err = m.plan(ctx)
		if _, doubted := errors.AsType[doubt](err); !doubted {
			since = time.Time{}
		} else if since.IsZero() {
			since = time.Now()
		} else if time.Since(since) > doubtsLast {
			return admin.Permanent(fmt.Errorf("%w\nPut the right disks back, and run this again. If a group's are lost, run `%s`, and then `%s`",
				err, m.Command("migrate", "--without G"), m.Command("recover", "--group G")))
		}
		return err
	})
	return restarts, err
}

// plan returns the restart of each group that has stopped.
func (m *Migration) plan(ctx context.Context) (restarts []restart, err error) {
	groups, owners := m.look(ctx), m.newOwners()
	if err := admin.CheckNotOutdated(groups); err != nil {
		return nil, admin.Permanent(err)
	} else if err := m.CheckPlaced(ctx, groups); err != nil {
		return nil, err
	}
	owners.finished, err = finishedMoves(m.Config)
	if err != nil {
		return nil, admin.Permanent(err)
	}
	var mu sync.Mutex
	err = admin.ForEach(groups, func(g *admin.Group) error {
		if g.Health.Serving() || g.Leader() != nil {
			return owners.hearLeader(ctx, g)
		}
		r, err := m.survey(ctx, g, owners)
		mu.Lock()
		defer mu.Unlock()
		restarts = append(restarts, r)
		return err
	})
	slices.SortFunc(restarts, func(a, b restart) int { return a.plan.Group - b.plan.Group })
	if err == nil && len(restarts) > 0 {
		err = m.checkMarks(ctx, restarts)
	}
	if err != nil {
		return nil, err
	}
	if err := owners.check(); err != nil {
		return nil, doubt{err}
	}
	restarts = slices.DeleteFunc(restarts, func(r restart) bool { return !r.plan.Formed })
	return restarts, m.checkConfirmed(restarts)
}

// survey returns the restart of a group whose five disks leave no doubt.
func (m *Migration) survey(ctx context.Context, g *admin.Group, owners *owners) (r restart, err error) {
	if i := slices.IndexFunc(g.Slots, func(p admin.Process) bool { return !p.Runs() }); i >= 0 {
		return r, fmt.Errorf("slot %d of group %d has no process at %s: start one, on an empty directory if need be", i, g.Number, g.Slots[i].Addr)
	}
	r.plan, r.coordinator, err = m.Survey(ctx, g)
	if err != nil {
		return r, err
	}
	if plan := r.plan; slices.ContainsFunc(plan.Slots.All(), func(s orders.PlanSlot) bool { return !s.Present }) ||
		plan.Records != nil && len(plan.Records.Silent) > 0 {
		return r, fmt.Errorf("group %d has yet to hear from all its slots and witnesses: %s", g.Number, strings.Join(plan.Doubts, "; "))
	}
	if !r.plan.Formed {
		r.plan.Migration = &orders.Migration{} // whose empty log lacks any mark
		return r, cmp.Or(m.checkNew(g), owners.hearLeader(ctx, g))
	}
	_, err = r.plan.MigrationOrder(time.Now())
	switch {
	case err != nil && r.plan.Migration == nil && g.Health != admin.Latched:
		return r, fmt.Errorf("group %d may restart by itself: %w", g.Number, err)
	case err != nil:
		return r, doubt{fmt.Errorf("group %d: %w", g.Number, err)}
	case m.Unattended && m.isUnmarked(r):
		return r, admin.Permanent(fmt.Errorf("group %d has served on a release without marks, or may have, so no mark would show it if its disks had been restored", g.Number))
	}
	r.holding, err = m.hearLog(ctx, g, r.plan.Migration.Slots[r.plan.Migration.Winner].Process)
	if err != nil {
		return r, err
	}
	return r, owners.add(g.Number, r.holding)
}

func (m *Migration) hearLog(ctx context.Context, g *admin.Group, winner roster.Process) (*keyspace.Holding, error) {
	i := slices.IndexFunc(g.Running(), func(p admin.Process) bool { return p.Status.Self.Boot == winner.Boot })
	if i < 0 {
		return nil, fmt.Errorf("the process at %s, whose log is the best, does not answer", winner.Addr)
	}
	log := new(voter.Logged)
	return &log.Holding, m.Ask(ctx, m.Patience, g.Number, g.Running()[i].Addr, adminapi.LoggedPath, nil, log)
}

// checkNew is for a group whose five disks are empty.
func (m *Migration) checkNew(g *admin.Group) error {
	formed, err := m.Config.Formed()
	if formed[g.Number] || g.HasServed() {
		return doubt{fmt.Errorf("group %d was formed, and its five disks are empty", g.Number)}
	}
	return err
}

func (m *Migration) checkMarks(ctx context.Context, restarts []restart) error {
	marks, err := m.gatherMarks(ctx)
	if err != nil {
		return err
	}
	var doubts []error
	for _, r := range restarts {
		err := marks.checkLog(r.plan.Group, r.plan.Migration)
		if err == nil && !m.Unchecked {
			err = marks.checkHeard(r.plan.Group, m.Config.Groups)
		}
		if err != nil {
			doubts = append(doubts, doubt{fmt.Errorf("group %d: %w", r.plan.Group, err)})
		}
	}
	return errors.Join(doubts...)
}
