package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func TestRandomMoves(t *testing.T) {
	count := seedsByTier(2, 60)
	printIfVerbose(play(t, count, RandomMoves))
}

// fleetScenario runs a script on two groups, and then settles them. At the start the hash
// slots are divided among the first one or two.
func fleetScenario(t *testing.T, first int, script func(f *Fleet)) {
	t.Helper()
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		f := NewFleet(w, first, 2)
		f.FormAll()
		script(f)
		f.Settle()
	})
}

// order signs the move of a key's hash slot to the other group.
func order(f *Fleet, key string) *keyspace.Move {
	return f.Sign(1-f.Owners.OwnerOfKey([]byte(key)), hashSlotOf([]byte(key)))
}

// move moves a key's hash slot to the other group, and lets the map hear of it.
func move(f *Fleet, key string) *keyspace.Move {
	m := order(f, key)
	f.Finish(m)
	f.hints = f.Owners
	return m
}

// instruct repeats an order until its source answers.
func instruct(f *Fleet, m *keyspace.Move) (stage keyspace.Stage) {
	for stage == "" {
		f.await("the source answers", func(then func()) { f.Instruct(m, func(s keyspace.Stage) { stage = s; then() }) })
	}
	return stage
}

// freeze freezes a key's hash slot, and loses every batch until thaw is called.
func freeze(f *Fleet, key string) (thaw func()) {
	f.catch = func(*courier.Batch) bool { return true }
	m := order(f, key)
	f.Require("the hash slot is frozen", instruct(f, m) == keyspace.Frozen)
	return func() {
		f.catch = nil
		f.Finish(m)
	}
}

// askGroup sends an op to a group's leader.
func askGroup(f *Fleet, group int, op session.Op) Reply {
	w := f.Groups[group]
	w.Await("there is a leader", func() bool { return w.Leader() != nil })
	return ask(w, w.Leader(), op)
}

func under(m keyspace.Map, group int, op session.Op) session.Op {
	op.Fence = m.Digest(group)
	return op
}

func expiring(key string, ttl time.Duration) session.Op {
	return session.Op{Kind: session.Set, Key: []byte(key), TTL: ttl}
}

var steps = []string{"ordered", stepFrozen, stepStaging, stepInstalled, stepDropped, "finished"}

// stepper takes a move from one of its steps to the next.
func stepper(f *Fleet, m *keyspace.Move) (advanceTo func(step int)) {
	at, before := 0, maps.Clone(f.tally)
	return func(step int) {
		for ; at < step; at++ {
			switch next := steps[at+1]; next {
			case "finished":
				f.Finish(m)
			case stepFrozen:
				f.Groups[m.Source].Send(f.Groups[m.Source].Leader(), session.MoveOp(session.Freeze, m), timeout, func(Reply) {})
				fallthrough
			default:
				f.Await(next, func() bool { return f.Count(next) > before[next] })
			}
		}
	}
}

// atEachStep runs a script for each step of a move, on each of its sides.
func atEachStep(t *testing.T, script func(f *Fleet, step int, side *World)) {
	t.Parallel()
	for step, name := range steps {
		for side, sideName := range []string{"source", "target"} {
			t.Run(name+" "+sideName, func(t *testing.T) {
				fleetScenario(t, 1, func(f *Fleet) {
					f.StartLoad(300 * ms)
					f.Run(second)
					script(f, step, f.Groups[side])
				})
			})
		}
	}
}

var everything = keyspace.Range{Last: keyspace.HashSlots - 2} // or the source would wait for its consumer

func TestAMoveSurvivesItsLeadersCrashAtEachStep(t *testing.T) {
	atEachStep(t, func(f *Fleet, step int, side *World) {
		stepper(f, f.Sign(1, everything))(step)
		side.Leader().Restart()
		f.Run(2 * second)
	})
}

