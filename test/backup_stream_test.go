//go:build full

package test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
)

// pipe runs muster with pipes for its input and output, as kubectl exec does.
func (s *site) pipe(input []byte, args ...string) (output []byte, messages string, err error) {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(s.t.Context(), s.Binary, args...)
	cmd.Env = append(os.Environ(), "MUSTER_DIR="+s.Config.Dir, "TMPDIR="+s.EmptyDir())
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(input), &stdout, &stderr
	must(s.t, rig.Spawn(cmd))
	if err = cmd.Wait(); err != nil {
		err = fmt.Errorf("muster %q: %w\n%s", args, err, &stderr)
	}
	return stdout.Bytes(), stderr.String(), err
}

func TestABackupGoesThroughAPipeAndBackUnlessItIsTruncated(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 2})
	s.fill(40)
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	key := filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(key, []byte(identity.String()), 0o600))

	stream, messages, err := s.pipe(nil, "backup", "--to", "-", "--recipient", identity.Recipient().String())
	must(t, err)
	expectText(t, messages, "has 40 sessions")
	out, _, err := s.pipe(stream, "verify", "--from", "-", "--identity", key)
	must(t, err)
	expectText(t, string(out), "every session is sound")

	restore := []string{"restore", "--from", "-", "--identity", key}
	out, _, err = s.pipe(stream, restore...)
	must(t, err)
	restore = append(restore, strings.Fields(confirmFlag.FindString(string(out)))...)
	must(t, s.do("SET", "later", "kept").Err())
	for _, length := range []int{0, len(stream) / 2, len(stream) - 1} {
		_, messages, err = s.pipe(stream[:length], restore...)
		if err == nil || s.do("GET", "later").Val() != "kept" {
			t.Fatalf("%d of %d bytes were restored: %v", length, len(stream), err)
		}
		expectText(t, messages, "truncated")
	}
	_, _, err = s.pipe(stream, restore...)
	must(t, err)
	s.expectRestored(40, nil)
}

// The manifests' CronJob has only these files.
func TestAScheduledBackupNeedsNoRecordAndKeepsTheNewest(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 2})
	s.fill(10)
	s.MustRun("move", "--hash-slots", "0-4000", "--to", "1")
	backups := t.TempDir()
	for _, name := range []string{"first", "second", "third"} {
		dir := t.TempDir()
		for _, file := range []string{"fleet.toml", "routes.pub", "credentials/ca.pem", "credentials/operators.pem", "operator/operator.key"} {
			text := require.File(t, s.Config.Dir, file)
			must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, file)), 0o700))
			must(t, os.WriteFile(filepath.Join(dir, file), text, 0o600))
		}
		out, _, err := s.pipe(nil, "backup", "--dir", dir, "--to", filepath.Join(backups, name), "--keep", "2")
		must(t, err)
		expectText(t, string(out), "has 10 sessions")
	}
	if left, _ := os.ReadDir(backups); len(left) != 2 || left[0].Name() != "second" {
		t.Errorf("these are left: %v", left)
	}
}
