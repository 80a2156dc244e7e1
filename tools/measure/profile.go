package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

type profileCmd struct {
	Rate     float64        `default:"2125" help:"Operations a second."`
	Duration time.Duration  `default:"20s" help:"For the leader, and again for the follower."`
	Gate     *regexp.Regexp `default:"[.](gate|standing|Judge|JudgeSender)\\b" help:"The functions that count as the gate, with all that they call."`
	bench.Load
}

func (c *profileCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	for _, role := range []string{"leader", "follower"} {
		p := l.Leader(l.voters[0]...)
		if role == "follower" {
			p = l.Followers(l.voters[0]...)[0]
		}
		data := filepath.Join(l.Root, role+".perf")
		l.during(b, func() { c.record(l, p, data) }, bench.Step{Rate: c.Rate, Length: c.Duration})
		all, gate := c.count(l.perf("script", "-i", data, "-F", "ip,sym"))
		fmt.Printf("%s at %.0f/s: the gate is in %d of %d samples, %.3f%%\n", role, c.Rate, gate, all, 100*float64(gate)/float64(all))
	}
	return l.verify(b).Err()
}

func (c *profileCmd) record(l *lab, p *rig.Process, data string) {
	l.perf("record", "-e", "cpu-clock", "-F", "2999", "-g", "-o", data, "-p", strconv.Itoa(p.Pid()),
		"--", "sleep", fmt.Sprint(c.Duration.Seconds()))
}

// count reads stacks that are separated by blank lines.
func (c *profileCmd) count(stacks string) (all, gate int) {
	for stack := range strings.SplitSeq(strings.TrimSpace(stacks), "\n\n") {
		if all++; c.Gate.MatchString(stack) {
			gate++
		}
	}
	return all, gate
}

func (l *lab) perf(args ...string) string {
	out, err := exec.CommandContext(l.Ctx, "perf", args...).Output()
	if err != nil {
		l.Fatalf("perf %s: %v; it needs Debian's linux-perf, and root or kernel.perf_event_paranoid=1", args[0], err)
	}
	return string(out)
}
