// Package page serves the fleet page: every group at a glance, the load over
// time, and one group in full. It only reads, and needs nothing from outside.
package page

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"example.com/muster/internal/admin"
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/voter"
)

//go:embed assets
var assets embed.FS

// maxSamples is a quarter of an hour, at a report every two seconds.
const maxSamples = 450

// A Page shows the last report that it was given. The zero value is ready.
type Page struct {
	mu      sync.Mutex
	report  *admin.Report
	samples []admin.Sample
}

// Update takes a report, and the load since the one before if that is known.
func (p *Page) Update(report *admin.Report, load *admin.Sample) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.report = report
	if load != nil {
		p.samples = append(p.samples[max(0, len(p.samples)+1-maxSamples):], *load)
	}
}

// Handler serves the page to this machine alone.
func (p *Page) Handler() http.Handler {
	files, _ := fs.Sub(assets, "assets")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /view.json", p.serveView)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Otherwise any site could point its own name at 127.0.0.1, and read the page.
		if !fleet.IsLoopback(hostOf(r)) {
			http.Error(w, "open this page as localhost, through a tunnel if need be", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func hostOf(r *http.Request) string {
	if host, _, err := net.SplitHostPort(r.Host); err == nil {
		return host
	}
	return strings.Trim(r.Host, "[]")
}

// view is what the page draws. Only the chosen group comes in full.
type view struct {
	Fleet    string          `json:"fleet"`
	Totals   admin.Totals    `json:"totals"`
	Samples  []admin.Sample  `json:"samples"`
	Problems []admin.Problem `json:"problems"`
	Tiles    []tile          `json:"tiles"`
	Group    *admin.Group    `json:"group,omitempty"`
}

type tile struct {
	Health admin.Health                 `json:"health"`
	Slots  [fleet.Slots]admin.Condition `json:"slots"`
	// Refused is set if a refused copy runs beside a slot's own process.
	Refused bool `json:"refused,omitzero"`
}

func (p *Page) serveView(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	report, samples := p.report, p.samples
	p.mu.Unlock()
	if report == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	v := view{Fleet: report.Fleet, Totals: report.Totals, Samples: samples, Problems: report.Problems}
	for _, g := range report.Groups {
		v.Tiles = append(v.Tiles, tileOf(g))
		if strconv.Itoa(g.Number) == r.FormValue("group") {
			v.Group = g
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // the browser has gone
}

func tileOf(g *admin.Group) tile {
	t := tile{Health: g.Health}
	for slot, p := range g.Slots {
		t.Slots[slot] = p.Condition
	}
	t.Refused = slices.ContainsFunc(g.Others, func(p admin.Process) bool { return p.Condition == admin.Condition(voter.Refused) })
	return t
}
