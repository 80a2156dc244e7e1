// Package undertaker has the sockets of a large process close as soon as it dies.
//
// Linux frees a dead process's memory before it closes its files, which takes about 100 ms for each gigabyte.
// Its peers and clients wait for all that time. But memory is freed only by the last process that uses it. So this
// package starts another, which shares the memory and nothing else, sleeps until the files are closed, and then exits.
//
// It can only change how soon the files close. No thread of the dead process runs by then, as before.
package undertaker

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// name is what ps shows for it.
var name = [16]byte([]byte("frees-memory\x00\x00\x00\x00"))

// Start starts the undertaker, and returns its process ID. Before Linux 5.9 that exits at once.
func Start() (pid int, err error) {
	var pipe [2]int // nothing is written to it, and only this process's death closes it
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return 0, err
	}
	defer unix.Close(pipe[0])

	// It inherits this thread's mask, and must never run one of Go's handlers.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	for i := range all.Val {
		all.Val[i] = ^all.Val[i]
	}
	err = unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before)
	if err == nil {
		pid = spawn(pipe[0], &name)
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) // the same call has just worked
	}
	if pid < 0 {
		pid, err = 0, unix.Errno(-pid)
	}
	if err != nil {
		unix.Close(pipe[1])
	}
	return pid, err
}
