//go:build kubelab

package kubelab

import (
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/muster/internal/lab/rig/rigtest"
)

// onClusterWith is onCluster for a test that also needs an earlier release. It gives body that one's folder. Its image is muster:old.
func onClusterWith(t *testing.T, release string, body func(s *site, old string)) {
	old := filepath.Join(builds, release)
	if !inside { // linked statically, since the image has nothing else
		const script = `mkdir -p "$0/source" && git -C ../.. archive "$1" | tar -xC "$0/source" && cd "$0/source" && CGO_ENABLED=0 go build -o "$0/" ./cmd/muster`
		rigtest.Output(t, exec.Command("sh", "-ec", script, old, release))
	}
	onCluster(t, func(s *site) {
		s.Cleanup(s.explainFailure)
		s.run("lab image muster:old %s/muster\nlab image muster:v1 %s/v1/muster", old, builds)
		body(s, old)
	})
}

func TestAFleetOfTheLastReleaseIsUpgradedAndRolledBack(t *testing.T) {
	onClusterWith(t, rigtest.FloorCommit, func(s *site, old string) {
		s.run("PATH=%s:$PATH\n%s", old, s.steps(onTheHostsNetwork, "IMAGE", "localhost/muster:old", "--groups 3", "--groups 2"))
		s.awaitWhole()
		s.play("upgrade", func(s *stage) {
			upgrade := s.steps("Upgrading", "IMAGE", "localhost/muster:v1") + " --watch 1s"
			s.run("%s", upgrade)
			s.await("muster status --dir fleet | grep 'rollback open'")
			s.run("PATH=%s:$PATH\n%s --watch 1s", old, s.steps("Upgrading", "IMAGE", "localhost/muster:old"))
			s.await(`muster status --dir fleet --json | jq -e 'all((.groups + .witnesses)[].slots[]; .build | test("v1") | not)'`)
			s.run("%s", upgrade)
			s.await("kubectl -n core exec operator-0 -- muster upgrade --finish | grep 'nothing to finish'")
		})
	})
}

func TestAFleetWithoutWitnessesIsMigrated(t *testing.T) {
	onClusterWith(t, rigtest.MarkedRelease, func(s *site, old string) {
		s.run(`%[1]s/muster init --dir fleet --groups 2 --kubernetes core --max-store-mib 128
			kubectl create namespace core
			kubectl label namespace core pod-security.kubernetes.io/enforce=privileged
			%[1]s/muster manifests --dir fleet --image localhost/muster:old | kubectl apply -f -
			kubectl -n core rollout status statefulset/operator --timeout 5m
			kubectl -n core exec operator-0 -- muster form --timeout 5m`, old)
		s.awaitWhole()
		s.checks = "--only voters,hash-slots,routes,witnesses,placement,layout" // the load keeps its password
		s.play("migrate", func(s *stage) {
			s.run("%s", s.stepsOf("upgrade.md", "On Kubernetes", "IMAGE", "localhost/muster:v1"))
			s.await(`muster status --dir fleet --json | jq -e '.unenrolled == null and (.witnesses | length) == 2'`)
		})
		for _, step := range []string{"begin", "finish"} {
			command := "muster rotate password " + step + " --unchecked"
			s.await(`{ kubectl -n core exec operator-0 -- muster status --wait 1s 2>&1 || true; } | grep '%s'`, command)
			s.run("%s --dir fleet\n%s | kubectl apply -f -", command, s.manifests())
		}
		s.checks = ""
		s.awaitWhole()
	})
}
