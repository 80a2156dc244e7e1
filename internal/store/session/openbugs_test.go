package session

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
)

func TestOpenBugANewConsumerIsToldOfTheLossOfAnothersSubscription(t *testing.T) {
	latest, s := storeThatNotesLosses(), storeThatNotesLosses()
	subscribeToBoth(latest, "lost")
	s.AccountForConsumers(s.LossCeiling(), latest.LossCeiling(), true, true)
	subscribeToBoth(s, "new")
	subscribeToBoth(s, "lost")
	expectMissed(t, s, "lost", 1)
	missed := do(s, Op{Kind: Expired, Fence: AnyAnchor, Key: []byte("new"), Limit: MaxPage}).N
	openbug.Shows(t, missed > 0, "it begins with %d missed", missed)
}
