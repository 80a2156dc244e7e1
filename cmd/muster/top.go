package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

type topCmd struct {
	fleetFlag
	By    string        `enum:"key,hash-slot,user,client" default:"key" help:"What to count commands by: ${enum} (default: ${default})."`
	For   time.Duration `default:"2s" help:"How long to sample, up to a minute (default: ${default})."`
	Count int           `default:"20" placeholder:"N" help:"How many to show (default: ${default})."`
	jsonFlag
}

// leaderPatience is how long a leader may take to answer a question that needs no round.
const leaderPatience = 10 * time.Second

type topReport struct {
	By        string    `json:"by"`
	PerSecond float64   `json:"per_second"`
	Busiest   []*topRow `json:"busiest"`
}

type topRow struct {
	Name            string  `json:"name"`
	PerSecond       float64 `json:"per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	Groups          []int   `json:"groups"`
}

func (c *topCmd) Run(ctx context.Context, f *fleet.Config) error {
	if c.For <= 0 || c.For > adminapi.LongestSampling || c.Count <= 0 {
		return fmt.Errorf("--for and --count must be above zero, and --for at most %v", adminapi.LongestSampling)
	}
	uri := fmt.Sprintf("%s?by=%s&for=%dus", adminapi.TopPath, c.By, c.For.Microseconds())
	answers, err := admin.AskLeaders[adminapi.Top](ctx, admin.NewClient(f), c.For+leaderPatience, uri)
	report := c.merge(answers)
	switch {
	case err != nil && report.PerSecond == 0:
	case c.JSON:
		err = cmp.Or(printJSON(report), err)
	default:
		report.print(printer())
	}
	return err
}

func (c *topCmd) merge(byGroup []adminapi.Top) topReport {
	report, rows := topReport{By: c.By, Busiest: []*topRow{}}, map[string]*topRow{}
	for group, top := range byGroup {
		report.PerSecond += top.PerSecond
		for _, load := range top.Loads {
			name := admin.Legible(load.Name)
			if rows[name] == nil {
				rows[name] = &topRow{Name: name}
				report.Busiest = append(report.Busiest, rows[name])
			}
			row := rows[name]
			row.PerSecond += load.PerSecond
			row.WritesPerSecond += load.WritesPerSecond
			row.Groups = append(row.Groups, group)
		}
	}
	slices.SortStableFunc(report.Busiest, func(a, b *topRow) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	report.Busiest = report.Busiest[:min(c.Count, len(report.Busiest))]
	return report
}

func (r topReport) print(p admin.Printer) {
	p.Printf("About %.0f commands a second.\n", r.PerSecond)
	if len(r.Busiest) == 0 {
		return
	}
	p.Table(func(p admin.Printer) {
		p.Printf("COMMANDS/S\tWRITES/S\tSHARE\tGROUP\t%s\n", strings.ToUpper(r.By))
		for _, row := range r.Busiest {
			where := strconv.Itoa(row.Groups[0])
			if len(row.Groups) > 1 {
				where = admin.Count(len(row.Groups), "group")
			}
			p.Printf("%.0f\t%.0f\t%.1f%%\t%s\t%s\n", row.PerSecond, row.WritesPerSecond, 100*row.PerSecond/r.PerSecond, where, row.Name)
		}
	})
}
