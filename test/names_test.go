//go:build full

package test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// In these tests a copy has its original's name and a restart has a new IP
// address, as on Kubernetes. `muster drill pods` does the like under load.

// onNetwork gives a test a serving group on a private network with DNS.
func onNetwork(t *testing.T, o rig.Options, test func(*group)) {
	rigtest.OnNetwork(t, o, func(f *rig.Fleet) { test(bootGroup(t, f)) })
}

var pods = rig.Options{Pods: true}

// expectNewClientsServed insists that a new client can start from any voter's name.
func (g *group) expectNewClientsServed() {
	g.t.Helper()
	for _, addr := range g.Config.Peers(0) {
		g.Await("a new client is served", g.NewClientIsServed(addr, 0))
	}
}

// reschedule starts dead pods again on other nodes.
func (g *group) reschedule(dead ...*rig.Process) {
	for _, p := range slices.Clone(dead) {
		g.start(g.Elsewhere(p.Place))
	}
}

// moveWitnessesAside gives them the last five machines, so that both sides of a fault can reach them.
func (g *group) moveWitnessesAside() {
	for slot, node := range g.Network.Hosts[len(g.Network.Hosts)-len(g.voters):] {
		for _, voters := range g.Witnesses {
			voters[slot].Term()
			voters[slot] = g.Start(g.OnNode(voters[slot].Place, node))
		}
		g.AwaitReady(slices.Concat(g.Witnesses...)...)
	}
}

// listenOnWildcards restarts each voter with --bind 0.0.0.0. Its name leads
// nowhere as it starts, so all five know no better address of their own.
func (g *group) listenOnWildcards() {
	for _, p := range g.voters {
		p.Term()
		place := p.Place.Lagging(500 * time.Millisecond)
		place.Wildcard = true
		g.start(place)
		g.AwaitReady(g.voters...)
	}
}

func TestACopyOfALeaderOnAWildcardAddressIsRefused(t *testing.T) {
	onNetwork(t, rig.Options{}, func(g *group) {
		g.listenOnWildcards()
		leader := g.Leader(g.voters...)
		copied := g.Start(g.Elsewhere(leader.Place).On(leader.Backup()))
		g.expectRefused(copied, "superseded")
		g.expectWhole()
	})
}

func TestFollowersOnWildcardAddressesRejoin(t *testing.T) {
	onNetwork(t, rig.Options{}, func(g *group) {
		g.listenOnWildcards()
		g.restart(g.Followers(g.voters...)[:2]...)
		g.expectWhole()
	})
}

func TestACopyUnderTheLeadersNameStrandsNoClient(t *testing.T) {
	onNetwork(t, pods, func(g *group) {
		leader := g.Leader(g.voters...)
		copied := g.Start(g.Elsewhere(leader.Place).On(leader.Backup()))
		g.expectRefused(copied, "superseded")
		g.expectNewClientsServed()
		g.AwaitStatus("5 of 5 voters", "a second process for slot "+strconv.Itoa(leader.Slot))

		g.MustRun("replace", "--group", "0", "--slot", strconv.Itoa(leader.Slot), "--with", copied.NamedAddr())
		g.voters[leader.Slot] = copied
		g.AwaitState(rig.Refused, leader)
		g.expectNewClientsServed()
		g.expectWhole()
	})
}

func TestASupersededProcessUnderTheLeadersNameKeepsNobodyOut(t *testing.T) {
	onNetwork(t, pods, func(g *group) {
		old := g.voters[g.Config.Preference(0)[0]]
		old.Pause()
		heir := g.start(g.Elsewhere(old.Place).On(old.Backup()))
		g.Supplant(heir)
		g.AwaitReady(heir)
		old.Resume()
		g.AwaitState(rig.Refused, old)
		g.PromotePreferred(g.voters)

		// The first restart dies between its admission and its seating, if it is quick enough.
		follower, logged := g.others(heir)[0], len(heir.Log())
		follower.Kill()
		first := g.start(g.Elsewhere(follower.Place))
		heir.OnLog(func(line string) bool { return rig.Says(line, "step=admit") == nil }, first.Pause)
		g.Await("it is admitted", func() error { return rig.Says(heir.Log()[logged:], fmt.Sprint("step=admit of_slot=", first.Slot)) })
		first.Kill()
		g.reschedule(first)
		g.expectWhole()
		g.expectNewClientsServed()
	})
}

