package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/witness"
)

// An Upgrade is one run of a command. The caller holds the folder's lock.
type Upgrade struct {
	*moves.Mover
	Placement fleet.WitnessPlacement
	// Spread gives the hosts a change of the fleet's files.
	Spread func(ctx context.Context, before *fleet.Config) error
	// Invite, if set, tells the operator how to start the witnesses' own hosts.
	Invite func(*fleet.Config) error
	// Without are groups to leave as they are.
	Without []int
	Out     io.Writer
}

func (u *Upgrade) tell(format string, args ...any) { fmt.Fprintf(u.Out, format+"\n", args...) }

// publish makes a change of the fleet's files, and goes on with the result.
func (u *Upgrade) publish(ctx context.Context, change func(context.Context) error) error {
	before := u.Config
	if err := change(ctx); err != nil {
		return err
	}
	f, err := fleet.Load(before.Dir)
	if err != nil {
		return err
	}
	u.Close()
	u.Client = admin.NewClient(f)
	return u.Spread(ctx, before)
}

func (u *Upgrade) canSendFiles() bool { return u.Config.Bundle() != nil || u.Config.Local() }

// look returns the data groups that this run is about.
func (u *Upgrade) look(ctx context.Context) []*admin.Group {
	return u.LookGently(ctx, slices.DeleteFunc(u.EveryGroup(), func(g int) bool { return slices.Contains(u.Without, g) }))
}

// CheckFinished is for the commands that rely on this release's voters and the witnesses' records, or would void the old marks.
func CheckFinished(ctx context.Context, f *fleet.Config) error {
	c := admin.NewClient(f)
	defer c.Close()
	var groups []*admin.Group
	if _, onKubernetes := kube.Namespace(f); !onKubernetes || !f.HasAuthority() { // or else they are out of reach
		groups = c.LookAtAll(ctx)
	}
	if err := admin.CheckNotOutdated(groups); err != nil {
		return err
	} else if !f.HasWitnesses() || slices.ContainsFunc(groups, (*admin.Group).AwaitsEnrolment) {
		return ErrUnfinished(c)
	}
	return nil
}

// ErrUnfinished says what to run.
func ErrUnfinished(c *admin.Client) error {
	return fmt.Errorf("this fleet comes from an earlier release, and not every group has witnesses yet: first run `%s`", c.Command("migrate", ""))
}

// Placed returns the fleet's configuration as it will be with witnesses.
func (u *Upgrade) Placed() (*fleet.Config, error) {
	placement := u.Placement
	if namespace, ok := kube.Namespace(u.Config); ok {
		placement.Addresses = func(witnesses, port int) [][]string { return kube.WitnessAddresses(witnesses, namespace, port) }
	}
	return u.Config.WithWitnesses(placement)
}

// AddWitnesses puts them in fleet.toml, unless they are there.
func (u *Upgrade) AddWitnesses(ctx context.Context) error {
	if u.Config.HasWitnesses() {
		return nil
	}
	placed, err := u.Placed()
	if err != nil {
		return err
	}
	u.tell("Adding %d witnesses' voters to fleet.toml. There is no way back to the old release from here.", len(placed.WitnessVoters)*fleet.Slots)
	return u.publish(ctx, func(ctx context.Context) error { return u.Config.AddWitnesses(ctx, placed) })
}

// formWitnesses waits until they serve, and every voter that runs knows of them.
func (u *Upgrade) formWitnesses(ctx context.Context) error {
	if u.Invite != nil {
		if err := u.Invite(u.Config); err != nil {
			return err
		}
	}
	u.tell("Forming the witnesses.")
	if err := u.awaitWitnesses(ctx); err != nil || u.Config.Bundle() == nil {
		return err
	}
	// Other folders must learn that they have been formed, and never form them again.
	return u.publish(ctx, func(ctx context.Context) error { return u.Config.PublishRecords(ctx, "migrate: form witnesses") })
}

func (u *Upgrade) awaitWitnesses(ctx context.Context) error {
	return u.Until(ctx, "the witnesses", func(ctx context.Context) error {
		// An earlier run may have ended before it sent the change. Witnesses that share the voters' hosts do not start without it.
		unaware := u.checkVotersKnowWitnesses(ctx)
		if unaware != nil && u.Config.Bundle() != nil {
			bundles.NewExchange(u.Config, "").Spread(ctx)
		}
		witnesses := u.Look(ctx, u.Config.WitnessGroups()...)
		if _, err := recovery.FormNewWitnesses(ctx, u.Client, witnesses, nil); err != nil {
			return admin.Permanent(err)
		}
		for _, w := range witnesses {
			if i := slices.IndexFunc(w.Slots, func(p admin.Process) bool { return !p.Runs() }); i >= 0 && !w.Health.Serving() {
				return fmt.Errorf("nothing answers at %s: this release's `muster up` starts a host's witnesses, and `%s` starts only those",
					w.Slots[i].Addr, u.Command("up", "--witnesses-only"))
			} else if !w.Health.Serving() {
				return fmt.Errorf("%s is %s", witness.GroupName(w.Number), w.Health)
			}
		}
		return unaware
	})
}

// checkVotersKnowWitnesses returns an error if one that runs does not.
func (u *Upgrade) checkVotersKnowWitnesses(ctx context.Context) error {
	for _, g := range u.look(ctx) {
		for _, p := range g.Slots {
			if p.Runs() && len(p.Status.WitnessLinks) == 0 {
				return fmt.Errorf("the voter at %s has yet to read the fleet.toml that names them", p.Addr)
			}
		}
	}
	return nil
}

// enrol returns once every record of each group has had a note. It passes over those that were never formed.
func (u *Upgrade) enrol(ctx context.Context) error {
	u.tell("Enrolling the groups.")
	err := admin.ForEach(u.look(ctx), func(g *admin.Group) error {
		return u.Until(ctx, fmt.Sprint("the enrolment of group ", g.Number), func(ctx context.Context) error {
			return u.enrolOne(ctx, u.Look(ctx, g.Number)[0])
		})
	})
	if err == nil && len(u.Without) == 0 {
		u.tell("Every group is enrolled with its witnesses. Never copy or restore the witnesses' disks.")
	}
	return err
}

func (u *Upgrade) enrolOne(ctx context.Context, g *admin.Group) error {
	switch leader := g.Leader(); {
	case g.Health == admin.Unformed:
		return nil
	case leader == nil:
		return fmt.Errorf("it has no leader: see `%s`", u.StatusCommand(g.Number))
	case len(leader.Status.Records) == 0:
		err := u.Deliver(ctx, leader.Addr, orders.EnrolOrder(u.Config.Name, g.Number, leader.Status.Self.Boot))
		if err != nil && strings.Contains(err.Error(), evidence.ErrEnrolled.Error()) || admin.Forbidden(err) {
			return admin.Permanent(fmt.Errorf("group %d: %w", g.Number, err))
		} else if err != nil {
			return err
		}
	case g.IsNoted():
		return nil
	}
	return errors.New("not all its witnesses have given it a receipt")
}
