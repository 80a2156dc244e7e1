package test

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// These follow the table of handoffs in docs/design.md, row by row.

// Row 1: the current seal, and an incumbent that is silent or resigning.

func TestARestartedVoterRejoins(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	for _, stop := range []func(*rig.Process){(*rig.Process).Kill, (*rig.Process).Term} {
		for _, pick := range []func() *rig.Process{g.follower, func() *rig.Process { return g.Leader(g.voters...) }} {
			old := pick()
			before := g.status(old)
			stop(old)
			g.save(5)
			g.restart(old)
			g.expectWhole()
			if after := g.status(g.voters[old.Slot]); after.Era == before.Era && after.Generation <= before.Generation {
				t.Errorf("generation %d came back as %d", before.Generation, after.Generation)
			}
		}
	}
}

func TestAMovedVoterRejoinsAndCounts(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	old := g.Leader(g.voters...)
	old.Term()
	moved := g.start(g.Beside(old.Place))
	g.expectWhole()

	rig.Kill(g.others(moved)[:2]...)
	g.save(5)
	g.verify()
}

func TestABackupOfTheLastIncarnationCatchesUp(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	old := g.follower()
	backup := old.Backup()
	g.save(20)
	old.Kill()
	g.Restore(old.Data, backup)
	g.restart(old)
	g.expectWhole()
}

func TestAFrozenVoterThatWasReplacedIsRefusedOnWaking(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	old := g.Leader(g.voters...)
	old.Pause()
	g.Supplant(g.start(g.Beside(old.Place).On(old.Backup())))
	g.expectWhole()

	old.Resume()
	g.expectRefused(old, "superseded")
	g.expectWhole()
}

func TestACopyOfAFrozenVoterWaitsAndIsRefusedWhenThatWakes(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	original := g.follower()
	original.Pause()
	copied := g.Start(g.Beside(original.Place).On(original.Backup()))
	g.Await("a leader finds the pause", func() error {
		var logs string
		for _, p := range g.others(original) {
			logs += p.Log()
		}
		return rig.Says(logs, "seems to be paused")
	})
	g.must(rig.NoneReady(copied)())

	original.Resume()
	g.AwaitState(rig.Refused, copied)
	g.expectWhole()
}

// Row 2: the current seal, and an incumbent that answers.

func TestACopyBesideItsOriginalIsRefusedEvenOnceTheOriginalDies(t *testing.T) {
	for name, copyOf := range map[string]func(*group, *rig.Process) string{
		"copied":      func(_ *group, p *rig.Process) string { return p.Backup() },
		"hard-linked": func(g *group, p *rig.Process) string { return g.HardLink(p.Data) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, fleet.Settings{})
			original := g.follower()
			copied := g.Start(g.Beside(original.Place).On(copyOf(g, original)))
			g.AwaitState(rig.Refused, copied)
			g.expectWhole()

			original.Kill()
			g.expectRefused(copied, "superseded")
			g.restart(original)
			g.expectWhole()
		})
	}
}

func TestASecondProcessInOneDirectoryIsRefusedAndHarmless(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	first := g.Leader(g.voters...)
	second := g.Start(g.Beside(first.Place))
	g.expectTurnedAway(second, rig.Waiting, "alive")
	g.save(5)

	second.Kill()
	g.restart(g.voters...)
	g.expectWhole()
}

// Row 3: storage that is superseded, or someone else's.

func TestWrongStorageIsRefusedAndLeftAsItWas(t *testing.T) {
	for _, c := range []struct {
		name, reason string
		storage      func(g *group) string
	}{
		{"superseded", "superseded", func(g *group) string { return g.supersededBackup(0) }},
		{"another slot's", "another slot", func(g *group) string { return g.voters[1].Backup() }},
		{"another group's", "another slot, group", func(g *group) string { return g.Processes()[(len(g.Witnesses)+1)*fleet.Slots].Backup() }},
		{"another fleet's", "or fleet", func(g *group) string {
			foreign := rigtest.New(g.t, rig.Options{}).Boot()[0][0]
			g.Await("it has stored where its witnesses are", func() error {
				_, err := os.Stat(filepath.Join(foreign.Data, "known-witnesses.json"))
				return err
			})
			// The other fleet's files are deleted first, while this one's voters still run.
			return g.Copy(foreign.Backup())
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			g := bootGroup(t, rigtest.New(t, rig.Options{Groups: 2}))
			storage := c.storage(g)
			before := g.Copy(storage)
			g.voters[0].Kill()
			claimant := g.start(g.voters[0].On(storage))
			g.expectRefused(claimant, c.reason)
			expectFilesKept(t, before, storage)

			// Row 6: an operator's replace.
			g.must(g.Replace(claimant))
			g.expectWhole()
		})
	}
}

