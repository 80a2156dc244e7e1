// Package report presents a verdict: as text, as JSON, and as one HTML page that
// needs nothing else to be read.
package report

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/lab/drill/check"
	"example.com/muster/internal/lab/drill/record"
)

// The files that Save writes.
const (
	PageFile           = "report.html"
	VerdictFile        = "verdict.json"
	CounterexampleFile = "counterexample.html"
)

//go:embed page.html
var pageTemplate string

// Save writes the page and the JSON into a directory.
func Save(dir string, v *check.Verdict, marks []*record.Mark) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	err := errors.Join(
		writeFile(filepath.Join(dir, PageFile), func(w io.Writer) error { return writePage(w, v, marks) }),
		writeFile(filepath.Join(dir, VerdictFile), func(w io.Writer) error {
			encoder := json.NewEncoder(w)
			encoder.SetIndent("", "  ")
			return encoder.Encode(v)
		}),
	)
	if err == nil && v.HasCounterexample() {
		err = writeFile(filepath.Join(dir, CounterexampleFile), v.DrawCounterexample)
	}
	return err
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// Print writes the verdict for a terminal.
func Print(w io.Writer, v *check.Verdict) {
	problems := func(r check.Ruling) {
		for _, problem := range r.Problems {
			fmt.Fprintf(w, "%15s- %s\n", "", problem)
		}
		if r.More > 0 {
			fmt.Fprintf(w, "%15s- and %s more\n", "", check.Commas(r.More))
		}
	}
	fmt.Fprintln(w)
	for _, r := range v.Promises {
		fmt.Fprintf(w, "  %-10s %d %s\n%15s%s\n", strings.ToUpper(r.Result.String()), r.Promise, r.Promise, "", r.Evidence)
		problems(r)
	}
	if v.Run.Result != check.Held {
		fmt.Fprintf(w, "  %-12s The run was not whole\n", "UNKNOWN")
		problems(v.Run)
	}
	fmt.Fprintln(w)
	for _, f := range figures(v) {
		fmt.Fprintf(w, "  %-12s %s\n", f.Value, f.Label)
	}
	fmt.Fprintf(w, "\n%s\n", headline(v))
}

func headline(v *check.Verdict) string {
	switch v.Result {
	case check.Held:
		return "Every promise that was tested held."
	case check.Broken:
		return "A promise was broken."
	}
	return "The run proves nothing: see what is unknown."
}

// A figure is a number worth a glance.
type figure struct{ Value, Label string }

func figures(v *check.Verdict) []figure {
	s := v.Service
	gaps := slices.Sorted(slices.Values(s.Gaps))
	all := []figure{
		{short(s.Length), "under load"},
		{check.Commas(v.Counts.Faults), "faults"},
		{check.Commas(v.Counts.Exchanges), "requests recorded"},
		{short(s.Writes.P50), "median write"},
		{short(s.Writes.P99), "write p99, faults included"},
	}
	if len(gaps) > 0 {
		all = append(all, figure{short(gaps[len(gaps)-1]), "longest gap in a group's writes"})
	}
	return all
}

// short writes a duration in three digits or so.
func short(d time.Duration) string {
	switch {
	case d < 10*time.Millisecond:
		return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
	case d < time.Second:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	case d < 2*time.Minute:
		return fmt.Sprintf("%.1f s", d.Seconds())
	}
	return fmt.Sprintf("%.1f min", d.Minutes())
}

// clock writes a time in the run as minutes and seconds.
func clock(d time.Duration) string {
	return fmt.Sprintf("%d:%04.1f", int(d.Minutes()), (d % time.Minute).Truncate(100*time.Millisecond).Seconds())
}

// A chapter is a scene's marks.
type chapter struct {
	Number int
	record.Span
	Title string
	Marks []*record.Mark
}

func chapters(marks []*record.Mark, end time.Duration) []*chapter {
	var all []*chapter
	for _, m := range marks {
		if m.Kind != record.Scene && len(all) == 0 {
			all = append(all, &chapter{Number: 1, Span: record.Span{Until: end}, Title: "the run"})
		}
		if m.Kind != record.Scene {
			all[len(all)-1].Marks = append(all[len(all)-1].Marks, m)
			continue
		}
		if len(all) > 0 {
			all[len(all)-1].Until = m.At
		}
		all = append(all, &chapter{Number: len(all) + 1, Span: record.Span{From: m.At, Until: end}, Title: m.Text})
	}
	return all
}

func writePage(w io.Writer, v *check.Verdict, marks []*record.Mark) error {
	page, err := template.New("page").Funcs(template.FuncMap{
		"clock":  clock,
		"commas": check.Commas,
		"number": func(p record.Promise) int { return int(p) },
		"class":  func(r check.Result) string { return strings.ReplaceAll(r.String(), " ", "-") },
	}).Parse(pageTemplate)
	if err != nil {
		return err
	}
	story := chapters(marks, v.Service.Length)
	axis := timeAxis{length: max(v.Service.Length, time.Second), story: story}
	return page.Execute(w, map[string]any{
		"Verdict":  v,
		"Header":   v.Recorders[0],
		"Headline": headline(v),
		"Figures":  figures(v),
		"Latency":  axis.latencyChart(v.Service),
		"Traffic":  axis.trafficChart(v.Service),
		"Slots":    axis.slotChart(v.Tenures),
		"Story":    story,
	})
}
