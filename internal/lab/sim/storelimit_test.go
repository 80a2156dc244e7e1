package sim

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
)

func TestEveryVoterKnowsTheLeastStoreLimitUntilItsVoterIsReplaced(t *testing.T) {
	scenario(t, func(w *World) {
		const own, lowered = 100, 10
		a, b, c, d, e := serving(w)
		allKeepTo := func(limit int64) bool {
			for _, p := range []*Process{a, b, c, d} {
				if p.voter.LeastStoreLimit(own) != limit {
					return false
				}
			}
			return true
		}
		w.StoreLimit = lowered
		e = e.Restart()
		seated(w, e)
		w.Await("the others keep to its limit", func() bool { return allKeepTo(lowered) })
		e.Kill()
		w.Run(10 * second)
		w.Require("also while it is down", allKeepTo(lowered))
		w.StoreLimit = 0
		seated(w, e.Restart())
		w.Await("but not once it has more memory", func() bool { return allKeepTo(own) })
	})
}

func TestOpenBugVotersThatRestartForgetTheStoreLimitOfOneThatIsDown(t *testing.T) {
	scenario(t, func(w *World) {
		const own, lowered = 100, 10
		a, _, _, _, e := serving(w)
		w.StoreLimit = lowered
		e = e.Restart()
		seated(w, e)
		w.Await("another keeps to its limit", func() bool { return a.voter.LeastStoreLimit(own) == lowered })
		e.Kill()
		w.StoreLimit = 0
		a = a.Restart()
		seated(w, a)
		limit := a.voter.LeastStoreLimit(own)
		openbug.Shows(t, limit > lowered, "it would fill the store to %d, and not %d", limit, lowered)
		seated(w, e.Restart())
	})
}
