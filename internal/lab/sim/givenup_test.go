//go:build full

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// twoZones is a data group and its witnesses at rest in two zones. In a cut, the west is side 1 of each.
type twoZones struct {
	*World
	// east has the group's three voters, then two of each witness, and then any stand-ins.
	east, west []*Process
	// old has a copy of each of those first seven disks.
	old []*Directory
}

func newTwoZones(w *World) *twoZones {
	z := &twoZones{World: w}
	z.east, z.west = inTwoSites(w, 400*ms)
	z.west = slices.Clone(z.west)
	w.Idle(time.Hour)
	for _, x := range w.Witnesses {
		keepers := bySlot(x.World)
		z.east, z.west = append(z.east, keepers[easternSlots:]...), append(z.west, keepers[:easternSlots]...)
		x.IsCutFrom = func(asker, keeper *Process) bool { return asker.side != keeper.side }
	}
	w.Run(3 * second)
	for _, p := range z.east {
		z.old = append(z.old, p.Dir.Copy())
	}
	return z
}

// onHosts returns the places in east of some of the group's voters, and of some of each witness's.
func onHosts(data, keepers int) (places []int) {
	return slices.Concat([]int{0, 1, 2}[:data], []int{3, 4}[:keepers], []int{5, 6}[:keepers])
}

func (z *twoZones) worlds() []*World {
	return []*World{z.World, z.Witnesses[0].World, z.Witnesses[1].World}
}

func of(w *World, some []*Process) []*Process {
	return slices.DeleteFunc(slices.Clone(some), func(p *Process) bool { return p.world != w })
}

func (z *twoZones) cutApart() {
	for _, w := range z.worlds() {
		w.Isolate(of(w, z.west)...)
	}
}

func (z *twoZones) mendLink() {
	for _, w := range z.worlds() {
		w.Heal()
	}
}

// cloneInWest starts processes on old eastern disks, where they have their originals' addresses.
func (z *twoZones) cloneInWest(places []int) (clones []*Process) {
	for _, i := range places {
		p := z.east[i]
		at := p.Beside(z.old[i].Copy())
		at.side, p.world.Rejecting = 1, p.world == z.World
		clones = append(clones, p.world.Start(at))
	}
	z.west = append(z.west, clones...)
	return clones
}

// planWithoutWest starts a witness's stand-ins, and returns the plan of their restart.
func (z *twoZones) planWithoutWest(x *Witness) orders.Plan {
	for _, p := range of(x.World, z.west)[:easternSlots] {
		at := p.Beside(x.NewDirectory())
		at.side = 0
		z.east = append(z.east, x.Start(at))
	}
	coordinator := of(x.World, z.east)[0]
	x.Await("the witness latches", coordinator.Is(voter.RecoveryRequired))
	return plan(x.World, coordinator)
}

// giveUpWest is `muster site lose west` during a cut. It returns a check of a write that the east then saves.
func (z *twoZones) giveUpWest() (kept func()) {
	era := z.Roster().Era
	for _, x := range z.Witnesses {
		x.Excuse() // the referee knows nothing of an era that gives way
		order, err := z.planWithoutWest(x).Order(orders.Recover, x.operatorsClock())
		x.Require("there is an order", err == nil)
		order.Lossy, order.EndsErasUpTo = true, []uint64{era}
		x.give(of(x.World, z.east)[0], order)
		seated(x.World, of(x.World, z.east)...)
	}
	z.MarkWest(true)
	z.unrivalled, z.Rejecting = true, false
	z.Await("the group stops", func() bool { return z.Leader() == nil })
	recoverGroup(z.World, z.east[0])
	seated(z.World, z.east[:easternSlots]...)
	z.Require("the east saves a write", ask(z.World, z.Leader(), create(z.World, "alone")).Status == session.OK)
	return func() {
		z.Await("that write is served", func() bool {
			leader := z.Leader()
			if leader == nil {
				return false
			}
			reply := ask(z.World, leader, get("alone"))
			return reply.Refusal == nil && reply.Status == session.OK
		})
	}
}

// nobodyLeadsBefore runs for a while, in which no era of the data group before a given one may have a leader.
func (z *twoZones) nobodyLeadsBefore(era uint64, d time.Duration) {
	z.Throughout(d, "the zone that was given up has no leader", func() bool {
		return !slices.ContainsFunc(z.Processes(), func(p *Process) bool { return p.leads() && p.Status().Era < era })
	})
}

func (z *twoZones) bootEast() {
	for i := range z.east {
		restart(&z.east[i])
	}
}

// copiesWithinTheLimit are the most of the group's and of each witness's eastern disks that may be old.
var copiesWithinTheLimit = [][2]int{{1, 0}, {3, 0}, {1, 1}}

