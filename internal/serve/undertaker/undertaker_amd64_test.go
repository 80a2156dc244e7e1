package undertaker

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/lab/require"
)

func TestADeadProcessesFilesCloseBeforeItsMemoryIsFreed(t *testing.T) {
	if os.Getenv("UNDERTAKER_VICTIM") != "" {
		pid, err := Start()
		require.NoError(t, err)
		fmt.Println(pid)
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	victim := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	victim.Env = append(os.Environ(), "UNDERTAKER_VICTIM=1")
	_, err := victim.StdinPipe()
	require.NoError(t, err)
	out, err := victim.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, victim.Start())
	var pid int
	_, err = fmt.Fscan(out, &pid)
	require.NoError(t, err)
	status := func() string {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		return string(text)
	}
	await := func(what string) {
		for !strings.Contains(status(), what) {
			if !strings.Contains(status(), "VmRSS") {
				t.Fatal("the undertaker has ended too soon")
			}
			time.Sleep(time.Millisecond)
		}
	}
	handle, err := unix.PidfdOpen(pid, 0)
	require.NoError(t, err)
	defer unix.Close(handle)
	await("frees-memory")
	// The kernel wakes a stopped process whose group is orphaned, but this one's group is ours.
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	await("(stopped)")

	require.NoError(t, victim.Process.Kill())
	_, err = io.Copy(io.Discard, out) // until it is closed
	require.NoError(t, err)
	_ = victim.Wait() // it has been killed
	if !strings.Contains(status(), "VmRSS") {
		t.Error("the memory was freed first")
	}
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	for ended := 0; ended < 1; {
		ended, _ = unix.Poll([]unix.PollFd{{Fd: int32(handle), Events: unix.POLLIN}}, -1)
	}
}
