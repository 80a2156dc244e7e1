//go:build full

package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// markTime is how long a test leaves for a write to be marked, and the mark to be stored.
const markTime = 3 * time.Second

// A markedFleet is a fleet of two groups, each of which holds the other's marks, and a Go client.
type markedFleet struct {
	*rig.Fleet
	t      *testing.T
	groups [][]*rig.Process
	client *client.Client
	store  *client.Store[[]byte]
}

// writesUnmarked is for tests in which a group must save writes while the only other one stores no marks.
var writesUnmarked = fleet.Settings{UnmarkedWrites: "allow"}

func newMarkedFleet(t *testing.T) *markedFleet { return newMarkedFleetWith(t, fleet.Settings{}) }

func newMarkedFleetWith(t *testing.T, settings fleet.Settings) *markedFleet {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: settings})
	p := &markedFleet{Fleet: f, t: t, groups: f.Boot()}
	p.client = p.dial()
	p.store = client.Bytes(p.client)
	return p
}

func (p *markedFleet) dial() *client.Client {
	return rigtest.Dial(p.t, client.Options{Addrs: []string{p.Config.Addr(0, 0)}})
}

// key returns a key of group 0.
func (p *markedFleet) key(name string) string { return "{b}" + name }

func (p *markedFleet) create(name string) {
	p.t.Helper()
	_, err := p.store.Create(p.t.Context(), p.key(name), "smf", []byte("attached"))
	must(p.t, err)
}

func (p *markedFleet) expectGet(name string, want error) {
	p.t.Helper()
	if _, err := p.store.Get(p.t.Context(), p.key(name)); !errors.Is(err, want) {
		p.t.Fatalf("reading %s: got %v, want %v", name, err, want)
	}
}

func (p *markedFleet) backUp(group int) (backups []string) {
	for _, voter := range p.groups[group] {
		backups = append(backups, voter.Backup())
	}
	return backups
}

// start starts a dead group, with its first slots on backups.
func (p *markedFleet) start(group int, backups ...string) {
	for slot, voter := range p.groups[group] {
		if slot < len(backups) {
			p.Restore(voter.Data, backups[slot])
		}
		p.groups[group][slot] = p.Start(voter.Place)
	}
}

func (p *markedFleet) killAll() { rig.Kill(slices.Concat(p.groups[:2]...)...) }

func (p *markedFleet) expectRollbackLatch() {
	p.t.Helper()
	p.AwaitState(rig.RecoveryRequired, p.groups[0]...)
	p.AwaitStatus("rolled back", "committed entries are missing", "muster recover")
	p.Throughout(aWhile, "none is ready", rig.NoneReady(p.groups[0]...))
}

func (p *markedFleet) recover() {
	p.Await("a plan is confirmed", func() error { return p.Recover(0) })
	p.AwaitReady(p.groups[0]...)
}

func TestARestoredGroupLatchesAndItsClientIsToldOfTheLoss(t *testing.T) {
	p := newMarkedFleet(t)
	p.create("old")
	backups := p.backUp(0)
	p.create("new")
	time.Sleep(markTime)

	// The holders restart too, twice, so the marks must have been copied to their new subdirectories.
	// They cannot hear from their own holders meanwhile, so an operator lets them go on.
	for range 2 {
		p.killAll()
		p.start(1)
		p.Await("a plan is confirmed", func() error { return p.Recover(1) })
		p.AwaitReady(p.groups[1]...)
		time.Sleep(markTime)
	}
	p.start(0, backups...)
	p.expectRollbackLatch()

	p.killAll()
	p.start(0)
	p.expectRollbackLatch() // with no holder left to ask
	p.start(1)
	plan, _ := p.Run("recover", "--group", "0")
	expectText(t, plan, "committed entries are missing", "for certain")
	p.recover()

	p.expectGet("old", client.ErrLost)
	p.expectGet("old", nil)
	p.expectGet("new", client.ErrNotFound)
	p.Throughout(aWhile, "the old marks latch nothing", rig.AreReady(p.groups[0]...))
}

// New keys void the marks. A routine rotation thus lifted the latch, and the old data was served with no word of it.
func TestTheKeysForRoutesAreNotRotatedWhileAGroupIsLatched(t *testing.T) {
	p := newMarkedFleet(t)
	backups := p.backUp(0)
	p.create("new")
	time.Sleep(markTime)
	rig.Kill(p.groups[0]...)
	p.start(0, backups...)
	p.expectRollbackLatch()
	p.MustFail("would serve its old data", "rotate", "routes")
	p.expectRollbackLatch()
	p.MustRun("rotate", "routes", "--unchecked") // which is the remedy for a false mark, and needs no restart
	p.AwaitReady(p.groups[0]...)
}

