package sbi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestHeartbeatsFollowTheNRFsTimer(t *testing.T) {
	nrf := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"heartBeatTimer":3}`) })
	r := &Registration{NRF: "http://nrf.invalid", client: http.Client{Transport: inProcess{nrf}}, heartbeat: defaultHeartbeat}
	err := r.manage(t.Context(), http.MethodPut, "application/json", nil)
	if err != nil || r.heartbeat != 3*time.Second {
		t.Errorf("the NRF asked for a heartbeat every 3s, and the timer is %v (%v)", r.heartbeat, err)
	}
}

// inProcess gives each request to a handler, with no socket and so no timeout.
type inProcess struct{ http.Handler }

func (p inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	p.ServeHTTP(w, r)
	return w.Result(), nil
}
