package sim

import "testing"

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

func TestAStoreLimitHoldsThroughoutItsVotersRestart(t *testing.T) {
	scenario(t, func(w *World) {
		const own, lowered = 100, 10
		a, _, _, _, e := serving(w)
		w.StoreLimit = lowered
		e = e.Restart()
		seated(w, e)
		holds := func() bool { return a.voter.LeastStoreLimit(own) == lowered }
		w.Await("the leader keeps to its limit", holds)
		for range 3 {
			e = e.Restart()
			w.Throughout(10*second, "the leader still keeps to it", holds)
			seated(w, e)
		}
	})
}

func TestVotersThatRestartKnowTheStoreLimitOfOneThatIsDown(t *testing.T) {
	scenario(t, func(w *World) {
		const own, lowered = 100, 10
		w.AddWitnesses(2)
		a, b, c, d, e := serving(w)
		w.StoreLimit = lowered
		e = e.Restart()
		seated(w, e)
		w.Await("another keeps to its limit", func() bool { return a.voter.LeastStoreLimit(own) == lowered })
		e.Kill()
		w.StoreLimit = 0
		a = a.Restart()
		seated(w, a)
		w.Require("it keeps to that limit", a.voter.LeastStoreLimit(own) == lowered)
		restart(&a, &b, &c, &d)
		seated(w, a, b, c, d)
		w.Require("also after a roll call", a.voter.LeastStoreLimit(own) == lowered)
		seated(w, e.Restart())
		w.Await("but not once that voter has more memory", func() bool { return a.voter.LeastStoreLimit(own) == own })
	})
}

func TestALeaderKnowsOfAFollowersFullCgroupOnlyWhileThatVoterLives(t *testing.T) {
	scenario(t, func(w *World) {
		w.AddWitnesses(2)
		a, _, _, _, e := serving(w)
		w.Require("none is crowded", !a.voter.PeerIsCrowded())
		e.voter.SetCrowded(true)
		w.Await("the leader hears of it", a.voter.PeerIsCrowded)
		w.Throughout(10*second, "it remembers", a.voter.PeerIsCrowded)
		e.Kill()
		w.Await("it forgets", func() bool { return !a.voter.PeerIsCrowded() })
		seated(w, e.Restart())
	})
}
