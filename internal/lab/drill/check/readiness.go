package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/lab/drill/record"
)

// A Tenure is one incarnation's time in its slot, as /readyz showed it.
type Tenure struct {
	record.Incarnation
	Addr  string
	Ready []record.Span // runs of probes that all said so

	firstAnswered, lastAsked time.Duration
}

// tenures sorts one recorder's probes by who was ready: by group, by slot, and
// then oldest first.
func tenures(probes []*record.Probe) []*Tenure {
	all := map[record.Incarnation]*Tenure{}
	last := map[string]*Tenure{} // who answered the last probe of each address
	for _, p := range probes {
		if !p.Ready {
			delete(last, p.To)
			continue
		}
		t := all[p.Who]
		if t == nil {
			t = &Tenure{Incarnation: p.Who, Addr: p.To, firstAnswered: never}
			all[p.Who] = t
		}
		t.firstAnswered, t.lastAsked = min(t.firstAnswered, p.Until), max(t.lastAsked, p.From)
		if last[p.To] != t {
			t.Ready = append(t.Ready, record.Span{From: p.Until})
		}
		t.Ready[len(t.Ready)-1].Until = p.Until
		last[p.To] = t
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *Tenure) int {
		return cmp.Or(a.Group-b.Group, a.Slot-b.Slot, a.Compare(b.Incarnation))
	})
}

// checkTenures looks for a superseded process that was ready.
//
// Two overlapping answers prove nothing: the older incarnation may have been
// confirmed first and then been slow to say so. But readiness is confirmed
// after the request arrives. So a process is at fault if it says yes when it was
// asked only after a successor's yes had come back.
func (v *Verdict) checkTenures(all []*Tenure) {
	promise := v.Of(record.OnePerSlot)
	for i, t := range all {
		promise.pass()
		if t.Generation == 0 {
			promise.add(Broken, "%s was ready without naming an incarnation", t.Addr)
		}
		for _, successor := range all[i+1:] {
			if successor.Group != t.Group || successor.Slot != t.Slot {
				break
			}
			if t.lastAsked > successor.firstAnswered {
				promise.add(Broken, "%v at %s was ready when asked at %v, though %v had been ready at %v",
					t.Incarnation, t.Addr, t.lastAsked, successor.Incarnation, successor.firstAnswered)
			}
		}
	}
}

// checkTwins looks for two boot keys that were ready as the same incarnation.
// That takes no clock, so it is the one check that spans recorders.
func (v *Verdict) checkTwins(records []*record.Record) {
	first := map[record.Incarnation]*record.Probe{}
	for _, r := range records {
		for _, p := range r.Probes {
			v.Counts.Probes++
			if !p.Ready {
				continue
			}
			if twin := first[p.Who]; twin == nil {
				first[p.Who] = p
			} else if twin.Boot != p.Boot {
				v.Of(record.OnePerSlot).add(Broken, "two processes, at %s and %s, were ready as %v", twin.To, p.To, p.Who)
			}
		}
	}
	v.Counts.Incarnations = len(first)
}
