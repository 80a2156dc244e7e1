//go:build full

package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/roster"
)

// In these scenarios the process that decides has a file which names no first zone. In most, the west has been given up.

// besideAZoneThatWasGivenUp begins once the east is off and the link is back. The script starts a restored data disk, which must wait.
func besideAZoneThatWasGivenUp(t *testing.T, script func(z *twoZones) (restored *Process)) {
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		z, era := onlyTheGivenUpWestRuns(w)
		restored := script(z)
		z.nobodyLeadsBefore(era, 20*second)
		waitsBecause(z.World, restored, "first zone")
	})
}

// restoreEasternVoters starts all three on old disks, so that one voter of each witness would do.
func (z *twoZones) restoreEasternVoters() (last *Process) {
	for i := range easternSlots {
		last = z.east[i].RestartOn(z.old[i])
	}
	return last
}

func giveOldPlaces(p *Process) {
	p.world.Await("it has started", p.up)
	p.voter.SetPlaces(roster.Places{})
}

// fetchPlaces gives the running processes the latest file.
func fetchPlaces(some ...*Process) {
	for _, p := range some {
		p.voter.SetPlaces(p.places())
	}
}

func TestAWitnessLeaderWithAnOldFileVouchesForNoEmptyDisk(t *testing.T) {
	besideAZoneThatWasGivenUp(t, func(z *twoZones) *Process {
		var leaders []*Process
		for _, x := range z.Witnesses {
			west := of(x.World, z.west)
			x.Await("the west has a leader", func() bool { return leaderAmong(west...) != nil })
			leaders = append(leaders, leaderAmong(west...))
			giveOldPlaces(leaderAmong(west...))
		}
		empty := z.emptyKeepers()
		z.keepersServe(empty...)
		restart(&empty[0], &empty[2]) // on the disks that they have filled
		z.keepersServe(empty...)
		fetchPlaces(leaders...)
		return z.restoreEasternVoters()
	})
}

func TestAWitnessCoordinatorWithAnOldFileVouchesForNoEmptyDisk(t *testing.T) {
	besideAZoneThatWasGivenUp(t, func(z *twoZones) *Process {
		empty := z.emptyKeepers()
		z.keepersServe(empty...)
		for _, x := range z.Witnesses { // a roll call seats one disk that has been filled, and one that is empty again
			keepers := of(x.World, slices.Concat(z.west, empty))
			last := len(keepers) - 1
			onlyCoordinator(x.World, keepers[0].Slot)
			kill(keepers...)
			restartAll(keepers[:last])
			keepers[last] = keepers[last].RestartOn(x.NewDirectory())
			giveOldPlaces(keepers[0])
			z.keepersServe(keepers...)
			fetchPlaces(keepers[0])
		}
		return z.restoreEasternVoters()
	})
}

func TestACoordinatorWithAnOldFileNeedsTwoWitnessVotersInTheFirstZone(t *testing.T) {
	besideAZoneThatWasGivenUp(t, func(z *twoZones) *Process {
		var restored []*Process
		for _, i := range onHosts(1, 1) {
			restored = append(restored, z.east[i].RestartOn(z.old[i]))
		}
		onlyCoordinator(z.World, restored[0].Slot)
		giveOldPlaces(restored[0])
		return restored[0]
	})
}

// The group's file marks all of its hosts in the first zone lost, and so names no first zone. Each witness has one voter left there.
func TestOpenBugAGroupThatHasLeftTheFirstZoneNeedsBothWitnessVotersThere(t *testing.T) {
	showsOpenBug(t, "five voters restart on their own disks, and wait", func(w *World) bool {
		z := newTwoZones(w)
		five, era := bySlot(w), z.Roster().Era
		kill(z.east[easternSlots], z.east[easternSlots+2])
		z.Run(5 * second)
		kill(five...)
		z.MarkWest(true) // so that it needs no far voter
		for slot := range five {
			restart(&five[slot])
			giveOldPlaces(five[slot])
		}
		z.Run(20 * second)
		waitsBecause(w, five[0], "first zone")
		return z.Leader() == nil || z.Roster().Era == era
	})
}
