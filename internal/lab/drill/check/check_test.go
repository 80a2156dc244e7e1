package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/drill/record"
)

// exchanges reads a script about one session, a line for each exchange:
//
//	FROM UNTIL TO COMMAND ID FENCE IFVERSION OUTCOME VERSION FENCE VALUE
func exchanges(t *testing.T, script string) []*record.Exchange {
	var all []*record.Exchange
	for line := range strings.Lines(strings.TrimSpace(script)) {
		e := &record.Exchange{Request: record.Request{Key: "k"}}
		q, a := &e.Request, &e.Reply
		n, _ := fmt.Sscan(line, &e.From, &e.Until, &e.To, &q.Command, &q.ID, &q.Fence, &q.IfVersion, &a.Outcome, &a.Version, &a.Fence, &a.Value)
		if n < 8 {
			t.Fatalf("bad line %q", line)
		}
		all = append(all, e)
	}
	return all
}

const created = "0 1 a create c 0 0 OK 1 1\n"

func TestHistories(t *testing.T) {
	retiredAt20 := []*record.Ban{{To: "a", Span: record.Span{From: 20, Until: 99}, Promise: record.OnePerSlot, Retired: true}}
	for _, c := range []struct {
		name, script          string
		bans                  []*record.Ban
		durable, linearizable Result
	}{
		{name: "a plain life", durable: Held, linearizable: Held, script: `
			2 3 a update u 1 1 OK 2 1
			4 5 a handover h 1 2 OK 3 3
			6 7 a update late 1 3 FENCED
			6 7 a update old 3 2 CONFLICT
			8 9 a delete d 3 3 OK 4 3
			10 11 a read-back r 0 0 NOTFOUND`},
		{name: "a stale read", durable: Held, linearizable: Broken, script: `
			2 3 a update u 1 1 OK 2 1
			4 5 b get g 0 0 OK 1 1 c
			6 7 a read-back r 0 0 OK 2 1 u`},
		{name: "an old read that overlaps the write", durable: Held, linearizable: Held, script: `
			2 5 a update u 1 1 OK 2 1
			4 6 b get g 0 0 OK 1 1 c
			7 8 a read-back r 0 0 OK 2 1 u`},
		{name: "the last write is lost", durable: Broken, linearizable: Broken, script: `
			2 3 a update u 1 1 OK 2 1
			4 5 a read-back r 0 0 OK 1 1 c`},
		{name: "a lost write is written over", durable: Broken, linearizable: Broken, script: `
			2 3 a update u 1 1 OK 2 1
			4 5 b update v 1 1 OK 9 1
			6 7 b read-back r 0 0 OK 9 1 v`},
		{name: "the session vanishes", durable: Broken, linearizable: Broken, script: `
			2 3 a read-back r 0 0 NOTFOUND`},
		{name: "no read-back is no pass", durable: Unknown, linearizable: Held, script: `
			2 3 a read-back r 0 0 CLUSTERDOWN`},
		{name: "a write in doubt may happen late", durable: Held, linearizable: Held, script: `
			2 3 a update u 1 1 lost
			30 31 b get g 0 0 OK 1 1 c
			40 41 b read-back r 0 0 OK 7 1 u`},
		{name: "but not after its process was retired", bans: retiredAt20, durable: Held, linearizable: Broken, script: `
			2 3 a update u 1 1 lost
			30 31 b get g 0 0 OK 1 1 c
			40 41 b read-back r 0 0 OK 7 1 u`},
		{name: "unless it was sent again elsewhere", bans: retiredAt20, durable: Held, linearizable: Held, script: `
			2 3 a update u 1 1 lost
			30 31 b get g 0 0 OK 1 1 c
			32 33 b update u 1 1 OK 7 1
			40 41 b read-back r 0 0 OK 7 1 u`},
		{name: "a write in doubt may never happen", bans: retiredAt20, durable: Held, linearizable: Held, script: `
			2 3 a update u 1 1 UNKNOWN
			40 41 b read-back r 0 0 OK 1 1 c`},
		{name: "a refused write happens", durable: Held, linearizable: Broken, script: `
			2 3 a update u 1 1 TRYAGAIN
			4 5 a read-back r 0 0 OK 2 1 u`},
		{name: "a repeated write is forgotten", durable: Held, linearizable: Broken, script: `
			2 3 a update u 1 1 lost
			4 5 b update u 1 1 CONFLICT
			6 7 b read-back r 0 0 OK 2 1 u`},
		{name: "one write gets two replies", durable: Unknown, linearizable: Broken, script: `
			2 9 a update u 1 1 OK 2 1
			4 5 b update u 1 1 OK 3 1
			10 11 b read-back r 0 0 OK 3 1 u`},
		{name: "a version is used again after a delete", durable: Broken, linearizable: Broken, script: `
			2 3 a delete d 1 1 OK 2 1
			4 5 a create e 0 0 OK 1 1
			6 7 a read-back r 0 0 OK 1 1 e`},
		{name: "a handover keeps the fence", durable: Held, linearizable: Broken, script: `
			2 3 a handover h 1 1 OK 2 1
			4 5 a read-back r 0 0 OK 2 1 h`},
		{name: "a value is garbled", durable: Unknown, linearizable: Broken, script: `
			2 3 a get g 0 0 garbled`},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := &record.Record{Header: record.Header{Groups: 1}, Complete: true, Bans: c.bans,
				Exchanges: exchanges(t, created+strings.TrimSpace(c.script))}
			v := Records([]*record.Record{r}, time.Minute)
			for promise, want := range map[record.Promise]Result{record.Durable: c.durable, record.Linearizable: c.linearizable} {
				if got := v.Of(promise); got.Result != want {
					t.Errorf("%v: %v, want %v: %q", promise, got.Result, want, got.Problems)
				}
			}
		})
	}
}

