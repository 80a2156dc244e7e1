//go:build full

// Package deploy holds no code: its tests run the files that are here.
package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// dashboard is the part of Grafana's format that Prometheus gets to see.
type dashboard struct {
	Templating struct {
		List []struct{ Name, Type, Query string }
	}
	Panels []struct {
		Title   string
		Targets []struct{ Expr, LegendFormat string }
	}
}

var (
	labelValues = regexp.MustCompile(`^label_values\((.*), (\w+)\)$`)
	legendLabel = regexp.MustCompile(`{{(\w+)}}`)
)

// A real Prometheus, set up as docs/operate/monitoring.md says, scrapes a real fleet
// over TLS as it grows, and every query of the dashboard must find something to show.
func TestEveryQueryOfTheDashboardFindsData(t *testing.T) {
	program := rigtest.Need(t, "prometheus", "prometheus")
	var board dashboard
	must(t, json.Unmarshal(require.File(t, "grafana.json"), &board))
	f := rigtest.New(t, rig.Options{
		Env:      []string{"MUSTER_MACHINE=db1", "MUSTER_ZONE=east"},
		Settings: fleet.Settings{ClientTLS: "required", ClientPassword: "required"},
	})
	f.Boot()
	prometheus := startPrometheus(t, program, f.Config)
	f.Await("the first group is scraped", func() error { _, _, err := prometheus.first("muster_leader"); return err })
	f.Enlarge(2) // which Prometheus must discover
	f.MustRun("resize", "--groups", "2")
	const sessions = 20
	use := userOf(t, f.Config, sessions)
	expand := strings.NewReplacer("$fleet", f.Config.Name, "$zone", "east", "$machine", "db1", "$group", ".*",
		"$__rate_interval", "5m", "$__range", "5m").Replace
	exactly := map[string]float64{
		"Groups with a leader": 2, "Groups and witnesses short of voters": 0, "Latched groups and witnesses": 0, "Refused processes": 0,
		"Sessions": sessions, "Leaders by zone": 3, "Processes by build": 15,
		"Serving voters of each witness": 5, "Groups that do not reach a witness": 0,
	}

	for _, panel := range board.Panels {
		want, known := exactly[panel.Title]
		delete(exactly, panel.Title)
		for _, target := range panel.Targets {
			f.Await(fmt.Sprintf("the panel %q shows %s", panel.Title, target.Expr), func() error {
				if err := use(); err != nil { // a rate needs traffic between two scrapes
					return err
				}
				labels, value, err := prometheus.first(expand(target.Expr))
				if err == nil && (math.IsNaN(value) || known && value != want) {
					err = fmt.Errorf("its value is %v", value)
				}
				for _, label := range legendLabel.FindAllStringSubmatch(target.LegendFormat, -1) {
					if err == nil && labels[label[1]] == "" {
						err = fmt.Errorf("its legend needs the label %s, and it has %v", label[1], labels)
					}
				}
				return err
			})
		}
	}
	if len(exactly) > 0 {
		t.Errorf("these panels are missing: %v", exactly)
	}
	for _, variable := range board.Templating.List {
		if variable.Type != "query" {
			continue
		}
		parts := labelValues.FindStringSubmatch(expand(variable.Query))
		var values []string
		if err := prometheus.get("label/"+parts[2]+"/values", url.Values{"match[]": {parts[1]}}, &values); err != nil || len(values) == 0 {
			t.Errorf("the variable %s has no values: %v", variable.Name, err)
		}
	}
}

// userOf returns a function that writes and reads some sessions.
func userOf(t *testing.T, f *fleet.Config, sessions int) func() error {
	trust, password, err := f.ClientCredentials(fleet.DefaultHost)
	must(t, err)
	c := rigtest.Dial(t, client.Options{Addrs: f.Voters[0], TLS: trust, Password: password})
	stock := goredis.New(c)
	t.Cleanup(func() { stock.Close() })
	return func() (err error) {
		for i := range sessions {
			key := fmt.Sprint("imsi-", i)
			err = errors.Join(err, stock.Set(t.Context(), key, "v", 0).Err(), stock.Get(t.Context(), key).Err())
		}
		return err
	}
}

// prometheus is the address of a running Prometheus.
type prometheus string

func startPrometheus(t *testing.T, program string, f *fleet.Config) prometheus {
	_, config, _ := strings.Cut(string(require.File(t, "../docs/operate/monitoring.md")), "```yaml\n")
	config, _, _ = strings.Cut(config, "```")
	seeds := []string{"db1:7002", fleet.HTTPAddr(f.Addr(0, 0)), "db2:7002", fleet.HTTPAddr(f.Addr(0, 1))}
	config = strings.NewReplacer(append(seeds, "10s", "1s", "30s", "1s")...).Replace(config)
	const password = "what muster user add printed"
	must(t, f.ChangeUsers(t.Context(), "user add", func(l *users.List) error {
		l.Add(users.User{Name: "prometheus", Role: "monitor", Hashes: []users.Hash{users.HashOf(password)}})
		return nil
	}))
	dir := rigtest.Dir(t)
	for name, content := range map[string][]byte{
		"prometheus.yml": []byte(config), "alerts.yml": require.File(t, "alerts.yml"),
		"password": []byte(password), "ca.pem": require.File(t, f.TrustPath()),
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	firstPort := rigtest.Ports(t, 1)
	addr := fleet.JoinAddr(fleet.DefaultHost, firstPort)
	log, err := os.Create(filepath.Join(dir, "log"))
	must(t, err)
	defer log.Close()
	cmd := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+addr)
	cmd.Dir, cmd.Stderr = dir, log
	rigtest.Spawn(t, cmd)
	return prometheus(addr)
}

func (p prometheus) get(path string, query url.Values, data any) error {
	response, err := http.Get(fmt.Sprintf("http://%s/api/v1/%s?%s", p, path, query.Encode()))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply := struct {
		Error string
		Data  any
	}{Data: data}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || reply.Error == "" {
		return err
	}
	return errors.New(reply.Error)
}

// first returns the first series of a query's result.
func (p prometheus) first(expr string) (labels map[string]string, value float64, err error) {
	var data struct {
		Result []struct {
			Metric map[string]string
			Value  [2]any // the time, and the value as a string
		}
	}
	if err := p.get("query", url.Values{"query": {expr}}, &data); err != nil {
		return nil, 0, err
	}
	if len(data.Result) == 0 {
		return nil, 0, errors.New("no data")
	}
	value, err = strconv.ParseFloat(fmt.Sprint(data.Result[0].Value[1]), 64)
	return data.Result[0].Metric, value, err
}

var must = require.NoError
