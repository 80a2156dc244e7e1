package main

import (
	"context"
	"errors"
	"io"
	"os"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
)

// rollPods is what an upgrade or a restart does on Kubernetes.
func (c *rollFlags) rollPods(ctx context.Context, f *fleet.Config, command string) error {
	if c.Manifests == nil {
		return errors.New("on Kubernetes, run this outside the cluster: " +
			"`muster manifests --image IMAGE | muster " + command + " --manifests -`")
	}
	manifests, err := io.ReadAll(c.Manifests)
	if err != nil {
		return err
	}
	rollout := kube.Rollout{
		Fleet: f, Manifests: manifests, Unchanged: command == "restart",
		Watch: c.Watch, Patience: c.Timeout, DryRun: c.DryRun, Out: os.Stdout,
	}
	return rollout.Run(ctx)
}
