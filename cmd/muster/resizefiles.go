package main

import (
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/store/witness"
)

// grownOnKubernetes is [resizeCmd.configuration] for a grow there. In the operator's pod it returns an error with the next step.
func (c *resizeCmd) grownOnKubernetes(f *fleet.Config, namespace string) (*fleet.Config, error) {
	next, err := f.Resized(slices.Concat(f.Voters[:f.Groups], kube.Addresses(c.Groups, namespace, f.BasePort())[f.Groups:]), nil)
	if err == nil {
		next, err = next.WithWitnessesAt(kube.MoreWitnessAddresses(f.WitnessVoters, f.WitnessesFor(c.Groups), f.Shape(witness.Group(0)), namespace, f.BasePort()))
	}
	if err != nil {
		return nil, err
	} else if c.FilesOnly {
		return next.UsingWitnesses(f.WitnessesInUse()), nil
	}
	return nil, fmt.Errorf("the new groups need pods first. In the folder outside the cluster, run `muster resize --groups %d --files-only`", c.Groups)
}

// writeFiles is the part of a resize that is done outside a Kubernetes cluster.
func (c *resizeCmd) writeFiles(f, next *fleet.Config) error {
	namespace, onKubernetes := kube.Namespace(f)
	inPod := fmt.Sprintf("kubectl -n %s exec operator-0 -- muster resize --groups %d", namespace, c.Groups)
	givesGroups := next.Groups == f.Groups && f.FormedWitnesses > 0 && c.Confirm != ""
	if !onKubernetes {
		return errors.New("--files-only is for a fleet on Kubernetes: leave it out")
	} else if next.Groups < f.Groups {
		if err := retiring(f, next).take(f, c.Confirm, c.DryRun); err != nil {
			return fmt.Errorf("groups must be empty before they are retired, and %w. Run this first, and then the command that it prints:\n  %s", err, inPod)
		}
	} else if givesGroups {
		if err := usingWitnesses(f).take(f, c.Confirm, c.DryRun); err != nil {
			return fmt.Errorf("the new witnesses must serve before they get groups, and %w. Run this first, and then the command that it prints:\n  %s", err, inPod)
		}
	}
	switch {
	case c.DryRun:
		fmt.Printf("This would change %s from %s to %d. Nothing has been changed.\n", f.Dir, admin.Count(f.Groups, "group"), c.Groups)
		return nil
	case givesGroups:
		next = next.UsingWitnesses(len(next.WitnessVoters))
	}
	if err := f.Become(next); err != nil {
		return err
	}
	fmt.Printf("%s now has %s. Next, with the options that you gave it before:\n  muster manifests --dir %[1]s --image IMAGE | kubectl apply -f -\n",
		f.Dir, admin.Count(c.Groups, "group"))
	if next.Groups < f.Groups {
		fmt.Printf("  kubectl -n %s delete statefulset,service,pdb,secret -l '%s'\n", namespace, kube.Selector(next.Groups, f.Groups))
	} else {
		fmt.Printf("  kubectl -n %s rollout status statefulset/operator\n  %s\n", namespace, inPod)
	}
	return nil
}
