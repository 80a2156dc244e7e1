package recovery

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

// A hiddenVoter answers only at its bound address, since its name leads to another process of its slot.
type hiddenVoter struct {
	*admintest.Fleet
	process roster.Process
}

func (h hiddenVoter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != fleet.HTTPAddr(h.process.DirectAddr()) {
		return h.Fleet.RoundTrip(r)
	}
	status := h.Status(fleet.Voter{})
	status.Self = h.process
	var reply any = status
	if r.URL.Path == adminapi.LoggedPath {
		reply = voter.Logged{Holding: *h.Holding(status)}
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(reply)
	return w.Result(), err
}

func TestRecoverHearsAWinnerWhoseNameLeadsToItsCopy(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		winner := roster.Process{Boot: roster.BootKey{9, 9}, Addr: f.Config.Addr(0, 0), Bound: "127.0.0.9:7001"}
		m.Caller.Plain = hiddenVoter{f, winner}
		var plan orders.Plan
		plan.Slots[0].Process, plan.Slots[0].Last.Index = winner, 1
		if holding, _, err := readWinner(f.T.Context(), m.Client, &plan); holding == nil || err != nil {
			t.Errorf("it heard %v: %v", holding, err)
		}
	})
}
