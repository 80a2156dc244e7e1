package loop

import _ "unsafe" // for go:linkname

// goyield is runtime.Gosched, except that it wakes no other thread to look for
// work. It is private to the runtime, which has promised to keep it (go.dev/issue/67401).
//
//go:linkname goyield runtime.goyield
func goyield()