func forEachSetOfCopies(t *testing.T, script func(z *twoZones, places []int)) {
	for _, n := range copiesWithinTheLimit {
		t.Run(fmt.Sprintf("%d of the group's and %d of the witnesses'", n[0], n[1]), func(t *testing.T) {
			t.Parallel()
			play(t, scriptSeeds(), func(w *World) { script(newTwoZones(w), onHosts(n[0], n[1])) })
		})
	}
}

func TestRestoredDisksDoNotReviveAZoneThatWasGivenUp(t *testing.T) {
	forEachSetOfCopies(t, func(z *twoZones, places []int) {
		z.cutApart()
		kept := z.giveUpWest()
		era := z.Roster().Era
		kill(z.east...)
		z.mendLink()
		var restored []*Process
		for _, i := range places {
			restored = append(restored, z.east[i].RestartOn(z.old[i]))
		}
		z.nobodyLeadsBefore(era, 20*second)
		waitsBecause(z.World, restored[0], "first zone")
		z.Require("a plan says what it rests on", plan(z.World, restored[0]).Risk != "nothing: the winning log fits the witnesses' records")
		kill(restored...)
		z.bootEast()
		kept()
	})
}

// Its file is from before the fleet had two zones, or from before the first returned.
func TestAWitnessLeaderWithAnOldFileDoesNotReviveAZoneThatWasGivenUp(t *testing.T) {
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		z := newTwoZones(w)
		z.cutApart()
		kept := z.giveUpWest()
		era := z.Roster().Era
		kill(z.east...)
		for _, x := range z.Witnesses {
			west := of(x.World, z.west)
			x.Await("the west has a leader", func() bool { return leaderAmong(west...) != nil })
			leaderAmong(west...).voter.SetPlaces(roster.Places{})
		}
		z.mendLink()
		restored := z.east[0].RestartOn(z.old[0])
		z.nobodyLeadsBefore(era, 20*second)
		waitsBecause(z.World, restored, "first zone")
		kill(restored)
		z.bootEast()
		kept()
	})
}

// Only the folder that sent the missing files knows to refuse this take-over.
func TestOpenBugAZoneThatNeverHeardOfTheFirstIsRevivedByOneOldDisk(t *testing.T) {
	showsOpenBug(t, "a zone that was given up leads again", func(w *World) bool {
		z := newTwoZones(w)
		z.cutApart()
		z.giveUpWest()
		kill(z.east...)
		for _, p := range z.west[2:] {
			p.voter.SetPlaces(roster.Places{})
		}
		z.mendLink()
		z.Excuse()
		z.east[0].RestartOn(z.old[0])
		z.Run(20 * second)
		return z.Leader() != nil
	})
}

func TestAWitnessForgetsTheFirstZoneOnceAQuorumHas(t *testing.T) {
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		z := newTwoZones(w)
		for _, x := range z.Witnesses {
			west := of(x.World, z.west)
			if leaderAmong(west...) == nil {
				east := of(x.World, z.east)
				pause(east...)
				x.Await("the west has a leader", func() bool { return leaderAmong(west...) != nil })
				resume(east...)
			}
		}
		z.Run(2 * second)
		kill(z.east[easternSlots:]...)
		for _, p := range z.west[2:] {
			p.voter.SetPlaces(roster.Places{})
		}
		era := z.Roster().Era
		for i := range easternSlots {
			restart(&z.east[i])
		}
		z.Await("the group restarts by itself", func() bool { return z.Leader() != nil && z.Leader().Status().Era > era })
	})
}

func TestClonesDoNotLetTheSecondZoneGoOnByItself(t *testing.T) {
	forEachSetOfCopies(t, func(z *twoZones, places []int) {
		z.cutApart()
		clones := z.cloneInWest(places)
		noRollCall(z.World, 20*second)
		waitsBecause(z.World, clones[0], "first zone")
	})
}

func TestAWitnessThatRestartsObeysNoEraThatItHasGivenUp(t *testing.T) {
	for name, rebuilds := range map[string]bool{"which refuses it": false, "which would rebuild it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, scriptSeeds(), func(w *World) {
				z := newTwoZones(w)
				for _, x := range z.Witnesses {
					x.RebuildSuperseded = rebuilds
					for i, p := range z.west {
						if p.world == x.World {
							restart(&z.west[i])
							seated(x.World, z.west[i])
						}
					}
				}
				z.cutApart()
				kept := z.giveUpWest()
				kill(z.east...)
				z.mendLink()
				z.Run(5 * second)
				z.bootEast()
				kept()
			})
		})
	}
}

