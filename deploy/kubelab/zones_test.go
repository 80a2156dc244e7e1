//go:build kubelab

package kubelab

import (
	"fmt"
	"time"
)

// siteCommands returns the manual's two commands for a zone or a node.
func (s *site) siteCommands(name string) (lose, bringBack string) {
	blocks := s.blocksOf("kubernetes.md", "Losing a zone or a node", "SITE", name)
	return blocks[0], blocks[1]
}

// show runs a command once, and logs what it printed.
func (s *site) show(command string) string {
	s.Helper()
	began := time.Now()
	out := s.run("%s", command)
	s.Logf("%s took %.0f s:\n%s", command, time.Since(began).Seconds(), out)
	return out
}

// wantSite checks a site's row of `site status` with a condition of jq.
func (s *site) wantSite(name, condition string) {
	s.Helper()
	s.run(`muster site status --dir fleet --json | jq -e '.sites[] | select(.site == "%s") | ., (%s)'`, name, condition)
}

func (s *site) zoneNameOf(pod string) string {
	return s.run(`kubectl get node %s -o json | jq -r '.metadata.labels["topology.kubernetes.io/zone"]'`, s.nodeOf(pod))
}

func (s *site) cutThePowerAndLeaveOff(nodes string) {
	s.run(`lab off n{1..9}; lab on $(printf '%%s\n' n{1..9} %s | sort | uniq -u)`, nodes)
}

// bringBack boots some nodes, and checks that a command leaves nothing of the stand-ins.
func (s *site) bringBack(nodes, command string) {
	s.run("lab on %s", nodes)
	s.show(command)
	s.await("kubectl get statefulset,pod,pvc -A -l stand-in -o json | jq -e '.items == []'")
}

func drainAZone(s *stage) {
	zone := s.run(`muster site status --dir fleet --json | jq -er '.sites | select(map(.site) == ["z0", "z1", "z2"]) |
		select((map(.slots) | add) == 25) | max_by(.leaders.groups).site'`)
	for name, complaint := range map[string]string{zone: zone + " is not lost", "nowhere": `no zone or host "nowhere"`} {
		lose, _ := s.siteCommands(name)
		s.want(s.run("! %s", lose), complaint)
	}
	s.want(s.run("! kubectl -n core exec operator-0 -- muster site status"), "outside the cluster")

	s.show("muster site drain --dir fleet " + zone)
	s.run("%s | kubectl apply -l '!voter' -f -", s.manifests())
	s.await(`muster site status --dir fleet | grep -E '^%s +drained .* nothing$'`, zone)
	_, bringBack := s.siteCommands(zone)
	s.show(bringBack)
	s.wantSite(zone, ".state == null")
}

func cutThePowerAndLeaveAZoneDark(s *stage) {
	zone, nodes := s.zoneNameOf("operator-0"), s.zoneOf("operator-0")
	lose, bringBack := s.siteCommands(zone)
	s.cutThePowerAndLeaveOff(nodes)
	// The zone may have had two voters of a witness, whose records are then in doubt.
	s.run(`for attempt in 1 2 3 4 5; do
			if %s >lose.out 2>&1; then break; fi
			grep 'muster recover --all' lose.out || { cat lose.out; exit 1; }
			eval "$(muster recover --dir fleet --all | grep -e '^ .*--confirm')" || true
		done`, lose)
	s.show(lose)
	s.awaitWrites()
	s.outageEnded = s.log.Now()
	s.wantSite(zone, `.state == "lost" and .serving == 0 and .stand_ins >= 2`)
	s.await("kubectl -n core exec operator-0 -- muster status --json | jq -e '.totals | .groups_serving == .groups'")

	// Every voter's pod outside the zone must be replaced, stand-ins included.
	pods := fmt.Sprintf(`kubectl get pod -A -l app=muster -o json | jq -r '.items[] | select(.spec.nodeName | inside("%s") | not).metadata.uid'`, nodes)
	s.run("%s >before", pods)
	s.show(s.manifests() + " | muster restart --dir fleet --manifests - --watch 1s")
	s.run("%s >after; test $(wc -l <before) = $(wc -l <after); ! grep -Ff before after", pods)
	s.awaitWrites()
	s.bringBack(nodes, bringBack)
}

// A witness needs all five slots to restart, and the data groups need their witnesses.
func cutThePowerAndLeaveANodeDown(s *stage) {
	node := s.nodeOf("w0-s0-0")
	lose, bringBack := s.siteCommands(node)
	s.cutThePowerAndLeaveOff(node)
	s.show(lose)
	s.awaitWrites()
	s.bringBack(node, bringBack)
}
