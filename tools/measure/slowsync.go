package main

import (
	"fmt"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/lab/rig"
)

// A seccomp filter, which the voters inherit, holds each of their syncs until another process lets it go on.
// So they run unchanged, the thread that syncs really blocks, and the real sync follows.

// delayEnv gives the delay to the process that is to impose it. The filter's listener is its first extra file.
const delayEnv = "MEASURE_SYNC_DELAY"

// delaySyncs lengthens the syncs of every process that the rig starts from now on.
func (l *lab) delaySyncs(delay time.Duration) {
	var listener *os.File
	l.Must(rig.OnSpawningThread(func() (err error) {
		listener, err = holdSyncs()
		return err
	}))
	defer listener.Close()
	cmd := l.self(delayEnv + "=" + delay.String())
	cmd.ExtraFiles = []*os.File{listener}
	l.startSelf(cmd)
}

func holdSyncs() (listener *os.File, _ error) {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, err
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, fmt.Errorf("--sync-delay needs the seccomp notifications of Linux 5.19: %w", errno)
	}
	return os.NewFile(fd, "seccomp"), nil
}

// These are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	notification struct {
		id uint64
		_  [72]byte
	}
	response struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// releaseSyncs lets each sync go on after the delay. It returns only if it fails.
func releaseSyncs(text string) error {
	delay, err := time.ParseDuration(text)
	if err != nil {
		return err
	}
	const listener = 3
	type held struct {
		id    uint64
		until time.Time
	}
	queue := make(chan held, 1<<14)
	go func() {
		runtime.LockOSThread()
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
		for h := range queue {
			for time.Now().Before(h.until) { // Go's own timers are up to a millisecond late
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(h.until)))), nil)
			}
			r := response{id: h.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&r))) // it may have been killed
		}
	}()
	fmt.Println()
	for {
		var n notification
		switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&n))); errno {
		case 0:
			queue <- held{n.id, time.Now().Add(delay)}
		case unix.EINTR, unix.ENOENT:
		default:
			return errno
		}
	}
}
