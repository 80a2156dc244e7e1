//go:build kubelab

package kubelab

import (
	"regexp"
	"strings"
)

// connectByOneName checks the certificate against the name that was dialled, as most clients do, though redis-cli does not.
func connectByOneName(s *stage) {
	s.await(`openssl s_client -connect muster.core.svc:6379 -verify_hostname muster.core.svc -verify_return_error \
		-CAfile fleet/credentials/ca.pem </dev/null`)
	const cli = "REDISCLI_AUTH=$(head -1 fleet/credentials/passwords) redis-cli -c --tls --cacert fleet/credentials/ca.pem -h muster.core.svc"
	for _, key := range []string{"a", "b", "c"} { // one in each group
		s.await(cli+" SET %s saved | grep -x OK", key)
		s.await(cli+" GET %s | grep -x saved", key)
	}
}

func drainANode(s *stage) {
	node := s.nodeOf("g0-s0-0")
	s.follow("Draining a node", "NODE", node)
	s.await("kubectl -n core exec operator-0 -- muster status --wait 10s --only voters")
	s.run("kubectl uncordon %s", node)
}

func changeTheZoneRule(s *stage) {
	const rules = "kubectl -n core get statefulset g0-s0 -o json | jq -c '.spec.template.spec | .affinity, .topologySpreadConstraints'"
	before := s.run(rules)
	s.run("muster manifests --dir fleet --image %s --zones prefer | kubectl apply -l voter=g0-s0 -f -", s.image())
	s.want(s.run(rules), `{"labelSelector":{"matchLabels":{"app":"muster","group":"0"}},"topologyKey":"topology.kubernetes.io/zone"},"weight"`, "null")
	s.run("muster manifests --dir fleet --image %s | kubectl apply -l voter=g0-s0 -f -", s.image())
	s.want(s.run(rules), before)
}

func tryBadImages(s *stage) {
	good := s.image()
	// upgradeFails checks which pods and StatefulSets have taken the image.
	upgradeFails := func(command, complaint, taken string) {
		s.Helper()
		out, err := s.try("%s --timeout 20s", command)
		if err == nil {
			s.Fatalf("the upgrade succeeded:\n%s", out)
		}
		s.want(out, complaint)
		s.await(`kubectl get statefulset,pod -A -l app!=muster-guard -o json |
			jq -e '[.items[] | select(.spec | tostring | test("no-such")).metadata.name] | ., join(" ") == "%s"'
			kubectl -n core wait --for condition=Available deployment/guard-{a,b}`, taken)
		s.awaitWrites()
	}
	// This stands for an image in which only the voters fail.
	upgradeFails(s.steps("Upgrading", "IMAGE", good+" | sed 's/serve,/serve, --no-such-flag,/'"), "stopped at [g0-s0]", "g0-s0 g0-s0-0")
	upgradeFails(s.steps("Upgrading", "IMAGE", "localhost/muster:no-such-tag"), "replaced no voter", "g0-s0 operator g0-s0-0 operator-1")
	s.run("%s --watch 1s", s.steps("Upgrading", "IMAGE", good))
}

func upgrade(s *stage) {
	s.run("lab image muster:v2 %s/v2/muster", builds)
	s.run("%s --watch 1s", s.steps("Upgrading", "IMAGE", "localhost/muster:v2"))
	s.await(`muster status --dir fleet --json | jq -e 'all((.groups + .witnesses)[].slots[]; .build | test("v2"))'`)
}

var printedStep = regexp.MustCompile(`(?m)^  (muster|kubectl) .*`)

func resize(s *stage) {
	s.follow("Adding groups", "IMAGE", s.image())
	s.awaitWhole()
	s.run("kubectl -n core exec operator-0 -- muster status --json | jq -e '.groups[3].sessions > 0'")
	// Each step of a shrink prints the next.
	for steps := []string{"kubectl -n core exec operator-0 -- muster resize --groups 3"}; len(steps) > 0; {
		out := s.run("export MUSTER_DIR=fleet\n%s", strings.ReplaceAll(strings.Join(steps, "\n"), "IMAGE", s.image()))
		steps = printedStep.FindAllString(out, -1)
	}
	s.run("kubectl -n core rollout status statefulset/operator")
	s.await("kubectl -n core get pod -l group=3 -o json | jq -e '.items == []'")
}
