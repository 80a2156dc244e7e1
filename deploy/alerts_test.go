//go:build full

package deploy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// These tests put a real fleet into a state and scrape it. They do not wait for the alerts: promtool
// runs the shipped rules on the healthy fleet's series, followed by the new ones for hours.

// A scrape has the value of every series that a rule uses.
type scrape map[string]float64

// A watched fleet is scraped as Prometheus would, from the addresses that one voter lists.
type watched struct {
	*rig.Fleet
	t        *testing.T
	promtool string
	voters   [][]*rig.Process
	targets  []string
	pinned   bool // the targets are not refreshed
	healthy  scrape
}

// watch starts a fleet in which each slot has a machine of its own, in the zones a, a, b, b and c.
func watch(t *testing.T, groups int) *watched { return watchFleet(t, rig.Options{Groups: groups}) }

func watchFleet(t *testing.T, o rig.Options) *watched {
	t.Parallel()
	w := &watched{t: t, promtool: rigtest.Need(t, "promtool", "prometheus")}
	w.Fleet = rigtest.New(t, o)
	w.voters = make([][]*rig.Process, o.Groups)
	for v := range w.Config.All() {
		w.voters[v.Group] = append(w.voters[v.Group], w.startIn("aabbc"[v.Slot:][:1], w.Home(v.Group, v.Slot)))
	}
	for _, group := range w.Config.WitnessGroups() {
		var voters []*rig.Process
		for slot, zone := range "aabbcc"[:w.Config.Shape(group).Slots()] {
			voters = append(voters, w.startIn(string(zone), w.Home(group, slot)))
		}
		w.Witnesses = append(w.Witnesses, voters)
	}
	w.MustRun("form")
	w.MustRun("status", "--wait", w.Patience.String())
	w.healthy = w.scrape()
	return w
}

func (w *watched) startIn(zone string, place rig.Place) *rig.Process {
	w.Env = []string{fmt.Sprint("MUSTER_MACHINE=db", place.Slot), "MUSTER_ZONE=" + zone}
	return w.Start(place)
}

var sampleLine = regexp.MustCompile(`(?m)^(muster_\w+)\{(.*)\} (.*)$`)

func (w *watched) scrape() scrape {
	var lists []adminapi.Targets
	seed := w.voters[0][4].Addr()
	if text, err := w.Get(seed, adminapi.TargetsPath); err == nil && !w.pinned { // else the last list stays
		must(w.t, json.Unmarshal(text, &lists))
		w.targets = lists[0].Targets
	}
	rules, s := string(require.File(w.t, "alerts.yml")), scrape{}
	for _, target := range w.targets {
		host, port, err := fleet.SplitAddr(target)
		must(w.t, err)
		text, err := w.Get(fleet.JoinAddr(host, port-fleet.HTTPOffset), adminapi.MetricsPath)
		labels := fmt.Sprintf("job=%q,instance=%q", "muster", target)
		s["up{"+labels+"}"] = 0
		if err != nil {
			continue
		}
		s["up{"+labels+"}"] = 1
		for _, match := range sampleLine.FindAllStringSubmatch(string(text), -1) {
			if strings.Contains(rules, match[1]) && !strings.HasSuffix(match[1], "_bucket") { // no timed tests
				s[match[1]+"{"+match[2]+","+labels+"}"], err = strconv.ParseFloat(match[3], 64)
				must(w.t, err)
			}
		}
	}
	s.set("muster_disk_free_bytes", 1) // however full this machine is
	s.set("muster_disk_size_bytes", 2)
	return s
}

func (s scrape) set(name string, value float64) {
	for series := range s {
		if strings.HasPrefix(series, name+"{") {
			s[series] = value
		}
	}
}

// A replay says how to run the rules on a scrape.
type replay struct {
	lasts time.Duration // an hour, if zero
	// began is the real time of the replay's start, which to promtool is 1970. It is now, if zero.
	began time.Time
	edit  func(scrape)
}

// expect waits until the fleet's state, if it lasted, would raise exactly these alerts, once each.
func (w *watched) expect(r replay, alerts ...string) {
	w.t.Helper()
	w.Await(fmt.Sprint("the alerts are ", alerts), func() error {
		now := w.scrape()
		if r.edit != nil {
			r.edit(now)
		}
		return w.run(r, now, alerts)
	})
}

