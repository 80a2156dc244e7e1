//go:build full

package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A guardedFleet is a fleet of two groups and a Go client.
type guardedFleet struct {
	*rig.Fleet
	t      *testing.T
	groups [][]*rig.Process
	client *client.Client
	store  *client.Store[[]byte]
}

func newGuardedFleet(t *testing.T) *guardedFleet { return newGuardedFleetWith(t, fleet.Settings{}) }

func newGuardedFleetWith(t *testing.T, settings fleet.Settings) *guardedFleet {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: settings})
	p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
	p.client = p.dial()
	p.store = client.Bytes(p.client)
	return p
}

func (p *guardedFleet) dial() *client.Client {
	return rigtest.Dial(p.t, client.Options{Addrs: []string{p.Config.Addr(0, 0)}})
}

// key returns a key of group 0.
func (p *guardedFleet) key(name string) string { return "{b}" + name }

func (p *guardedFleet) create(name string) {
	p.t.Helper()
	_, err := p.store.Create(p.t.Context(), p.key(name), "smf", []byte("attached"))
	must(p.t, err)
}

// rollBack restarts group 0 on backups, to which no record can give the later writes.
func (p *guardedFleet) rollBack(backups []string) {
	p.t.Helper()
	p.AwaitSettled(0)
	rig.Kill(p.groups[0]...)
	p.start(0, backups...)
}

func (p *guardedFleet) expectGet(name string, want error) {
	p.t.Helper()
	if _, err := p.store.Get(p.t.Context(), p.key(name)); !errors.Is(err, want) {
		p.t.Fatalf("reading %s: got %v, want %v", name, err, want)
	}
}

func (p *guardedFleet) backUp(group int) (backups []string) {
	for _, voter := range p.groups[group] {
		backups = append(backups, voter.Backup())
	}
	return backups
}

// start starts a dead group, with its first slots on backups.
func (p *guardedFleet) start(group int, backups ...string) {
	for slot, voter := range p.groups[group] {
		if slot < len(backups) {
			p.Restore(voter.Data, backups[slot])
		}
		p.groups[group][slot] = p.Start(voter.Place)
	}
}

func (p *guardedFleet) killAll() { rig.Kill(slices.Concat(p.groups[:2]...)...) }

func (p *guardedFleet) witnesses() []*rig.Process { return slices.Concat(p.Witnesses...) }

func (p *guardedFleet) everyone() []*rig.Process {
	return append(p.witnesses(), slices.Concat(p.groups...)...)
}

// snapshot copies every disk at one instant, the witnesses' too. It returns a function that takes the fleet back to then.
func (p *guardedFleet) snapshot() (restore func()) {
	var copies []string
	rig.Pause(p.everyone()...)
	for _, voter := range p.everyone() {
		copies = append(copies, voter.Backup())
	}
	rig.Resume(p.everyone()...)
	return func() {
		rig.Kill(p.everyone()...)
		for i, voter := range p.everyone() {
			p.Restore(voter.Data, copies[i])
		}
		p.StartWitnesses()
		p.start(0)
		p.start(1)
		p.AwaitReady(p.everyone()...)
	}
}

func (p *guardedFleet) expectRollbackLatch() {
	p.t.Helper()
	p.AwaitState(rig.RecoveryRequired, p.groups[0]...)
	p.AwaitStatus("rolled back", "the witnesses have recorded", "muster recover")
	p.Throughout(aWhile, "none is ready", rig.NoneReady(p.groups[0]...))
}

func (p *guardedFleet) recover() {
	p.Await("a plan is confirmed", func() error { return p.Recover(0) })
	p.AwaitReady(p.groups[0]...)
}

func TestARestoredGroupLatchesAndItsClientIsToldOfTheLoss(t *testing.T) {
	p := newGuardedFleet(t)
	p.create("old")
	backups := p.backUp(0)
	p.create("new")
	p.AwaitSettled(0)

	// The witnesses restart too, twice, so the records must have come through their roll calls.
	p.killAll()
	for range 2 {
		rig.Kill(p.witnesses()...)
		p.StartWitnesses()
		p.AwaitReady(p.witnesses()...)
	}
	p.start(0, backups...)
	p.expectRollbackLatch()

	rig.Kill(p.everyone()...)
	p.start(0)
	p.expectWaitForWitnesses()
	p.StartWitnesses()
	p.start(1)
	p.expectRollbackLatch()
	plan, _ := p.Run("recover", "--group", "0")
	expectText(t, plan, "the witnesses have recorded")
	p.recover()

	p.expectGet("old", client.ErrLost)
	p.expectGet("old", nil)
	p.expectGet("new", client.ErrNotFound)
	p.Throughout(aWhile, "it does not latch again", rig.AreReady(p.groups[0]...))
}

func TestNewKeysForRoutesLiftNoLatch(t *testing.T) {
	p := newGuardedFleet(t)
	backups := p.backUp(0)
	p.create("new")
	p.rollBack(backups)
	p.expectRollbackLatch()
	p.MustRun("rotate", "routes")
	p.expectRollbackLatch()
	rig.RestartAll(p.groups[0])
	p.expectRollbackLatch()
}

