//go:build kubelab

package kubelab

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
)

// Three disks restart a data group, but only once its witnesses have restarted, and each of those needs all five.
func TestOpenBugOneNodeThatStaysDownAfterAPowerCutKeepsGroupsDown(t *testing.T) {
	onCluster(t, func(s *site) {
		s.install(onThePodNetwork)
		s.play("lose a witness's node", func(s *stage) {
			node := s.nodeOf("w0-s0-0")
			s.run("lab off n{1..9}; lab on $(printf '%%s\n' n{1..9} | grep -vx %s)", node)
			const report = "muster status --dir fleet --json | jq -e "
			s.await(report + `'.totals.groups_serving == 3 or ([.witnesses[0].slots[] | select(.condition != "down")] | length) == 4'`)
			_, err := s.try(`muster status --dir fleet --wait 20s --only voters || true; ` + report + "'.totals.groups_serving == 3'")
			openbug.Shows(s, err != nil, "eight nodes of nine are back, and groups are still down")

			s.follow("A node that is gone", "NODE", node)
			s.awaitWrites()
			s.run("lab on %s", node)
		})
	})
}
