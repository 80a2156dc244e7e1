package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/operate/sites"
)

// relaySite runs `muster site` in an operator's pod, and does for it whatever takes kubectl.
func relaySite(ctx context.Context, f *fleet.Config, args ...string) error {
	if _, err := exec.LookPath("kubectl"); err != nil {
		return errors.New("on Kubernetes, `muster site` needs kubectl: run it outside the cluster, in the fleet's folder")
	}
	cmd, err := kube.InOperatorPod(ctx, f, append([]string{"site", "--relayed"}, args...)...)
	if err != nil {
		return err
	}
	var stderr strings.Builder
	cmd.Stderr = &stderr
	input, errIn := cmd.StdinPipe()
	output, errOut := cmd.StdoutPipe()
	if err := cmp.Or(errIn, errOut); err != nil {
		return err
	} else if err := cmd.Start(); err != nil {
		return err
	}
	err = sites.Relay(ctx, f, output, input, os.Stdout)
	input.Close()
	output.Close()
	err = cmp.Or(cmd.Wait(), err)
	complaint, _, _ := strings.Cut(stderr.String(), "\ncommand terminated with exit code")
	switch {
	case ctx.Err() != nil:
		return resume(ctx.Err())
	case err != nil && complaint != "":
		return errors.New(strings.TrimPrefix(strings.TrimSpace(complaint), "muster: "))
	}
	return err
}
