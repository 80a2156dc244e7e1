//go:build full

package main_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/recovery"
)

// These tests are about groups that have been formed, though the fleet's files do not say so.

func (s *site) startFirstHosts() {
	for _, host := range firstHosts(5) {
		s.start(host)
	}
}

// awaitServingOrUnrecorded waits until a group serves, or all its voters have latched since no resize has admitted it.
func (s *site) awaitServingOrUnrecorded(group int) (serving bool) {
	s.t.Helper()
	s.Await("the group serves or latches", func() error {
		if serving = status(s.t, s.Fleet).Groups[group].Health.Serving(); serving {
			return nil
		}
		for _, addr := range s.reload().Voters[group] {
			if told, err := s.Get(addr, "/v1/status"); err != nil || !strings.Contains(string(told), "has not admitted it") {
				return fmt.Errorf("%s has not latched for that (%v)", addr, err)
			}
		}
		return nil
	})
	return serving
}

func TestAGroupFromBeforeARollbackIsStartedByNoEmptyVoterAndNoLaterBundle(t *testing.T) {
	s, moveData := rolledBackPastAGrow(t, false)
	moveData(true)
	s.MustRun("restart", "--watch", "0s")
	moveData(false)
	lost, err := filepath.Glob(filepath.Join(s.dir(hostName(0)), "data", "g1-*"))
	if err != nil || len(lost) != 1 {
		t.Fatal(lost, err)
	}
	must(t, os.RemoveAll(lost[0]))
	mustFail(t, s.Fleet, "that the plan does not know of", "resize", "--groups", "2")
	if s.awaitServingOrUnrecorded(1) {
		t.Fatal("the voter with an empty directory has restarted the other four")
	}

	s.host("add", hostName(5)) // any change publishes the folder's list of formed groups
	s.cutPower()
	s.startFirstHosts()
	if s.awaitServingOrUnrecorded(1) {
		t.Fatal("the failed resize has put the group on record, and it has restarted")
	}
}

func TestAGroupOfAnUnfinishedGrowRestartsByItself(t *testing.T) {
	for _, begunBy := range []string{"this build", "an older build"} {
		t.Run(begunBy, func(t *testing.T) {
			s := formOpenSite(t, 1)
			// These are the first steps of a resize, which publishes the groups that it has formed only at its end.
			f := s.reload()
			grown, err := f.Resized(f.Extend(2, f.Hosts()), f.Hosts())
			must(t, err)
			if begunBy == "this build" {
				grown = grown.NamingGrow(1)
			}
			must(t, f.Become(grown))
			s.Await("every host has the new files", func() error {
				bundles.NewExchange(s.reload(), "").Spread(t.Context())
				if running := status(t, s.Fleet).Totals.VotersRunning; running < 2*fleet.Slots {
					return fmt.Errorf("%d voters run", running)
				}
				return nil
			})
			must(t, recovery.Form(t.Context(), admin.NewClient(s.reload()), func(*health.Report) error { return nil }))
			var data []string
			for slot, addr := range grown.Voters[1] {
				data = append(data, fleet.Folder(s.dir(fleet.HostOf(addr))).DataDir(1, slot))
				s.Await("the voter has noted the grow", func() error {
					noted, err := fleet.AdmittedBy(data[slot])
					return errors.Join(err, rig.Says(noted, grown.GrowOf(1)))
				})
			}
			s.cutPower()
			// An older build leaves no notes, and with this one a single voter's is enough.
			for _, host := range firstHosts(5) {
				must(t, os.RemoveAll(filepath.Join(s.dir(host), "served")))
			}
			for _, dir := range data[1:] {
				must(t, os.RemoveAll(filepath.Join(dir, "admitted")))
			}
			s.startFirstHosts()
			s.settle()
		})
	}
}

