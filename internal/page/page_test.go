package page

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/admin"
	"example.com/muster/internal/rig/rigtest"
	"example.com/muster/internal/roster"
)

// troubled returns 400 groups, of which group 7 is latched and has a refused copy.
func troubled() *admin.Report {
	r := &admin.Report{Fleet: "fleet-test", Totals: admin.Totals{
		Health: admin.Latched, Verdict: "Not serving: 1 of 400 groups", Groups: 400, GroupsServing: 399, Sessions: 9_000_000,
	}}
	for number := range r.Totals.Groups {
		g := &admin.Group{Number: number, Health: admin.Healthy}
		for slot := range g.Slots {
			g.Slots[slot] = admin.Process{Slot: slot, Condition: admin.Follower}
		}
		r.Groups = append(r.Groups, g)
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
	for second := range maxSamples + 10 {
		p.Update(troubled(), &admin.Sample{At: time.Unix(int64(second), 0), Reads: 600_000, Writes: 250_000, P99: 9.5})
	}
	server := httptest.NewServer(p.Handler())
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, chromium, "--headless", "--no-sandbox", "--disable-background-networking",
		"--user-data-dir="+rigtest.Dir(t), "--virtual-time-budget=3000", "--dump-dom", server.URL+"/#g7").Output()
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]int{
		`<a class="tile `:                       400,
		`<a class="tile latched"`:               1,
		`<span class="copied">7<`:               1,
		`Not serving: 1 of 400 groups`:          1,
		`>9,000,000<`:                           1,
		`>850,000<`:                             1,
		`>9.5 ms<`:                              1,
		`<polyline`:                             3,
		`NaN`:                                   0,
		`<code>muster recover --group 7</code>`: 1,
		`<b>Group 9</b>`:                        1,
		`slot 4 has &lt;b&gt;no`:                1,
		`copy:7000`:                             1,
		`admit (rebuild)`:                       1,
	} {
		if got := strings.Count(string(out), text); got != want {
			t.Errorf("the page has %q %d times, want %d", text, got, want)
		}
	}
	if len(p.samples) != maxSamples {
		t.Errorf("%d samples are kept", len(p.samples))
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
