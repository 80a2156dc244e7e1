package rig

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Process is one run of `muster serve`. A restart is another Process.
type Process struct {
	Place
	Name string // like g0-s2.3, for the third process of group 0, slot 2

	fleet  *Fleet
	cmd    *exec.Cmd
	exited chan struct{}
	doomed atomic.Bool // its exit is expected
	// MayPanicWith, if set, is how a panic begins that is no crash, because the process is meant to stop with it.
	MayPanicWith string

	mu      sync.Mutex
	watches []watch
}

func (p *Process) String() string { return p.Name }

// Fleet returns the fleet that started the process.
func (p *Process) Fleet() *Fleet { return p.fleet }

// Pid returns the operating system's number for the process.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Exited is closed once the process has ended and its log is complete.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Running reports whether the process exists, paused or not.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// FinalCPU returns the processor time that a child used in all. It must have exited.
func (p *Process) FinalCPU() time.Duration {
	return p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
}

// Kill ends the process as kill -9 does, and waits until it is gone.
func (p *Process) Kill() { Kill(p) }

// Kill ends processes as nearly at once as it can: none gets to see another die.
func Kill(processes ...*Process) {
	for _, p := range processes {
		p.signal(syscall.SIGSTOP)
	}
	for _, p := range processes {
		p.doomed.Store(true)
		p.signal(syscall.SIGKILL)
	}
	for _, p := range processes {
		<-p.exited
	}
}

// Term sends SIGTERM, and insists on a clean exit.
func (p *Process) Term() {
	p.fleet.t.Helper()
	p.fleet.Term(p)
}

// Term sends SIGTERM to processes all at once, and insists on clean exits.
func (f *Fleet) Term(processes ...*Process) {
	f.t.Helper()
	for _, p := range processes {
		p.doomed.Store(true)
		p.signal(syscall.SIGTERM)
	}
	for _, p := range processes {
		if code := p.AwaitExit(); code != 0 {
			f.t.Fatalf("%v exited with %v after SIGTERM:\n%s", p, p.cmd.ProcessState, p.LogTail())
		}
	}
}

// AwaitExit waits for the process to end by itself, and returns its exit code.
// That of an adopted process cannot be known, and counts as zero.
func (p *Process) AwaitExit() int {
	p.fleet.t.Helper()
	p.doomed.Store(true)
	p.fleet.Await(p.Name+" exits", func() error {
		if p.Running() {
			return fmt.Errorf("pid %d is still there", p.Pid())
		}
		return nil
	})
	if p.cmd.ProcessState == nil {
		return 0
	}
	return p.cmd.ProcessState.ExitCode()
}

// Restart kills the process, if it still runs, and starts another in its place.
func (p *Process) Restart() *Process {
	p.fleet.t.Helper()
	p.Kill()
	return p.fleet.Start(p.Place)
}

// RestartAll is Restart for the processes of a list, which it kills together. It puts their successors in the list.
func RestartAll(processes []*Process) {
	Kill(processes...)
	for i, p := range processes {
		processes[i] = p.Restart()
	}
}

// Pause freezes processes with SIGSTOP, one after another. On return they run no more instructions.
func Pause(processes ...*Process) {
	for _, p := range processes {
		p.Pause()
	}
}

// Resume wakes paused processes.
func Resume(processes ...*Process) {
	for _, p := range processes {
		p.Resume()
	}
}

// Pause freezes the process with SIGSTOP. On return it runs no more instructions.
func (p *Process) Pause() {
	p.signal(syscall.SIGSTOP)
	for p.Running() && !p.Frozen() {
		time.Sleep(time.Millisecond)
	}
}

// Resume wakes a paused process.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Backup returns a copy of the data directory as it was at one instant, like a
// snapshot of a volume. A paused process stays paused.
func (p *Process) Backup() string {
	p.fleet.t.Helper()
	if !p.Frozen() {
		p.Pause()
		defer p.Resume()
	}
	return p.fleet.Copy(p.Data)
}

// MemoryKiB returns a figure from the kernel's status of a process that must be running, such as its peak, VmHWM.
func (p *Process) MemoryKiB(field string) (kib int64) {
	p.fleet.t.Helper()
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid()))
	_, line, _ := strings.Cut(string(status), field+":")
	if _, err := fmt.Sscan(line, &kib); err != nil {
		p.fleet.t.Fatalf("%v has no %s: was it killed?", p, field)
	}
	return kib
}

// Frozen reports whether every thread has stopped. One that is inside a system
// call, such as a write, finishes it first.
func (p *Process) Frozen() bool { return IsFrozen(p.Pid()) }

// IsFrozen is Frozen for any process.
func IsFrozen(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, thread := range threads {
		status, err := os.ReadFile(thread)
		if err == nil && !strings.Contains(string(status), "State:\tT") {
			return false
		}
	}
	return len(threads) > 0
}

// signal can fail only because the process has gone, which Fleet.Crashes reports.
func (p *Process) signal(s syscall.Signal) {
	if p.Running() { // or else an adopted pid could belong to an unrelated process
		_ = p.cmd.Process.Signal(s)
	}
}

// launch starts the program, and a goroutine that keeps its log and reaps it.
func (p *Process) launch(from spawner) error {
	log, err := os.Create(p.logPath())
	if err != nil {
		return err
	}
	output, err := p.cmd.StderrPipe()
	if err == nil {
		p.cmd.Stdout = p.cmd.Stderr
		err = from.start(p.cmd)
	}
	if err != nil {
		log.Close()
		return err
	}
	go func() {
		defer close(p.exited)
		p.follow(io.TeeReader(output, log))
		log.Close()
		_ = p.cmd.Wait() // the outcome is in ProcessState
	}()
	return nil
}