func expectFilesKept(t *testing.T, before, after string) {
	t.Helper()
	must(t, fs.WalkDir(os.DirFS(before), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		was, _ := os.ReadFile(filepath.Join(before, name))
		is, err := os.ReadFile(filepath.Join(after, name))
		if !bytes.Equal(was, is) {
			t.Errorf("%s was changed", name)
		}
		return err
	}))
}

func TestAFleetMayOptInToRebuildingSupersededStorage(t *testing.T) {
	g := newGroup(t, fleet.Settings{SupersededStorage: "rebuild"})
	backup, unused := g.supersededBackup(0), g.supersededBackup(0)
	g.save(20)
	incumbent := g.voters[0]
	claimant := g.start(g.Beside(incumbent.Place).On(backup))
	g.expectRefused(claimant, "superseded")

	incumbent.Kill()
	g.expectRefused(claimant, "superseded")
	claimant.Kill()
	g.start(incumbent.Place.On(unused))
	g.expectWhole()
}

// Row 4: empty or damaged storage, and an incumbent that is silent or resigning.

func TestAnEmptyOrDamagedDiskIsRebuilt(t *testing.T) {
	for name, harm := range map[string]func(*group, *rig.Process){
		"wiped after a crash":    func(g *group, p *rig.Process) { p.Kill(); g.Wipe(p.Data) },
		"wiped after a shutdown": func(g *group, p *rig.Process) { p.Term(); g.Wipe(p.Data) },
		"damaged":                func(g *group, p *rig.Process) { p.Kill(); g.Corrupt(p.Data, rand.New(rand.NewPCG(1, 1))) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, fleet.Settings{})
			old := g.Leader(g.voters...)
			harm(g, old)
			g.restart(old)
			g.expectWhole()

			// The rebuilt disk is as good as any: with it, one more may be empty.
			rig.Kill(g.voters...)
			g.Wipe(g.voters[(old.Slot+1)%fleet.Slots].Data)
			g.restart(g.voters...)
			g.expectWhole()
		})
	}
}

// Row 5: empty storage, and an incumbent that answers. Then row 6: replace.

func TestAHealthyVoterGivesWayOnlyToReplace(t *testing.T) {
	for role, pick := range map[string]func(*group) *rig.Process{
		"follower": (*group).follower,
		"leader":   func(g *group) *rig.Process { return g.Leader(g.voters...) },
	} {
		t.Run(role, func(t *testing.T) {
			g := newGroup(t, fleet.Settings{})
			old := pick(g)
			claimant := g.start(g.Beside(old.Place).On(g.EmptyDir()))
			g.expectTurnedAway(claimant, rig.Waiting, "alive")

			underLoad(t, g.Fleet, func() { g.must(g.Replace(claimant)) })
			g.expectWhole()
			g.expectRefused(old, "superseded")
		})
	}
}

func TestReplaceNeedsTheOperatorsKey(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	claimant := g.Start(g.Beside(g.voters[0].Place).On(g.EmptyDir()))
	g.Await("it is held off", rig.AreHeldOff(claimant))

	foreign := rigtest.New(t, rig.Options{})
	g.Overwrite(filepath.Join(g.Config.Dir, "operator"), filepath.Join(foreign.Config.Dir, "operator"))
	if err := g.Replace(claimant); err == nil {
		t.Fatal("another fleet's operator replaced a voter")
	}
	g.must(rig.NoneReady(claimant)())
	g.expectWhole()
}

// Whoever waits for readiness takes it that the next fault may come.
func TestARebuiltVoterIsReadyOnlyOnceItsDamagedFilesAreGone(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	for range 3 {
		old := g.follower()
		old.Kill()
		g.Corrupt(old.Data, rand.New(rand.NewPCG(1, 1)))
		rebuilt := g.start(old.Place)
		for deadline := time.Now().Add(g.Patience); rebuilt.Ready() != nil && time.Now().Before(deadline); {
			// No pause: the window was a few syncs long.
		}
		g.restart(rebuilt)
		g.AwaitReady(g.voters...)
		if log := g.voters[old.Slot].Log(); strings.Contains(log, "damaged") {
			t.Fatalf("a voter that had been ready left a damaged disk:\n%s", log)
		}
	}
}
