//go:build full

package test

import (
	"slices"
	"testing"

	"example.com/muster/internal/lab/rig"
)

// The names of pods do not show their nodes, so only the manifests can tell a witness that it shares them.
func TestPodsThatShareNodesLatchWhenThreeOfThoseStartAgain(t *testing.T) {
	onNetwork(t, rig.Options{Pods: true, SharedNodes: true}, func(g *group) {
		witness := g.Witnesses[0]
		g.save(20)
		rig.Kill(slices.Concat(g.voters[:3], witness[:3])...)
		rig.RestartAll(witness[:3])
		g.restart(g.voters[:3]...)
		g.AwaitStatus("it shares its groups' hosts", "--not-restored")
		g.expectNoService(g.voters...)
		g.Await("the latch is ended", func() error {
			plan, _ := g.Run("recover", "--witness", "0", "--not-restored")
			_, err := g.Run("recover", "--witness", "0", "--not-restored", "--confirm", rig.PlanIn(plan))
			return err
		})
		g.expectWhole()
	})
}
