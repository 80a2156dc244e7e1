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
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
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

// beginGrow takes the steps of a resize to two groups that come before it founds the new one.
func (s *site) beginGrow() {
	f := s.reload()
	grown, err := f.Resized(f.Extend(2, f.Hosts()), f.Hosts())
	must(s.t, err)
	grown, err = grown.WithEnoughWitnesses(f.Hosts())
	must(s.t, err)
	must(s.t, f.Become(grown))
	s.Await("every host has the new files", func() error {
		bundles.NewExchange(s.reload(), "").Spread(s.t.Context())
		if running := status(s.t, s.Fleet).Totals.VotersRunning; running < 2*fleet.Slots {
			return fmt.Errorf("%d voters run", running)
		}
		return nil
	})
	must(s.t, recovery.FormWitnesses(s.t.Context(), admin.NewClient(s.reload())))
}

func (s *site) awaitUnrecorded(group int) {
	s.t.Helper()
	for _, addr := range s.reload().Voters[group] {
		s.Await("the voter latches", func() error {
			told, err := s.Get(addr, "/v1/status")
			return errors.Join(err, rig.Says(string(told), "have no record of it"))
		})
	}
}

func TestAGroupFromBeforeARollbackIsStartedByNoEmptyVoterAndNoLaterBundle(t *testing.T) {
	s := rolledBackPastAGrow(t, false)
	lost, err := filepath.Glob(filepath.Join(s.dir(hostName(0)), "data", "g1-*"))
	if err != nil || len(lost) != 1 {
		t.Fatal(lost, err)
	}
	must(t, os.RemoveAll(lost[0]))
	s.beginGrow()
	s.awaitUnrecorded(1)

	s.host("add", hostName(5)) // any change publishes the folder's list of formed groups
	s.cutPower()
	s.startFirstHosts()
	s.awaitUnrecorded(1)
}

func TestAGroupOfAnUnfinishedGrowRestartsByItself(t *testing.T) {
	s := formOpenSite(t, 1)
	s.beginGrow()
	must(t, recovery.Form(t.Context(), admin.NewClient(s.reload()), func(*health.Report) error { return nil }))
	s.cutPower()
	for _, host := range firstHosts(5) {
		must(t, os.RemoveAll(filepath.Join(s.dir(host), "served")))
	}
	s.startFirstHosts()
	s.settle()
}

// The fleet goes back to before a grow, with its witness, but for the added group.
func TestNoCommandBelievesAMoveOfALostGrow(t *testing.T) {
	f := newMovingFleet(t, rig.Options{})
	whole := &movingFleet{Fleet: f.Fleet, t: t, voters: [][]*rig.Process{f.voters[0], f.Witnesses[0]}}
	rollBack, before := whole.snapshot(0, 1), f.copyFolder()
	added := f.Enlarge(2)[0]
	f.MustRun("resize", "--groups", "2")
	rig.Kill(slices.Concat(f.voters[0], f.Witnesses[0], added)...)
	f.putFolderBack(before)
	rollBack()
	whole.awaitAll()

	f.AwaitState(rig.RecoveryRequired, f.Enlarge(2)[0]...)
	f.MustRun("move", "--finish")
	if moved := f.Owners().Moved(); len(moved) > 0 {
		t.Errorf("the records show moves of %v", moved)
	}
	readCanaries(t, f.Fleet)
	f.MustRun("resize", "--groups", "2")
	f.expectLossOf()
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

// backdate makes it seem that `muster init` ran over a day ago.
func backdate(t *testing.T, f *rig.Fleet) {
	path := filepath.Join(f.Config.Dir, "operator", "authority.pem")
	authority, err := tls.LoadX509KeyPair(path, path)
	must(t, err)
	authority.Leaf.NotBefore = authority.Leaf.NotBefore.Add(-25 * time.Hour)
	der, err := x509.CreateCertificate(rand.Reader, authority.Leaf, authority.Leaf, authority.Leaf.PublicKey, authority.PrivateKey)
	must(t, err, os.WriteFile(f.Config.TrustPath(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))
}

func TestUpAsksWhetherAFleetWithOldFilesIsNew(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 1})
	backdate(t, f)
	up := startDaemon(t, f, "up", "--dir", f.Config.Dir)
	f.Await("up asks or serves", func() error {
		if out := up.await(""); !strings.Contains(out, "--new") {
			return rig.Says(out, "Ready")
		}
		return nil
	})
	if g := status(t, f).Groups[0]; g.Era != 0 {
		t.Fatalf("the group has been formed, and is %s", g.Health)
	}
	f.MustRun("form", "--new")
	up.await("Ready")
	writeCanaries(t, f)

	up.stop(syscall.SIGTERM)
	startDaemon(t, f, "up", "--dir", f.Config.Dir).await("Ready") // it asks only once
	readCanaries(t, f)
}

func TestFormAsksWhetherAFleetWithOldFilesIsNew(t *testing.T) {
	f := afterTotalLoss(t, false, false)
	backdate(t, f)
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
