//go:build kubelab

package kubelab

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
)

// patience is long so that a busy machine fails no wait.
const patience = 4 * time.Minute

// A site runs commands as an operator of the cluster would. The fleet's folder is "fleet" in dir.
type site struct {
	*testing.T
	dir string
	// checks are flags for the last `muster status` of awaitWhole.
	checks string
}

func (s *site) try(format string, args ...any) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", fmt.Sprintf(format, args...))
	cmd.Dir, cmd.WaitDelay = s.dir, time.Second
	out, err := cmd.CombinedOutput()
	if err != nil {
		return string(out), fmt.Errorf("%s\n%w\n%s", cmd.Args[len(cmd.Args)-1], err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

func (s *site) run(format string, args ...any) string {
	s.Helper()
	out, err := s.try(format, args...)
	require.NoError(s, err)
	return out
}

// await repeats a script until it succeeds.
func (s *site) await(format string, args ...any) (out string) {
	s.Helper()
	var err error
	for began := time.Now(); time.Since(began) < patience; time.Sleep(500 * time.Millisecond) {
		out, err = s.try(format, args...)
		if err == nil {
			break
		}
	}
	require.NoError(s, err)
	return out
}

func (s *site) want(got string, wants ...string) {
	s.Helper()
	require.NoError(s, rig.Says(got, wants...))
}

var codeBlock = regexp.MustCompile(`(?m)(^    .*\n)+`)

// onSharedNodes changes the manual's commands for a cluster that has too few nodes to keep five for the witnesses.
var onSharedNodes = strings.NewReplacer(
	"muster init", "muster init --witnesses-share-hosts",
	"muster migrate --dir", "muster migrate --witnesses-share-hosts --dir",
	" --witness-nodes muster=witness --witness-storage-class CLASS", "")

// steps returns the first commands under a heading of the manual, with some words replaced.
func (s *site) steps(heading string, replacements ...string) string {
	s.Helper()
	return s.stepsOf("kubernetes.md", heading, replacements...)
}

func (s *site) stepsOf(page, heading string, replacements ...string) string {
	s.Helper()
	return s.blocksOf(page, heading, replacements...)[0]
}

// blocksOf returns each block of commands under a heading.
func (s *site) blocksOf(page, heading string, replacements ...string) (blocks []string) {
	s.Helper()
	_, section, _ := strings.Cut(string(require.File(s, "../../docs/operate", page)), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, commands := range codeBlock.FindAllString(section, -1) {
		blocks = append(blocks, strings.NewReplacer(replacements...).Replace(onSharedNodes.Replace(strings.TrimSpace(commands))))
	}
	if len(blocks) == 0 {
		s.Fatalf("the manual has no commands under %q", heading)
	}
	return blocks
}

// follow runs those commands.
func (s *site) follow(heading string, replacements ...string) string {
	s.Helper()
	return s.run("%s", s.steps(heading, replacements...))
}

func (s *site) install(heading string, replacements ...string) {
	s.Cleanup(s.explainFailure)
	s.run("lab image muster:v1 %s/v1/muster", builds)
	steps := s.steps(heading, replacements...)
	out := s.run("%s", strings.ReplaceAll(steps, "IMAGE", "localhost/muster:v1"))
	if !strings.Contains(steps, "--network") { // `muster init` prints the steps after its own
		s.want(out, strings.Split(steps, "\n    ")[1:]...)
	}
	s.awaitWhole()
}

// image returns the one that the fleet runs.
func (s *site) image() string {
	return s.run("kubectl -n core get pod g0-s0-0 -o jsonpath={.spec.containers[0].image}")
}

// manifests returns the command that prints those of the fleet as it runs.
func (s *site) manifests() string {
	network := s.run(`kubectl -n core get pod g0-s0-0 -o json | jq -r 'if .spec.hostNetwork then "host" else "pod" end'`)
	return "muster manifests --dir fleet --image " + s.image() + " --network " + network
}

// awaitWhole waits until both Muster and Kubernetes say that all is well.
func (s *site) awaitWhole() {
	s.Helper()
	s.await(`muster status --dir fleet --wait 10s --only voters
		kubectl get statefulset -A -o json | jq -e 'all(.items[]; .status.readyReplicas == .spec.replicas)'
		kubectl get node -o json | jq -e '(.items | length) == 9 and all(.items[]; .spec.taints == null)'
		kubectl -n core exec operator-0 -- muster status --wait 10s %s`, s.checks)
}

func (s *site) nodeOf(pod string) string {
	return s.run("kubectl get pod -A --field-selector metadata.name=%s -o jsonpath={.items[0].spec.nodeName}", pod)
}

// zoneOf returns the nodes of a pod's zone.
func (s *site) zoneOf(pod string) string {
	return []string{"n3 n6 n9", "n1 n4 n7", "n2 n5 n8"}[(s.nodeOf(pod)[1]-'0')%3]
}

func (s *site) explainFailure() {
	if !s.Failed() {
		return
	}
	out, _ := s.try(`set +e
		timeout 30 muster status --dir fleet
		kubectl get node
		kubectl get pod -A -o wide
		kubectl get event -A --field-selector type=Warning --sort-by lastTimestamp | grep -v Readiness | tail -n 20
		kubectl get pod -A | awk '$3 == "0/1" {print $1, $2}' | head -n 5 | xargs -rtL1 timeout 10 kubectl logs --tail 12 -n`)
	s.Log(out)
}
