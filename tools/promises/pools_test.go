package main

import "testing"

func TestTheJudgeCatchesAValueThatIsGivenTwice(t *testing.T) {
	honest := &Record{Leases: []Lease{
		{Alias: "v", Key: "a", Taken: 1, Created: 2, Seen: 9, Ended: 10},
		{Alias: "v", Key: "b", Taken: 16, Created: 17, Seen: 30, Ended: 40},
	}}
	if v := judge(honest); len(v.examples) > 0 || v.checks[420] == 0 {
		t.Fatalf("the honest record has the breaches %v", v.examples)
	}
	for _, f := range poolForgeries {
		if judge(f.forge(honest)).broken[f.promise] == 0 {
			t.Errorf("it misses that %s", f.name)
		}
	}
	// A loss excuses a session that it may have taken, and not one that was seen afterwards.
	honest.Losses, honest.Leases[0].Ended = []Loss{{From: 11, To: 12}}, 50
	for seen, broken := range map[float64]bool{9: false, 20: true} {
		honest.Leases[0].Seen = seen
		if v := judge(honest); v.broken[420] > 0 != broken {
			t.Errorf("seen at %v, the breaches were %v", seen, v.examples)
		}
	}
}
