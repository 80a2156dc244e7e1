//go:build kubelab

package kubelab

import (
	"os/exec"
	"strings"
	"testing"

	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/session"
)

func TestAFleetOfTheLastReleaseGetsItsWitnesses(t *testing.T) {
	if !inside {
		buildLastRelease(t)
	}
	onCluster(t, func(s *site) {
		s.Cleanup(s.explainFailure)
		s.run(`lab image muster:old %[1]s/old/muster
			lab image muster:v1 %[1]s/v1/muster
			%[1]s/old/muster init --dir fleet --groups 2 --kubernetes core --max-store-mib 128
			kubectl create namespace core
			kubectl label namespace core pod-security.kubernetes.io/enforce=privileged
			%[1]s/old/muster manifests --dir fleet --image localhost/muster:old | kubectl apply -f -
			kubectl -n core rollout status statefulset/operator --timeout 5m
			kubectl -n core exec operator-0 -- muster form --timeout 5m`, builds)
		s.awaitWhole()
		s.play("upgrade", func(s *stage) {
			steps := s.stepsOf("upgrade.md", "On Kubernetes", "OLD", "localhost/muster:old", "IMAGE", "localhost/muster:v1", "--manifests -", "--manifests - --watch 1s")
			for step := range strings.Lines(steps) {
				s.run("%s", step)
				if strings.Contains(step, "--files-only hold") {
					s.run(`{ muster upgrade --dir fleet --files-only waive 2>&1 || true; } | grep 'must first restart'`)
				}
			}
			s.await(`muster status --dir fleet --json | jq -e '.unenrolled == null and (.witnesses | length) == 2'`)
		})
	})
}

// buildLastRelease links it statically, since the image has nothing else.
func buildLastRelease(t *testing.T) {
	const script = `mkdir "$0/source" && git -C ../.. archive "$1" | tar -xC "$0/source" && cd "$0/source" && CGO_ENABLED=0 go build -o "$0/old/" ./cmd/muster`
	rigtest.Output(t, exec.Command("sh", "-ec", script, builds, session.FloorRelease))
}
