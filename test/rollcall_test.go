//go:build full

package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/writeid"
)

func TestFiveEmptyDisksWaitForForm(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.StartWitnesses()
	g := &group{Fleet: f, t: t, voters: f.StartGroup(0), saver: newSaver(t, f)}
	g.AwaitState(rig.Unformed, g.voters...)
	g.expectNoService(g.voters...)
	g.MustRun("form")
	g.expectWhole()

	g.Run("form") // whatever it says of a formed group, it must leave it be
	g.expectWhole()
}

func TestKillingEveryVoterUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	all := slices.Concat(f.Boot()...)
	underLoad(t, f, func() {
		for range 3 {
			rig.RestartAll(all)
			f.AwaitReady(all...)
			time.Sleep(500 * time.Millisecond)
		}
	})
}

// With disks that carry votes, C, D and E are a majority that has never heard
// of the last write.
func TestAnOldCopyCannotOutvoteTheVotersThatHoldAWrite(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	a, b, c, d, e := g.voters[0], g.voters[1], g.voters[2], g.voters[3], g.voters[4]
	copyOfC := c.Backup()
	rig.Kill(d, e)
	g.save(1)
	g.AwaitSettled(0)
	rig.Kill(a, b, c)
	g.start(c.On(copyOfC))
	g.restart(d, e)

	cde := g.voters[2:]
	g.AwaitState(rig.RecoveryRequired, cde...)
	g.expectNoService(cde...)
	for _, p := range cde {
		if err := direct(t, p).Do(t.Context(), "SET", "fork", "x").Err(); !redis.HasErrorPrefix(err, "CLUSTERDOWN") {
			t.Errorf("%v answered a write with %v", p, err)
		}
	}

	g.restart(a, b)
	g.expectWhole()
}

func TestCopiesOfThreeFrozenVotersLatchAndDoNotFork(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	pretenders := g.others(g.voters[:3]...)
	rig.Pause(g.voters[:3]...)
	for _, p := range g.voters[:3] {
		pretenders = append(pretenders, g.Start(g.Beside(p.Place).On(p.Backup())))
	}
	g.AwaitState(rig.RecoveryRequired, pretenders...)
	g.expectNoService(pretenders...)

	// Once the originals are known to be dead, nothing is ambiguous any more.
	rig.Kill(g.voters[:3]...)
	g.voters = pretenders
	g.expectWhole()
}

func TestALatchOutlastsRestartsUntilRecoverIsConfirmed(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.AwaitCaughtUp(g.voters...)
	rig.Kill(g.voters[:3]...)
	g.WipeDisks(g.voters[:3]...)
	g.restart(g.voters[:3]...)
	g.AwaitState(rig.RecoveryRequired, g.voters...)
	stalePlan, err := g.Plan(0)
	g.must(err)

	g.restart(g.voters...)
	g.AwaitState(rig.RecoveryRequired, g.voters...)
	status, _ := g.Run("status")
	expectText(t, status, "muster recover")
	if g.Confirm(0, stalePlan) == nil {
		t.Fatal("a plan was carried out after its evidence had changed")
	}
	g.expectNoService(g.voters...)

	g.Await("a plan is confirmed", func() error { return g.Recover(0) })
	g.expectWhole()
}

func TestManualRollCallsWaitForAnOperator(t *testing.T) {
	g := newGroup(t, fleet.Settings{RollCall: "manual"})
	g.restart(g.voters[:2]...) // a handoff needs no roll call
	g.expectWhole()

	g.restart(g.voters...)
	g.AwaitState(rig.RecoveryRequired, g.voters...)
	g.expectNoService(g.voters...)
	g.Await("a plan is confirmed", func() error { return g.Recover(0) })
	g.expectWhole()
}

func TestRepliesExpiriesAndFencesOutliveFailoversAndRollCalls(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	created, err := g.do("SESSION.CREATE", "ue", "smf-1", "attached", "TTL", time.Hour.Milliseconds(), "ID", writeid.New()).Int64Slice()
	g.must(err)
	handover := []any{"SESSION.HANDOVER", "ue", created[1], "smf-2", "ID", writeid.New()}
	first := fmt.Sprint(g.do(handover...).Result())
	g.do("SESSION.CREATE", "brief", "smf-1", "x", "TTL", 1500, "ID", writeid.New())

	for _, fault := range []func(){
		func() { g.restart(g.Leader(g.voters...)) },
		func() { g.restart(g.voters...) },
	} {
		fault()
		if again := fmt.Sprint(g.do(handover...).Result()); again != first {
			t.Errorf("a repeated write got %s, and at first %s", again, first)
		}
		if err := g.do("SESSION.UPDATE", "ue", created[1], "late", "ID", writeid.New()).Err(); !redis.HasErrorPrefix(err, "FENCED") {
			t.Errorf("the old owner's write got %v", err)
		}
		g.expectWhole()
	}
	g.Await("the brief session expires", func() error {
		if reply, err := g.do("SESSION.GET", "brief").Result(); err != redis.Nil {
			return fmt.Errorf("it reads as %v, %v", reply, err)
		}
		return nil
	})
	g.must(g.do("SESSION.GET", "ue").Err())
}
