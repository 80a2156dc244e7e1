package backups

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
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
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// skewedVoters dates a fake fleet's replies, and answers a backup as a group without sessions would.
type skewedVoters struct {
	*admintest.Fleet
	// leads says, by slot, how far the operator's clock is ahead of the voter's.
	leads [fleet.Slots]time.Duration
}

func (f skewedVoters) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := f.Fleet.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	for v := range f.Config.Everyone() {
		if fleet.HTTPAddr(f.Config.Addr(v.Group, v.Slot)) == r.URL.Host {
			response.Header.Set("Date", time.Now().Add(-f.leads[v.Slot]).UTC().Format(http.TimeFormat))
		}
	}
	if r.URL.Path == adminapi.BackupPath {
		cut, _ := json.Marshal(adminapi.Cut{HashSlots: f.Owners.RangesOf(0)})
		response.Header.Set(adminapi.CutHeader, string(cut))
		if !r.URL.Query().Has("challenge") {
			response.StatusCode = http.StatusConflict
		}
		var end bytes.Buffer
		err = backup.WritePiece(&end, nil)
		response.Body = io.NopCloser(&end)
	}
	return response, err
}

type noMeter struct{}

func (noMeter) Begin(string, int, string) {}
func (noMeter) Advance(int)               {}

func TestAWrongClockOfTheOperatorsMakesNoFreshBackupLookOld(t *testing.T) {
	const far, near = 10 * time.Minute, 50 * time.Second
	for name, c := range map[string]struct {
		leads   [fleet.Slots]time.Duration
		behind  time.Duration
		refused bool
	}{
		"all agree":                {},
		"a little ahead":           {leads: [...]time.Duration{near, near, near, near, near}},
		"ahead of all":             {leads: [...]time.Duration{far, far, far, far, far}, refused: true},
		"ahead of three":           {leads: [...]time.Duration{0, far, 0, far, far}, refused: true},
		"two voters are behind":    {leads: [...]time.Duration{far, 0, far, 0, 0}},
		"two voters are ahead":     {leads: [...]time.Duration{-far, 0, -far, 0, 0}},
		"the operator's is behind": {leads: [...]time.Duration{-far, -far, -far, -far, -far}, behind: far},
	} {
		t.Run(name, func(t *testing.T) {
			admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
				m.Caller.Plain = skewedVoters{f, c.leads}
				options := BackupOptions{Dir: f.T.TempDir(), BytesPerSecond: 1 << 30, Patience: m.Patience}
				b, err := Backup(f.T.Context(), m.Client, options, noMeter{})
				require.NoError(f.T, err)
				if age := time.Since(b.Parts[0].CutAt) + c.behind; age.Abs() > 5*time.Second {
					f.T.Errorf("a fresh backup is %v old", age)
				}
				_, err = PlanRestore(f.T.Context(), m.Client, b, m.Patience, noMeter{})
				if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "ahead of most voters'") {
					f.T.Errorf("the restore's plan ended in %v", err)
				}
			})
		})
	}
}

func TestASlowReplyIsNotTakenForAWrongClock(t *testing.T) {
	dated := time.Now()
	reply := http.Header{"Date": {dated.UTC().Format(http.TimeFormat)}}
	for _, wait := range []time.Duration{0, time.Hour} {
		if skew := admin.SkewOf(reply, dated.Add(-wait), dated.Add(wait)); skew != 0 {
			t.Errorf("a reply that took %v shows a skew of %v", 2*wait, skew)
		}
	}
}

func TestAHorizonCoversTheFastestClockThatIsNotFarOff(t *testing.T) {
	const far, near = 10 * time.Minute, 30 * time.Second
	for name, c := range map[string]struct {
		leads   [fleet.Slots]time.Duration
		ahead   time.Duration // of the operator's clock
		advised bool
	}{
		"all agree":                {},
		"one is a little ahead":    {leads: [...]time.Duration{0, -near, 0, 0, 0}, ahead: near, advised: true},
		"two are far ahead":        {leads: [...]time.Duration{-far, 0, -far, 0, 0}, advised: true},
		"two are far behind":       {leads: [...]time.Duration{far, 0, far, 0, 0}, advised: true},
		"the operator's is ahead":  {leads: [...]time.Duration{far, far, far, far, far}, ahead: -far},
		"the operator's is behind": {leads: [...]time.Duration{-far, -far, -far, -far, -far}, ahead: far},
	} {
		t.Run(name, func(t *testing.T) {
			admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
				m.Caller.Plain = skewedVoters{f, c.leads}
				report, err := health.Inspect(f.T.Context(), m.Client)
				require.NoError(f.T, err)
				if ahead := time.Until(rescue.BirthsSoFar(time.Now(), report.Groups).Last.Time()); (ahead - c.ahead - writeid.MaxLead).Abs() > 2*time.Second {
					f.T.Errorf("[exactly-once] the horizon is %v ahead", ahead)
				}
				if slices.ContainsFunc(report.Problems, func(p admin.Problem) bool { return strings.Contains(p.What, "clock") }) != c.advised {
					f.T.Errorf("the status has the problems %v", report.Problems)
				}
			})
		})
	}
}

// One machine is ten minutes ahead, and has both the leader and a client. No witness has a ceiling on the lost births.
func TestARecoverWithNoRecordLeavesOutTheIDsThatAFastLeaderAccepted(t *testing.T) {
	const far = 10 * time.Minute
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		born := time.Now().Add(far).UnixMilli() // in the year 2000, which only a UUID can state
		id := fmt.Appendf(nil, "%08x-%04x-7000-8000-000000000000", born>>16, born&0xffff)
		var batch session.Batch
		batch.Add(&session.Op{Kind: session.Increment, Key: []byte("n"), Delta: 1, ID: id})
		// attempt sends the write to a store that lacks it, and has been recovered by some clocks.
		attempt := func(leads [fleet.Slots]time.Duration) (status session.Status) {
			m.Caller.Plain = skewedVoters{f, leads}
			report, err := health.Inspect(f.T.Context(), m.Client)
			require.NoError(f.T, err)
			recovered := session.New()
			recovered.BeginDatingIDs()
			recovered.RaiseHorizon(rescue.BirthsSoFar(time.Now(), report.Groups))
			recovered.Run(&batch, func(r *session.Result) { status = r.Status })
			return status
		}
		if status := attempt([...]time.Duration{-far, -far, -far, 0, 0}); status != session.TooLate {
			f.T.Errorf("with most clocks as fast as the leader's, the repeat got %v", status)
		}
		status := attempt([...]time.Duration{-far, 0, 0, 0, 0})
		if status != session.OK {
			f.T.Errorf("the repeat got %v, so docs/limits.md is out of date", status)
		}
	})
}
