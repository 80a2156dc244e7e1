package main

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/bench/report"
)

func TestALineSaysWhetherItsRowHolds(t *testing.T) {
	for want, spoil := range map[string]func(*report.Result){
		"this 2.0 4.0 4.0 4.1 - 0 500+50 0.3 yes":         func(*report.Result) {},
		"this 2.0 4.0 4.0 4.1 20.1 0 500+50 0.3 no":       func(r *report.Result) { r.Steps[0].Creates.Record(20 * time.Millisecond) },
		"this 2.0 4.0 4.0 4.1 - 250k 500+50 0.3 no":       func(r *report.Result) { r.Steps[0].Failed["read late"] = 250_000 },
		"this 2.0 4.0 4.0 4.1 - 0 500+50 0.3 no: 1 WRONG": func(r *report.Result) { r.Check.Wrong = 1 },
	} {
		step, second := report.NewStep(2000, 1), report.Second{Writes: report.Coarse()}
		step.Commands, step.Answered["update"] = 2000, 2000
		step.Writes.Record(4 * time.Millisecond)
		second.Writes.Record(4 * time.Millisecond)
		r := &report.Result{Steps: []report.Step{step}, Timeline: []report.Second{second}, Voters: report.Voters{Cores: 1}, GeneratorCores: 0.1, StolenCores: 0.3}
		spoil(r)
		if got := strings.Join(strings.Fields(line("this", r, nil)), " "); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestARunWithNoResultSaysWhy(t *testing.T) {
	reason := reasonIn("loading 4 groups\nloading group 2: OOM\nthe fleet's data and logs are kept in /tmp/x\n")
	if got := line("this", nil, errors.New(reason)); !strings.HasSuffix(got, "no result: loading group 2: OOM\n") {
		t.Error(got)
	}
}
