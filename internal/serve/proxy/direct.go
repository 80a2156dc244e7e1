package proxy

import (
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/store/cacheline"
)

// A direct reads or writes a socket with system calls that never wait. So it need not tell Go's
// runtime of them, whose monitor would hand the processor to another thread during the slower ones.
type direct struct {
	socket net.Conn
	raw    syscall.RawConn // nil unless the socket is a plain one
	// reads, if set, is held during each read. See inflow.go.
	reads sync.Locker
	// afterLargeRead, if set, follows each read that gives at least minInput, before reads is released.
	afterLargeRead func()
	// These are made once.
	receive func(fd uintptr) (done bool)
	send    func(fd uintptr)

	bytes []byte
	moved int
}

// open is told what will be used after each read.
func (d *direct) open(socket net.Conn, uses *cacheline.Footprint) {
	d.socket = socket
	switch socket.(type) {
	case *net.TCPConn, *net.UnixConn:
		d.raw, _ = socket.(syscall.Conn).SyscallConn()
	}
	d.send = func(fd uintptr) { _ = d.move(unix.SYS_SENDTO, fd) }
	woken := false
	d.receive = func(fd uintptr) bool {
		if woken {
			uses.Prefetch()
		}
		if d.reads != nil {
			d.reads.Lock()
			defer d.reads.Unlock()
		}
		woken = d.move(unix.SYS_RECVFROM, fd) == unix.EAGAIN
		if d.moved >= minInput && d.afterLargeRead != nil {
			d.afterLargeRead()
		}
		return !woken
	}
}

func (d *direct) move(call, fd uintptr) syscall.Errno {
	for {
		n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&d.bytes[0])), uintptr(len(d.bytes)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			d.moved = int(n)
		}
		if errno != unix.EINTR {
			return errno
		}
	}
}

// read waits for input, and returns 0 at its end or after an error.
func (d *direct) read(into []byte) int {
	if d.raw == nil || len(into) == 0 {
		n, _ := d.socket.Read(into)
		return n
	}
	d.bytes, d.moved = into, 0
	_ = d.raw.Read(d.receive)
	d.bytes = nil
	return d.moved
}

// unread returns how many bytes a read would find. Unlike the others, it may be called at any time.
func (d *direct) unread() int {
	var n int32
	_ = d.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&n)))
	})
	return int(n)
}

// segments counts the packets with data that have arrived. It too may be called at any time.
func (d *direct) segments() uint32 {
	var info unix.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	_ = d.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info.Data_segs_in
}

// write returns how many bytes the socket took at once. An ordinary write of the rest will find any error.
func (d *direct) write(bytes []byte) int {
	d.bytes, d.moved = bytes, 0
	if d.raw != nil && len(bytes) > 0 {
		_ = d.raw.Control(d.send)
	}
	d.bytes = nil
	return d.moved
}
