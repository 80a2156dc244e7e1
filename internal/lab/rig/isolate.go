package rig

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// isolatedEnv marks a process that IsolatedCommand started.
const isolatedEnv = "MUSTER_RIG_ISOLATED"

// Isolated reports whether this process has a network namespace to itself.
func Isolated() bool { return os.Getenv(isolatedEnv) != "" }

// IsolatedCommand returns a command that runs in new user, network and mount
// namespaces. In there it may build networks without being root, and cannot
// touch the machine's own.
func IsolatedCommand(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), isolatedEnv+"=1")
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.SysProcAttr = newNamespaces()
	return cmd
}

// Isolate runs this program again as an IsolatedCommand, with the same
// arguments, and returns its exit code.
func Isolate(ctx context.Context) (int, error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	cmd := IsolatedCommand(ctx, self, os.Args[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := Spawn(cmd); err != nil {
		return 0, err
	}
	if err := cmd.Wait(); cmd.ProcessState == nil {
		return 0, err
	}
	return cmd.ProcessState.ExitCode(), nil
}

// CanIsolate says why this machine cannot give a rig a Network, if it cannot.
func CanIsolate() error {
	ip, err := ipProgram()
	if err != nil {
		return err
	}
	cmd := exec.Command(ip, "link", "add", "name", "near", "type", "veth", "peer", "name", "far")
	cmd.SysProcAttr = newNamespaces()
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("cannot make a private network (%w %s): allow unprivileged user namespaces, or run as root",
			err, bytes.TrimSpace(out))
	}
	return nil
}

func newNamespaces() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
}
