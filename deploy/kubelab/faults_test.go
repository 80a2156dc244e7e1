//go:build kubelab

package kubelab

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
)

func forceDeleteThreePods(s *stage) {
	s.run("kubectl -n core delete pod g0-s{0,1,2}-0 --force")
}

func stopDNS(s *stage) {
	// The load's stock client remembers no address, so it is given a file of them. The nodes do not see that.
	s.run(`kubectl -n core get pod -l app=muster -o json |
			jq -r '.items[] | "\(.status.podIP) \(.metadata.name).\(.spec.subdomain).core.svc"' >hosts
		mount --bind hosts /etc/hosts
		kill -STOP $(cat dns.pid)`)
	// That is three times as long as a voter once kept an address.
	for began := time.Now(); time.Since(began) < 15*time.Second; {
		s.awaitWrites()
	}
	s.awaitWrites()
	s.run("kill -CONT $(cat dns.pid); umount --lazy /etc/hosts")
}

func loseANode(s *stage) {
	node := s.nodeOf("g0-s0-0")
	const evict = `kubectl create --raw /api/v1/namespaces/core/pods/g0-s1-0/eviction?dryRun=All -f - \
		<<<'{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "g0-s1-0"}}'`
	s.await(evict)
	s.run("lab off %s", node)
	refusal, _ := s.try(evict)
	s.want(refusal, "TooManyRequests", "g0-s0 is not ready, or is behind, so g0-s1 cannot be spared")
	s.awaitWrites()
	s.follow("A node that is gone", "NODE", node)
	s.await("kubectl -n core exec operator-0 -- muster status --wait 10s --only voters")
	s.run("lab on %s", node)
}

func loseAZone(s *stage) {
	zone := s.zoneOf("operator-0")
	s.run("lab off %s", zone)
	s.awaitWrites()
	s.await("kubectl -n core exec operator-1 -- muster status --json | jq -e '.totals | .groups_serving == .groups and .voters_serving < .voters'")
	s.run("lab on %s", zone)
}

func cutThePower(s *stage) {
	s.run("lab off n{1..9}; lab on n{1..9}")
}

// cutThePowerAndChangeEveryAddress leaves no voter where another was, so only the pods' boot lists can show the deaths.
func cutThePowerAndChangeEveryAddress(s *stage) {
	const addresses = "kubectl -n core get pod -l app=muster -o json | jq -r .items[].status.podIP"
	s.run(addresses + " >before")
	cutThePower(s)
	s.awaitWrites()
	s.await(addresses + " >after; ! grep -Fxf before after")
}

// restartBesideADarkZone needs witnesses. Without them, see TestOpenBugAThirdVoterThatRestartsWhileTwoAreDownDoesNotRejoin.
func restartBesideADarkZone(s *stage) {
	inZone := map[string][]string{}
	for slot := range fleet.Slots {
		pod := fmt.Sprintf("g0-s%d-0", slot)
		zone := s.zoneOf(pod)
		inZone[zone] = append(inZone[zone], pod)
	}
	zones := slices.SortedFunc(maps.Keys(inZone), func(a, b string) int { return len(inZone[b]) - len(inZone[a]) })
	s.run("lab off %s", zones[0])
	s.awaitWrites()
	s.run("kubectl -n core delete pod %s --grace-period 1", inZone[zones[1]][0])
	s.awaitWrites()
	s.run("lab on %s", zones[0])
}
