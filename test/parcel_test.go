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
)

// These tests are of where moves meet marks, and of what a resize changes for a group's voters.

func TestATargetThatIsRolledBackJustAfterAMoveLatches(t *testing.T) {
	p := newMarkedFleet(t)
	p.move(1)
	p.create("old")
	backups := p.backUp(0)
	p.move(0)
	p.rollBack(backups)
	p.expectRollbackLatch()
}

var writesUnmarked = fleet.Settings{}

// blockMarks keeps a group's voters from storing marks, by putting folders in the place of their files.
func (p *markedFleet) blockMarks(group int) (unblock func()) {
	var paths []string
	for _, voter := range p.groups[group] {
		p.Await("it has stored a mark", func() error {
			files, _ := filepath.Glob(filepath.Join(voter.Data, "*", "marks.0"))
			if len(files) != 1 {
				return fmt.Errorf("%v has %q", voter, files)
			}
			paths = append(paths, files[0], filepath.Join(filepath.Dir(files[0]), "marks.1"))
			return nil
		})
	}
	for _, path := range paths {
		p.Await("the file is replaced", func() error {
			_ = os.Remove(path) // there may be none yet
			return os.MkdirAll(filepath.Join(path, "in the way"), 0o700)
		})
	}
	return func() {
		for _, path := range paths {
			must(p.t, os.RemoveAll(path))
		}
	}
}

func TestASourceHoldsItsParcelUntilAHolderHasStoredTheTargetsMark(t *testing.T) {
	p := newMarkedFleetWith(t, writesUnmarked)
	p.create("old")
	unblock := p.blockMarks(0)
	moved := make(chan error, 1)
	go func() {
		_, err := p.Run("move", "--key", p.key(""), "--to", "1")
		moved <- err
	}()
	p.AwaitStatus("to group 1: held", "though its target serves them", "too few of group 1's holders")
	p.expectGet("old", nil)
	if len(moved) > 0 {
		t.Fatal("the command has ended:", <-moved)
	}
	unblock()
	must(t, <-moved)
}

func TestARollbackIsNoticedWhileTheGroupThatAResizeBringsIsDown(t *testing.T) {
	p := newMarkedFleet(t)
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
	p := newMarkedFleet(t)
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
