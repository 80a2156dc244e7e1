package kube

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
)

const (
	// operatorPatience is how long to wait for an operator's pod, which after a power cut may still be starting.
	operatorPatience = 3 * time.Minute
	// execPatience ends a try that has gone to a dead node.
	execPatience = 30 * time.Second
)

// InOperatorPod returns a command that runs muster in one of the operator's pods, with its standard input.
func InOperatorPod(ctx context.Context, f *fleet.Config, args ...string) (*exec.Cmd, error) {
	namespace, _ := Namespace(f)
	name, err := findOperator(ctx, namespace)
	return exec.CommandContext(ctx, "kubectl", append([]string{"exec", "-i", "-n", namespace, name, "-c", "muster", "--", "muster"}, args...)...), err
}

// findOperator returns the first of the operator's pods to answer. Kubernetes calls those of a dead node ready for most of a minute.
func findOperator(ctx context.Context, namespace string) (found string, _ error) {
	out, err := kubectl(ctx, nil, "get", "pod", "-n", namespace, "-l", "app=muster-operator", "-o", "jsonpath={.items[*].metadata.name}")
	names := strings.Fields(string(out))
	if err != nil {
		return "", err
	} else if len(names) == 0 {
		return "", fmt.Errorf("the namespace %s has no operator's pod: check kubectl's context, or apply the manifests", namespace)
	}
	err = until(ctx, operatorPatience, func(ctx context.Context) (failure error) {
		ctx, cancel := context.WithTimeout(ctx, execPatience)
		defer cancel()
		type answer struct {
			name string
			err  error
		}
		answers := make(chan answer, len(names))
		for _, name := range names {
			go func() {
				_, err := kubectl(ctx, nil, "exec", "-n", namespace, name, "-c", "muster", "--", "muster", "version")
				answers <- answer{name, err}
			}()
		}
		for range names {
			a := <-answers
			if a.err == nil {
				found = a.name
				return nil
			}
			failure = errors.Join(failure, fmt.Errorf("%s does not answer: %w", a.name, a.err))
		}
		return failure
	})
	return found, err
}