func TestARollbackWhileTheWitnessesAreDownLatchesWhenTheyReturn(t *testing.T) {
	p := newGuardedFleet(t)
	backups := p.backUp(0)
	p.create("new")
	p.AwaitSettled(0)
	rig.Kill(p.everyone()...)
	p.start(0, backups...)
	p.expectWaitForWitnesses()
	p.StartWitnesses()
	p.expectRollbackLatch()
}

func TestARollbackDoesNotSlipPastEmptiedWitnesses(t *testing.T) {
	p := newGuardedFleet(t)
	backups := p.backUp(0)
	p.create("new")
	p.AwaitSettled(0)
	rig.Kill(p.everyone()...)
	var emptied []*rig.Process
	for _, voter := range p.witnesses() {
		emptied = append(emptied, p.Start(voter.On(p.EmptyDir())))
	}
	p.start(0, backups...)
	p.AwaitState(rig.Unformed, emptied...)
	p.AwaitStatus("cannot restart until its witnesses answer")
	p.Throughout(aWhile, "none is ready", rig.NoneReady(p.groups[0]...))
	rig.Kill(emptied...)
	p.StartWitnesses()
	p.expectRollbackLatch()
}

func (p *guardedFleet) expectWaitForWitnesses() {
	p.t.Helper()
	p.AwaitStatus("cannot restart until its witnesses answer", "--witnesses-only")
	p.Throughout(aWhile, "none is ready", rig.NoneReady(p.groups[0]...))
	p.Await("no voter asks for a recovery", func() error { // as one may that is stalled, and so hears nobody
		status := p.MustRun("status")
		if !strings.Contains(status, "recover") {
			return nil
		} else if strings.Contains(status, "muster recover") || !strings.Contains(status, "stalled") {
			p.t.Fatalf("status advises a recovery:\n%s", status)
		}
		return errors.New(status)
	})
}

// No group or witness has a leader to say where its voters are.
func TestAWholeFleetRestartsUnaidedThoughVotersHaveLeftTheirHomes(t *testing.T) {
	p := newGuardedFleet(t)
	p.create("kept")
	rig.Kill(p.everyone()...)
	for group, voters := range slices.Concat(p.groups, p.Witnesses) {
		for slot, voter := range voters {
			place := voter.Place
			if slot > 1 {
				place = p.Elsewhere(place)
			}
			voters[slot] = p.Start(place)
		}
		if group == 0 {
			p.expectWaitForWitnesses()
		}
	}
	p.AwaitReady(slices.Concat(p.groups...)...)
	p.expectGet("kept", nil)
}

// The third group is the only one that either can find, so it must introduce their voters.
func TestTwoGroupsThatHaveWhollyMovedRestartUnaided(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	all := slices.Concat(f.Boot()...)
	rig.Kill(all...)
	for i, voter := range all {
		place := voter.Place
		if voter.Group < 2 {
			place = f.Elsewhere(place)
		}
		all[i] = f.Start(place)
	}
	f.AwaitReady(all...)
}

func TestFiveEmptiedDisksLatchAndCannotBeFormed(t *testing.T) {
	p := newGuardedFleet(t)
	p.create("new")
	rig.Kill(p.groups[0]...)
	p.WipeDisks(p.groups[0]...)
	p.start(0)
	p.expectRollbackLatch()
	refusal, _ := p.Run("form")
	expectText(t, refusal, "formed only once")
	p.expectRollbackLatch()
	p.recover()
	p.expectGet("new", client.ErrLost)
	p.expectGet("new", client.ErrNotFound)
}

func TestTheClientNoticesARestoreOfTheWholeFleet(t *testing.T) {
	p := newGuardedFleet(t)
	p.create("old")
	restore := p.snapshot()
	p.create("new")
	restore()

	p.expectGet("new", client.ErrLost)
	p.expectGet("new", client.ErrNotFound)
	p.Throughout(aWhile, "a client's report latches nothing", rig.AreReady(p.groups[0]...))
}

func TestTheClientRaisesNoAlarmWhenNothingIsLost(t *testing.T) {
	p := newGuardedFleet(t)
	for i, fault := range []func(){
		func() {
			leader := p.Leader(p.groups[0]...)
			p.groups[0][leader.Slot] = leader.Restart()
		},
		func() {
			p.killAll()
			p.start(0)
			p.start(1)
		},
		func() {
			rig.Kill(p.groups[0]...)
			p.WipeDisks(p.groups[0][:2]...)
			p.start(0)
		},
		func() {
			p.AwaitCaughtUp(p.groups[0]...)
			rig.Kill(p.groups[0]...)
			p.WipeDisks(p.groups[0][:3]...)
			p.start(0)
			p.AwaitState(rig.RecoveryRequired, p.groups[0]...)
			p.recover()
		},
	} {
		p.create(fmt.Sprint(i))
		fault()
		p.AwaitReady(p.groups[0]...)
		p.expectGet(fmt.Sprint(i), nil)
	}
}

func TestAVoterClosesItsClientsConnectionsWhenItsEraChanges(t *testing.T) {
	p := newGuardedFleet(t)
	survivor := p.groups[0][0]
	conn := direct(t, survivor).Conn()
	must(t, conn.Ping(t.Context()).Err())
	rig.RestartAll(p.groups[0][1:])
	p.AwaitReady(p.groups[0]...)
	if conn.Ping(t.Context()).Err() == nil {
		t.Fatal("the connection has outlived a roll call")
	}
}
