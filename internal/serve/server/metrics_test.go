package server

import (
	"fmt"
	"math"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
)

const alertsPath = "../../../deploy/alerts.yml"

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	cmd := exec.Command(rigtest.Need(t, "promtool", "prometheus"), args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %s: %v\n%s", strings.Join(args, " "), err, out)
	}
}

func TestAlertsAreWellFormedAndFireWhenTheyShould(t *testing.T) {
	promtool(t, "", "check", "rules", alertsPath)
	promtool(t, "", "test", "rules", "testdata/alerts_test.yml")
}

func TestALeaderExportsEveryMetricThatAnAlertUses(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.form()
	var scrape string
	leader := g.withLeader(func(leader int) error {
		before := g.get(leader, "/metrics").body
		if err := g.dial(leader, false).check("SET k v", "+OK"); err != nil {
			return err
		}
		scrape = g.get(leader, "/metrics").body
		for _, count := range []string{`muster_request_duration_seconds_count\{.*kind="write".*\}`, `muster_round_operations_count\{.*\}`} {
			if grown := sample(scrape, count) - sample(before, count); grown != 1 {
				return fmt.Errorf("one write added %v to %s", grown, count)
			}
		}
		if sample(scrape, `muster_state\{.*state="serving"\}`) != 1 || sample(scrape, `muster_leader\{.*\}`) != 1 {
			return fmt.Errorf("it is not shown as a serving leader:\n%s", scrape)
		}
		return nil
	})
	// Three followers can commit a write before the leader's own disk has it.
	g.await("a sync to be timed", func() bool {
		return sample(g.get(leader, "/metrics").body, `muster_sync_duration_seconds_count\{.*\}`) > 0
	})

	alerts := require.File(g, alertsPath)
	for _, name := range regexp.MustCompile(`muster_\w+`).FindAllString(string(alerts), -1) {
		if !strings.Contains(scrape, "\n"+name+"{") {
			t.Errorf("an alert uses %s, which is not exported", name)
		}
	}
	if !(sample(scrape, `muster_private_memory_bytes\{.*\}`) > 0 && sample(scrape, `process_cpu_seconds_total`) >= 0) {
		t.Errorf("the process's memory or processor time is missing from:\n%s", scrape)
	}
	if !(sample(scrape, `muster_longest_turn_seconds\{cause="voter".*\}`) > 0) {
		t.Errorf("no turn is timed in:\n%s", scrape)
	}
	promtool(t, scrape, "check", "metrics")
}

// sample returns the value of the series that matches, or NaN if there is none.
func sample(scrape, series string) float64 {
	value := math.NaN()
	if match := regexp.MustCompile(`\n` + series + ` (.*)`).FindStringSubmatch(scrape); match != nil {
		fmt.Sscan(match[1], &value)
	}
	return value
}