// The clone's roll call begins while the witnesses still hear the east, which then never stores its Take.
func TestAFounderWaitsUntilTheFirstZoneHasStoredItsTake(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		z := newTwoZones(w)
		for _, x := range z.Witnesses {
			pause(of(x.World, z.east)...)
			x.Await("the west leads", func() bool { return slices.Contains(z.west, x.Leader()) })
			resume(of(x.World, z.east)...)
			x.IsCutFrom = func(asker, _ *Process) bool { return asker.side == 0 }
		}
		w.Isolate(of(w, z.west)...)
		z.cloneInWest(onHosts(1, 0))
		takes := w.CatchQueries(isRequest(witness.Take))
		w.Await("the founder takes the records", func() bool { return len(takes.Caught) == len(z.Witnesses) })
		var traps []*Trap
		for _, x := range z.Witnesses {
			traps = append(traps, x.Catch(func(p Packet) bool { return p.holds(pb.MsgApp) && slices.Contains(z.east, p.To) }))
		}
		era := w.Roster().Era
		takes.Lift()
		takes.Release()
		w.Throughout(10*second, "no era is founded", func() bool { return w.Roster().Era == era })
		for _, trap := range traps {
			trap.Lift()
		}
		w.Await("one is founded", func() bool { return w.Roster().Era != era })

		z.cutApart()
		owners := z.planWithoutWest(z.Witnesses[0]).Owners
		w.Require("a plan to give the west up shows that era", slices.Equal(owners, []uint64{w.Roster().Era}))
	})
}

func TestTwoZonesRestartByThemselvesWithAMajorityOfTheFirst(t *testing.T) {
	for _, dark := range [][2]int{{2, 0}, {1, 1}} {
		t.Run(fmt.Sprintf("without %d of the group's and %d of the witnesses'", dark[0], dark[1]), func(t *testing.T) {
			t.Parallel()
			play(t, scriptSeeds(), func(w *World) {
				z := newTwoZones(w)
				kept := save(w, "saved")
				kill(z.east...)
				for i := range z.east {
					if !slices.Contains(onHosts(dark[0], dark[1]), i) {
						restart(&z.east[i])
					}
				}
				kept()
			})
		})
	}
}

// One new witness is down when its old one comes within reach. A record there would look like a take-over in the west.
func TestAGroupMakesNoRecordAtAWitnessThatWasGivenUp(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		z := newTwoZones(w)
		z.cutApart()
		kept := z.giveUpWest()
		x := z.Witnesses[0]
		kill(of(x.World, z.east)...)
		x.Heal()
		kept()
		z.Await("the group drops that record", func() bool { return len(z.Roster().Records) == 1 })
		z.Run(10 * second)
		keepers := of(x.World, z.east)
		for i := range keepers {
			restart(&keepers[i])
		}
		seated(x.World, keepers...)
		z.Await("it has two again", func() bool { return len(z.Roster().Records) == 2 })
	})
}

// This is a limit: see docs/limits.md.
func TestARestoredWitnessHostRevivesAZoneThatWasGivenUp(t *testing.T) {
	t.Parallel()
	_, err := Play(Options{Seed: 1}, func(w *World) {
		z := newTwoZones(w)
		z.cutApart()
		z.giveUpWest()
		kill(z.east...)
		z.mendLink()
		for _, i := range onHosts(2, 1) {
			z.east[i].RestartOn(z.old[i])
		}
		z.Require("there is a leader", z.Within(time.Minute, someoneLeads(w)))
		z.Require("it lacks a saved write", ask(w, w.Leader(), get("alone")).Status == session.NotFound)
	})
	require.NoError(t, err)
}

// The old witness seats the clone, so it seems to hear the first zone, and the group makes a record there.
// Seed 960003801 of TestRandomBesideAZoneThatWasGivenUp met this.
func TestOpenBugACloneInAZoneThatWasGivenUpLatchesAWitness(t *testing.T) {
	showsOpenBug(t, "a witness latches as forked", func(w *World) bool {
		z := newTwoZones(w)
		z.cutApart()
		kept := z.giveUpWest()
		x := z.Witnesses[0]
		clone := z.cloneInWest([]int{easternSlots})[0]
		z.Within(10*second, clone.Seated)
		keepers := of(x.World, z.east)
		kill(keepers...)
		x.Heal()
		z.Await("the group drops that record", func() bool { return len(z.Roster().Records) == 1 })
		z.Run(10 * second)
		keptLater := save(w, "later")
		for i := range keepers {
			restart(&keepers[i])
		}
		forked := z.Within(time.Minute, keepers[0].Is(voter.RecoveryRequired))
		if forked {
			latched(x.World, keepers[0], "forked")
			kill(of(x.World, z.west)...)
			recoverGroup(x.World, keepers[0])
		}
		kept()
		keptLater()
		return forked
	})
}
