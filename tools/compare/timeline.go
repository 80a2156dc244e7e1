package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
)

type timelineCmd struct {
	Summaries []string `arg:"" type:"existingfile" help:"Results of muster bench --json, or just their summaries. Each is a line."`
	Out       string   `required:"" help:"The SVG to write."`
	Title     string   `help:"The plot's title."`
}

// Run draws each second's write p99.
func (c *timelineCmd) Run() error {
	p := latencyPlot(c.Title, "seconds")
	for i, path := range c.Summaries {
		seconds, err := readTimeline(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		line, err := plotter.NewLine(seconds)
		if err != nil {
			return err
		}
		line.Color = plotutil.DarkColors[i%len(plotutil.DarkColors)]
		p.Add(line)
		p.Legend.Add(strings.TrimSuffix(filepath.Base(path), ".json"), line)
	}
	p.Legend.Left = false
	p.Y.Min, p.Y.Max = 5, 10*ceiling
	return save(p, c.Out)
}

func readTimeline(path string) (seconds plotter.XYs, err error) {
	var result struct {
		Summary struct {
			P99 []float64 `json:"write_p99_ms_by_second"`
		}
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &result)
	}
	for second, p99 := range result.Summary.P99 {
		seconds = append(seconds, plotter.XY{X: float64(second), Y: max(p99, 1)})
	}
	return seconds, err
}