// forgetGrow leaves the directories of group 1 as an older build does, which writes no note of a grow.
func (s *site) forgetGrow() {
	s.t.Helper()
	for _, host := range firstHosts(5) {
		notes, err := filepath.Glob(filepath.Join(s.dir(host), "data", "g1-*", "admitted"))
		if err != nil || len(notes) != 1 {
			s.t.Fatal(notes, err)
		}
		must(s.t, os.Remove(notes[0]))
	}
}

func TestAnOlderBuildsDisksFromBeforeARollbackServeNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it resizes a fleet four times")
	}
	s, _ := rolledBackPastAGrow(t, true)
	s.forgetGrow()
	mustFail(t, s.Fleet, "that the plan does not know of", "resize", "--groups", "2")
	s.host("add", hostName(5)) // any change publishes the folder's record of moves
	s.cutPower()
	s.startFirstHosts()
	if s.awaitServingOrUnrecorded(1) {
		t.Fatal("group 1 serves the sessions from before the rollback")
	}
}

// These voters share the operator's folder. Like pods, they have no host's folder, and the fleet has no bundle.
func TestVotersWithNoHostsFolderServeNothingFromBeforeARollback(t *testing.T) {
	f := newMovingFleet(t, rig.Options{})
	rollBack, before := f.snapshot(0), f.copyFolder()
	added := f.Enlarge(2)[0]
	f.MustRun("resize", "--groups", "2")
	moves, err := f.Config.Moves()
	must(t, err)
	rig.Kill(slices.Concat(f.voters[0], added)...)
	for _, name := range []string{"moves.json", "bundle"} {
		must(t, os.RemoveAll(filepath.Join(f.Config.Dir, name)))
	}
	must(t, exec.Command("cp", "-a", before+"/.", f.Config.Dir).Run())
	f.Reload()
	rollBack()
	f.awaitAll()
	f.MustRun("rotate", "routes") // so that no mark of the lost time latches group 0

	added = f.Enlarge(2)[0]
	f.MustFail("so it has not been started", "resize", "--groups", "2")
	f.AwaitState(rig.RecoveryRequired, added...)
	awaitStatus(f.Fleet, "has not admitted it", "A resize is adding it")
	readCanaries(t, f.Fleet)

	must(t, f.Config.RecordMoves(moves)) // as when a plan has learned of them from a deed
	f.MustFail("no resize has admitted", "resize", "--groups", "2")
}

// afterTotalLoss returns a fleet that was formed from another folder, and whose disks have been emptied.
// Unless its voters keep their notes, they are like pods, which have nothing outside their data directories.
func afterTotalLoss(t *testing.T, keepNotes, keepWitness bool) *rig.Fleet {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 1})
	// This folder stands for the volume of the operator's pod, which alone records the forming.
	record := filepath.Join(f.EmptyDir(), "record")
	must(t, os.CopyFS(record, os.DirFS(f.Config.Dir)))
	other, err := fleet.Load(record)
	must(t, err)
	f.StartWitnesses()
	voters := f.StartGroup(0)
	must(t, recovery.Form(t.Context(), admin.NewClient(other), func(*health.Report) error { return nil }))
	writeCanaries(t, f)
	f.Await("a voter has left its note", func() error { return rig.Says(fmt.Sprint(f.Config.HasServed(0)), "true") })
	rig.Kill(voters...)
	f.WipeDisks(voters...)
	rig.Kill(f.Witnesses[0]...)
	if !keepWitness {
		f.WipeDisks(f.Witnesses[0]...)
	}
	if !keepNotes {
		must(t, os.RemoveAll(filepath.Join(f.Config.Dir, "served")))
	}
	f.StartWitnesses()
	voters = f.StartGroup(0)
	if keepWitness {
		return f
	}
	f.AwaitState(rig.Unformed, append(voters, f.Witnesses[0]...)...)
	f.Await("that record shows the loss", func() error {
		if out, _ := f.Run("status", "--dir", record); !strings.Contains(out, "it was formed, and now") {
			return errors.New(out)
		}
		return nil
	})
	return f
}

func TestVotersThatNeverJoinedRememberTheForming(t *testing.T) {
	afterTotalLoss(t, true, false).MustFail("formed only once", "form", "--new")
}

