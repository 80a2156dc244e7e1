//go:build full

package main_test

import (
	"syscall"
	"testing"
)

func TestAGrowPlacesNoVoterOnAHostThatIsDown(t *testing.T) {
	s := formOpenSite(t, 1)
	down := hostName(4)
	s.ups[down].stop(syscall.SIGKILL)
	awaitStatus(s.Fleet, "1 of 1 group serving, 4 of 5 voters")

	mustFail(t, s.Fleet, down+" --gone", "resize", "--groups", "2", "--timeout", "20s")
	if groups := s.reload().Groups; groups != 1 {
		t.Errorf("fleet.toml has %d groups", groups)
	}
}

// The host has no voter, and is noted as gone. That is what a removal leaves if it stops just before it revokes the host.
func TestStatusFailsUntilARemovalHasRevokedItsHost(t *testing.T) {
	s := formOpenSite(t, 1)
	gone := hostName(5)
	s.host("add", gone)
	must(t, s.reload().RecordGone(true, gone))
	s.wantKey(gone)

	mustFail(t, s.Fleet, gone+" --gone", "status", "--wait", "1s", "--only", "revocations")

	// The next bundle has the note, so a folder that lacks the file says the same.
	s.host("add", hostName(6))
	must(t, s.reload().RecordGone(false, gone))
	awaitStatus(s.Fleet, gone+" --gone")

	s.host("remove", gone, "--gone")
	s.MustRun("status", "--wait", s.Patience.String())
	s.host("add", gone)
	s.MustRun("status", "--wait", s.Patience.String())
}
