//go:build full

package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
)

// Only two of the witness's disks go back. With the process in the slot's other place, three slots would lack the write.
func TestAnEmptyPlaceDoesNotStandForAVoterThatIsInAnother(t *testing.T) {
	for name, c := range map[string]struct {
		kind    Kind
		rebuild bool
	}{
		"an empty home":                {LoneWitness, false},
		"old files that are rebuilt":   {LoneWitness, true},
		"an empty home, in one of six": {LoneWitnessOfSix, false},
	} {
		variant(t, name, func(w *World) {
			w.RebuildSuperseded = c.rebuild
			w.Be(c.kind)
			serving(w)
			w.Idle(time.Hour)
			all := bySlot(w)
			home := all[0]
			home.Kill()
			heir := startHeir(w, home)
			w.InService = []string{home.addr, heir.addr}
			seated(w, heir)
			w.Run(2 * second)
			restored, laggards := all[1:3], all[len(all)-2:]
			kill(laggards...)
			old := backUpAll(restored)
			kept := save(w, "session")
			kill(w.Processes()...)
			if !c.rebuild {
				home.Dir = w.NewDirectory()
			}
			home = home.Restart()
			restartAllOn(restored, old)
			restart(&laggards[0], &laggards[1])
			latched(w, home, "has none of its data")
			home.Kill()
			rebootHeir(w, heir)
			if c.kind == LoneWitnessOfSix {
				restart(&all[3])
			}
			kept()
		})
	}
}

func TestAnOperatorMayGiveUpTheSlotsOtherPlace(t *testing.T) {
	for name, giveUp := range map[string]func(w *World, home *Process){
		"by naming the home": (*World).Replace,
		"by marking it lost": func(w *World, _ *Process) { w.InService = nil },
	} {
		variant(t, name, func(w *World) {
			w.Be(LoneWitness)
			a, b, c, d, home := serving(w)
			home.Kill()
			heir := startHeir(w, home)
			w.InService = []string{home.addr, heir.addr}
			seated(w, heir)
			kept := save(w, "session")
			heir.Kill()
			cutPower([]*Process{a, b, c, d})
			home = home.RestartOn(w.NewDirectory())
			latched(w, home, "has none of its data")
			giveUp(w, home)
			kept()
		})
	}
}

// The clones have their originals' seals and logs.
func TestATakeOverSeatsTheVotersThatAttestAndNotTheirClones(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		east, west := inTwoSites(w, 400*ms)
		kill(west...)
		w.MarkWest(true)
		loseEveryRecord(w, w)
		w.Await("the voters have given up their incarnations", func() bool {
			return !slices.ContainsFunc(east, func(p *Process) bool { return p.Status().Role != voter.NoRole })
		})
		for _, p := range slices.Repeat(east, 2) {
			p.Twin(p.Dir.Copy())
		}
		w.Run(5 * second)
		recoverGroup(w, east[0])
		seated(w, east...)
	})
}

func TestARollCallSeatsTheDisksThatHaveStayedAndNotTheirCopies(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		five := atRestWithWitnesses(w, 2)
		for _, x := range w.Witnesses {
			x.Down = true
		}
		cutPower(five)
		for _, p := range five {
			p.Twin(p.Dir.Copy())
		}
		w.Run(5 * second)
		for _, x := range w.Witnesses {
			x.Down = false
		}
		seated(w, five...)
	})
}