func TestAMoveSurvivesAPausedLeaderAndItsCopyAtEachStep(t *testing.T) {
	atEachStep(t, func(f *Fleet, step int, side *World) {
		stepper(f, f.Sign(1, everything))(step)
		leader := side.Leader()
		leader.Suspend()
		seated(side, leader.Twin(leader.Dir.Copy()))
		f.Run(second)
		leader.Resume()
		f.Run(second)
	})
}

func TestAMoveSurvivesAPowerCutOfAWholeGroupAtEachStep(t *testing.T) {
	atEachStep(t, func(f *Fleet, step int, side *World) {
		stepper(f, f.Sign(1, everything))(step)
		for _, p := range side.Processes() {
			for _, dead := range p.Dir.PowerCut() {
				side.Start(dead.Place)
			}
		}
		side.AwaitNext("roll call: era in effect")
	})
}

// The group goes back to an earlier step of the move, or to before the order, or to nothing.
func TestRecoverOnEitherSideAtEachStepLeavesOneOwner(t *testing.T) {
	atEachStep(t, func(f *Fleet, step int, side *World) {
		var backups [roster.DataSlots]*Directory
		advanceTo := stepper(f, f.Sign(1, everything))
		if f.rng.chance(0.8) {
			advanceTo(f.rng.IntN(step/2+1) * 2)
			backups = side.BackUp()
		}
		advanceTo(step)
		f.Disaster(side, backups)
		f.Run(3 * second)
	})
}

func TestRecoverFreezesAnUnfinishedMoveAgain(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		save(f.World, "ue")
		backups := f.BackUp()
		stepper(f, order(f, "ue"))(slices.Index(steps, stepDropped))
		f.Require("the target serves", askGroup(f, 1, get("ue")).Refusal == nil)
		f.Disaster(f.Groups[0], backups)
		f.Require("the source does not", askGroup(f, 0, get("ue")).Refusal == notServed)
	})
}

func TestRecoverAdvancesToTheLastFinishedMove(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		save(f.World, "ue")
		backups := f.BackUp()
		move(f, "ue")
		f.Do(session.Op{Kind: session.Delete, Key: []byte("ue"), Fence: f.Do(get("ue")).Fence})
		f.Disaster(f.Groups[0], backups)
		servedBy(f, 1)
		move(f, "ue")
		f.Require("what it held before it left does not come back", f.Do(get("ue")).Status == session.NotFound)
	})
}

func TestAFrozenHashSlotNeverThaws(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		kept := save(f.World, "ue")
		thaw := freeze(f, "ue")
		f.Run(5 * time.Minute)
		for group := range f.Groups {
			f.Require("nobody reads or writes it",
				askGroup(f, group, get("ue")).Refusal == notServed && askGroup(f, group, create(f.World, "{ue}2")).Refusal == notServed)
		}
		thaw()
		kept()
	})
}

func TestALateParcelOrOrderDoesNotReviveAHashSlotThatWentThereAndBack(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		kept := save(f.World, "ue")
		var batches []*courier.Batch
		f.catch = func(b *courier.Batch) bool { batches = append(batches, b); return false }
		there := move(f, "ue")
		f.catch = nil
		move(f, "ue")
		for _, b := range batches {
			op, _ := b.Op()
			f.Require("the target says that it is done", askGroup(f, 1, *op).Stage == keyspace.Installed)
		}
		f.Require("so does the source", instruct(f, there) == keyspace.Dropped)
		f.Require("it is still at home", askGroup(f, 1, get("ue")).Refusal == notServed && askGroup(f, 0, get("ue")).Refusal == nil)
		kept()
	})
}

func TestPiecesOfTwoShipmentsAreNeverMixed(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		kept := save(f.World, "ue")
		m := order(f, "ue")
		askGroup(f, 1, *session.StageOp(m, []byte("from a leader that has died"), 0, 9, [][]byte{nil, nil}))
		f.Finish(m)
		kept()
	})
}

