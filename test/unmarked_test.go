//go:build full

package test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

// The holders run and serve, but their disks take no marks.
func TestAGroupWhoseMarksAreNotStoredIsUnhealthyAndRefusesWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the marks to be overdue")
	}
	p := newMarkedFleet(t)
	p.create("old")
	unblock := p.blockMarks(1)
	p.Await("a write is refused", func() error {
		var errs []error
		for _, voter := range p.groups[0] {
			conn := direct(t, voter)
			err := conn.Set(t.Context(), p.key("new"), "v", 0).Err()
			conn.Close()
			if err != nil && strings.Contains(err.Error(), "none of this group's marks") {
				return nil
			}
			errs = append(errs, err)
		}
		return fmt.Errorf("the voters answered %v", errs)
	})
	p.expectGet("old", nil)
	p.AwaitStatus("storing the marks of group 0", "writes are refused")
	unblock()
	p.create("later")
	p.MustRun("status", "--wait", p.Patience.String())
}

// New keys would void the marks that the holders have, and they could be given no others.
func TestTheKeysForRoutesAreNotRotatedWhileTheHoldersStoreNoMarks(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the command to give up")
	}
	p := newMarkedFleetWith(t, writesUnmarked)
	p.blockMarks(1)
	p.create("new")
	p.AwaitStatus("storing the marks of group 0")
	p.MustFail("too few holders of its marks answer", "rotate", "routes")
}

func TestRecoverSaysIfNoHolderKnowsOfIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the command to give up")
	}
	p := newMarkedFleet(t)
	p.blockMarks(1)
	rig.Kill(p.groups[0]...)
	p.WipeDisks(p.groups[0][:2]...)
	p.start(0)
	p.AwaitState(rig.RecoveryRequired, p.groups[0]...)
	var out string
	p.Await("a plan is confirmed", func() error {
		plan, err := p.Plan(0)
		if err == nil {
			out, err = p.Run("recover", "--group", "0", "--confirm", plan)
		}
		return err
	})
	expectText(t, out, "too few holders have stored its latest marks")
}

func TestOneGroupsOutageStopsNoOthersWritesInAFleetOfThree(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the time after which marks are overdue")
	}
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	p := &markedFleet{Fleet: f, t: t, groups: f.Boot()}
	p.store = client.Bytes(p.dial())
	rig.Kill(p.groups[1]...)
	for began, i := time.Now(), 0; time.Since(began) < 13*time.Second; i++ {
		p.create(fmt.Sprint(i))
		time.Sleep(200 * time.Millisecond)
	}
	f.MustRun("status", "--wait", f.Patience.String(), "--only", "marks")
}

func TestOpenBugOneGroupsOutageStopsTheOthersWritesInAFleetOfTwo(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the marks to be overdue")
	}
	p := newMarkedFleet(t)
	p.create("old")
	rig.Kill(p.groups[1]...)
	err := p.Eventually(func() error {
		conn := direct(t, p.Leader(p.groups[0]...))
		defer conn.Close()
		return rig.Says(fmt.Sprint(conn.Set(t.Context(), p.key("new"), "v", 0).Err()), "none of this group's marks")
	})
	openbug.Shows(t, err == nil, "group 0 refuses writes, though only group 1 has a fault")
}

// The parcel would not be sent, so hash slots that are being served would stay frozen.
func TestNoHashSlotIsFrozenWhileItsSourcesMarksAreOverdue(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the marks to be overdue")
	}
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{UnmarkedWrites: "allow"}})
	p := &markedFleet{Fleet: f, t: t, groups: f.Boot()}
	p.store = client.Bytes(p.dial())
	unblock := p.blockMarks(1)
	p.create("old")
	p.Await("the marks are overdue", func() error {
		var status struct {
			Late int `json:"marks_late"`
		}
		text, err := p.Get(p.Leader(p.groups[0]...).Addr(), "/v1/status")
		if err != nil || json.Unmarshal(text, &status) != nil || status.Late < 10 {
			return fmt.Errorf("they are %d s late (%v)", status.Late, err)
		}
		return nil
	})
	p.MustFail("Nothing has been frozen", "move", "--key", p.key(""), "--to", "1")
	p.create("new")
	unblock()
	p.MustRun("status", "--wait", p.Patience.String())
	p.move(1)
}

func TestVotersRejoinAndReadsGoOnWhileTheOnlyOtherGroupIsDown(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a write to time out")
	}
	p := newMarkedFleet(t)
	p.create("old")
	p.MustRun("status", "--wait", p.Patience.String())
	rig.Kill(p.groups[1]...)
	held := p.key("held")
	p.Await("a write waits for its mark", func() error {
		conn := direct(t, p.Leader(p.groups[0]...))
		defer conn.Close()
		err := conn.Set(t.Context(), held, "v", 0).Err()
		if err == nil {
			t.Fatal("a write was saved with no mark")
		}
		return rig.Says(err.Error(), "this group's mark")
	})
	for slot, voter := range p.groups[0] {
		voter.Kill()
		p.groups[0][slot] = p.Start(voter.Place)
		p.AwaitReady(p.groups[0]...)
		p.expectGet("old", nil)
		conn := direct(t, p.Leader(p.groups[0]...))
		if conn.Get(t.Context(), held).Err() == nil {
			t.Fatal("a reader saw a write that has no mark")
		}
		conn.Close()
	}
	p.start(1)
	p.create("new")
}

// Group 0's marks are stored only by group 2, so without that one a rollback of group 0 would go unnoticed.
func TestAShrinkDoesNotRetireTheOnlyHoldersOfAGroupsMarks(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the command to give up")
	}
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	p := &markedFleet{Fleet: f, t: t, groups: f.Boot()}
	p.store = client.Bytes(p.dial())
	unblock := p.blockMarks(1)
	p.create("old")
	p.MustFail("which only the retired groups may have", "resize", "--groups", "2")
	if config, err := fleet.Load(p.Config.Dir); err != nil || config.Groups != 3 {
		t.Fatalf("the third group has been retired (%v)", err)
	}
	unblock()
	p.MustRun("resize", "--groups", "2")
}

// Group 1 stops storing marks after the shrink has emptied group 2, too late for the command to notice.
func TestARollbackJustAfterAShrinkLosesNoSavedWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a write to time out")
	}
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	p := &markedFleet{Fleet: f, t: t, groups: f.Boot()}
	p.store = client.Bytes(p.dial())
	last := keyspace.Even(3).RangesOf(2)[0]
	p.MustRun("move", "--hash-slots", fmt.Sprintf("%d-%d", last.First, last.Last), "--to", "1")
	p.create("old")
	p.MustRun("status", "--wait", p.Patience.String())

	unblock := p.blockMarks(1)
	backups := p.backUp(0)
	conn := direct(t, p.Leader(p.groups[0]...))
	defer conn.Close()
	saved := conn.Set(t.Context(), p.key("last"), "v", 0).Err() == nil
	rig.Kill(slices.Concat(p.groups...)...)
	next, err := p.Config.Resized(p.Config.Voters[:2], nil)
	must(t, err)
	must(t, p.Config.Become(next))
	p.Reload()
	unblock()
	p.start(1)
	p.start(0, backups...)
	p.Await("group 0 serves or latches", func() error {
		if rig.AreIn(rig.RecoveryRequired, p.groups[0]...)() == nil {
			saved = false // nothing is lost unnoticed
			return nil
		}
		return rig.AreReady(p.groups[0]...)()
	})
	if saved {
		t.Fatal("group 0 serves disks from before a write that it has saved")
	}
}
