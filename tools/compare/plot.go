package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"image/color"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"example.com/muster/internal/lab/bench/report"
)

// ceiling is where slower points are drawn, in milliseconds.
const ceiling = 1000

type plotCmd struct {
	CSV   string `arg:"" type:"existingfile" help:"A heading, then a line for each run: system, operations a second, write p99 in ms. The SVG goes beside it."`
	Title string `help:"The plot's title."`
}

// Run draws every run as a point, and a line through each system's median at each rate.
func (c *plotCmd) Run() error {
	names, runs, err := readRuns(c.CSV)
	if err != nil {
		return fmt.Errorf("%s: %w", c.CSV, err)
	}
	p := latencyPlot(c.Title, "operations a second")
	p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, plot.TickerFunc(ticks)
	for i, name := range names {
		points, pointsErr := plotter.NewScatter(runs[name])
		line, lineErr := plotter.NewLine(medians(runs[name]))
		if err := errors.Join(pointsErr, lineErr); err != nil {
			return err
		}
		points.Color, points.Shape = plotutil.DarkColors[i%len(plotutil.DarkColors)], plotutil.Shape(i)
		line.Color = points.Color
		p.Add(line, points)
		p.Legend.Add(name, line, points)
	}
	p.X.Min, p.Y.Min, p.Y.Max = p.X.Min/3, 1, ceiling // with room for the legend
	return save(p, strings.TrimSuffix(c.CSV, ".csv")+".svg")
}

// latencyPlot returns an empty plot of write p99, with the target marked.
func latencyPlot(title, xLabel string) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, xLabel, "write p99, ms"
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.TickerFunc(ticks)
	p.Legend.Top, p.Legend.Left = true, true
	target := plotter.NewFunction(func(float64) float64 { return float64(report.Target.Milliseconds()) })
	target.Dashes, target.Color = plotutil.Dashes(1), color.Gray{Y: 100}
	p.Add(target)
	p.Legend.Add(report.Target.String(), target)
	return p
}

func save(p *plot.Plot, path string) error { return p.Save(20*vg.Centimeter, 11*vg.Centimeter, path) }

func readRuns(path string) (names []string, runs map[string]plotter.XYs, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	rows, err := csv.NewReader(f).ReadAll()
	if err != nil || len(rows) < 2 || len(rows[0]) < 3 {
		return nil, nil, errors.Join(err, errors.New("want a heading and rows of three columns"))
	}
	runs = map[string]plotter.XYs{}
	for _, row := range rows[1:] {
		rate, rateErr := strconv.ParseFloat(row[1], 64)
		p99, p99Err := strconv.ParseFloat(row[2], 64)
		if err := errors.Join(rateErr, p99Err); err != nil {
			return nil, nil, err
		}
		if runs[row[0]] == nil {
			names = append(names, row[0])
		}
		runs[row[0]] = append(runs[row[0]], plotter.XY{X: rate, Y: min(max(p99, 1), ceiling)})
	}
	return names, runs, nil
}

func medians(runs plotter.XYs) (line plotter.XYs) {
	byRate := map[float64][]float64{}
	for _, run := range runs {
		byRate[run.X] = append(byRate[run.X], run.Y)
	}
	for rate, p99s := range byRate {
		slices.Sort(p99s)
		line = append(line, plotter.XY{X: rate, Y: p99s[len(p99s)/2]})
	}
	slices.SortFunc(line, func(a, b plotter.XY) int { return int(a.X - b.X) })
	return line
}

// ticks labels 1, 2 and 5 times each power of ten.
func ticks(low, high float64) (marks []plot.Tick) {
	for power := math.Pow(10, math.Floor(math.Log10(low))); power <= high; power *= 10 {
		for _, v := range []float64{power, 2 * power, 5 * power} {
			label := fmt.Sprintf("%.0f", v)
			if v > ceiling {
				label = fmt.Sprintf("%.0fk", v/1000)
			}
			marks = append(marks, plot.Tick{Value: v, Label: label})
		}
	}
	return marks
}