func TestAResentIDGetsItsFirstReplyAfterAMove(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		applied, refused := create(f.World, "ue"), create(f.World, "{ue}2")
		first := f.Do(applied)
		thaw := freeze(f, "ue")
		f.Require("ownership is judged before the ID", askGroup(f, 0, applied).Refusal == notServed)
		f.Require("the target refuses too", askGroup(f, 1, refused).Refusal == notServed)
		f.Run(time.Minute)
		thaw()
		f.Run(session.IDMemory(0) - 10*second)
		again := f.Do(applied)
		f.Require("it gets the first reply, whose window began afresh", again.Status == session.OK && again.Version == first.Version)
		f.Require("a refusal is not remembered", f.Do(refused).Status == session.OK)
	})
}

func TestVersionsAndFencesKeepGrowingAcrossAMove(t *testing.T) {
	fleetScenario(t, 2, func(f *Fleet) {
		f.StartLoad(time.Hour)
		for range 2 { // one of the groups has the lower counter
			created := f.Do(create(f.World, "ue"))
			deleted := f.Do(session.Op{Kind: session.Delete, Key: []byte("ue"), Fence: created.Fence, ID: f.newID()})
			move(f, "ue")
			next := f.Do(create(f.World, "{ue}other"+fmt.Sprint(created.Fence)))
			f.Require("the next fence is greater than that of a deleted session", next.Fence > deleted.Version)
		}
	})
}

func TestNoSessionExpiresEarlyOrNeverByAMove(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		f.Run(time.Minute)
		f.Do(expiring("{ue}long", 10*second))
		for i := range 40 { // some have next to no time left at the freeze
			f.Groups[0].Send(f.Leader(), new(expiring(fmt.Sprint("{ue}", i), time.Duration(1+i)*ms/2)), timeout, func(Reply) {})
		}
		f.Run(10 * ms)
		thaw := freeze(f, "ue")
		f.Run(time.Minute)
		thaw()
		long := f.Do(get("{ue}long"))
		f.Require("time stood still while it was frozen", long.Status == session.OK && long.TTL > 5*second && long.TTL <= 10*second)
		f.Run(11 * second)
		f.drainEvents()
		ofTheLoad := func(e expiry) bool { return !strings.HasPrefix(e.key, "{ue}") }
		f.Require("each has expired, with an event", len(slices.DeleteFunc(slices.Clone(f.clients.feed.events), ofTheLoad)) == 41)
	})
}

func TestATakeOverCannotSkipAHashSlotThatMovesBehindIt(t *testing.T) {
	fleetScenario(t, 2, func(f *Fleet) {
		f.StartLoad(time.Hour)
		save(f.World, "ue")
		before, list := f.hints, session.Op{Kind: session.Scan, Limit: 100}
		source := before.OwnerOfKey([]byte("ue"))
		f.Require("it lists the target", askGroup(f, 1-source, under(before, 1-source, list)).Status == session.OK)
		thaw := freeze(f, "ue")
		f.Require("the source refuses while it is frozen", askGroup(f, source, under(before, source, list)).Status == session.Stale)
		thaw()
		after := f.Owners
		f.Require("and afterwards", askGroup(f, source, under(before, source, list)).Status == session.Stale)
		f.Require("the target's anchor has changed too", after.Digest(1-source) != before.Digest(1-source))

		move(f, "ue")
		f.Require("a move back does not revive the old anchor", askGroup(f, source, under(before, source, list)).Status == session.Stale)
		there := after
		move(f, "ue")
		f.Require("nor does a second move there", askGroup(f, 1-source, under(there, 1-source, list)).Status == session.Stale)
	})
}

