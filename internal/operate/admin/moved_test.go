package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
)

// A movedGroup is a fleet in which group 0 has just one process, far from its home. Only the informed voter knows where.
type movedGroup struct {
	*fakeFleet
	informed fleet.Voter
}

const movedAddr = "127.0.0.9:7000"

func (m movedGroup) RoundTrip(r *http.Request) (*http.Response, error) {
	var reply any
	switch homes := m.config.Peers(0); {
	case r.URL.Host == fleet.HTTPAddr(movedAddr):
		status := m.status(fleet.Voter{})
		status.Self.Addr, reply = movedAddr, status
	case !strings.HasPrefix(r.URL.Path, adminapi.MembersPath):
		return m.fakeFleet.RoundTrip(r)
	case r.URL.Host == fleet.HTTPAddr(m.config.Addr(m.informed.Group, m.informed.Slot)):
		reply = append(homes[:], movedAddr)
	default:
		reply = homes
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(reply)
	return w.Result(), err
}

// A voter may answer a command, and yet get no datagram from the machines to which the group has moved.
func TestAVoterThatHasNotHeardOfAMovedGroupDoesNotHideIt(t *testing.T) {
	for informed := range fleet.VotersOf(1, 3) {
		withFakeFleet(t, 3, func(f *fakeFleet, m *Mover) {
			f.edit = func(s *adminapi.Status) bool { return s.Group != 0 }
			m.caller.Plain = movedGroup{f, informed}
			found := m.Look(f.t.Context(), 0)[0].running()
			if !slices.ContainsFunc(found, func(p Process) bool { return p.Addr == movedAddr }) {
				t.Errorf("the process is not found when only %v knows of it", informed)
			}
		})
	}
}

// There is no other group that the moved processes could have told.
func TestOpenBugTheOnlyGroupIsNotFoundOnceItsVotersHaveAllMoved(t *testing.T) {
	withFakeFleet(t, 1, func(f *fakeFleet, m *Mover) {
		f.edit = func(*adminapi.Status) bool { return false }
		m.caller.Plain = onlyMovedGroup{movedGroup{fakeFleet: f}}
		found := m.Look(f.t.Context(), 0)[0].running()
		openbug.Shows(f.t, len(found) == 0, "a command finds no process of the group, though one is running")
	})
}

// An onlyMovedGroup is a movedGroup in which nothing else answers.
type onlyMovedGroup struct{ movedGroup }

func (m onlyMovedGroup) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == fleet.HTTPAddr(movedAddr) {
		return m.movedGroup.RoundTrip(r)
	}
	return m.fakeFleet.RoundTrip(r)
}
