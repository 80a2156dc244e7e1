//go:build full

package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// These tests are of where moves meet witnesses, and of what a resize changes for a group's voters.

func TestATargetThatIsRolledBackJustAfterAMoveLatches(t *testing.T) {
	p := newGuardedFleet(t)
	p.move(1)
	p.create("old")
	backups := p.backUp(0)
	p.move(0)
	rig.Kill(p.groups[0]...)
	p.start(0, backups...)
	p.expectRollbackLatch()
}

func TestASourceHoldsItsParcelUntilItsTargetHasDroppedASilentWitness(t *testing.T) {
	g := newTwoGroups(t)
	g.do("SET", "ue", "kept")
	m := g.order("ue")
	target := g.voters[m.Target]
	rig.Pause(target...)
	g.awaitStage(m, m.Source, keyspace.Frozen)
	rig.Kill(g.Witnesses[1]...)
	rig.Resume(target...)
	g.awaitStage(m, m.Source, keyspace.Dropped)

	operator := admin.NewClient(g.Config)
	defer operator.Close()
	census, err := operator.AwaitCensus(t.Context())
	must(t, err)
	seen := operator.Look(t.Context(), m.Target)[0]
	if len(seen.Roster.Records) != 1 || !census.HasArrived(m) || g.do("GET", "ue") != "kept" {
		t.Errorf("the parcel has been dropped, and the target has the records %v", seen.Roster.Records)
	}
}

func TestARollbackIsNoticedWhileTheGroupThatAResizeBringsIsDown(t *testing.T) {
	p := newGuardedFleet(t)
	backups := p.backUp(0)
	p.create("new")
	var elsewhere []string
	for slot, voter := range p.groups[0] {
		elsewhere = append(elsewhere, fleet.JoinAddr(fmt.Sprint("127.0.0.", 21+slot), voter.Port))
	}
	next, err := p.Config.Resized(append(slices.Clone(p.Config.Voters), elsewhere), nil)
	must(t, err)
	must(t, p.Config.Become(next))

	p.rollBack(backups)
	p.AwaitState(rig.RecoveryRequired, p.groups[0]...)
}

func TestAVoterWhoseHostMissedAResizeLeavesLeadingToAnother(t *testing.T) {
	p := newGuardedFleet(t)
	stale := *p.Config
	stale.Dir = filepath.Join(p.Root, "stale")
	must(t, os.CopyFS(filepath.Join(stale.Dir, "credentials"), os.DirFS(filepath.Join(p.Config.Dir, "credentials"))))
	for _, name := range []string{"fleet.toml", "routes.pub"} {
		text := require.File(t, p.Config.Dir, name)
		must(t, os.WriteFile(filepath.Join(stale.Dir, name), text, 0o600))
	}
	p.create("old")
	p.resize(3)
	p.move(2)

	// The first leader after a roll call hands over to the preferred voter at once.
	voters, current := p.groups[0], p.Config
	rig.Kill(voters...)
	for slot, voter := range voters {
		if slot == current.Preference(0)[0] {
			p.Config = &stale
		}
		voters[slot] = p.Start(voter.Place)
		p.Config = current
	}
	p.AwaitReady(voters...)
	p.Await("the leader goes on redirecting to group 2", func() error {
		leader := direct(t, p.Leader(voters...))
		for end := time.Now().Add(aWhile); time.Now().Before(end); time.Sleep(aWhile / 10) {
			reply := fmt.Sprint(leader.Get(t.Context(), p.key("")).Err())
			if !slices.ContainsFunc(p.groups[2], func(owner *rig.Process) bool { return rig.Says(reply, "MOVED", owner.Addr()) == nil }) {
				return fmt.Errorf("it answers %s", reply)
			}
		}
		return nil
	})

	// A client that first asks that voter is given an old map.
	c := rigtest.Dial(t, client.Options{Addrs: []string{voters[current.Preference(0)[0]].Addr()}})
	ctx, cancel := context.WithTimeout(t.Context(), p.Patience)
	defer cancel()
	listed := 0
	for _, err := range c.List(ctx, client.Filter{}) {
		must(t, err)
		listed++
	}
	if listed != 1 {
		t.Errorf("it listed %d sessions of 1", listed)
	}
}
