package main

import (
	"cmp"
	"context"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/session"
)

type consumersCmd struct {
	fleetFlag
	jsonFlag
}

// A consumerRow sums up one consumer over the groups to which it has subscribed.
type consumerRow struct {
	Name string `json:"name"`
	// Of is "events" or "expiries".
	Of     string `json:"of"`
	Groups []int  `json:"groups"`
	Unread uint64 `json:"unread"`
	Missed uint64 `json:"missed"`
	// MostBytes is the most that any group, which is FullestGroup, keeps in its feed.
	MostBytes    int64 `json:"most_bytes"`
	FullestGroup int   `json:"fullest_group"`
}

func (c *consumersCmd) Run(ctx context.Context, f *fleet.Config) error {
	answers, err := admin.AskLeaders[[]session.Lag](ctx, admin.NewClient(f), leaderPatience, adminapi.ConsumersPath)
	rows := sumLags(answers)
	switch {
	case err != nil && len(rows) == 0:
	case c.JSON:
		err = cmp.Or(printJSON(map[string]any{"consumers": rows}), err)
	case len(rows) == 0:
		printer().Printf("No consumer has subscribed.\n")
	default:
		printer().Table(func(p admin.Printer) {
			p.Printf("NAME\tOF\tGROUPS\tUNREAD\tMISSED\tFULLEST FEED\n")
			for _, r := range rows {
				p.Printf("%s\t%s\t%d of %d\t%d\t%d\t%s in group %d\n", r.Name, r.Of, len(r.Groups), len(answers), r.Unread, r.Missed, admin.Size(r.MostBytes), r.FullestGroup)
			}
		})
	}
	return err
}

// sumLags puts first the consumers that are furthest behind.
func sumLags(byGroup [][]session.Lag) []*consumerRow {
	rows, known := []*consumerRow{}, map[[2]string]*consumerRow{}
	for group, lags := range byGroup {
		for _, lag := range lags {
			name, of := admin.Legible(lag.Consumer), "expiries"
			if lag.Selective {
				of = "events"
			}
			row := known[[2]string{name, of}]
			if row == nil {
				row = &consumerRow{Name: name, Of: of, FullestGroup: group}
				rows, known[[2]string{name, of}] = append(rows, row), row
			}
			row.Groups, row.Unread, row.Missed = append(row.Groups, group), row.Unread+lag.Unread, row.Missed+lag.Missed
			if lag.Bytes > row.MostBytes {
				row.MostBytes, row.FullestGroup = lag.Bytes, group
			}
		}
	}
	slices.SortFunc(rows, func(a, b *consumerRow) int {
		return cmp.Or(cmp.Compare(b.Missed+b.Unread, a.Missed+a.Unread), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Of, b.Of))
	})
	return rows
}
