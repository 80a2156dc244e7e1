//go:build full

package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
)

// A zoneWalk harms two zones at random after `site lose west`, and ends with `site return west`.
type zoneWalk struct {
	*twoZones
	// mayGoBack are the places in east whose disks may be cloned, restored or inherited.
	mayGoBack []int
	// latest has the true disk of each place in east, and others are the clones and heirs.
	latest []*Directory
	others []*Process
}

func TestRandomBesideAZoneThatWasGivenUp(t *testing.T) {
	printIfVerbose(play(t, seedsByTier(2, 30), func(w *World) {
		copies := pick(w.rng, copiesWithinTheLimit...)
		z := &zoneWalk{twoZones: newTwoZones(w), mayGoBack: onHosts(copies[0], copies[1])}
		homes := slices.Clone(z.west)
		z.cutApart()
		if w.rng.chance(0.3) {
			z.clone()
			z.Run(w.rng.upTo(10 * second))
		}
		kept := z.giveUpWest()
		era := w.Roster().Era
		for _, p := range z.east {
			z.latest = append(z.latest, p.Dir)
		}
		for range 16 {
			pick(w.rng, z.cutApart, z.mendLink, z.mendLink, z.cutPowerInEast, z.killOne, z.bootOne, z.bootEast, z.restore, z.restore, z.clone, z.inherit)()
			z.nobodyLeadsBefore(era, w.rng.span(ms, second, 8*second))
		}
		z.endFaults()
		kept()
		z.returnWest(homes)
		kept()
	}))
}

func (z *zoneWalk) cutPowerInEast() {
	kill(z.east...)
	for _, p := range z.east {
		p.Dir.PowerCut()
	}
}

func (z *zoneWalk) killOne() { pick(z.rng, z.east...).Kill() }

func (z *zoneWalk) boot(i int) { z.east[i] = z.east[i].RestartOn(z.latest[i]) }

func (z *zoneWalk) bootOne() { z.boot(z.rng.IntN(len(z.east))) }

func (z *zoneWalk) bootEast() {
	for i := range z.east {
		z.boot(i)
	}
}

func (z *zoneWalk) restore() {
	for _, i := range z.mayGoBack {
		if z.rng.chance(0.8) {
			z.east[i] = z.east[i].RestartOn(z.old[i].Copy())
		}
	}
}

func (z *zoneWalk) clone() { z.others = append(z.others, z.cloneInWest(z.mayGoBack)...) }

func (z *zoneWalk) inherit() {
	p := z.east[pick(z.rng, z.mayGoBack...)]
	z.others = append(z.others, startHeir(p.world, p))
}

// endFaults stops the clones, and puts the true disks back. An heir that has taken a slot runs on.
func (z *zoneWalk) endFaults() {
	kill(slices.DeleteFunc(z.others, func(p *Process) bool { return p.Heir })...)
	z.Rejecting = false
	z.mendLink()
	z.bootEast()
}

func (z *zoneWalk) returnWest(homes []*Process) {
	z.MarkWest(false)
	slices.SortStableFunc(homes, func(a, b *Process) int { return b.world.group - a.world.group })
	for _, p := range homes {
		p.world.Await(p.String()+" has its slot again", func() bool {
			if p.Status().Role == voter.NoRole {
				p.world.Replace(p)
			}
			return p.world.Within(second, p.Seated)
		})
	}
}

// Slots of a witness move to heirs and stand-ins, and some return. After a power cut, two disks are restored, and the places boot in any order.
func TestRandomWithSlotsInTwoPlaces(t *testing.T) {
	printIfVerbose(play(t, seedsByTier(2, 40), func(w *World) {
		w.RebuildSuperseded = w.rng.chance(0.3)
		w.Be(pick(w.rng, LoneWitness, LoneWitness, LoneWitnessOfSix))
		serving(w)
		w.Idle(time.Hour)
		voters := bySlot(w)
		w.rng.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		var vacated []*Process
		for i := range 1 + w.rng.IntN(2) {
			var left *Process
			voters[i], left = moveSlot(w, voters[i])
			vacated = append(vacated, left)
		}
		w.Run(2 * second)
		restored, laggards := voters[len(voters)-2:], voters[len(voters)-4:len(voters)-2]
		kill(laggards...)
		old := backUpAll(restored)
		kept := save(w, "session")
		kill(w.Processes()...)
		for i, p := range restored {
			p.Dir = old[i]
		}
		places := slices.Concat(voters, vacated)
		w.rng.Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
		late := slices.Index(places, pick(w.rng, voters[0], pick(w.rng, places...)))
		for _, p := range append(slices.Delete(slices.Clone(places), late, late+1), places[late]) {
			w.Run(w.rng.span(ms, second, 10*second))
			p.Restart()
		}
		kept()
	}))
}

// moveSlot gives a slot a second place, and may give it back. It returns the slot's voter, and the stopped process in its other place.
func moveSlot(w *World, home *Process) (holder, left *Process) {
	home.Kill()
	if holder = startHeir(w, home); w.rng.chance(0.5) {
		w.Replace(holder) // as a stand-in is named
	}
	w.InService, left = append(w.InService, home.addr, holder.addr), home
	seated(w, holder)
	if w.rng.chance(0.3) {
		holder, left = home.Restart(), holder
		w.Run(second)
		w.Replace(holder)
		seated(w, holder)
		left.Kill()
	}
	if w.rng.chance(0.7) {
		left.Dir = w.NewDirectory()
	}
	return holder, left
}
