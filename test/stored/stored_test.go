//go:build full

// Package stored opens the folders and backups that earlier releases have written. Each archive in testdata has a fleet
// of three groups that was killed, a backup of it, and the answers that it gave. Its keys have never protected anything.
package stored

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// releases are in the order of their feature levels, from 1.
var releases = []string{"47451f2", "2d2e0b2", "6876a3c", "939c3e24", "85a9e87a", "edbca18c", "07abe896"}

// An answer is a command, and what the release replied to it.
type answer struct {
	Command []any
	Reply   string
	// Restored is the part of the reply that outlasts a restore. It is empty for a write.
	Restored string `json:",omitzero"`
}

const answersFile = "answers.json"

func archiveOf(release string) string { return filepath.Join("testdata", release+".tar.gz") }

// unpack returns a folder with a release's archive in it, and the answers that the release gave.
func unpack(t *testing.T, release string) (root string, answers []answer) {
	t.Log("opening", release)
	root = rigtest.Dir(t)
	rigtest.Output(t, exec.Command("tar", "-xzf", archiveOf(release), "-C", root, "--no-same-owner"))
	require.NoError(t, json.Unmarshal(require.File(t, root, answersFile), &answers))
	return root, answers
}

// The disks name their voters' ports, so these fleets need a network in which no other runs.
func TestWhatEachReleaseHasStoredOpensWhole(t *testing.T) {
	rigtest.OnNetwork(t, rig.Options{}, func(*rig.Fleet) {
		for _, release := range releases {
			root, answers := unpack(t, release)
			expectServed(t, root, answers)
		}
	})
}

func TestEachReleasesBackupIsRestoredWhole(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{IDWindowSeconds: 30}}) // which early backups wait out
	restored := newCaller(t, f, f.Boot()[0][0])
	for _, release := range releases[1:] { // the first had no backups
		root, answers := unpack(t, release)
		restore(f, filepath.Join(root, "backup"))
		for _, a := range answers {
			if a.Restored != "" && restored.read(a.Command...).Restored != a.Restored {
				t.Errorf("[lost-write] after a restore of %s, %+v is %+v", release, a, restored.read(a.Command...))
			}
		}
	}
}

// expectServed runs this build on a stored fleet twice, so that it also reads what it has made of that.
func expectServed(t *testing.T, root string, answers []answer) {
	f := open(t, root, rigtest.Binary(t))
	defer f.Close()
	f.MustRun("rotate", "certificates", "--unchecked") // which last two years
	f.StartWitnesses()
	for range 2 {
		voters := startAll(f)
		if !f.Config.HasWitnesses() {
			f.GiveWitnesses()
		}
		f.AwaitReady(voters...)
		c := newCaller(t, f, voters[0])
		for _, a := range answers {
			if got := c.read(a.Command...); got.Reply != a.Reply {
				t.Errorf("[lost-write] %v got %s, and gets %s", a.Command, a.Reply, got.Reply)
			}
		}
		c.call("SET", "new", "value")
		f.MustRun("status", "--wait", f.Patience.String())
		rig.Kill(voters...)
	}
	require.NoError(t, f.Crashes())
}

func restore(f *rig.Fleet, backup string) {
	f.Await("the backup is restored", func() error {
		plan, err := f.Run("restore", "--from", backup)
		if id := regexp.MustCompile(`--confirm (\w+)`).FindStringSubmatch(plan); id != nil {
			_, err = f.Run("restore", "--from", backup, "--confirm", id[1], "--allow-unproved")
			return err
		}
		return fmt.Errorf("there is no plan: %s (%v)", plan, err)
	})
}

func open(t *testing.T, root, binary string) *rig.Fleet {
	config, err := fleet.Load(filepath.Join(root, "fleet"))
	require.NoError(t, err)
	return rig.Open(t, config, rig.Options{Binary: binary, Root: root})
}

func startAll(f *rig.Fleet) (voters []*rig.Process) {
	for group := range f.Groups {
		voters = append(voters, f.StartGroup(group)...)
	}
	return voters
}

// A caller speaks only as much of the protocol as the first release does.
type caller struct {
	t     *testing.T
	fleet *rig.Fleet
	addr  string
	conns map[string]*redis.Client
}

func newCaller(t *testing.T, f *rig.Fleet, first *rig.Process) *caller {
	return &caller{t, f, first.Addr(), map[string]*redis.Client{}}
}

// call repeats a command until it succeeds.
func (c *caller) call(command ...any) (reply any) {
	c.fleet.Await(fmt.Sprintln(command...), func() (err error) {
		for range 2 {
			reply, err = c.conn().Do(c.t.Context(), command...).Result()
			if !redis.HasErrorPrefix(err, "MOVED") {
				break
			}
			c.addr = strings.Fields(err.Error())[2]
		}
		if err == redis.Nil {
			return nil
		}
		return err
	})
	return reply
}

func (c *caller) conn() *redis.Client {
	if c.conns[c.addr] == nil {
		conn := redis.NewClient(&redis.Options{Addr: c.addr, Protocol: 2, MaxRetries: -1})
		c.t.Cleanup(func() { conn.Close() })
		c.conns[c.addr] = conn
	}
	return c.conns[c.addr]
}

// read leaves out of a reply what is meant to change.
func (c *caller) read(command ...any) answer {
	reply := c.call(command...)
	restored := reply
	switch parts, found := reply.([]any); {
	case found && command[0] == "SESSION.GET":
		expires := parts[4] != int64(-1)
		reply, restored = append(slices.Clone(parts[:4]), expires), []any{parts[0], parts[2], expires}
	case found && command[0] == "ALIAS.GET":
		const tokenNumber = 16 // the rest is a signature, whose form has changed
		reply, restored = []any{parts[0], strings.ToLower(parts[1].(string)[:tokenNumber])}, parts[0]
	}
	return answer{command, fmt.Sprint(reply), fmt.Sprint(restored)}
}
