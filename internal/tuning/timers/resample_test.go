package timers

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAWriteThatFailsAtOnceIsNotTakenForAFastDisk(t *testing.T) {
	const slow = 5 * time.Second
	c := &Clock{Timing: Default(), Now: time.Hour, Random: rand.New(rand.NewPCG(1, 1)), Read: func() time.Duration { return time.Hour }}
	c.Disk.Sync = slow
	tried := false
	c.NewOutage().Resample(func() error { tried = true; return errors.New("no space left on device") })
	if !tried || c.Disk.Sync != slow {
		t.Errorf("the write was tried: %v. A sync is now thought to take %v, and took %v", tried, c.Disk.Sync, slow)
	}
	c.NewOutage().MakeSubdirectory(func() error { return errors.New("no space left on device") })
	if c.Disk.Sync != slow {
		t.Errorf("after a subdirectory could not be made, a sync is thought to take %v", c.Disk.Sync)
	}
}
