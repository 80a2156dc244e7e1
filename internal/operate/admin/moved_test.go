package admin_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/store/witness"
)

// A movedGroup is a fleet in which group 0 has just one process, far from its home. Only the informed voter knows where.
type movedGroup struct {
	*admintest.Fleet
	informed fleet.Voter
}

const movedAddr = "127.0.0.9:7000"

func (m movedGroup) RoundTrip(r *http.Request) (*http.Response, error) {
	var reply any
	switch homes := m.Config.Peers(0); {
	case r.URL.Host == fleet.HTTPAddr(movedAddr):
		status := m.Status(fleet.Voter{})
		status.Self.Addr, reply = movedAddr, status
	case !strings.HasPrefix(r.URL.Path, adminapi.MembersPath):
		return m.Fleet.RoundTrip(r)
	case r.URL.Host == fleet.HTTPAddr(m.Config.Addr(m.informed.Group, m.informed.Slot)):
		reply = append(homes, movedAddr)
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
		admintest.WithFleet(t, 3, func(f *admintest.Fleet, m *moves.Mover) {
			f.Edit = func(s *adminapi.Status) bool { return s.Group != 0 }
			m.Caller.Plain = movedGroup{f, informed}
			found := m.Look(f.T.Context(), 0)[0].Running()
			if !slices.ContainsFunc(found, func(p admin.Process) bool { return p.Addr == movedAddr }) {
				t.Errorf("the process is not found when only %v knows of it", informed)
			}
		})
	}
}

func TestTheOnlyGroupIsFoundThroughItsWitness(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		f.Edit = func(s *adminapi.Status) bool { return s.Group != 0 }
		m.Caller.Plain = movedGroup{f, fleet.Voter{Group: witness.Group(0), Slot: 3}}
		if len(m.Look(f.T.Context(), 0)[0].Running()) != 1 {
			f.T.Error("a command finds no process of the group, though one is running")
		}
	})
}
