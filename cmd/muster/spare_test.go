//go:build full

package main_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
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

func TestAVoterWithNoUpFetchesTheRemovalOfAUserThatItMissed(t *testing.T) {
	s := startSite(t, 1, 5)
	host := fleet.HostOf(s.Config.Addr(0, 4))
	s.MustRun("user", "add", "leaver", "--role", "write")
	s.ups[host].stop(syscall.SIGTERM)
	s.MustRun("user", "remove", "leaver")
	startDaemon(t, s.Fleet, "serve", "--dir", s.dir(host), "--group", "0", "--slot", "4")
	s.Await("the host has the removal", func() error {
		list, err := fleet.Folder(s.dir(host)).Users()
		if len(list.Users) > 0 {
			return errors.New("it still has the user")
		}
		return err
	})
}
