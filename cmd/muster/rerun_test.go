//go:build full

package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/store/witness"
)

// These tests go on from a command that was killed, or that could not finish.

func TestAUserOrAKeyThatWasSignedAndNotSentArrivesWithTheNextRun(t *testing.T) {
	s := formOpenSite(t, 1)
	signUser(t, s.reload(), "unsent")
	if _, err := s.Run("user", "add", "unsent", "--role", "read"); err == nil {
		t.Fatal("a user was added twice")
	}
	s.MustRun("user", "list") // which fails unless every voter has those users

	must(t, s.reload().RenewCertificates(t.Context()))
	s.MustRun("rotate", "certificates")
}

func TestADeadHostThatCouldNotBeRevokedIsGivenNoVoters(t *testing.T) {
	s := formOpenSite(t, 1)
	writeCanaries(t, s.Fleet)
	first, second := hostName(0), hostName(1)
	s.addOpen(5)
	s.addOpen(6)
	s.cutPower()
	for _, host := range firstHosts(7)[2:] {
		s.start(host)
	}
	s.Await("the hosts are back", func() error {
		if g := status(t, s.Fleet).Witnesses[0]; g.Health != admin.Latched {
			return fmt.Errorf("the witness is %s", g.Health)
		}
		for _, p := range status(t, s.Fleet).Groups[0].Slots {
			if host := fleet.HostOf(p.Addr); p.Condition == admin.Down && host != first && host != second {
				return fmt.Errorf("%s is down", host)
			}
		}
		return nil
	})
	mustFail(t, s.Fleet, "no host has been revoked yet", "host", "remove", first, "--gone")
	if plan := s.MustRun("host", "remove", second, "--gone", "--dry-run"); strings.Contains(plan, "to "+first) {
		t.Fatal(plan)
	}

	// Another folder knows from the bundle.
	must(t, s.reload().RecordGone(false, first))
	if plan := s.MustRun("host", "remove", second, "--gone", "--dry-run"); strings.Contains(plan, "to "+first) {
		t.Fatal(plan)
	}

	// An operator who has wrongly taken that back is told how to get out of it.
	must(t, s.reload().AddHost(t.Context(), fleet.Host{Name: first}))
	mustFail(t, s.Fleet, second+" "+first+" --gone", "host", "remove", second, "--gone", "--timeout", "1s")
	mustFail(t, s.Fleet, "no host has been revoked yet", "host", "remove", second, first, "--gone")
	s.Await("the recovery", func() error { return s.Recover(witness.Group(0)) })
	s.Await("the group's recovery", func() error { return s.Recover(0) }) // three disks leave its record in doubt
	s.MustRun("status", "--wait", s.Patience.String(), "--only", "voters,hash-slots,moves,routes,witnesses,placement,aliases,layout,bundle")
	awaitStatus(s.Fleet, first+" "+second+" --gone")
	mustFail(t, s.Fleet, "was named as gone", "rebalance", "--move", "g0-s2", "--to", first, "--dry-run")
	s.host("remove", second, first, "--gone")
	s.settle()
	readCanaries(t, s.Fleet)
}

func TestAFleetWhoseFormWasKilledIsNotStartedAfresh(t *testing.T) {
	s := startOpenSite(t, 1)
	// This forms the group as the command does, and ends before it publishes that.
	other, err := fleet.Load(s.colleague())
	must(t, err)
	must(t, recovery.Form(t.Context(), admin.NewClient(other), func(*health.Report) error { return nil }))
	writeCanaries(t, s.Fleet)
	s.Await("a host has noted it", func() error {
		_, err := os.Stat(filepath.Join(s.dir(hostName(0)), "served", "g0"))
		return err
	})
	s.cutPower()
	for _, host := range firstHosts(5) {
		must(t, os.RemoveAll(filepath.Join(s.dir(host), "data")))
		s.start(host)
	}
	mustFail(t, s.Fleet, "a group is formed only once", "form")
}

func TestReplaceFromAFolderThatHasMissedAResizeKnowsTheNewGroup(t *testing.T) {
	s := formOpenSite(t, 1)
	old := s.colleague()
	s.MustRun("resize", "--groups", "2")
	s.MustRun("replace", "--all", "--dir", old)
	if f, err := fleet.Load(old); err != nil || f.Groups != 2 {
		t.Errorf("it went by an old fleet.toml (%v)", err)
	}
}
