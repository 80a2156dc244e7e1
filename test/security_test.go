//go:build full

package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/writeid"
)

// These are the attackers of SECURITY.md that need real processes.

// A thief has all that one superseded voter had, and an operator's key of their own making.
func TestAThiefWithAVotersFolderCanOrderNothing(t *testing.T) {
	g := newGroup(t, fleet.Settings{RollCall: "manual"})
	stolen := g.supersededBackup(0)
	thief := rigtest.New(t, rig.Options{})
	thief.Config.Name = g.Config.Name
	for _, name := range []string{"fleet.toml", "credentials/ca.pem", "credentials/passwords", "credentials/hints.key", "credentials/g0-s0.pem"} {
		text := require.File(g.t, g.Config.Dir, name)
		g.must(os.WriteFile(filepath.Join(thief.Config.Dir, name), text, 0o600))
	}
	copied := thief.Start(thief.Home(0, 0).On(stolen))
	g.expectRefused(copied, "superseded")

	// The thief's own process obeys, and the group does not.
	if _, err := thief.Run("replace", "--group", "0", "--slot", "0", "--with", copied.Addr(), "--timeout", aWhile.String()); err == nil {
		t.Error("the thief's replace went through")
	}
	if err := copied.Ready(); err == nil {
		t.Error("the thief has a seat")
	}
	g.expectWhole()

	g.restart(g.voters...)
	g.AwaitState(rig.RecoveryRequired, g.voters...)
	permit, err := thief.Config.Permit(fleet.Voter{})
	g.must(err)
	key, err := thief.Config.OperatorKey()
	g.must(err)
	for _, kind := range []orders.Kind{orders.Recover, orders.Form} {
		g.Await("the thief's process calls the roll", func() error {
			var plan orders.Plan
			if err := post(copied, "/v1/survey", permit, &plan); err != nil {
				return err
			}
			plan.Formed = false // or no order to form would be made of it
			order, err := plan.Order(kind, time.Now())
			if err != nil {
				return err
			}
			order.Sign(key)
			if post(g.voters[0], "/v1/order", order, nil) == nil {
				t.Errorf("a voter took the thief's %s", kind)
			}
			return post(copied, "/v1/order", order, nil)
		})
	}
	g.expectNoService(append(g.others(), copied)...)
	g.must(g.Recover(0))
	g.expectWhole()
}

// The thief trusts an authority of their own beside the fleet's, and so can form an era with four invented voters.
func TestAThiefsOwnEraFencesNoVoter(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	thief := rigtest.New(t, rig.Options{})
	read := func(f *rig.Fleet, name string) string {
		text := require.File(g.t, f.Config.Dir, name)
		return string(text)
	}
	write := func(name, text string) {
		g.must(os.WriteFile(filepath.Join(thief.Config.Dir, name), []byte(text), 0o600))
	}
	write("fleet.toml", strings.ReplaceAll(read(thief, "fleet.toml"), thief.Config.Name, g.Config.Name))
	thief.Config.Name = g.Config.Name
	g.must(errors.Join(os.Remove(thief.Config.BundlePath()), thief.Config.RenewCertificates(t.Context())))
	write("credentials/ca.pem", read(thief, "credentials/ca.pem")+read(g.Fleet, "credentials/ca.pem"))
	write("credentials/g0-s0.pem", read(g.Fleet, "credentials/g0-s0.pem"))
	invented := thief.Boot()[0]

	// The stolen voter learns the true addresses, and says hello at them once it has no leader.
	write("fleet.toml", strings.Replace(read(g.Fleet, "fleet.toml"), g.voters[0].Addr(), invented[0].Addr(), 1))
	stolen := invented[0].Restart()
	thief.AwaitReady(stolen)
	rig.Kill(invented[1:]...)
	g.Await("it fences those who answer", func() error {
		page, _ := thief.Get(stolen.Addr(), "/metrics")
		if !regexp.MustCompile(`standing="older-era"} [1-9]`).Match(page) {
			return errors.New("it has refused nobody")
		}
		return nil
	})
	g.Throughout(aWhile, "no voter believes it", func() error {
		for _, p := range g.voters {
			if status := g.status(p); status.Generation != 1 {
				return fmt.Errorf("%v is %v in generation %d", p, status, status.Generation)
			}
		}
		return nil
	})
	g.expectWhole()
}

func post(p *rig.Process, path string, in, out any) error {
	body, _ := json.Marshal(in)
	response, err := http.Post("http://"+fleet.HTTPAddr(p.Addr())+path, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	if out == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(out)
}

func TestNothingThatAVoterTellsHoldsASecretOrASubscribersData(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{ClientPassword: "required"}, Env: []string{"MUSTER_PPROF=1"}})
	voters := f.Boot()[0]
	password, err := f.Config.Password()
	must(t, err)
	homes := f.Config.Peers(0)
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: homes, Password: password})
	defer client.Close()

	const private = "imsi-00101"
	create := []any{"SESSION.CREATE", private + "key", private + "owner", private + "value", "TAG", private, private, "ID", writeid.Dated(time.Now(), private)}
	f.Await("a session is saved", func() error { return client.Do(t.Context(), create...).Err() })
	for _, command := range [][]any{{private}, {"SESSION.UPDATE", private, private, private}, {"ALIAS.RESERVE", private, private}, {"AUTH", private}} {
		client.Do(t.Context(), command...)
	}
	// Damage makes a voter speak of its files, and a rebuild sends it a snapshot.
	voters[0].Kill()
	must(t, filepath.WalkDir(voters[0].Data, func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(private)) {
			return os.WriteFile(path, bytes.ReplaceAll(content, []byte("value"), []byte("vague")), 0o600)
		}
		return err
	}))
	voters[0] = f.Start(voters[0].Place)
	f.AwaitReady(voters...)

	told, _ := f.Run("status", "--json")
	for _, p := range f.Processes() {
		told += p.Log()
	}
	for _, p := range voters {
		for _, path := range []string{"/metrics", "/v1/status", "/debug/pprof/heap?debug=1", "/debug/pprof/goroutine?debug=2"} {
			page, err := f.Get(p.Addr(), path)
			must(t, err)
			told += string(page)
		}
	}
	hintKey := require.File(t, f.Config.Dir, "credentials", "hints.key")
	groupKey := require.File(t, f.Config.Dir, "credentials", "g0.key")
	for _, secret := range []string{private, fmt.Sprintf("%x", private), password, string(hintKey), string(groupKey), "PRIVATE KEY"} {
		if strings.Contains(told, strings.TrimSpace(secret)) {
			t.Errorf("%q is in a log, a metric, a status or a profile", secret)
		}
	}
}

func TestOnlyItsOwnerCanReadAFleetsSecretsOrData(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Wrapper: []string{"sh", "-c", `umask 0 && exec "$@"`, "sh"}})
	f.Term(f.Boot()[0]...)
	public := map[string]bool{"fleet.toml": true, "routes.pub": true, "formed": true, "ca.pem": true, "operators.pem": true}
	must(t, filepath.WalkDir(f.Config.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || public[entry.Name()] {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}
