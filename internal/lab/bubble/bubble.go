// Package bubble runs a test on a fake clock. Use it in place of [synctest.Test].
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test], on one thread if the race detector is on. The test must not be parallel.
//
// Go 1.26 gives all of a bubble's timers one context in the detector, which crashes
// when two threads fire timers at once. See journal/bugs/the-race-detector-crashes-in-a-bubble.md.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if detectsRaces {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
