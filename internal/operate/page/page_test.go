package page

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/protocol/roster"
)

var start = time.Unix(1_800_000_000, 0)

func second(n int) time.Time { return start.Add(time.Duration(n) * time.Second) }

// sound returns a healthy fleet in which every four groups share five machines.
func sound(at time.Time, groups int) *health.Report {
	r := &health.Report{Fleet: "fleet-test", At: at}
	for number := range groups {
		g := &admin.Group{Slots: make([]admin.Process, fleet.Slots), Number: number, Health: admin.Healthy}
		for slot := range g.Slots {
			machine := fmt.Sprint("db", number%((groups+3)/4)*5+slot)
			g.Slots[slot] = admin.Process{
				Slot: slot, Condition: admin.Follower, Addr: fmt.Sprint(machine, ":", 7000+number),
				Machine: machine, Zone: fmt.Sprint("zone", slot%3), Build: "v1", Started: start,
				Usage: adminapi.Usage{Memory: 50 << 20, DiskFree: 50 << 30, DiskSize: 100 << 30},
			}
		}
		g.Slots[0].Condition = admin.Leader
		r.Groups = append(r.Groups, g)
	}
	return r
}

// taking returns observations that all fall in the millisecond below ms, which is 1, 10 or 40.
func taking(ms float64, count int) adminapi.Histogram {
	h := adminapi.NewHistogram([]float64{.001, .009, .01, .039, .04})
	h.Observe(ms/1000, count)
	return h
}

// load returns two seconds in which each of some machines did the same, but for one whose syncs were slow.
func load(at time.Time, machines int, slow string) *health.Sample {
	s := &health.Sample{Since: at.Add(-2 * time.Second), At: at, Machines: map[string]*health.Activity{}}
	for i := range machines {
		s.Machines[fmt.Sprint("db", i)] = &health.Activity{Reads: taking(1, 2400), Writes: taking(10, 1000), Syncs: taking(1, 200), CPUSeconds: 1}
	}
	if slow != "" {
		s.Machines[slow].Syncs = taking(40, 200)
	}
	return s
}

// troubled returns 400 groups, of which group 7 is latched and has a refused copy.
func troubled(at time.Time) *health.Report {
	r := sound(at, 400)
	r.Totals = health.Totals{
		Health: admin.Latched, Verdict: "Not serving: 1 of 400 groups", Groups: 400, GroupsServing: 399, Sessions: 9_000_000,
		Builds: map[string]int{"v1": 1998, "v2": 1},
	}
	g := r.Groups[7]
	g.Health, g.Slots[4].Condition = admin.Latched, admin.Down
	g.Others = []admin.Process{{Slot: 1, Condition: "refused", Addr: "copy:7000"}}
	g.History = []roster.Event{{Step: roster.Admit, Basis: roster.Rebuild}}
	g.Problems = []admin.Problem{{Group: 7, Health: admin.Latched, What: "it is latched", Command: "muster recover --group 7"}}
	g.Problems[0].Evidence = []string{"slot 4 has <b>no</b> process"}
	r.Problems = append(g.Problems, admin.Problem{Group: 9, Health: admin.Degraded, What: "slot 0 is down"})
	return r
}

func TestPageInABrowser(t *testing.T) {
	chromium := rigtest.Need(t, "chromium", "chromium")
	var p Page
	p.Update(sound(start, 400), nil)
	for n := 2; n <= 20; n += 2 {
		p.Update(troubled(second(n)), load(second(n), 500, "db42"))
	}
	server := httptest.NewServer(p.Handler())
	defer server.Close()
	for choices, wants := range map[string]map[string]int{
		"group=7": {
			`<a class="tile `:                       400,
			`<a class="tile latched"`:               1,
			`<span class="copied">7<`:               1,
			`Not serving: 1 of 400 groups`:          1,
			`>9,000,000<`:                           1,
			`<b>v2</b> on 1 voter<`:                 1,
			`<b>600K</b>`:                           1,
			`<b>250K</b>`:                           1,
			`<b>9.5<small> ms`:                      1,
			`<canvas`:                               4,
			`NaN`:                                   0,
			`undefined`:                             0,
			`<code>muster recover --group 7</code>`: 1,
			`>Group 9</a>`:                          1,
			`slot 4 has &lt;b&gt;no`:                1,
			`<td>copy:7000`:                         1,
			`admit (rebuild)`:                       1,
			`500 machines in 3 zones`:               1,
			`<tr class="machine warning"`:           2,
			`has slow syncs: its p99 is 40.0 ms`:    1,
			`is latched, and does not serve`:        1,
		},
		"machine=db42&last=1h": {
			`Only db42`:                    1,
			`aria-current="true">1h<`:      1,
			`<b>39.5<small> ms`:            1,
			`<a class="tile healthy" href`: 4,
			`db42 has slow syncs`:          1,
			`is latched, and does not`:     0,
			`NaN`:                          0,
			`undefined`:                    0,
		},
		"last=forever": {`last must be a duration`: 1},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		out, err := exec.CommandContext(ctx, chromium, "--headless", "--no-sandbox", "--disable-background-networking",
			"--user-data-dir="+rigtest.Dir(t), "--virtual-time-budget=3000", "--dump-dom", server.URL+"/#"+choices).Output()
		if err != nil {
			t.Fatal(err)
		}
		for text, want := range wants {
			if got := strings.Count(string(out), text); got != want {
				t.Errorf("#%s has %q %d times, want %d", choices, text, got, want)
			}
		}
	}
}

func TestOnlyLoopbackNamesAreServed(t *testing.T) {
	for host, want := range map[string]int{"localhost:6999": 200, "127.0.0.1": 200, "[::1]:6999": 200, "rebound.example:6999": 403} {
		response := httptest.NewRecorder()
		new(Page).Handler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://"+host+"/", nil))
		if response.Code != want {
			t.Errorf("%s got %d, want %d", host, response.Code, want)
		}
	}
}
