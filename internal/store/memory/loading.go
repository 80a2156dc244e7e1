package memory

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"time"
)

const (
	// hopelessPercent of its limit is far more than a voter could serve with. The rest is for what it loads until it has exited.
	hopelessPercent = 85
	// fastestLoad is in bytes a second. It spares a process with much room from waking often.
	fastestLoad = 4 << 30
)

// WatchLoading returns an error if this process comes close to its cgroup's limit before ctx ends. A process that
// is loading its store runs no Governor meanwhile, and the kernel would kill it without a word.
func WatchLoading(ctx context.Context) error {
	c := ownCgroup(os.DirFS("/"))
	if c == nil {
		return nil
	}
	for most := c.limit / 100 * hopelessPercent; ctx.Err() == nil; {
		room := most - Private()
		if room <= 0 {
			debug.FreeOSMemory()
			room = most - Private()
		}
		if room <= 0 && ctx.Err() == nil {
			return fmt.Errorf("the store does not fit this voter's memory limit of %d MiB", c.limit>>20)
		}
		time.Sleep(time.Duration(float64(room)/fastestLoad*float64(time.Second)) + time.Millisecond)
	}
	return nil
}
