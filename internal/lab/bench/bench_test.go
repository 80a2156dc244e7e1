package bench

import (
	"encoding/json"
	"math"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/lab/bench/report"
	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/lab/require"
)

func parse(t testing.TB, flags string) (Load, Plan) {
	var both struct {
		Load
		Plan
	}
	if _, err := kong.Must(&both).Parse(strings.Fields(flags)); err != nil {
		t.Fatal(err)
	}
	return both.Load, both.Plan
}

// run runs a benchmark on a fake clock, so that no figure depends on this machine's speed.
func run(t *testing.T, store *fakeStore, flags string) (result *report.Result) {
	t.Helper()
	load, plan := parse(t, "--value-size 32 "+flags)
	bubble.Test(t, func(t *testing.T) {
		epoch = time.Now()
		var err error
		if result, err = Run(t.Context(), store, load, plan, &store.progress); err != nil {
			t.Fatal(err)
		}
	})
	return result
}

// churn puts many operations in flight on each of a few keys, and most of them change its fence or end it.
const churn = "--sessions 40 --rate 20000 --duration 3s --updates 20 --creates 30 --handovers 20 --deletes 15 --expiries 15 --ttl 30ms --repeats 0.1 "

func TestARightStoreRaisesNoAlarm(t *testing.T) {
	for _, flags := range []string{"", "--no-retry", "--deadline 15ms", "--hot 0.9", "--plain", "--values json --value-size 2048 --varied-sizes"} {
		r := run(t, &fakeStore{groups: 1, delay: 4 * time.Millisecond, loss: 0.03}, churn+flags)
		if r.Check.Err() != nil || r.Check.ReadBack != 40 || r.Check.Repeats == 0 {
			t.Errorf("%q: %v", flags, r.Check)
		}
		if s := r.Steps[0]; len(s.Answered) != int(oracle.Kinds) || len(s.Unmet) == 0 {
			t.Errorf("%q: the load was too tame to prove much: %v, %v", flags, s.Answered, s.Unmet)
		}
	}
}

func TestBuggyStoresAreCaught(t *testing.T) {
	for name, store := range map[string]*fakeStore{
		"forgets IDs": {forgetsIDs: true}, "drops writes": {dropsWrites: true}, "has a fast clock": {fastClock: true},
		"loses events": {losesEvents: true},
	} {
		store.groups, store.delay = 1, time.Millisecond
		if r := run(t, store, "--sessions 400 --rate 20000 --duration 3s"); r.Check.Err() == nil {
			t.Errorf("a store that %s passed", name)
		}
	}
}

func TestValuesAreOfTheKindThatWasAskedFor(t *testing.T) {
	names := map[string]bool{}
	for flags, isJSON := range map[string]bool{"": false, "--varied-sizes": false, "--values json": true, "--values json --value-size 2048": true} {
		load, _ := parse(t, flags)
		if value := load.appendValue(nil, 1, 2); json.Valid(value) != isJSON || names[load.valuesName()] {
			t.Errorf("%q has the keys of %s, and the value %q", flags, load.valuesName(), value)
		}
		names[load.valuesName()] = true
	}
	for _, flags := range []string{"--values json --value-size 100", "--values json --value-size 1048576", "--varied-sizes --value-size 70000"} {
		if load, _ := parse(t, flags); load.check(1) == nil {
			t.Errorf("%q was accepted", flags)
		}
	}
}

func TestStandardLoadCountsCommands(t *testing.T) {
	r := run(t, &fakeStore{groups: 1, delay: 2 * time.Millisecond}, "--rate 20000 --duration 5s")
	s := r.Steps[0]
	lookups, creates := float64(s.Lookups.Count()), float64(s.Creates.Count())
	reads, writes := float64(s.Reads.Count())+2*lookups, float64(s.Writes.Count())+4*creates
	for what, ratio := range map[string]float64{
		"commands": s.Goodput() / 20000, "reads": reads / (1e5 * 600 / 850), "writes": writes / (1e5 * 250 / 850),
		"look-ups": lookups / float64(s.Answered["read"]) / 0.1, "creates": creates / float64(s.Answered["create"]),
	} {
		if math.Abs(ratio-1) > 0.06 {
			t.Errorf("there were %.2f times as many %s as there should be", ratio, what)
		}
	}
	if e := r.Check.Events; r.Check.Err() != nil || !e.Whole() || len(e.Owed) < int(s.Answered["expire"])*9/10 {
		t.Errorf("%v, after %d sessions were left to expire", r.Check, s.Answered["expire"])
	}
}

func TestProgressShowsTheFailuresOfAnOutage(t *testing.T) {
	store := &fakeStore{groups: 1, freeze: 4 * time.Second, thaw: 20 * time.Second}
	run(t, store, "--sessions 100")
	if !regexp.MustCompile(`\n +5s +0 answered +[1-9]\d+ failed`).MatchString(store.progress.String()) {
		t.Errorf("no call was answered in time from 2 s on, but the progress was:\n%s", &store.progress)
	}
}