func TestAnAcknowledgementThatReachesAnotherGroupDiscardsNothing(t *testing.T) {
	fleetScenario(t, 2, func(f *Fleet) {
		f.subscribe()
		before := f.hints
		for _, anchor := range before.Anchors() {
			f.Do(expiring(anchor, ms))
		}
		f.Run(3 * second)
		page := askGroup(f, 0, under(before, 0, readFeed))
		move(f, before.Anchors()[0])
		ack := session.Op{Kind: session.Acknowledge, Key: consumer, Cursor: page.Cursor}
		f.Require("it is refused", askGroup(f, 1, under(before, 0, ack)).Status == session.Stale)
		f.drainEvents()
		f.Require("both events are read", len(f.clients.feed.events) == 2)
	})
}

func TestAGroupKeepsItsLastHashSlotsUntilItsEventsAreAcknowledged(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.subscribe()
		f.Do(expiring("ue", ms))
		f.Run(3 * second)
		m := f.Sign(1, keyspace.Range{Last: keyspace.HashSlots - 1})
		f.Require("it waits, and goes on serving", instruct(f, m) == keyspace.Draining && f.Do(get("ue")).Status == session.NotFound)
		f.drainEvents()
		f.Finish(m)
		f.hints = f.Owners
		f.Do(expiring("ue", ms))
		f.Run(3 * second)
		f.drainEvents()
		f.Require("the consumer has followed", len(f.clients.feed.events) == 2)
	})
}

func TestARevokedTokenStaysRevokedWhenItsSessionMoves(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.subscribe()
		token := f.Do(session.Op{Kind: session.Reserve, Key: alias.Name, Value: []byte("ue")}).Version
		move(f, string(alias.Name))
		f.Require("the reservation has moved, with its token", f.Do(session.Op{Kind: session.Resolve, Key: alias.Name}).Version == token)
		f.Do(session.Op{Kind: session.Revoke, Key: []byte("ue"), Labels: aliasWith(session.Alias, token)})
		move(f, "ue")
		late := create(f.World, "ue")
		late.Labels = aliasWith(session.Alias, token)
		f.Require("a slow writer is refused", f.Do(late).Status == session.Revoked)
	})
}

func TestAnInheritedAliasIsNotFreedWhenItsSessionMoves(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.subscribe()
		old, heir := create(f.World, "{ue}old"), create(f.World, "{ue}new")
		token := f.Do(session.Op{Kind: session.Reserve, Key: alias.Name, Value: old.Key}).Version
		old.Labels = aliasWith(session.Alias, token)
		inherited := session.Label{Kind: session.Alias, Name: alias.Name, Inherited: true}
		heir.ID, heir.Labels = nil, session.Labels{}.Append(inherited)
		pass := session.Op{Kind: session.Atomic, Key: old.Key, ID: f.newID()}
		pass.AddPart(&heir)
		pass.AddPart(&session.Op{Kind: session.Delete, Key: old.Key, Fence: f.Do(old).Fence})
		f.Require("the alias passes", f.Do(pass).Status == session.OK)
		move(f, "ue")

		lookUp := session.Op{Kind: session.Get, Key: old.Key, Labels: old.Labels}
		f.Require("a look-up finds the heir", string(f.Do(lookUp).Key) == "{ue}new")
		revoke := session.Op{Kind: session.Revoke, Key: old.Key, Labels: old.Labels}
		f.Require("the sweeper is refused", f.Do(revoke).Status == session.Exists)
		old.ID = f.newID()
		f.Require("and so is the old token", f.Do(old).Status == session.Taken)
	})
}

func TestAWatchNoticesAKeyThatCameAndWentWhileItWasAway(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.subscribe()
		guard := session.Op{Kind: session.Guard}
		guard.AddWatched([]byte("ue"), f.Do(session.Op{Kind: session.Watch, Key: []byte("ue")}).Version)
		move(f, "ue")
		f.Do(expiring("ue", ms))
		f.Run(3 * second)
		f.drainEvents()
		move(f, "ue")
		f.Require("the transaction fails", askGroup(f, 0, guard).Status == session.Conflict)
	})
}
