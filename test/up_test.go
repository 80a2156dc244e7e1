package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestUpRunsAFleetAndBringsItBack(t *testing.T) {
	t.Parallel()
	const groups = 2
	// The rig only lends its ports and its patience: up starts from nothing.
	f := rigtest.New(t, rig.Options{Groups: groups})
	must(t, os.RemoveAll(f.Config.Dir))
	sessions := newSaver(t, f)

	interrupt := up(t, f, "first")
	sessions.save(20)
	victim := f.Config.Addr(1, 2)
	pid, err := pidAt(f, victim)
	must(t, err)
	must(t, syscall.Kill(pid, syscall.SIGKILL))
	f.Await("the dead voter is started again, and ready", func() error {
		if now, err := pidAt(f, victim); err != nil || now == pid {
			return errors.Join(err, errors.New("not yet"))
		}
		_, err := f.Get(victim, "/readyz")
		return err
	})
	if status := f.MustRun("status", "--json"); !json.Valid([]byte(status)) {
		t.Errorf("status --json printed:\n%s", status)
	}
	interrupt()

	interrupt = up(t, f, "second")
	sessions.verify()
	interrupt()
}

// up runs `muster up` until it suggests a command, and returns its Ctrl-C.
func up(t *testing.T, f *rig.Fleet, name string) (interrupt func()) {
	t.Helper()
	output, err := os.Create(filepath.Join(f.LogDir(), "up-"+name+".log"))
	must(t, err)
	defer output.Close()
	cmd := exec.Command(f.Binary, "up", "--dir", f.Config.Dir,
		"--groups", strconv.Itoa(f.Groups), "--base-port", strconv.Itoa(f.Home(0, 0).Port))
	cmd.Stdout, cmd.Stderr = output, output
	rigtest.Spawn(t, cmd)
	f.Await("up prints a command to try", func() error {
		printed, _ := os.ReadFile(output.Name())
		return rig.Says(string(printed), "redis-cli")
	})

	return func() {
		t.Helper()
		must(t, syscall.Kill(-cmd.Process.Pid, syscall.SIGINT)) // to the process group, as a terminal does
		must(t, cmd.Wait())
		for v := range f.Config.All() {
			if _, err := pidAt(f, f.Config.Addr(v.Group, v.Slot)); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("%v outlived up: %v", v, err)
			}
		}
	}
}

func pidAt(f *rig.Fleet, addr string) (int, error) {
	var status struct{ PID int }
	body, err := f.Get(addr, "/v1/status")
	if err != nil {
		return 0, err
	}
	if err := json.Unmarshal(body, &status); err != nil || status.PID <= 0 {
		return 0, fmt.Errorf("no pid in %s", body)
	}
	return status.PID, nil
}

func TestStatusNamesARefusedCopyAndWhatToDo(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	copied := g.Start(g.Beside(g.voters[3].Place).On(g.voters[3].Backup()))
	g.AwaitState(rig.Refused, copied)
	g.AwaitStatus(copied.Addr(), "muster replace")
}