func TestASearchThatRunsOutOfTimeIsNoPass(t *testing.T) {
	// Forty concurrent reads can be ordered in too many ways to rule out the last.
	script := created + strings.Repeat("2 9 a get g 0 0 OK 1 1 c\n", 40) + "3 8 a get g 0 0 OK 5 1 nobody\n10 11 a read-back r 0 0 OK 1 1 c"
	r := &record.Record{Header: record.Header{Groups: 1}, Complete: true, Exchanges: exchanges(t, script)}
	if v := Records([]*record.Record{r}, time.Millisecond); v.Result <= Held {
		t.Fatalf("the verdict is %v", v.Result)
	}
}

func TestReadiness(t *testing.T) {
	ready := func(from, until time.Duration, era, generation uint64, boot string) *record.Probe {
		return &record.Probe{To: boot, Span: record.Span{From: from, Until: until}, Ready: true, Boot: boot,
			Who: record.Incarnation{Era: era, Generation: generation}}
	}
	type probes = []*record.Probe
	for _, c := range []struct {
		name      string
		recorders []probes
		ban       record.Span
		want      Result
	}{
		{name: "one after the other", recorders: []probes{{ready(0, 1, 5, 1, "a"), ready(2, 3, 5, 2, "b")}}, want: Held},
		{name: "a yes that was slow to arrive", recorders: []probes{{ready(2, 3, 5, 2, "b"), ready(1, 50, 5, 1, "a")}}, want: Held},
		{name: "asked after the successor answered", recorders: []probes{{ready(2, 3, 5, 2, "b"), ready(4, 50, 5, 1, "a")}}, want: Broken},
		{name: "an older era", recorders: []probes{{ready(2, 3, 10, 1, "b"), ready(4, 5, 5, 7, "a")}}, want: Broken},
		{name: "two recorders' clocks are never compared", recorders: []probes{{ready(2, 3, 5, 2, "b")}, {ready(4, 5, 5, 1, "a")}}, want: Held},
		{name: "twins, seen by two recorders", recorders: []probes{{ready(0, 1, 5, 1, "a")}, {ready(0, 1, 5, 1, "b")}}, want: Broken},
		{name: "a claimant says yes", recorders: []probes{{ready(0, 1, 0, 0, "a")}}, want: Broken},
		{name: "a known copy says yes", recorders: []probes{{ready(4, 5, 5, 1, "a")}}, ban: record.Span{From: 3, Until: 9}, want: Broken},
		{name: "a yes after the ban", recorders: []probes{{ready(4, 10, 5, 1, "a")}}, ban: record.Span{From: 3, Until: 9}, want: Held},
	} {
		t.Run(c.name, func(t *testing.T) {
			var records []*record.Record
			for _, seen := range c.recorders {
				records = append(records, &record.Record{Probes: seen, Bans: []*record.Ban{{To: "a", Span: c.ban, Promise: record.OnePerSlot}}})
			}
			if got := Records(records, time.Minute).Of(record.OnePerSlot); got.Result != c.want {
				t.Errorf("%v, want %v: %q", got.Result, c.want, got.Problems)
			}
		})
	}
}

func TestAnEmptyOrUnfinishedRecordIsNoPass(t *testing.T) {
	whole := exchanges(t, created+"2 3 a read-back r 0 0 OK 1 1 c")
	for name, r := range map[string]*record.Record{
		"empty":     {Complete: true},
		"cut short": {Header: record.Header{Groups: 1}, Exchanges: whole},
		"stopped":   {Header: record.Header{Groups: 1}, Exchanges: whole, Complete: true, Findings: []*record.Finding{{Failure: "no port"}}},
	} {
		if v := Records([]*record.Record{r}, time.Minute); v.Result != Unknown {
			t.Errorf("%s: the verdict is %v", name, v.Result)
		}
	}
}
