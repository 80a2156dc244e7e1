package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// atLevel restarts a process as a build of a feature level.
func atLevel(w *World, level int, p *Process, dir *Directory) *Process {
	w.Level = level
	defer func() { w.Level = 0 }()
	return p.RestartOn(dir)
}

func TestAnUpgradeCanBeRolledBackThroughHandoffsAndRollCalls(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(Unenrolled)
		w.Level = session.FloorLevel
		a, b, c, d, e := serving(w)
		five, kept := []*Process{a, b, c, d, e}, save(w, "kept")
		for _, level := range []int{session.NewestLevel, session.FloorLevel} {
			w.Level = level
			for i := range five {
				restart(&five[i])
				seated(w, five...)
			}
			restartAll(five)
			seated(w, five...)
			w.AwaitWrite()
			w.Require("the group stays at the floor", w.Roster().Level == session.FloorLevel)
		}
		kept()
	})
}

func TestAnOlderBuildIsRefusedByAGroupOfTheNewestLevel(t *testing.T) {
	script := func(w *World, formedAt int) {
		w.Be(Unenrolled)
		w.Level = formedAt
		a, b, c, d, e := serving(w)
		if w.Level = 0; formedAt < session.NewestLevel {
			restart(&a, &b, &c, &d, &e)
			seated(w, a, b, c, d, e)
			w.Await("the first slot leads", func() bool { return w.Leader() == a })
			w.Require("a new feature works", useNewestLevel(w))
			w.Run(second)
		}
		restart(&a, &b, &c, &d, &e) // the founding's snapshot must remember it
		seated(w, a, b, c, d, e)
		w.Require("the group has the newest level", w.Roster().Level == session.NewestLevel)

		disk := e.Dir
		e.Kill()
		kept := unchanged(disk)
		e = atLevel(w, session.FloorLevel, e, disk)
		w.Await("it will not read its disk", func() bool { return strings.Contains(e.Status().Reason, "newer build") })
		w.Require("and leaves it as it was", kept() && !e.Ready())

		e = atLevel(w, session.FloorLevel, e, w.NewDirectory())
		w.Await("on an empty disk it is refused", func() bool { return e.Status().Grounds == evidence.OlderBuild })
		seated(w, e.RestartOn(disk))
	}
	variant(t, "it was formed so", func(w *World) { script(w, session.NewestLevel) })
	variant(t, "it has used a new feature", func(w *World) { script(w, session.FloorLevel) })
}

// seemOutdated has every process take those of a slot for builds from below the floor.
func seemOutdated(w *World, slot int) (lift func()) {
	const level = session.FloorLevel - 1
	return w.Catch(func(p Packet) bool {
		switch body := p.Body.(type) {
		case *message.Claim:
			if p.From.Slot == slot {
				body.Level = level
			}
		case *message.Answer:
			if p.From.Slot == slot && p.To.Slot != slot {
				body.Level = level
			}
		case *message.BeginEra:
			if p.To.Slot != slot {
				body.Voters[slot].Level = level
			}
		case *message.Chunk:
			if body.Head != nil {
				body.Head.Roster.Seats[slot].Voter.Level = level
			}
		case *message.RosterReply:
			body.Roster.Seats[slot].Voter.Level = level
		}
		return false
	}).Lift
}

func namesTheFloor(p *Process) func() bool {
	return func() bool {
		return strings.Contains(p.Status().Reason, "upgrade every voter to "+session.FloorRelease)
	}
}

func TestALeaderAtTheFloorRefusesAnOutdatedClaimant(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(Unenrolled)
		w.Level = session.FloorLevel
		_, _, _, _, e := serving(w)
		lift := seemOutdated(w, e.Slot)
		restart(&e)
		w.Await("it is refused", func() bool { return e.Status().Grounds == evidence.OlderBuild })
		lift()
		seated(w, e.Restart())
	})
}

func TestAClaimantJoinsNoRosterThatHasAnOutdatedVoter(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, e := serving(w)
		lift := seemOutdated(w, b.Slot)
		restart(&e)
		w.Require("it is not seated", !w.Within(30*second, e.Seated))
		w.Require("and says why", namesTheFloor(e)())
		lift()
		seated(w, e)
	})
}

// A leader of feature level 3 refuses at once, even if it has been deposed, and does not say by which entry.
func TestAnOutdatedLeadersRefusalIsNotBelieved(t *testing.T) {
	scenario(t, func(w *World) {
		_, _, _, _, e := serving(w)
		trap := w.Catch(func(p Packet) bool {
			if r, ok := p.Body.(*message.Ruling); ok {
				*r = message.Ruling{Claimant: r.Claimant, Refusal: evidence.SupersededStorage}
			}
			_, isClaim := p.Body.(*message.Claim)
			return p.From == e && !isClaim
		})
		restart(&e)
		w.Require("it never says that it is refused", !w.Within(3*second, e.Is(voter.Refused)))
		trap.Lift()
		seated(w, e.Restart())
	})
}

