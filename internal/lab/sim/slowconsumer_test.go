//go:build full

package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

func TestAGroupGivesAwayItsLastHashSlotsBesideAConsumerThatPollsRarely(t *testing.T) {
	drainBesideAConsumerThatPolls(t, 8)
}

// The default timeout of a shrink is two minutes.
func TestAGroupGivesAwayItsLastHashSlotsInTimeBesideAConsumerThatIsBarelyActive(t *testing.T) {
	drainBesideAConsumerThatPolls(t, 50)
}

func drainBesideAConsumerThatPolls(t *testing.T, pollEvery int) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.subscribe()
		const sessions = 300
		for i := range sessions {
			f.Do(expiring(fmt.Sprint("ue", i), 5*second+time.Duration(i)*400*ms))
		}
		f.Run(6 * second)
		m := f.Sign(1, keyspace.Range{Last: keyspace.HashSlots - 1})
		for orders := 1; instruct(f, m) == keyspace.Draining; orders++ {
			f.Require("the move begins after two polls", orders <= 2*pollEvery)
			if orders%pollEvery == 0 {
				f.drainEvents()
			}
			f.Run(second) // in which more sessions expire
		}
		f.Finish(m)
	})
}
