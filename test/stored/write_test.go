//go:build full

package stored

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A new release needs an archive, and so does one whose authority expires, after ten years. Delete its archive, and run:
//
//	go test -tags full ./test/stored -run TestAReleaseWritesItsArchive -update
var update = flag.Bool("update", false, "have each release that has no archive in testdata write one")

// Without -update only the last release runs, and its archive is thrown away.
func TestAReleaseWritesItsArchive(t *testing.T) {
	for i, release := range releases {
		_, err := os.Stat(archiveOf(release))
		keep := *update && err != nil
		if !keep && i < len(releases)-1 {
			continue
		}
		root := rigtest.Dir(t)
		answers := writeFleet(t, root, release, i+1)
		text, err := json.Marshal(answers)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(root, answersFile), text, 0o644))
		if keep {
			rigtest.Output(t, exec.Command("tar", "-czf", archiveOf(release), "-C", root, "--exclude", "logs", "."))
		}
		expectServed(t, root, answers)
	}
}

// writeFleet leaves some data in snapshots and some only in logs.
func writeFleet(t *testing.T, root, release string, level int) (answers []answer) {
	f := rigtest.NewOf(t, rigtest.Release(t, release), root, 3)
	defer f.Close()
	voters := slices.Concat(f.Boot()...)
	c := newCaller(t, f, voters[0])
	reads := writeRecords(c, "early", level)
	if level >= 2 {
		f.MustRun("move", "--hash-slots", "0-2999", "--to", "1")
	}
	f.Term(voters...)
	voters = startAll(f)
	f.AwaitReady(voters...)
	reads = append(reads, writeRecords(c, "late", level)...)

	repeat := c.read("SESSION.CREATE", "repeated", "smf", "value", "ID", idAt(level, "its own"))
	repeat.Restored = ""
	answers = append(answers, repeat)
	for _, command := range reads {
		answers = append(answers, c.read(command...))
	}
	if level >= 2 {
		f.MustRun("backup", "--to", filepath.Join(root, "backup"))
	}
	rig.Kill(voters...)
	return answers
}

// writeRecords writes each kind of record that a feature level has, and returns the commands that read them.
func writeRecords(c *caller, prefix string, level int) (reads [][]any) {
	const hour = 3_600_000
	for i := range 20 {
		name := func(kind string) string { return fmt.Sprint(prefix, ":", kind, ":", i) }
		token := c.call("ALIAS.RESERVE", name("alias"), name("session"))
		stamp := c.call("SESSION.CREATE", name("session"), "smf-a", name("value"), "TTL", hour, "ALIAS", name("alias"), token, "ID", idAt(level, "create"))
		c.call("SESSION.HANDOVER", name("session"), stamp.([]any)[1], "smf-b", "ID", idAt(level, "handover"))
		c.call("SET", name("string"), i)
		c.call("SET", name("deleted"), i)
		c.call("DEL", name("deleted"))
		reads = append(reads, []any{"SESSION.GET", name("session")}, []any{"ALIAS.GET", name("alias")},
			[]any{"GET", name("string")}, []any{"GET", name("deleted")})
		if level >= 3 {
			c.call("HSET", name("hash"), "field", i)
			c.call("ONCE", idAt(level, "push"), "RPUSH", name("list"), "first", i)
			reads = append(reads, []any{"HGETALL", name("hash")}, []any{"LRANGE", name("list"), "0", "-1"})
		}
		if level >= 7 {
			c.call("POOL.CREATE", name("pool"), "10.0.0.1", "10.0.0.9", "ID", idAt(level, "pool"))
			reads = append(reads, []any{"POOL.INFO", name("pool")})
		}
	}
	return reads
}

// idAt returns an ID of the form that a new fleet of a feature level takes.
func idAt(level int, name string) string {
	if level < 5 {
		return name
	}
	return fmt.Sprint(time.Now().UnixMilli(), "-", name)
}