// The outdated process is the coordinator, the founder, both or neither. If nobody has heard it claim, the others promise, and only its founding gives it away.
func TestNoRollCallSeatsAProcessBesideAnOutdatedOne(t *testing.T) {
	const unheard = "it does both, and its claims are lost"
	for name, slots := range map[string][2]int{"it does both": {0, 0}, unheard: {0, 0}, "it founds": {0, 1}, "it calls": {1, 1}, "it does neither": {1, 0}} {
		variant(t, name, func(w *World) {
			outdated, coordinator := slots[0], slots[1]
			a, b, c, d, e := idling(w)
			five := []*Process{a, b, c, d, e}
			lift, surveys := seemOutdated(w, outdated), onlyCoordinator(w, coordinator)
			claims := w.Catch(func(p Packet) bool { return name == unheard && is[message.Claim](p) && p.From.Slot == outdated })
			restartAll(five)
			others := slices.Delete(slices.Clone(five), outdated, outdated+1)
			w.Require("no other is seated", !w.Within(20*second, func() bool { return slices.ContainsFunc(others, (*Process).Seated) }))
			for _, p := range others {
				w.Await("each says why", namesTheFloor(p))
			}
			lift()
			surveys.Lift()
			claims.Lift()
			restart(&five[outdated])
			seated(w, five...)
		})
	}
}

// useNewestLevel sends the leader a request that needs that level, and reports whether it was taken.
func useNewestLevel(w *World) bool {
	done, taken, leader := false, false, w.Leader()
	request := voter.NewRequest(new(get("any")), func(_ *session.Result, refusal *voter.Refusal) { done, taken = true, refusal == nil })
	request.NeedLevel(session.NewestLevel)
	leader.input(func(now time.Duration) { leader.voter.Submit(now, request) })
	w.Await("there is a reply", func() bool { return done })
	return taken
}

func TestANewFeatureWaitsUntilEveryVoterHasIt(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(Unenrolled)
		w.Level = session.FloorLevel
		a, b, c, d, e := serving(w)
		w.Level = 0
		for _, p := range []**Process{&d, &c, &b, &a} {
			restart(p)
			seated(w, *p)
		}
		w.Await("the first slot leads again", func() bool { return w.Leader() == a })
		repeated := create(w, "before")
		first := w.Do(repeated).Version
		w.Require("it is refused", !useNewestLevel(w))
		e.Kill()
		w.Require("even while the old voter is down", !useNewestLevel(w))
		restart(&e)
		seated(w, e)
		e.Kill()
		w.Require("it works after the upgrade, though a voter is down", useNewestLevel(w) && w.Roster().Level == session.NewestLevel)
		later := create(w, "after")
		second := w.Do(later).Version
		for range 2 {
			w.Require("each write gets its first reply", w.Do(repeated).Version == first && w.Do(later).Version == second)
			restart(&a, &b, &c, &d, &e)
			seated(w, a, b, c, d, e)
		}
	})
}

func TestANewFeatureWorksWithAVoterDownAndAfterARollCall(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(Unenrolled)
		w.Level = session.FloorLevel
		a, b, c, d, e := serving(w)
		w.Level = 0
		restart(&a, &b, &c, &d, &e)
		w.Await("there is a leader", func() bool { return w.Leader() != nil && e.Seated() })
		e.Kill()
		w.Require("it works", useNewestLevel(w))
		e.Restart()
	})
}

func TestNobodyPromisesToAnOutdatedCoordinator(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		five := []*Process{a, b, c, d, e}
		lift, surveys := seemOutdated(w, 0), onlyCoordinator(w, 0)
		prepares := w.Catch(is[message.Prepare])
		restartAll(five)
		for _, p := range five[1:] {
			w.Await("each has heard it claim", namesTheFloor(p))
		}
		w.Await("it calls the roll", func() bool { return len(prepares.Caught) > 0 })
		notices := w.Catch(func(p Packet) bool { return is[message.PromiseNotice](p) && p.From.Slot != 0 })
		prepares.Lift()
		prepares.Release()
		w.Throughout(5*second, "no other promises", func() bool { return len(notices.Caught) == 0 })
		lift()
		surveys.Lift()
		notices.Lift()
		restart(&five[0])
		seated(w, five...)
	})
}
