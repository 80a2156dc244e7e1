package proxy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"
)

// Listen opens HOST:PORT, or unix:PATH. Only the proxy's own user may connect to the second.
// The first is refused if the kernel would hide a program's hang-up: see inflow.go.
func Listen(address string) (net.Listener, error) {
	d := openDiagnostics()
	defer syscall.Close(int(d))
	return listen(address, d)
}

func listen(address string, d diagnostics) (net.Listener, error) {
	path, isUnix := strings.CutPrefix(address, "unix:")
	if !isUnix {
		if err := d.check(); err != nil {
			return nil, err
		}
		return net.Listen("tcp", address)
	}
	if path == "" || path[0] == '@' {
		return nil, fmt.Errorf("%q needs the path of a file, since only a file has permissions", address)
	}
	removeDeadSocket(path)
	// Linux gives the file the mode of the socket, so there is no moment in which it is open to others.
	private := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		failed := socket.Control(func(fd uintptr) { err = syscall.Fchmod(int(fd), 0o600) })
		return errors.Join(failed, err)
	}}
	return private.Listen(context.Background(), "unix", path)
}

// removeDeadSocket removes what a proxy that was killed has left behind, and nothing else.
func removeDeadSocket(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return
	}
	socket, err := net.Dial("unix", path)
	if err == nil {
		socket.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path) // or listening fails, and says why
	}
}
