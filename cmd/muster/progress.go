package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
)

const (
	// progressEvery is the least time between two lines of progress.
	progressEvery = time.Second
	// stuckAfter is how long a wait goes without progress before it says why.
	stuckAfter = 8 * time.Second
	// repeatEvery is how often a mover's wait is told of again.
	repeatEvery = 30 * time.Second
	// usualPatience stands in for the --timeout of a command that has none.
	usualPatience = 30 * time.Second
)

// progress tells how a wait for the groups is going.
type progress struct {
	out            admin.Printer
	began, printed time.Time
	line           string
	explained      string // the problems that were last told
	last           *health.Report
}

func newProgress() *progress {
	return &progress{out: printer(), began: time.Now(), printed: time.Now()}
}

func (p *progress) show(r *health.Report) error {
	p.last = r
	t := r.Totals
	line := fmt.Sprintf("%d of %d voters running, %d of %d groups serving", t.VotersRunning, t.Voters, t.GroupsServing, t.Groups)
	switch quiet := time.Since(p.printed); {
	case line != p.line && quiet >= progressEvery:
		fmt.Fprintf(p.out, "%5.0f s  %s\n", time.Since(p.began).Seconds(), line)
		p.line, p.printed = line, time.Now()
	case line == p.line && quiet >= stuckAfter:
		p.explain()
	}
	return nil
}

// explain says what is being waited for, unless that has just been said.
func (p *progress) explain() {
	if p.last == nil {
		return
	}
	var text strings.Builder
	health.PrintProblems(admin.Printer{Writer: &text, Colour: p.out.Colour}, p.last.Problems)
	if text.String() != p.explained {
		p.explained, p.printed = text.String(), time.Now()
		fmt.Fprintln(p.out, p.explained)
	}
}

func newMover(f *fleet.Config, patience time.Duration) *moves.Mover {
	return &moves.Mover{Client: admin.NewClient(f), Patience: patience, Say: newSayer(os.Stdout)}
}

// newSayer returns a function that prints at most a line a second, and repeats a line only now and then.
func newSayer(out io.Writer) func(format string, args ...any) {
	var mu sync.Mutex
	var printed time.Time
	told := map[string]time.Time{}
	return func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		line := fmt.Sprintf(format, args...)
		if time.Since(printed) >= progressEvery && time.Since(told[line]) >= repeatEvery {
			printed, told[line] = time.Now(), time.Now()
			fmt.Fprintf(out, "%s  %s\n", printed.Format(time.TimeOnly), line)
		}
	}
}

// withPatience lets a command wait for slow voters for as long as its --timeout says, or else for usualPatience.
func withPatience(ctx context.Context, command *kong.Context) context.Context {
	timeout, say := usualPatience, newSayer(os.Stderr)
	for _, flag := range command.Flags() {
		if d, ok := command.FlagValue(flag).(time.Duration); ok && flag.Name == "timeout" {
			timeout = d
		}
	}
	return admin.WithPatience(ctx, timeout, func(why error) { say("waiting: %v", why) })
}
