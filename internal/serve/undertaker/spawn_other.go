//go:build !amd64

package undertaker

import "golang.org/x/sys/unix"

func spawn(int, *[16]byte) (pid int) { return -int(unix.ENOSYS) }