func TestANewKeyForOneGroupVoidsNoOthersMarks(t *testing.T) {
	p := newMarkedFleet(t)
	backups := p.backUp(0)
	p.create("new")
	time.Sleep(markTime)
	rig.Kill(p.groups[0]...)
	p.MustRun("rotate", "routes", "--group", "1", "--unchecked")
	p.MustRun("status") // at which the holders read their files
	p.start(0, backups...)
	p.expectRollbackLatch()
	p.MustRun("rotate", "routes", "--group", "0", "--unchecked")
	p.AwaitReady(p.groups[0]...)
}

func TestARollbackWhileTheHoldersAreDownLatchesWhenTheyReturn(t *testing.T) {
	p := newMarkedFleet(t)
	backups := p.backUp(0)
	p.create("new")
	time.Sleep(markTime)
	p.killAll()
	p.start(0, backups...)
	p.expectWaitForHolders()
	p.start(1)
	p.expectRollbackLatch()
}

// No roll call can hear of a mark that every holder has lost, so the group serves until one has it again.
func TestARollbackThatSlipsPastEmptiedHoldersLatchesWhenTheirDisksReturn(t *testing.T) {
	p := newMarkedFleet(t)
	backups := p.backUp(0)
	p.create("new")
	time.Sleep(markTime)
	p.killAll()
	holders := p.backUp(1)
	p.WipeDisks(p.groups[1]...)
	p.start(1)
	p.start(0, backups...)
	p.AwaitReady(p.groups[0]...)
	rig.Kill(p.groups[1]...)
	p.start(1, holders...)
	p.expectRollbackLatch()
}

func (p *markedFleet) expectWaitForHolders() {
	p.t.Helper()
	p.AwaitStatus("waiting for the holders of its marks", "g1-s0")
	p.Throughout(aWhile, "none is ready", rig.NoneReady(p.groups[0]...))
	if status, _ := p.Run("status"); strings.Contains(status, "recover") {
		p.t.Fatalf("status advises a recovery:\n%s", status)
	}
}

// Neither group has a leader to say where its voters are, and each needs to hear from four of the other's.
func TestAWholeFleetRestartsUnaidedThoughVotersHaveLeftTheirHomes(t *testing.T) {
	p := newMarkedFleet(t)
	p.create("kept")
	p.killAll()
	for group, voters := range p.groups {
		for slot, voter := range voters {
			place := voter.Place
			if slot > 1 {
				place = p.Elsewhere(place)
			}
			voters[slot] = p.Start(place)
		}
		if group == 0 {
			p.expectWaitForHolders()
		}
	}
	p.AwaitReady(slices.Concat(p.groups...)...)
	p.expectGet("kept", nil)
}

// The third group is the only one that either can find, so it must introduce them.
func TestTwoGroupsThatHaveWhollyMovedFindEachOthersHolders(t *testing.T) {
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
	p := newMarkedFleet(t)
	p.create("new")
	time.Sleep(markTime)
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
	p := newMarkedFleet(t)
	p.create("old")
	// The copies must be of one instant. A holder's later copy could have a mark that its group's copy lacks.
	all := slices.Concat(p.groups...)
	rig.Pause(all...)
	backups := [][]string{p.backUp(0), p.backUp(1)}
	rig.Resume(all...)
	p.create("new")
	p.killAll()
	p.start(0, backups[0]...)
	p.start(1, backups[1]...)
	p.AwaitReady(p.groups[0]...)

	p.expectGet("new", client.ErrLost)
	p.expectGet("new", client.ErrNotFound)
	p.Throughout(aWhile, "a client's report latches nothing", rig.AreReady(p.groups[0]...))
}

func TestTheClientRaisesNoAlarmWhenNothingIsLost(t *testing.T) {
	p := newMarkedFleet(t)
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
	p := newMarkedFleet(t)
	survivor := p.groups[0][0]
	conn := direct(t, survivor).Conn()
	must(t, conn.Ping(t.Context()).Err())
	rig.RestartAll(p.groups[0][1:])
	p.AwaitReady(p.groups[0]...)
	if conn.Ping(t.Context()).Err() == nil {
		t.Fatal("the connection has outlived a roll call")
	}
}
