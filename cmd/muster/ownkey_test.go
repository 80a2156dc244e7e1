//go:build full

package main_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
)

func TestAnOperatorWithOnlyHerOwnKeyRebuildsAFolderAndRotatesThePassword(t *testing.T) {
	const key, listed, trust = "operator/operator.key", "credentials/operators.pem", "credentials/ca.pem"
	s, hers := startSite(t, 1, 5), t.TempDir()
	keys, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1})
	must(t, err)
	read := func(f *fleet.Config, name string) []byte { return []byte(require.File(t, filepath.Join(f.Dir, name))) }
	write := func(dir, name string, text []byte) {
		path := filepath.Join(dir, name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, text, 0o600))
	}
	write(hers, key, read(keys, key))
	write(s.Config.Dir, listed, slices.Concat(read(s.Config, listed), read(keys, listed)))
	s.MustRun("apply")

	pull := []string{"--dir", hers, "--from", s.Config.Addr(0, 0)}
	s.MustFail("ca.pem", "pull", pull...)
	write(hers, trust, read(s.Config, trust))
	s.MustRun("pull", pull...)
	s.MustRun("rotate", "password", "begin", "--dir", hers)
	s.MustRun("rotate", "password", "finish", "--dir", hers)
	s.MustFail("authority.pem", "rotate", "certificates", "--dir", hers)
}
