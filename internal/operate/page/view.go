package page

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/protocol/voter"
)

const eventsShown = 100

// view is what the page draws. Times are in Unix milliseconds.
type view struct {
	Fleet    string          `json:"fleet"`
	Now      int64           `json:"now"`
	Began    int64           `json:"began"`
	Totals   health.Totals   `json:"totals"`
	Checks   []health.Check  `json:"checks"`
	Problems []admin.Problem `json:"problems"`
	Goal     int             `json:"resizing_to,omitzero"`
	ToMove   int             `json:"hash_slots_to_move,omitzero"`
	Moves    []health.Move   `json:"moves,omitempty"`
	Troubled []machineRow    `json:"troubled"`
	Tiles    []tile          `json:"tiles"`
	// Only the chosen group, and the chosen machine's voters, come in full.
	Group  *admin.Group `json:"group,omitempty"`
	Voters []placed     `json:"voters,omitempty"`

	// The rest is about the chosen interval. Points and Whole are the chosen
	// machine's, if there is one.
	From     int64        `json:"from"`
	To       int64        `json:"to"`
	Points   []figures    `json:"points"`
	Whole    figures      `json:"whole"`
	Machines []machineRow `json:"machines"`
	Zones    []machineRow `json:"zones"`
	Events   []event      `json:"events"`
}

type tile struct {
	Number int               `json:"number"`
	Health admin.Health      `json:"health"`
	Slots  []admin.Condition `json:"slots"`
	// Refused is set if a refused copy runs beside a slot's own process.
	Refused bool `json:"refused,omitzero"`
}

type placed struct {
	Group int `json:"group"`
	admin.Process
}

// figures are a point as a chart needs it.
type figures struct {
	At int64 `json:"at"`
	// Rates are per second.
	Rates struct {
		Reads      float64 `json:"reads"`
		Writes     float64 `json:"writes"`
		TurnedAway float64 `json:"turned_away"`
	} `json:"rates"`
	Reads  percentiles `json:"reads"`
	Writes percentiles `json:"writes"`
	Syncs  percentiles `json:"syncs"`
}

func figuresOf(p point) figures {
	f := figures{At: p.to.UnixMilli(), Reads: percentilesOf(p.Reads), Writes: percentilesOf(p.Writes), Syncs: percentilesOf(p.Syncs)}
	f.Rates.Reads = perSecond(float64(f.Reads.Count), p.interval)
	f.Rates.Writes = perSecond(float64(f.Writes.Count), p.interval)
	f.Rates.TurnedAway = perSecond(float64(p.TurnedAway), p.interval)
	return f
}

func perSecond(amount float64, during interval) float64 {
	if during.length() <= 0 {
		return 0
	}
	return amount / during.length().Seconds()
}

// serveView takes the parameters of the page's own address: a group or a
// machine to show in full, and either last=DURATION or from=TIME&to=TIME.
func (p *Page) serveView(w http.ResponseWriter, r *http.Request) {
	switch v, err := p.view(r.URL.Query()); {
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadRequest)
	case v == nil:
		w.WriteHeader(http.StatusNoContent)
	default:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(v) // the browser has gone
	}
}

// view returns nil until there is a report. Later updates leave the result alone.
func (p *Page) view(query url.Values) (*view, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.report
	if r == nil {
		return nil, nil
	}
	during, err := parseInterval(query, r.At)
	if err != nil {
		return nil, err
	}
	v := &view{
		Fleet: r.Fleet, Now: r.At.UnixMilli(), Began: p.began.UnixMilli(), From: during.from.UnixMilli(), To: during.to.UnixMilli(),
		Totals: r.Totals, Checks: r.Checks, Problems: r.Problems, Troubled: p.troubled,
		Goal: r.Goal, ToMove: r.ToMove, Moves: r.Moves,
	}
	machine := query.Get("machine")
	for _, g := range r.GroupsAndWitnesses() {
		v.Tiles = append(v.Tiles, tileOf(g))
		if strconv.Itoa(g.Number) == query.Get("group") {
			v.Group = g
		}
		for _, process := range g.Slots {
			if machine != "" && process.Machine == machine {
				v.Voters = append(v.Voters, placed{g.Number, process})
			}
		}
	}
	points := p.history.of(machine).within(during)
	for _, point := range points {
		v.Points = append(v.Points, figuresOf(point))
	}
	v.Whole = figuresOf(sum(points))
	v.Machines, v.Zones = p.machines(during)
	for _, e := range slices.Backward(p.events.events) {
		wanted := (machine == "" || slices.Contains(e.Machines, machine)) && (v.Group == nil || slices.Contains(e.Groups, v.Group.Number))
		if wanted && e.At.After(during.from) && !e.At.After(during.to) && len(v.Events) < eventsShown {
			v.Events = append(v.Events, e)
		}
	}
	return v, nil
}

func parseInterval(query url.Values, now time.Time) (interval, error) {
	if query.Has("from") || query.Has("to") {
		from, badFrom := strconv.ParseInt(query.Get("from"), 10, 64)
		to, badTo := strconv.ParseInt(query.Get("to"), 10, 64)
		if badFrom != nil || badTo != nil || from >= to {
			return interval{}, errors.New("from and to must be times in Unix milliseconds, and from the earlier")
		}
		return interval{time.UnixMilli(from), time.UnixMilli(to)}, nil
	}
	last, err := time.ParseDuration(cmp.Or(query.Get("last"), spans[0].String()))
	if err != nil || last <= 0 || last > longestSpan {
		return interval{}, errors.New("last must be a duration of up to 24h, such as 15m")
	}
	return lastOf(last, now), nil
}

func tileOf(g *admin.Group) tile {
	t := tile{Number: g.Number, Health: g.Health}
	for _, p := range g.Slots {
		t.Slots = append(t.Slots, p.Condition)
	}
	t.Refused = slices.ContainsFunc(g.Others, func(p admin.Process) bool { return p.Condition == admin.Condition(voter.Refused) })
	return t
}
