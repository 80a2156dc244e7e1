//go:build full

package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/voter"
)

// onlyTheGivenUpWestRuns returns the era in which the east went on alone, before it was switched off.
func onlyTheGivenUpWestRuns(w *World) (*twoZones, uint64) {
	z := newTwoZones(w)
	z.cutApart()
	z.giveUpWest()
	era := z.Roster().Era
	kill(z.east...)
	z.mendLink()
	return z, era
}

// emptyKeepers starts each witness's eastern voters on empty disks, once they are down.
func (z *twoZones) emptyKeepers() (empty []*Process) {
	for _, i := range onHosts(0, 2) {
		p := z.east[i]
		empty = append(empty, p.RestartOn(p.world.NewDirectory()))
	}
	return empty
}

// keepersServe accepts any era, since a witness's latest may be down.
func (z *twoZones) keepersServe(keepers ...*Process) {
	for _, p := range keepers {
		p.world.Await("a witness's voter serves", p.Is(voter.Serving))
	}
}

// The old witnesses have a quorum in the west, so they can seat any empty process in the east, an heir or a new disk.
func TestEmptyDisksDoNotReviveAZoneThatWasGivenUp(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		z, era := onlyTheGivenUpWestRuns(w)
		var restored *Process
		for i := range easternSlots { // so that one voter of each witness would do
			restored = z.east[i].RestartOn(z.old[i])
		}
		empty := z.emptyKeepers()
		staysStopped := func() {
			z.keepersServe(empty...)
			z.nobodyLeadsBefore(era, 8*second)
			waitsBecause(z.World, restored, "first zone")
		}
		staysStopped()

		for i := range empty { // on the disks that they have filled
			restart(&empty[i])
			z.keepersServe(empty[i])
		}
		staysStopped()

		for _, x := range z.Witnesses { // a roll call seats one such disk, and one that is empty again
			keepers := of(x.World, slices.Concat(z.west, empty))
			kill(keepers...)
			for _, p := range keepers[:len(keepers)-1] {
				if i, again := slices.Index(empty, p), p.RestartOn(p.Dir); i >= 0 {
					empty[i] = again
				}
			}
			last := keepers[len(keepers)-1]
			empty[slices.Index(empty, last)] = last.RestartOn(x.NewDirectory())
		}
		staysStopped()
	})
}

// The group is idle, so its only notes are those of its own time.
func TestRebuiltDisksSpeakForTheFirstZoneOnceAGroupHasHadAReceipt(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		z := newTwoZones(w)
		kept := save(w, "saved")
		kill(z.east[easternSlots:]...)
		empty := z.emptyKeepers()
		z.keepersServe(empty...)
		z.Run(30 * second)
		z.east = slices.Concat(z.east[:easternSlots], empty)
		kill(z.east...)
		for i := 2; i < len(z.east); i++ {
			restart(&z.east[i])
		}
		kept()
	})
}