func (w *watched) run(r replay, now scrape, alerts []string) error {
	const steps, healthySteps = 60, 5
	type object = map[string]any
	lasts, began := cmp.Or(r.lasts, time.Hour), cmp.Or(r.began, time.Now())
	values := func(s scrape, series string, n int) string {
		value, ok := s[series]
		if !ok {
			return strings.Repeat(" stale", n)
		} else if strings.Contains(series, "_timestamp_seconds") {
			value -= float64(began.Unix())
		}
		return strings.Repeat(" "+strconv.FormatFloat(value, 'f', -1, 64), n)
	}
	all, input, want := maps.Clone(w.healthy), []object{}, []object{}
	maps.Copy(all, now)
	for series := range all {
		history := values(w.healthy, series, healthySteps) + values(now, series, steps)
		input = append(input, object{"series": series, "values": history})
	}
	for _, name := range alerts {
		want = append(want, object{"labels": fmt.Sprintf("{alertname=%q}", "Muster"+name), "value": 1})
	}
	rules, err := filepath.Abs("alerts.yml")
	must(w.t, err)
	step := fmt.Sprint(int(lasts.Minutes())/steps, "m")
	text, err := json.Marshal(object{"rule_files": []string{rules}, "evaluation_interval": step, "tests": []object{{
		"interval": step, "input_series": input, "promql_expr_test": []object{{
			"expr":      `count by (alertname) (ALERTS{alertstate="firing"})`,
			"eval_time": fmt.Sprint(int(lasts.Minutes()), "m"), "exp_samples": want,
		}},
	}}})
	must(w.t, err)
	path := filepath.Join(w.Root, "replay.yml") // JSON is YAML
	must(w.t, os.WriteFile(path, text, 0o600))
	if out, err := exec.Command(w.promtool, "test", "rules", path).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func TestAPlannedShrinkRaisesNoAlert(t *testing.T) {
	w := watch(t, 3)
	w.expect(replay{})
	w.pinned = true
	w.MustRun("resize", "--groups", "2", "--linger", "0s")

	// Hosts get the new file one by one, and Prometheus may have an old list.
	for _, stopped := range [][]*rig.Process{w.voters[2][:2], w.voters[2][2:3], w.voters[2][3:]} {
		w.Term(stopped...)
		w.expect(replay{})
	}
	w.pinned = false
	w.expect(replay{lasts: 23 * time.Hour})
	if len(w.targets) != (2+len(w.Witnesses))*fleet.Slots {
		t.Errorf("the targets are %v", w.targets)
	}
}

func TestALostZonePagesOnce(t *testing.T) {
	w := watch(t, 3)
	for _, group := range slices.Concat(w.voters, w.Witnesses) {
		rig.Kill(group[:2]...)
	}
	w.expect(replay{}, "NoSlack")
	rig.Kill(w.voters[1]...)
	w.expect(replay{}, "SessionsUnavailable")
	rig.Kill(w.Processes()...)
	w.expect(replay{}, "FleetUnreachable")
}

func TestALostWitnessPagesOnce(t *testing.T) {
	w := watch(t, 2)
	w.Witnesses[0][0].Term()
	w.expect(replay{}, "VoterMissing")
	rig.Kill(w.Witnesses[0]...)
	w.expect(replay{}, "WitnessDown")
	rig.Kill(w.Witnesses[1]...)
	w.expect(replay{}, "SessionsUnavailable")
}

func TestAWitnessOfSixHasNoSlackWithFourVoters(t *testing.T) {
	w := watchFleet(t, rig.Options{Groups: 2, WitnessShape: roster.Six})
	w.Witnesses[0][0].Term()
	w.expect(replay{}, "VoterMissing")
	w.Witnesses[0][5].Term()
	w.expect(replay{}, "NoSlack")
}

func TestFrozenWitnessesPage(t *testing.T) {
	w := watch(t, 2)
	w.pinned = true
	for i, alert := range []string{"WitnessDown", "SessionsUnavailable"} {
		rig.Pause(w.Witnesses[i]...)
		defer rig.Resume(w.Witnesses[i]...)
		for _, p := range w.Witnesses[i] { // each scrape of it would wait for a timeout
			w.targets = slices.DeleteFunc(w.targets, func(target string) bool { return target == fleet.HTTPAddr(p.Addr()) })
		}
		w.expect(replay{}, alert)
	}
}

func TestTheLossOfEveryDataVoterPages(t *testing.T) {
	w := watch(t, 1)
	rig.Kill(w.voters[0]...)
	w.expect(replay{}, "SessionsUnavailable")
}

func TestALatchPagesOnce(t *testing.T) {
	w := watch(t, 2)
	for _, group := range w.voters {
		rig.Kill(group[:3]...)
	}
	w.expect(replay{}, "SessionsUnavailable", "RecoveryRequired")
}

func TestAnInterruptedRestorePagesAndIsNotReady(t *testing.T) {
	w := watch(t, 2)
	c := rigtest.Dial(t, client.Options{Addrs: w.Config.Voters[0]})
	_, _, err := client.Bytes(c).Put(t.Context(), "key", nil)
	must(t, err)
	folder := filepath.Join(w.Root, "backup")
	w.MustRun("backup", "--to", folder)
	plan := rigtest.InterruptRestore(t, w.Fleet, folder, "loading", func(die func()) { die() }).ID

	w.expect(replay{}, "SessionsUnavailable", "ClosedForRestore")
	must(t, rig.NoneReady(slices.Concat(w.voters...)...)())
	w.MustRun("restore", "--from", folder, "--confirm", plan)
	w.AwaitReady(slices.Concat(w.voters...)...)
	w.expect(replay{})
}

func TestAStuckMovePages(t *testing.T) {
	w := watch(t, 2)
	w.MustRun("move", "--hash-slots", "8192-16383", "--to", "0")
	w.expect(replay{})
	rig.Kill(w.voters[1]...) // it owns nothing, so only the move can page
	move, err := keyspace.NewMove(w.Config.Name, w.Config.Keyspace(), 1, keyspace.Range{})
	must(t, err)
	operator, err := w.Config.OperatorKey()
	must(t, err)
	move.Sign(operator)
	w.Await("the source takes the order", func() error {
		url := "http://" + fleet.HTTPAddr(w.Leader(w.voters[0]...).Addr()) + adminapi.MovePath
		response, err := http.Post(url, "application/json", bytes.NewReader(move.Encode()))
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	})
	w.expect(replay{}, "MoveStuck")
}

func TestAGroupThatAnOldFileLeavesOutPages(t *testing.T) {
	w := watch(t, 1)
	path := filepath.Join(w.Config.Dir, "fleet.toml")
	old := require.File(t, path)
	added := w.Enlarge(2)[0]
	w.MustRun("resize", "--groups", "2")
	w.expect(replay{}, "GroupCrowded") // the new voters share one machine

	rig.Kill(slices.Concat(w.voters[0], w.Witnesses[0], added)...)
	must(t, os.WriteFile(path, old, 0o644))
	for slot, p := range w.voters[0] {
		w.voters[0][slot] = w.startIn("aabbc"[slot:][:1], p.Place)
		w.startIn("aabbc"[slot:][:1], w.Witnesses[0][slot].Place)
	}
	w.AwaitReady(w.voters[0]...)
	w.expect(replay{}, "HashSlotsUnowned")
}

func TestDroppedEventsRaiseATicketAndFailACheck(t *testing.T) {
	w := watchFleet(t, rig.Options{Groups: 1, Settings: fleet.Settings{EventBufferMiB: 1}})
	c := rigtest.Dial(t, client.Options{Addrs: []string{w.voters[0][0].Addr()}})
	stock := goredis.New(c)
	defer stock.Close()
	w.Await("it has subscribed", func() error { return stock.Do(t.Context(), "EVENTS.SUBSCRIBE", "{a}", "analytics").Err() })
	for range 5 {
		_, err := c.Raw().Write(t.Context(), [][]byte{[]byte("SET"), []byte("key"), bytes.Repeat([]byte("v"), 400<<10)}) // just once
		must(t, err)
	}
	w.expect(replay{}, "EventsDropped")
	w.AwaitStatus("failed: events", "missed 3 events in group 0")
	w.Await("it is listed", func() error {
		out, _ := w.Run("consumers")
		return rig.Says(strings.Join(strings.Fields(out), " "), "analytics events 1 of 1 2 3 801 KiB in group 0")
	})

	w.Await("it has left", func() error { return stock.Do(t.Context(), "EVENTS.UNSUBSCRIBE", "{a}", "analytics").Err() })
	w.MustRun("status", "--wait", w.Patience.String())
	w.expect(replay{}, "EventsDropped")
	w.expect(replay{lasts: 2 * time.Hour})
}

func TestUpkeepRaisesTickets(t *testing.T) {
	w := watch(t, 1)
	const day = 24 * time.Hour
	w.expect(replay{lasts: 2 * day}, "BackupOld")
	w.MustRun("backup", "--to", filepath.Join(w.Root, "backup"))
	w.healthy = w.scrape()
	forget := func(s scrape) { s.set("muster_backup_timestamp_seconds", 0) } // as a restart does
	w.expect(replay{lasts: 2 * day, began: time.Now().Add(-day), edit: forget})
	w.expect(replay{lasts: 2 * day}, "BackupOld")

	credentials, err := w.Config.Credentials(0, 0)
	must(t, err)
	w.expect(replay{began: credentials.Summary().Expires.Add(-31 * day)})
	w.expect(replay{began: credentials.Summary().Expires.Add(-29 * day)}, "CertificateExpiring")

	// Filling a real disk would need root, so this one series is made up.
	w.expect(replay{edit: func(s scrape) {
		for series := range s {
			if strings.HasPrefix(series, "muster_disk_free_bytes") && strings.Contains(series, "db3") {
				s[series] = 0.1
			}
		}
	}}, "DiskNearlyFull")

	w.voters[0][2].Term()
	w.expect(replay{}, "VoterMissing")
	w.startIn("a", w.voters[0][2].Place)
	w.expect(replay{}, "GroupCrowded")
}

func TestAHostThatMissedAChangeRaisesATicket(t *testing.T) {
	w := watch(t, 1)
	stale := *w.Config
	stale.Dir = w.Copy(w.Config.Dir)
	w.voters[0][0].Term()
	w.MustRun("user", "add", "smf", "--role", "read")
	w.Config = &stale
	w.startIn("a", w.voters[0][0].Place)
	w.expect(replay{}, "VotersDisagree")
}
