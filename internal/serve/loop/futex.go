package loop

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The operations on a futex that only this process uses.
const futexWait, futexWake = 128, 129

// rawFutexWait sleeps if a word has this value, until it is woken, the time is over or a signal comes. The runtime is not told: see raw.go.
func rawFutexWait(word *atomic.Uint32, value uint32, timeout time.Duration) {
	spec := unix.NsecToTimespec(int64(timeout))
	unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, uintptr(value), uintptr(unsafe.Pointer(&spec)), 0, 0)
}

func rawFutexWake(word *atomic.Uint32, sleepers int) {
	unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, uintptr(sleepers))
}
