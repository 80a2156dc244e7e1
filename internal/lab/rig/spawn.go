package rig

import (
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
)

// A spawner starts programs from one operating-system thread that lives as
// long as this process. Linux ties two things to the thread that forks: the
// signal that a child gets when its parent dies, which is how no voter outlives
// a rig that crashed, and the network namespace that the child starts in.
type spawner chan func()

var localSpawner = sync.OnceValue(newSpawner)

func newSpawner() spawner {
	s := make(spawner)
	go func() {
		runtime.LockOSThread()
		for f := range s {
			f()
		}
	}()
	return s
}

// do runs f on the spawner's thread.
func (s spawner) do(f func() error) error {
	done := make(chan error)
	s <- func() { done <- f() }
	return <-done
}

// start starts cmd in a process group of its own, so that Ctrl-C reaches the
// rig alone and it can stop its children in good order.
func (s spawner) start(cmd *exec.Cmd) error {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	cmd.SysProcAttr.Setpgid = true
	return s.do(cmd.Start)
}

// Spawn is cmd.Start for a program that must not outlive this one.
func Spawn(cmd *exec.Cmd) error { return localSpawner().start(cmd) }

// OnSpawningThread runs f on the thread that starts the programs of every rig without a Network. They inherit its seccomp filters.
func OnSpawningThread(f func() error) error { return localSpawner().do(f) }

// CombinedOutput is cmd.CombinedOutput for such a program.
func CombinedOutput(cmd *exec.Cmd) (string, error) { return localSpawner().run(cmd) }

func (s spawner) run(cmd *exec.Cmd) (string, error) {
	var out strings.Builder
	cmd.Stdout, cmd.Stderr = &out, &out
	err := s.start(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	return out.String(), err
}