func TestPlainLoadIsAsDescribed(t *testing.T) {
	r := run(t, &fakeStore{groups: 1, delay: 2 * time.Millisecond}, "--plain --rate 20000 --duration 5s")
	s := r.Steps[0]
	for kind, want := range map[string]float64{"read": 600, "handover": 250 * 0.08, "delete": 250 * 0.04, "create": 250 * 0.06} {
		if got := float64(s.Answered[kind]) / (s.Rate * s.Seconds) * 850; math.Abs(got/want-1) > 0.2 {
			t.Errorf("%.1f of 850 operations were a %s, want %.1f", got, kind, want)
		}
	}
	if unmet := s.Unmet["update FENCED"] + s.Unmet["update NOTFOUND"]; unmet*100 > s.Answered["update"] {
		t.Errorf("too many updates were cheap failures: %v", s.Unmet)
	}
	if r.Check.Live < 22500*99/100 {
		t.Errorf("only %d sessions are left", r.Check.Live)
	}
}

// A closed loop would record one slow operation for the whole stall.
// Arrivals are random. At this rate the p95's standard deviation is about 10 ms, a tenth of what is allowed.
func TestAStallIsChargedForAllThatFellDue(t *testing.T) {
	r := run(t, &fakeStore{groups: 1, freeze: 5 * time.Second, thaw: 6 * time.Second}, "--sessions 1000 --rate 25000")
	if p95 := r.Steps[0].Writes.Percentile(95); p95 < 400*time.Millisecond || p95 > 600*time.Millisecond {
		t.Errorf("a stall for a tenth of the run gave a p95 of %v, want half the stall", p95)
	}
	if gap := r.Groups[0].Gap.Length; gap < time.Second || gap > 1050*time.Millisecond {
		t.Errorf("the longest gap was %v, want a second", gap)
	}
}

func TestRefusalsCountAsSlow(t *testing.T) {
	r := run(t, &fakeStore{groups: 1, loss: 0.02}, "--sessions 100 --no-retry --duration 3s")
	if s := r.Steps[0]; s.Holds() || s.Writes.Percentile(99) < 5*time.Second || s.Failed["read TRYAGAIN"] == 0 {
		t.Errorf("prompt refusals gave a p99 of %v and failures %v", s.Writes.Percentile(99), s.Failed)
	}
}

func TestSlowCreatesKeepALoadFromHolding(t *testing.T) {
	for slowCreates, holds := range map[time.Duration]bool{0: true, 20 * time.Millisecond: false} {
		s := run(t, &fakeStore{groups: 1, slowCreates: slowCreates}, "--sessions 1000 --duration 3s").Steps[0]
		if s.Holds() != holds || s.Writes.Percentile(99) >= report.Target {
			t.Errorf("with creates %v slower: %+v", slowCreates, s.Summary())
		}
	}
}

func TestBurstsComeOnceInTenSeconds(t *testing.T) {
	r := run(t, &fakeStore{groups: 1}, "--plain --sessions 100 --bursts 3 --steps 2000:5500ms,2000:11500ms")
	for i, second := range r.Timeline {
		want := 2000.0
		if i == 5 || i == 15 {
			want *= 3
		}
		if math.Abs(float64(second.Answered)/want-1) > 0.15 {
			t.Errorf("second %d had %d commands, want %.0f", i, second.Answered, want)
		}
	}
}

func TestRetriesBackOff(t *testing.T) {
	r := run(t, &fakeStore{groups: 1, capacity: 1}, "--sessions 100 --connections 1 --rate 2000 --duration 3s")
	if s := r.Steps[0]; s.Retries == 0 || s.Retries > 25*2000*3 {
		t.Errorf("6,000 operations were retried %d times", s.Retries)
	}
}

func TestSearchFindsTheLimit(t *testing.T) {
	// With room for 20 in a tick, Poisson arrivals overflow 1% of the time at about 14.5 a tick.
	const flags = "--plain --sessions 100 --clients 1 --no-retry --search --warmup 0s --duration 2s"
	r := run(t, &fakeStore{groups: 1, capacity: 20}, flags)
	if s := r.Steps[0]; !s.Holds() || s.Rate < 12000 || s.Rate > 16500 {
		t.Errorf("found %.0f/s after %v", s.Rate, r.Trials)
	}
}

func TestShardsMergeIntoTheWholeRun(t *testing.T) {
	var merged *report.Result
	for _, shard := range []string{"0/3", "1/3", "2/3"} {
		path := filepath.Join(t.TempDir(), "result.json.gz")
		flags := "--sessions 100 --rate 4000 --duration 11s --start-at 946684810 --shard " + shard
		require.NoError(t, run(t, &fakeStore{groups: 2}, flags).Save(path))
		r, err := report.Load(path)
		if err == nil && merged != nil {
			err = merged.Merge(r)
		} else {
			merged = r
		}
		require.NoError(t, err)
		if merged.Merge(r) == nil {
			t.Fatal("a shard was counted twice")
		}
	}
	s := merged.Steps[0]
	if math.Abs(s.Rate-4000) > 0.01 || math.Abs(s.Goodput()-4000) > 200 || merged.Check.ReadBack != 200 {
		t.Errorf("offered %.0f/s, answered %.0f/s; %v", s.Rate, s.Goodput(), merged.Check)
	}
	if !merged.Check.Events.Whole() || merged.Check.Err() != nil || merged.Clients != 30 {
		t.Errorf("%d clients; %v", merged.Clients, merged.Check)
	}
	if n := merged.Subset(report.All).Writes.Count(); n != s.Writes.Count() {
		t.Errorf("the groups' windows hold %d writes of %d", n, s.Writes.Count())
	}
}
