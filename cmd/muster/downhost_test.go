//go:build full

package main_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
)

func TestOpenBugAGrowPlacesAVoterOnAHostThatIsDown(t *testing.T) {
	s := formOpenSite(t, 1)
	down := hostName(4)
	s.ups[down].stop(syscall.SIGKILL)
	awaitStatus(s.Fleet, "1 of 1 group serving, 4 of 5 voters")

	grow := startDaemon(t, s.Fleet, "resize", "--dir", s.Config.Dir, "--groups", "2")
	grow.await("waiting for the new groups")
	grow.stop(syscall.SIGKILL)
	isDown := func(addr string) bool { return fleet.HostOf(addr) == down }
	placed := slices.ContainsFunc(s.reload().Voters[1], isDown)
	out, err := s.Run("resize", "--groups", "2", "--timeout", "2s")
	t.Log(out, err)
	openbug.Shows(t, placed && err != nil, "the grow waits for a voter that it has put on %s, which was down before it began", down)
}

// The host has no voter, and is noted as gone. That is what a removal leaves if it stops just before it revokes the host.
func TestOpenBugStatusOmitsARemovalThatHasNotRevokedItsHost(t *testing.T) {
	s := formOpenSite(t, 1)
	gone := hostName(5)
	s.host("add", gone)
	must(t, s.reload().RecordGone(true, gone))
	s.wantKey(gone)

	out := s.MustRun("status", "--wait", s.Patience.String())
	openbug.Shows(t, !strings.Contains(out, gone+" --gone"), "status does not say to finish the removal of %s, whose keys are still good", gone)
}
