package recovery

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/store/keyspace"
)

// An amendedSource answers an amendment with a stage, or not at all if that is nil.
type amendedSource struct {
	*admintest.Fleet
	stage *keyspace.Stage
}

func (s amendedSource) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != adminapi.AmendPath {
		return s.Fleet.RoundTrip(r)
	} else if s.stage == nil {
		return nil, syscall.ECONNRESET
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(adminapi.MoveProgress{Stage: *s.stage})
	return w.Result(), err
}

func TestATargetIsRecoveredOnlyOnceItsSourceSaysThatItKeepsTheParcel(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		prepare := func(stage *keyspace.Stage) error {
			m.Caller.Plain = amendedSource{f, stage}
			return prepareRedo(f.T.Context(), m.Client, rescue.Redo{Keeps: []*keyspace.Amendment{{}}})
		}
		if err := prepare(new(keyspace.Frozen)); err != nil {
			t.Errorf("with the parcel kept: %v", err)
		}
		if err := prepare(new(keyspace.Dropped)); !errors.Is(err, rescue.ErrEvidenceChanged) {
			t.Errorf("with the parcel gone: %v", err)
		}
		if prepare(nil) == nil {
			t.Error("it went on with no answer")
		}
	})
}
