package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/operate/upkeep"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

type widenCmd struct {
	fleetFlag
	Host    string        `xor:"where" placeholder:"HOST[@ZONE]" help:"A new machine for the witnesses, if they have only five. This writes its join file, and waits for it."`
	DryRun  bool          `help:"Show the plan, and change nothing."`
	Timeout time.Duration `default:"30m" help:"How long to wait for the new voters (default: ${default})."`
	Confirm string        `xor:"where" placeholder:"CODE" help:"For Kubernetes, outside the cluster: the code that the operator's pod printed."`
}

func (c *widenCmd) Run(ctx context.Context) error {
	f, err := c.loadLocked(ctx, (*fleet.Config).Lock, "widen")
	if err == nil {
		f, err = consult(ctx, f, c.DryRun)
	}
	switch {
	case err != nil:
		return err
	case !f.HasWitnesses():
		return errors.New("this fleet has no witnesses: run `muster migrate` first")
	case c.Confirm != "" && !onKubernetes(f):
		return errors.New("--confirm is for a fleet on Kubernetes: leave it out")
	case c.Host != "" && onKubernetes(f):
		return errors.New("on Kubernetes, leave out --host, and give a sixth node the label of --witness-nodes")
	case f.Shape(witness.Group(0)) == roster.Six:
		err = c.inviteAgain(f)
	case onKubernetes(f):
		return c.widenPods(ctx, f)
	default:
		f, err = c.publish(ctx, f)
	}
	if err != nil || c.DryRun {
		return err
	}
	if err := upkeep.AwaitSixthSlots(ctx, newMover(f, c.Timeout)); err != nil {
		return resume(err)
	}
	fmt.Println("Done: every witness has six slots, and restarts without any one of them.")
	return nil
}

// publish puts the sixth slots in fleet.toml, and returns that. Each witness widens itself once its new voter claims the slot.
func (c *widenCmd) publish(ctx context.Context, f *fleet.Config) (*fleet.Config, error) {
	if err := upkeep.CheckMayWiden(ctx, admin.NewClient(f)); err != nil {
		return nil, err
	}
	var added []fleet.Host
	if c.Host != "" {
		h, err := newHostOf(f, c.Host)
		if err != nil {
			return nil, err
		}
		added = append(added, h)
	}
	next, err := f.WithSixthSlots(added...)
	if err != nil {
		return nil, fmt.Errorf("%w. --host adds one, and `muster host add --for-witnesses` more", err)
	}
	describeSixthSlots(f, next)
	if c.DryRun {
		fmt.Println("Nothing has been changed.")
		return f, nil
	}
	if err := f.Widen(ctx, next); err != nil {
		return nil, err
	}
	if err := spread(ctx, f); err != nil {
		return nil, err
	}
	f, err = c.load()
	if err != nil {
		return nil, err
	}
	fmt.Println("A running `muster up` now starts the new voters. Without one, start each with `muster serve`.")
	return f, c.inviteAgain(f)
}

// inviteAgain writes the new host's join file, which an interrupted run may not have.
func (c *widenCmd) inviteAgain(f *fleet.Config) error {
	if c.Host == "" || c.DryRun {
		return nil
	}
	h, err := newHostOf(f, c.Host)
	if err != nil {
		return err
	} else if !slices.Contains(f.Members(), h) {
		return fmt.Errorf("the witnesses have their sixth slots already, on other hosts: to add %s, use `muster host add`", h.Name)
	}
	return writeJoins(f, h.Name)
}

// widenPods checks the fleet if this is the operator's pod, and otherwise changes the files. Only the pod reaches the voters.
func (c *widenCmd) widenPods(ctx context.Context, f *fleet.Config) error {
	namespace, _ := kube.Namespace(f)
	inPod := fmt.Sprintf("kubectl -n %s exec operator-0 -- muster widen", namespace)
	if !f.HasAuthority() {
		if err := upkeep.CheckMayWiden(ctx, admin.NewClient(f)); err != nil {
			return err
		}
		fmt.Printf("The witnesses can be widened. Give them a sixth node, and in the folder outside the cluster, run\n  muster widen --confirm %s\n", widening(f).code(time.Now()))
		return nil
	} else if err := widening(f).take(f, c.Confirm, c.DryRun); err != nil {
		return fmt.Errorf("the fleet must pass a check from inside the cluster, and %w. Run this first, and then the command that it prints:\n  %s", err, inPod)
	}
	var sixths []string
	for _, row := range kube.MoreWitnessAddresses(f.WitnessVoters, 0, roster.Six, namespace, f.BasePort()) {
		sixths = append(sixths, row[roster.SixthSlot])
	}
	next, err := f.WithSixthSlotsAt(sixths)
	if err != nil {
		return err
	}
	describeSixthSlots(f, next)
	if c.DryRun {
		fmt.Println("Nothing has been changed.")
		return nil
	}
	if err := f.Widen(ctx, next); err != nil {
		return err
	}
	fmt.Printf("Next, with the options that you gave it before:\n  muster manifests --dir %s --image IMAGE | kubectl apply -f -\n"+
		"  kubectl -n %s rollout status statefulset/operator\n  %s\n", f.Dir, namespace, inPod)
	return nil
}

func describeSixthSlots(f, next *fleet.Config) {
	fmt.Printf("The plan for %s:\n", f.Name)
	for w, row := range next.WitnessVoters {
		fmt.Printf("  add w%d-s%d at %s\n", w, roster.SixthSlot, row[roster.SixthSlot])
	}
}
