//go:build amd64 || arm64

package cacheline

import "unsafe"

// prefetch is in assembly, since Go offers programs no such instruction, and a load would hold up those after it.
//
//go:noescape
func prefetch(start unsafe.Pointer, bytes uintptr)
