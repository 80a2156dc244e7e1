package memory

import (
	"fmt"
	"os"
	"runtime/debug"

	"example.com/muster/internal/store/growth"
)

// hopelessPercent of its limit is far more than a voter could serve with. The rest is for what it loads between two checks.
const hopelessPercent = 85

// WatchLoading calls abort, which must end the process, if that comes close to its cgroup's limit before stop is called.
// No Governor can help a process that is loading its store, and the kernel would kill it without a word.
// The loading waits for each check, so it cannot outrun them however busy the machine is.
func WatchLoading(abort func(error)) (stop func()) {
	c := ownCgroup(os.DirFS("/"))
	if c == nil {
		return func() {}
	}
	isHopeless := func() bool { return Private() >= c.limit/100*hopelessPercent }
	return growth.Watch(func() {
		if !isHopeless() {
			return
		}
		debug.FreeOSMemory()
		if isHopeless() {
			abort(fmt.Errorf("the store does not fit this voter's memory limit of %d MiB", c.limit>>20))
		}
	})
}
