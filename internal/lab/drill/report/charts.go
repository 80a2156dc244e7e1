package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/check"
	"example.com/muster/internal/lab/drill/record"
)

// All charts share one time axis, so that an eye can run down the page.
const (
	plotLeft  = 64.0
	plotRight = 1110.0
	plotTop   = 22.0

	// groupsShown bounds the chart of slots.
	groupsShown = 8
	// hues is how many colours page.html has for incarnations.
	hues = 6
)

// A chart is shapes in SVG coordinates, which page.html draws.
type chart struct {
	Height  float64
	Caption string
	Boxes   []box
	Lines   []line
	Paths   []path
	Labels  []label
}

type box struct {
	X, Y, W, H       float64
	Class, Tip, Link string
}

type line struct {
	X1, Y1, X2, Y2 float64
	Class, Tip     string
}

type path struct{ Steps, Class string }

type label struct {
	X, Y        float64
	Text, Class string
}

type timeAxis struct {
	length time.Duration
	story  []*chapter
}

func (a timeAxis) x(at time.Duration) float64 {
	return tenths(plotLeft + (plotRight-plotLeft)*min(1, float64(at)/float64(a.length)))
}

func tenths(x float64) float64 { return math.Round(x*10) / 10 }

// frame starts a chart with the scenes as bands, and the times below.
func (a timeAxis) frame(bottom float64) *chart {
	c := &chart{Height: bottom + 22}
	for _, scene := range a.story {
		x, width := a.x(scene.From), tenths(a.x(scene.Until)-a.x(scene.From))
		c.Boxes = append(c.Boxes, box{x, 0, width, bottom, fmt.Sprint("scene scene", scene.Number%2),
			fmt.Sprintf("%d. %s", scene.Number, scene.Title), fmt.Sprint("#scene", scene.Number)})
		if width > 16 {
			c.Labels = append(c.Labels, label{x + width/2, 12, fmt.Sprint(scene.Number), "middle"})
		}
	}
	step := time.Hour
	for _, seconds := range []time.Duration{1200, 600, 300, 120, 60, 30, 20, 10, 5, 2, 1} {
		if a.length/(seconds*time.Second) <= 12 {
			step = seconds * time.Second
		}
	}
	for at := time.Duration(0); at <= a.length; at += step {
		c.Lines = append(c.Lines, line{a.x(at), bottom, a.x(at), bottom + 4, "axis", ""})
		c.Labels = append(c.Labels, label{a.x(at), bottom + 17, strings.TrimSuffix(clock(at), ".0"), "middle"})
	}
	c.Lines = append(c.Lines, line{plotLeft, bottom, plotRight, bottom, "axis", ""})
	return c
}

func (c *chart) gridLine(y float64, text string) {
	c.Lines = append(c.Lines, line{plotLeft, y, plotRight, y, "grid", ""})
	c.Labels = append(c.Labels, label{plotLeft - 8, y + 4, text, "end"})
}

// latencyChart is logarithmic, from 0.1 ms to 100 s, with a tick for each fault.
func (a timeAxis) latencyChart(s check.Service) *chart {
	const bottom, decades = 280.0, 6
	y := func(d time.Duration) float64 {
		above := math.Log10(float64(max(d, 100*time.Microsecond)) / float64(100*time.Microsecond))
		return tenths(bottom - (bottom-plotTop-14)*min(above, decades)/decades)
	}
	c := a.frame(bottom)
	d := 100 * time.Microsecond
	for _, text := range []string{"0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s"} {
		c.gridLine(y(d), text)
		d *= 10
	}
	for _, scene := range a.story {
		for _, m := range scene.Marks {
			if m.Kind == record.Fault || m.Kind == record.Repair {
				c.Lines = append(c.Lines, line{a.x(m.At), plotTop - 4, a.x(m.At), plotTop + 8, string(m.Kind), clock(m.At) + " " + m.Text})
			}
			if m.Kind == record.Fault {
				c.Lines = append(c.Lines, line{a.x(m.At), plotTop + 8, a.x(m.At), bottom, "fault-trail", ""})
			}
		}
	}
	series := func(class string, of func(check.Interval) time.Duration) {
		var steps strings.Builder
		pen := "M"
		for i, interval := range s.Timeline {
			if interval.Count == 0 {
				pen = "M" // every client was waiting
				continue
			}
			fmt.Fprintf(&steps, "%s%v %v", pen, a.x(time.Duration(i)*s.Step+s.Step/2), y(of(interval)))
			pen = "L"
		}
		c.Paths = append(c.Paths, path{steps.String(), class})
	}
	series("max", func(i check.Interval) time.Duration { return i.Max })
	series("p99", func(i check.Interval) time.Duration { return i.P99 })
	series("p50", func(i check.Interval) time.Duration { return i.P50 })
	return c
}

