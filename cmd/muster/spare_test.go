//go:build full

package main_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/muster/internal/lab/rig/rigtest"
)

func TestASpareHostTakesUpANewBinaryByItself(t *testing.T) {
	s := startSite(t, 1, 5)
	spare := s.add(5)
	s.join(spare)
	s.ups[spare].await("Starting 0 voters")
	next := filepath.Join(s.Root, "next")
	rigtest.Output(t, exec.Command("cp", s.Binary, next))
	must(t, os.Rename(next, s.program(spare)))
	s.ups[spare].await("restarting from")
	s.MustRun("rebalance", "--move", "g0-s2", "--to", spare)
}
