package kube

import (
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// heldAnnotation marks a pod that was made while an upgrade held roll calls. A voter of
// the last release without witnesses does not tell which settings it has started with.
const heldAnnotation = "muster.internal/roll-calls-held"

func holdsRollCalls(f *fleet.Config) bool {
	return !f.HasWitnesses() && f.ManualRollCall() && !f.WaivesMarks()
}

// CheckHeld returns an error unless every voter's pod has started with roll_call = "manual".
func CheckHeld(ctx context.Context, f *fleet.Config) error {
	namespace, groups, err := locate(f)
	if err != nil {
		return err
	}
	states, err := podsOf(ctx, namespace, "app=muster")
	if err != nil {
		return fmt.Errorf("cannot tell whether the voters have restarted: %w", err)
	}
	var due []string
	for _, p := range slices.Concat(groups...) {
		name := podAt(podHost(p.Voter, namespace))
		if !slices.ContainsFunc(states, func(s podState) bool { return s.name == name && s.held && !s.outdated }) {
			due = append(due, name)
		}
	}
	if len(due) == 0 {
		return nil
	}
	return fmt.Errorf(`the pods %s must first restart with roll_call = "manual", or a group could restart on old disks by itself: `+
		"run `muster manifests --image OLD --guards off | muster restart --manifests -`, as docs/operate/upgrade.md says", admin.FirstFew(due))
}
