package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// These scenarios are of where moves meet marks, and of what a resize changes for a group's voters.

// markedFleetScenario is a fleetScenario in which each group has holders, and the first has every hash slot.
func markedFleetScenario(t *testing.T, script func(f *Fleet)) {
	t.Helper()
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		f := NewFleet(w, 1, 2)
		for _, group := range f.Groups {
			group.AddHolders(2)
		}
		f.FormAll()
		f.StartLoad(time.Hour)
		script(f)
		f.Settle()
	})
}

func delayHolders(w *World, delay time.Duration) {
	for _, h := range w.holders {
		h.Delay = delay
	}
}

func TestAParcelOutlastsARollbackOfItsTargetThatNoMarkShows(t *testing.T) {
	markedFleetScenario(t, func(f *Fleet) {
		f.Groups[1].AllowUnmarked = true // or it would install nothing
		kept, target := save(f.World, "ue"), f.Groups[1]
		setDown(target.holders, true)
		five := target.Processes()
		backups, m := backUpAll(five), record(f, "ue")
		stepper(f, m)(slices.Index(steps, stepInstalled))
		f.Run(5 * second)
		f.Require("the target serves", askGroup(f, 1, get("ue")).Refusal == nil)
		f.Await("the source says that it holds the parcel", func() bool { // one batch in five goes to a follower
			held, _ := f.Leader().courier.Progress(m)
			return held
		})
		f.Require("it has not dropped it", instruct(f, m) == keyspace.Frozen)

		slipThrough(target, five, target.holders, backups)
		kept()
	})
}

// The holders are slow, so the reply to an earlier mark arrives after the step that the rollback undoes.
func TestARollbackAcrossAFinishedMoveLatchesEitherSide(t *testing.T) {
	t.Parallel()
	for side, name := range []string{"source", "target"} {
		t.Run(name, func(t *testing.T) {
			markedFleetScenario(t, func(f *Fleet) {
				f.Groups[side].AllowUnmarked = true // or each step would wait for its reply
				w := f.Groups[side]
				delayHolders(w, 2*second)
				f.Run(12 * second)
				f.Finish(f.Record(1, keyspace.Range{}))
				for _, key := range []string{"ue", "\x00"} { // one for each group
					f.Do(expiring(key, time.Hour))
				}
				f.Run(3500 * ms)
				five := w.Processes()
				backups, before := backUpAll(five), w.Leader().Status().Applied
				move(f, "ue")
				f.Require("a holder has a later mark", slices.ContainsFunc(w.holders, func(h *Holder) bool {
					return h.Marks()[0].End.Index > before
				}))

				delayHolders(w, 0)
				w.Excuse()
				restartAllOn(five, backups)
				w.Await("it latches", func() bool { return five[0].Status().MissingEntries > 0 })
				noRollCall(w, 5*second)
				f.Disaster(w, [roster.Slots]*Directory(backups))
			})
		})
	}
}

func TestAMoveFinishesThoughLaterMarksOvertakeEveryReply(t *testing.T) {
	markedFleetScenario(t, func(f *Fleet) {
		f.World.AllowUnmarked = true // or each write would wait for its reply
		var write func()
		write = func() {
			if source := f.Leader(); source != nil && f.holders[0].Delay > 0 {
				f.Send(source, new(expiring("busy", 0)), timeout, func(Reply) { f.After(200*ms, write) })
			}
		}
		delayHolders(f.World, 2*second)
		write()
		move(f, "ue")
	})
}

func TestAMoveDoesNotWaitForTheNextPeriodsMark(t *testing.T) {
	markedFleetScenario(t, func(f *Fleet) {
		for range 4 {
			m := record(f, "ue")
			source := f.Groups[m.Source]
			source.Send(source.Leader(), session.MoveOp(session.Freeze, m), timeout, func(Reply) {})
			for _, side := range []*World{source, f.Groups[m.Target]} {
				leader := side.Leader().voter
				f.Await("it takes its step", func() bool {
					o := leader.Sessions().Ownership()
					return o != nil && !o.Map.IsBehind(m.HashSlots...)
				})
				f.Require("that is marked at once", f.Within(f.Timing.Mark/10, func() bool { return leader.HasMarked(m) }))
			}
			f.Finish(m)
		}
	})
}

func TestARollbackIsNoticedThoughAResizeHasBroughtHoldersThatAreDown(t *testing.T) {
	holdersIn := func(groups int) (places []marks.Place) {
		c := fleet.Config{Groups: groups}
		for _, hosts := range []string{"old", "old", "new"}[:groups] {
			var addrs []string
			for slot := range roster.Slots {
				addrs = append(addrs, fmt.Sprint(hosts, slot, ":7000"))
			}
			c.Voters = append(c.Voters, addrs)
		}
		for _, v := range c.Holders(0) {
			places = append(places, marks.Place(v))
		}
		return places
	}
	scenario(t, func(w *World) {
		setDown(w.AddHolders(10)[5:], true)
		w.chosen = holdersIn(2)
		a, b, c, d, e := serving(w)
		five := []*Process{a, b, c, d, e}
		backups := backUpAll(five)
		w.chosen = holdersIn(3)
		saveAndMark(w, "lost")
		w.Excuse()
		restartAllOn(five, backups)
		allLatched(w, five)
		recoverExcused(w, five)
	})
}

func TestAVoterThatMissedAResizeDoesNotLead(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		preferred := f.inSlot(0)[0]
		f.Await("the preferred voter leads", func() bool { return f.Leader() == preferred })
		preferred.MissedGroups = 1
		f.Throughout(3*second, "it leads while it knows every owner", func() bool { return f.Leader() == preferred })
		move(f, "ue")
		f.Await("another leads", func() bool { return f.Leader() != nil && f.Leader() != preferred })
		f.Throughout(f.Timing.Avoid+30*second, "it never leads", func() bool { return f.Leader() != preferred })
		preferred.MissedGroups = 0
		f.Run(f.Timing.Avoid)
		f.Await("with the new files it leads again", func() bool { return f.Leader() == preferred })
	})
}

func TestVotersThatAllMissedAResizeKeepTheirLeader(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		move(f, "ue")
		for _, p := range f.Processes() {
			p.MissedGroups = 1
		}
		f.Run(5 * second)
		leader := f.Leader()
		f.Throughout(30*second, "one voter leads", func() bool { return leader != nil && f.Leader() == leader })
	})
}
