// Package check judges records against Muster's five promises. It trusts
// nothing but the record: it never talks to a fleet, and shares no code with one.
package check

import (
	"fmt"
	"time"

	"example.com/muster/internal/lab/drill/record"
)

// A Result is worse the greater it is, except that Untested is no result at all.
type Result int

// The results. Unknown is never a pass.
const (
	Untested Result = iota
	Held
	Unknown
	Broken
)

func (r Result) String() string { return [...]string{"not tested", "held", "unknown", "broken"}[r] }

// MarshalText gives the result's name.
func (r Result) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// maxProblems bounds how many problems a Ruling spells out.
const maxProblems = 10

// A Ruling is the result for one promise.
type Ruling struct {
	Promise  record.Promise
	Result   Result
	Evidence string
	Problems []string `json:",omitzero"`
	More     int      `json:",omitzero"` // problems not spelled out

	Met     int `json:"-"` // expectations that the drill checked on the spot
	Tempted int `json:"-"` // requests and probes sent to a process under a ban
}

func (r *Ruling) pass() { r.Result = max(r.Result, Held) }

func (r *Ruling) add(result Result, format string, args ...any) {
	if len(r.Problems) < maxProblems || result > r.Result {
		r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
	} else {
		r.More++
	}
	r.Result = max(r.Result, result)
}

// Counts says how much was checked.
type Counts struct {
	Exchanges, Operations, SavedWrites, Sessions int
	Probes, Incarnations, Faults                 int
	Outcomes                                     map[record.Outcome]int
}

// A Verdict is all that follows from the records of one run.
type Verdict struct {
	Result    Result
	Recorders []record.Header
	Run       Ruling // whether the drill ran to its end
	Promises  [5]Ruling
	Counts    Counts
	Service   Service
	Tenures   []*Tenure `json:"-"` // as the first recorder saw them

	counterexample history
}

// Records judges records of one fleet. Patience bounds the search for an order
// of each session's operations.
func Records(records []*record.Record, patience time.Duration) *Verdict {
	v := &Verdict{Counts: Counts{Outcomes: map[record.Outcome]int{}}, Service: measure(records)}
	for i := range v.Promises {
		v.Promises[i].Promise = record.Promise(i + 1)
	}
	for _, r := range records {
		v.Recorders = append(v.Recorders, r.Header)
		v.count(r)
		v.checkSessions(r, patience)
		v.checkBans(r)
		v.checkFindings(r)
		seen := tenures(r.Probes)
		v.checkTenures(seen)
		if len(v.Tenures) == 0 {
			v.Tenures = seen
		}
	}
	v.checkTwins(records)
	v.conclude()
	return v
}

// Of returns the ruling on a promise.
func (v *Verdict) Of(p record.Promise) *Ruling {
	if p == 0 {
		return &v.Run
	}
	return &v.Promises[p-1]
}

func (v *Verdict) count(r *record.Record) {
	v.Counts.Exchanges += len(r.Exchanges)
	for _, e := range r.Exchanges {
		v.Counts.Outcomes[e.Reply.Outcome]++
	}
	for _, m := range r.Marks {
		if m.Kind == record.Fault {
			v.Counts.Faults++
		}
	}
}

func (v *Verdict) checkFindings(r *record.Record) {
	v.Run.pass()
	if !r.Complete {
		v.Run.add(Unknown, "the record of %s was cut short", r.Header.Recorder)
	}
	for _, f := range r.Findings {
		ruling := v.Of(f.Promise)
		switch {
		case f.Failure == "":
			ruling.Met++
			ruling.pass()
		case f.Promise == 0:
			ruling.add(Unknown, "%s: %s", f.Text, f.Failure)
		default:
			ruling.add(Broken, "at %v, expected that %s: %s", f.At.Round(time.Millisecond), f.Text, f.Failure)
		}
	}
}

func (v *Verdict) conclude() {
	if v.Counts.SavedWrites == 0 {
		v.Run.add(Unknown, "no write was saved, so nothing was put to the test")
	}
	v.Result = v.Run.Result
	for i := range v.Promises {
		ruling := &v.Promises[i]
		ruling.Evidence = v.evidence(ruling)
		v.Result = max(v.Result, ruling.Result)
	}
}

func (v *Verdict) evidence(r *Ruling) string {
	c := v.Counts
	switch {
	case r.Result == Untested:
		return "this run did not put it to the test"
	case r.Promise == record.Durable:
		return fmt.Sprintf("%s saved writes, traced to a final read of %s sessions", Commas(c.SavedWrites), Commas(c.Sessions))
	case r.Promise == record.Linearizable:
		return fmt.Sprintf("%s operations checked by Porcupine", Commas(c.Operations))
	case r.Promise == record.OnePerSlot:
		return fmt.Sprintf("%s probes saw %s incarnations; %s requests and probes went to copies and the superseded",
			Commas(c.Probes), Commas(c.Incarnations), Commas(r.Tempted))
	case r.Promise == record.Rejoins:
		return fmt.Sprintf("returns to service with no operator: %s", Commas(r.Met))
	}
	return fmt.Sprintf("refusals and latches as designed: %s, under %s requests and probes", Commas(r.Met), Commas(r.Tempted))
}

// Commas writes a count as 1,234,567.
func Commas(n int) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", Commas(n/1000), n%1000)
}
