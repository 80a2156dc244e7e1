package writeid

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

func TestOnlyTheTwoFormsAreDated(t *testing.T) {
	const born, undated = 1645557742000, -1
	for id, want := range map[string]Birth{
		"1645557742000-a":                      born,
		"1645557742000-":                       born,
		"1645557742000-\x00-\xff":              born,
		"017f22e2-79b0-7cc3-98c4-dc0c0c07398f": born,
		"017F22E2-79B0-7CC3-B8C4-DC0C0C07398F": born,
		"017f22e2-79b0-4cc3-98c4-dc0c0c07398f": undated,
		"017f22e2-79b0-7cc3-c8c4-dc0c0c07398f": undated,
		"017f22e2-79b0-7cc3-98c4-dc0c0c07398g": undated,
		"017f22e279b07cc398c4dc0c0c07398f":     undated,
		"1645557742000":                        undated,
		"1645557742-seconds":                   undated,
		"1645557742000000-micro":               undated,
		"0010100000001-padded":                 undated,
		"+645557742000-a":                      undated,
		"7-1042":                               undated,
		"":                                     undated,
	} {
		if got, dated := BirthOf([]byte(id)); dated != (want != undated) || dated && got != want {
			t.Errorf("%q is born at %d, %v", id, got, dated)
		}
	}
}

func TestDigitsAreReadAsTheStandardLibraryReadsThem(t *testing.T) {
	for _, sound := range []string{"1000000000000-", "9999999999999-", "1234567890123-"} {
		for at := range 13 {
			for c := range 256 {
				id := []byte(sound)
				id[at] = byte(c)
				want, err := strconv.ParseUint(string(id[:13]), 10, 64)
				if got, dated := BirthOf(id); dated != (err == nil && id[0] != '0') || dated && got != Birth(want) {
					t.Errorf("%q is born at %d, %v", id, got, dated)
				}
			}
		}
	}
}

func TestSpansLoseNoBirthAndStayFew(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var set Spans
		var added []Span
		for range 100 {
			first := Birth(rng.Int64N(1 << (16 + seed%20)))
			added = append(added, Span{first, first + Birth(rng.Int64N(1<<rng.IntN(18)))})
			set.Add(added[len(added)-1])
			for _, s := range added {
				if !set.Has(s.First) || !set.Has((s.First+s.Last)/2) || !set.Has(s.Last) || len(set) > MaxSpans {
					t.Fatalf("seed %d: %v, after %v was added", seed, set, s)
				}
			}
			for i := 1; i < len(set); i++ {
				if set[i].First < set[i-1].First || set[i].Near(set[i-1]) {
					t.Fatalf("seed %d: %v would not load as it was saved", seed, set)
				}
			}
		}
	}
}

func TestTheGapThatFastClocksLeaveOutlastsOlderAndLongerOnes(t *testing.T) {
	now := BirthAt(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	var set Spans
	add := func(d time.Duration) { set.Add(Span{now.Add(d), now.Add(d)}) }
	for days := time.Duration(100); days >= 0; days-- {
		add(-days * 24 * time.Hour)
	}
	for minutes := range time.Duration(20) {
		add(time.Hour + minutes*time.Minute)
	}
	if set.Has(now.Add(21 * time.Minute)) {
		t.Errorf("once the clocks are corrected, a new ID is in %v", set)
	}
}
