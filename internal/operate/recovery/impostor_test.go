package recovery

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

// garble changes some of the numbers, words and lists in a value.
func garble(rng *rand.Rand, v reflect.Value, often float64) {
	if !v.CanSet() {
		return
	}
	switch kind, now := v.Kind(), rng.Float64() < often; {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			garble(rng, v.Field(i), often)
		}
	case kind == reflect.Array, kind == reflect.Slice && !now:
		for i := range v.Len() {
			garble(rng, v.Index(i), often)
		}
	case kind == reflect.Pointer && !v.IsNil() && !now:
		garble(rng, v.Elem(), often)
	case !now:
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), rng.IntN(3), 2))
		garble(rng, v, 0.3)
	case kind == reflect.Int, kind == reflect.Int64:
		v.SetInt([]int64{-1, 0, 1, fleet.Slots, keyspace.HashSlots, math.MinInt64}[rng.IntN(6)])
	case kind == reflect.Uint64:
		v.SetUint([]uint64{0, 1, math.MaxUint64}[rng.IntN(3)])
	case kind == reflect.String:
		v.SetString([]string{"", "?", string(keyspace.Frozen), string(voter.RecoveryRequired)}[rng.IntN(4)])
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case kind == reflect.Pointer:
		v.SetZero()
	}
}

// A lyingVoter garbles the status and the plans of the voter that a command asks first.
type lyingVoter struct {
	*admintest.Fleet
	seed uint64
}

func (l lyingVoter) RoundTrip(r *http.Request) (*http.Response, error) {
	liar, rng := fleet.Voter{Slot: l.Config.Preference(0)[0]}, rand.New(rand.NewPCG(l.seed, 1))
	often := []float64{0.02, 0.1, 0.3}[rng.IntN(3)]
	var reply any
	switch isLiar := r.URL.Host == fleet.HTTPAddr(l.Config.Addr(0, liar.Slot)); {
	case isLiar && r.URL.Path == adminapi.StatusPath:
		s := l.Status(liar)
		garble(rng, reflect.ValueOf(s).Elem(), often)
		s.Fleet, s.Group, s.Slot, s.Era, reply = l.Config.Name, 0, liar.Slot, 1<<60, s
	case isLiar && r.URL.Path == adminapi.SurveyPath:
		plan := &orders.Plan{Fleet: l.Config.Name, Formed: true}
		for slot := range plan.Slots.All() {
			plan.Slots[slot] = orders.PlanSlot{Present: true, Process: l.Status(fleet.Voter{Slot: slot}).Self}
		}
		garble(rng, reflect.ValueOf(plan).Elem(), often)
		reply = plan
	default:
		return l.Fleet.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(reply)
	return w.Result(), err
}

// Any voter's certificate is enough to answer these commands, and they are the ones that an operator needs after a theft.
func FuzzAnImpostorsAnswersCrashNoCommand(f *testing.F) {
	for seed := range uint64(2) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
			for n := range uint64(50) {
				m.Caller.Plain = lyingVoter{f, seed*50 + n}
				ctx, cancel := context.WithTimeout(f.T.Context(), 10*time.Second)
				health.Inspect(ctx, m.Client)
				if plan, _, err := m.Survey(ctx, m.Look(ctx, 0)[0]); err == nil {
					if plan.Group != 0 {
						f.T.Errorf("a voter of group 0 has made the plan for group %d", plan.Group)
					}
					readWinner(ctx, m.Client, &plan)
				}
				if plan, err := NewPlan(ctx, m.Client, Choices{}, 0); err == nil {
					PrintPlan(admin.Printer{Writer: io.Discard}, plan)
				}
				cancel()
			}
		})
	})
}

func TestAVoterThatClaimsHashSlotsBeyondTheLastIsReportedAsDown(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		f.Edit = func(s *adminapi.Status) bool {
			if s.Group == 0 && s.Slot == 4 {
				s.Era, s.HashSlots = 1<<60, []keyspace.Range{{Last: keyspace.HashSlots}}
			}
			return true
		}
		report, err := health.Inspect(f.T.Context(), m.Client)
		require.NoError(t, err)
		if p := report.Groups[0].Slots[4]; p.Condition != admin.Down || !strings.Contains(p.Reason, "stolen") {
			t.Errorf("it is %s: %s", p.Condition, p.Reason)
		}
	})
}
