// Package failsync makes the kernel fail a process's sync system calls, for tests.
//
// Nothing short of a power cut shows whether a file was synced, and a fake file
// system shows only that our code called our own interface. But a program that
// reports success while every real sync fails cannot have waited for one.
//
// It uses a seccomp filter, which needs no privilege and can never be removed.
package failsync

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls that make a file's contents durable, and a directory's names.
const (
	Fdatasync = unix.SYS_FDATASYNC
	Fsync     = unix.SYS_FSYNC
)

// OnThread makes a system call fail with EIO for the calling goroutine. It locks
// the goroutine to its thread, so that the thread and its filter end with it.
func OnThread(call uint32) error { return install(call, 0) }

// InProcess makes a system call fail with EIO on every thread, from now on.
func InProcess(call uint32) error { return install(call, unix.SECCOMP_FILTER_FLAG_TSYNC) }

func install(call uint32, flags uintptr) error {
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}
