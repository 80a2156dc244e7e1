//go:build !linux

package resolver

import "syscall"

func choosePortLate(_, _ string, _ syscall.RawConn) error { return nil }