// An operator who recovers a group beside its living voters makes two eras.
// That is beyond the promises, but it must be warned of, and must not last.
func TestRecoveringBesideLiveVotersUnderTheSameNamesFencesThem(t *testing.T) {
	onNetwork(t, pods, func(g *group) {
		g.moveWitnessesAside()
		originals := slices.Clone(g.voters)
		var old, spare []string
		for _, p := range originals {
			old, spare = append(old, p.Host), append(spare, g.Elsewhere(p.Place).Host)
		}
		g.must(g.Network.Partition(old, spare))
		for _, p := range originals {
			g.start(g.Elsewhere(p.Place).On(p.Backup()))
		}
		g.AwaitState(rig.RecoveryRequired, g.voters...)
		g.Await("status finds the originals", func() error {
			return rig.Says(g.MustRun("status"), "0 of 1 group serving", "every voter's name leads to another process")
		})
		g.MustFail("needs no recovery", "recover", "--group", "0")

		g.must(g.Network.Drop([]string{rig.Router}, old))
		g.Await("the plan is confirmed", func() error { return g.Recover(0) })
		g.AwaitReady(g.voters...)

		g.must(g.Network.Heal())
		g.AwaitState(rig.Refused, originals...)
		g.expectNoService(originals...)
		g.expectNewClientsServed()
	})
}

// Every name leads to the minority's side, where nobody knows who leads.
func TestAStockClientFindsAQuorumWhoseNamesHavePassedToLatchedCopies(t *testing.T) {
	onNetwork(t, rig.Options{}, func(g *group) {
		g.moveWitnessesAside()
		latched := slices.Clone(g.voters[3:])
		inside, outside := []string(nil), []string{latched[0].Host, latched[1].Host}
		for _, p := range g.voters[:3] {
			inside, outside = append(inside, p.Host), append(outside, g.Elsewhere(p.Place).Host)
		}
		g.must(g.Network.Partition(inside, outside))
		for _, p := range g.voters[:3] {
			latched = append(latched, g.Start(g.Elsewhere(p.Place).On(p.Backup())))
		}
		g.AwaitState(rig.RecoveryRequired, latched...)
		trust, password := clientCredentials(t, g.Fleet)
		stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: slices.Clone(g.Config.Voters[0]), TLSConfig: trust, Password: password})
		defer stock.Close()
		g.Await("a new client's write is saved", func() error {
			stock.ReloadState(t.Context())
			return stock.Set(t.Context(), "key", "value", 0).Err()
		})
	})
}

// sharedNodes has another group's pod on each node, which can confirm that a pod there is gone.
var sharedNodes = rig.Options{Pods: true, Groups: 2}

func TestThreeKilledPodsNeedNoOperator(t *testing.T) {
	onNetwork(t, sharedNodes, func(g *group) {
		g.Delete(g.voters[:3]...)
		g.reschedule(g.voters[:3]...)
		g.expectWhole()
	})
}

func TestPodsNeedNoOperatorOnceTheirOldNodesReturn(t *testing.T) {
	onNetwork(t, sharedNodes, func(g *group) {
		nodes := g.Network.Hosts[:len(g.voters)]
		g.moveWitnessesAside()
		others := slices.DeleteFunc(g.CutPower(nodes...), func(p *rig.Process) bool { return p.Group == 0 })
		g.reschedule(g.voters...)
		g.AwaitState(rig.RecoveryRequired, g.voters...)
		g.AwaitStatus("only if the old voters' IP addresses come back", "muster recover")
		g.must(g.Network.Plug(nodes...))
		for _, p := range others {
			g.Start(p.Place)
		}
		g.expectWhole()
	})
}