func (a timeAxis) trafficChart(s check.Service) *chart {
	const bottom = 120.0
	most := 1
	for _, interval := range s.Timeline {
		most = max(most, interval.Count, interval.Retried)
	}
	c := a.frame(bottom)
	c.gridLine(plotTop, check.Commas(int(float64(most)/s.Step.Seconds())))
	series := func(class string, of func(check.Interval) int) {
		steps := fmt.Appendf(nil, "M%v %v", plotLeft, bottom)
		for i, interval := range s.Timeline {
			y := tenths(bottom - (bottom-plotTop)*float64(of(interval))/float64(most))
			steps = fmt.Appendf(steps, "V%vH%v", y, a.x(time.Duration(i+1)*s.Step))
		}
		c.Paths = append(c.Paths, path{string(fmt.Appendf(steps, "V%vZ", bottom)), class})
	}
	series("sent", func(i check.Interval) int { return i.Count })
	series("retried", func(i check.Interval) int { return i.Retried })
	return c
}

// slotChart has a row for each slot of the groups that changed hands most, and
// a bar wherever an incarnation was ready.
func (a timeAxis) slotChart(tenures []*check.Tenure) *chart {
	const row, groupHeight = 19.0, 19.0*fleet.Slots + 14
	byGroup := map[int][]*check.Tenure{}
	for _, t := range tenures {
		byGroup[t.Group] = append(byGroup[t.Group], t)
	}
	groups := slices.SortedFunc(maps.Keys(byGroup), func(g, h int) int { return cmp.Or(len(byGroup[h])-len(byGroup[g]), g-h) })
	groups = groups[:min(len(groups), groupsShown)]
	slices.Sort(groups)

	c := a.frame(plotTop + groupHeight*float64(len(groups)))
	if len(byGroup) > len(groups) {
		c.Caption = fmt.Sprintf("Of %d groups, these %d changed hands most.", len(byGroup), len(groups))
	}
	for i, group := range groups {
		y := func(slot int) float64 { return plotTop + groupHeight*float64(i) + row*float64(slot) }
		for slot := range fleet.Slots {
			c.Labels = append(c.Labels, label{plotLeft - 8, y(slot) + 12, fleet.Voter{Group: group, Slot: slot}.String(), "end"})
		}
		var nth [fleet.Slots]int
		for _, t := range byGroup[group] {
			a.drawTenure(c, t, y(t.Slot), row-3, nth[t.Slot]%hues)
			nth[t.Slot]++
		}
	}
	return c
}

func (a timeAxis) drawTenure(c *chart, t *check.Tenure, y, height float64, hue int) {
	labelled := false
	for _, span := range t.Ready {
		x, width := a.x(span.From), max(0.6, tenths(a.x(span.Until)-a.x(span.From)))
		tip := fmt.Sprintf("%v at %s, ready %s to %s", t.Incarnation, t.Addr, clock(span.From), clock(span.Until))
		c.Boxes = append(c.Boxes, box{x, y, width, height, fmt.Sprint("tenure hue", hue), tip, ""})
		if text := fmt.Sprint(t.Generation); !labelled && width > float64(8+6*len(text)) {
			c.Labels, labelled = append(c.Labels, label{x + 4, y + 12, text, "on-bar"}), true
		}
	}
}