func TestFormAsksWhetherAFleetWithOldFilesIsNew(t *testing.T) {
	f := afterTotalLoss(t, false, false)
	path := filepath.Join(f.Config.Dir, "operator", "authority.pem")
	authority, err := tls.LoadX509KeyPair(path, path)
	must(t, err)
	authority.Leaf.NotBefore = authority.Leaf.NotBefore.Add(-25 * time.Hour)
	der, err := x509.CreateCertificate(rand.Reader, authority.Leaf, authority.Leaf, authority.Leaf.PublicKey, authority.PrivateKey)
	must(t, err, os.WriteFile(f.Config.TrustPath(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))

	f.MustFail("--new", "form")
	if g := status(t, f).Groups[0]; g.Era != 0 {
		t.Fatalf("the group has been formed, and is %s", g.Health)
	}
	f.MustRun("form", "--new")
	f.MustRun("form") // it is still safe to repeat
}

func TestFormIsRefusedThoughOnlyTheWitnessRemembersTheFleet(t *testing.T) {
	f := afterTotalLoss(t, false, true)
	f.MustFail("muster recover", "form", "--new")
	if g := status(t, f).Groups[0]; g.Era != 0 {
		t.Fatalf("the group has been formed, and is %s", g.Health)
	}
}

func TestAFleetOfWhichNothingIsLeftIsFormedAsNew(t *testing.T) {
	afterTotalLoss(t, false, false).MustRun("form")
}

// besideALostGrow returns a fleet that has gone back to before a grow, but for the added group, which has latched.
// That group's voters have stored the deeds of the lost time, so a plan learns of its moves.
func besideALostGrow(t *testing.T) (f *movingFleet, added []*rig.Process) {
	f = newMovingFleet(t, rig.Options{})
	rollBack, before := f.snapshot(0), f.copyFolder()
	added = f.Enlarge(2)[0]
	f.MustRun("resize", "--groups", "2")
	for _, voter := range added {
		f.Await("it has stored a deed", func() error {
			files, _ := filepath.Glob(filepath.Join(voter.Data, "*", "deeds.*"))
			return rig.Says(fmt.Sprint(files), "deeds")
		})
	}
	rig.Kill(slices.Concat(f.voters[0], added)...)
	for _, name := range []string{"moves.json", "bundle"} {
		must(t, os.RemoveAll(filepath.Join(f.Config.Dir, name)))
	}
	must(t, exec.Command("cp", "-a", before+"/.", f.Config.Dir).Run())
	f.Reload()
	rollBack()
	f.awaitAll()
	f.MustRun("rotate", "routes") // so that no mark of the lost time latches group 0

	added = f.Enlarge(2)[0]
	f.AwaitState(rig.RecoveryRequired, added...)
	return f, added
}

func TestARefusedGrowLeavesNoMoveOfTheLostTimeInTheRecord(t *testing.T) {
	f, _ := besideALostGrow(t)
	f.MustFail("so it has not been started", "resize", "--groups", "2")
	moves, err := f.Config.Moves()
	must(t, err)
	if given := moves.Finished.RangesOf(1); len(given) > 0 {
		t.Errorf("the record gives group 1 %v, so empty disks would be refused too", given)
	}
}

func TestOpenBugAnotherCommandRecordsAMoveOfTheLostTime(t *testing.T) {
	f, added := besideALostGrow(t)
	out, err := f.Run("move", "--finish", "--timeout", "1s")
	t.Log(out, err) // it saves the record whether or not it then fails
	moves, err := f.Config.Moves()
	must(t, err)
	openbug.Shows(t, len(moves.Finished.RangesOf(1)) > 0, "the record has a move of the lost time")

	rig.Kill(added...)
	f.WipeDisks(added...)
	must(t, os.Remove(filepath.Join(f.Config.Dir, "moves.json")))
	for _, voter := range added {
		f.Start(voter.Place)
	}
	f.MustRun("resize", "--groups", "2")
}
