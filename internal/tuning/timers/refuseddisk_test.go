package timers

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/roster"
)

func TestARefusedCopysQuickDiskDoesNotHideItsOriginalsSlowOne(t *testing.T) {
	const slow = 14 * time.Second
	clock := &Clock{Timing: Default()}
	o := clock.NewOutage()
	o.HeardDisk(roster.Process{Slot: 4, Addr: "original:7000"}, slow, 0)
	o.HeardRefusedDisk(roster.Process{Slot: 4, Addr: "copy:7000"}, time.Millisecond, 0)
	clock.Now = 2 * slow
	if o.PromiseIsOver(1, 0, true) {
		t.Error("a promise ends before the original can have read its disk twice")
	}
}
