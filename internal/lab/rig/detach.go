package rig

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// With Options.Detach, voters outlive the rig that started them, and a later rig
// adopts them. That is how a script can be a series of commands on many machines.

// launchDetached is launch for a process that writes its own log, so OnLog never fires.
func (p *Process) launchDetached() error {
	log, err := os.OpenFile(p.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	if err := p.cmd.Start(); err != nil {
		return err
	}
	go func() {
		defer close(p.exited)
		_ = p.cmd.Wait() // the outcome is in ProcessState
	}()
	return nil
}

// Adopt returns the process that an earlier rig started in a place. It may have
// ended since, and its pid may even be another program's: then it is not Running.
func (f *Fleet) Adopt(place Place, pid int) *Process {
	f.t.Helper()
	p := f.newProcess(place)
	handle, err := os.FindProcess(pid)
	f.must(err)
	p.cmd = &exec.Cmd{Process: handle}
	f.processes = append(f.processes, p)

	flags := strings.Join(place.Flags(), "\x00") + "\x00"
	if line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); !strings.HasSuffix(string(line), flags) {
		close(p.exited)
		return p
	}
	go func() {
		defer close(p.exited)
		awaitEnd(pid)
	}()
	return p
}

// awaitEnd waits for a process that is not this one's child.
func awaitEnd(pid int) {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return // it has just ended
	}
	defer unix.Close(fd)
	for err = unix.EINTR; err == unix.EINTR; {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1)
	}
}
