package server

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/fleet"
	"example.com/muster/internal/rig/rigtest"
)

const alertsPath = "../../deploy/alerts.yml"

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
	leader := g.leader()
	g.expect(g.dial(leader, false), "SET k v", "+OK")
	scrape := g.get(leader, "/metrics").body

	alerts, err := os.ReadFile(alertsPath)
	g.must(err)
	for _, name := range regexp.MustCompile(`muster_\w+`).FindAllString(string(alerts), -1) {
		if !strings.Contains(scrape, "\n"+name+"{") {
			t.Errorf("an alert uses %s, which is not exported", name)
		}
	}
	for _, want := range []string{
		`muster_request_duration_seconds_count\{.*kind="write".*\} 1\n`,
		`muster_round_operations_count\{.*\} 1\n`,
		`muster_sync_duration_seconds_count\{.*\} [1-9]`,
		`muster_state\{.*state="serving"\} 1\n`,
		`muster_private_memory_bytes\{.*\} [1-9]`,
		`process_cpu_seconds_total \d`,
	} {
		if !regexp.MustCompile(want).MatchString(scrape) {
			t.Errorf("nothing matches %s in:\n%s", want, scrape)
		}
	}
	promtool(t, scrape, "check", "metrics")
}
