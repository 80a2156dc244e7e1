// Package page serves the fleet page: every group and machine at a glance, load
// and latency over time, and recent events. It only reads, and needs nothing
// from outside: the charts are drawn by uPlot, which is in assets/uplot.
//
// The voters keep nothing for the page. All that it shows of the past comes from
// comparing one report with the next (history.go and events.go).
package page

import (
	"embed"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/health"
)

//go:embed assets
var assets embed.FS

// A Page shows the last report that it was given, and up to a day of what went
// before. It keeps that in memory alone. The zero value is ready.
type Page struct {
	mu     sync.Mutex
	report *health.Report
	// began is when the first report was made.
	began    time.Time
	history  history
	events   eventLog
	troubled []machineRow // the machines that have stood out in the last minute
}

// Update takes a report, which it keeps and may change, and the load since the
// report before if that is known.
func (p *Page) Update(report *health.Report, load *health.Sample) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.report = report
	if p.began.IsZero() {
		p.began = report.At
	}
	if load != nil {
		p.history.add(load)
	}
	p.events.observeGroups(report)
	machines, _ := p.machines(lastOf(time.Minute, report.At))
	troubled := slices.DeleteFunc(machines, func(m machineRow) bool { return len(m.Troubles) == 0 })
	p.events.observeMachines(report.At, p.troubled, troubled)
	p.troubled = troubled
}

// Handler serves the page to this machine alone.
func (p *Page) Handler() http.Handler {
	files, _ := fs.Sub(assets, "assets")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /view.json", p.serveView)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fleet.IsForeignName(r.Host, "") {
			http.Error(w, "open this page as localhost, through a tunnel if need be", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}
