package page

import (
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/operate/health"
)

// spans are how far back each tier of a series reaches, the finest tier first.
var spans = [...]time.Duration{5 * time.Minute, 15 * time.Minute, time.Hour, 6 * time.Hour, longestSpan}

const (
	longestSpan = 24 * time.Hour
	// These are the points in each tier. A point takes about 700 bytes, so a
	// machine's history stays near 100 KB however long the page runs.
	fleetPoints   = 150
	machinePoints = 30
)

// An interval is the time after from, up to and including to.
type interval struct{ from, to time.Time }

func lastOf(length time.Duration, now time.Time) interval { return interval{now.Add(-length), now} }

func (i interval) length() time.Duration { return i.to.Sub(i.from) }

// A point is what happened in an interval.
type point struct {
	interval
	health.Activity
}

// A series holds the same activity at several resolutions. Each tier is in order of time.
type series struct {
	tiers [len(spans)][]point
	end   time.Time // of the newest point
}

// add takes a point that is newer than all before it. Each tier is cut into the
// given number of steps, and joins the points that begin in one step.
func (s *series) add(p point, steps int) {
	s.end = p.to
	for i, span := range spans {
		tier, step := s.tiers[i], span/time.Duration(steps)
		if len(tier) == 0 || !tier[len(tier)-1].from.Truncate(step).Equal(p.from.Truncate(step)) {
			tier = append(tier, point{interval: p.interval})
		}
		last := &tier[len(tier)-1]
		last.to = p.to
		last.Add(p.Activity)
		s.tiers[i] = slices.DeleteFunc(tier, func(old point) bool { return p.to.Sub(old.to) > span })
	}
}

// within returns the points that overlap an interval, from the finest tier that
// reaches back to its start. A nil series has none.
func (s *series) within(i interval) (points []point) {
	if s == nil {
		return nil
	}
	tier := 0
	for tier < len(spans)-1 && s.end.Sub(i.from) > spans[tier] {
		tier++
	}
	for _, p := range s.tiers[tier] {
		if p.to.After(i.from) && p.from.Before(i.to) {
			points = append(points, p)
		}
	}
	return points
}

// sum joins consecutive points into one.
func sum(points []point) (total point) {
	for _, p := range points {
		total.Add(p.Activity)
		total.interval = interval{points[0].from, p.to}
	}
	return total
}

// history is the activity of the fleet, and of each machine. The zero value is ready.
type history struct {
	fleet    series
	machines map[string]*series
}

func (h *history) add(load *health.Sample) {
	during := interval{load.Since, load.At}
	h.fleet.add(point{during, load.Total()}, fleetPoints)
	if h.machines == nil {
		h.machines = map[string]*series{}
	}
	for name, activity := range load.Machines {
		if h.machines[name] == nil {
			h.machines[name] = new(series)
		}
		h.machines[name].add(point{during, *activity}, machinePoints)
	}
	maps.DeleteFunc(h.machines, func(_ string, s *series) bool { return load.At.Sub(s.end) > longestSpan })
}

// of returns one machine's series, or with no name the fleet's.
func (h *history) of(machine string) *series {
	if machine == "" {
		return &h.fleet
	}
	return h.machines[machine]
}
