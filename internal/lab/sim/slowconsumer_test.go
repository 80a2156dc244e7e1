//go:build full

package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

func TestAGroupGivesAwayItsLastHashSlotsBesideAConsumerThatPollsRarely(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.subscribe()
		const sessions, pollEvery = 300, 8
		for i := range sessions {
			f.Do(expiring(fmt.Sprint("ue", i), 5*second+time.Duration(i)*400*ms))
		}
		f.Run(6 * second)
		m := f.Sign(1, keyspace.Range{Last: keyspace.HashSlots - 1})
		for orders := 1; instruct(f, m) == keyspace.Draining; orders++ {
			f.Require("the move begins within five polls", orders <= 5*pollEvery)
			if orders%pollEvery == 0 {
				f.drainEvents()
			}
			f.Run(second) // in which more sessions expire
		}
		f.Finish(m)
	})
}
