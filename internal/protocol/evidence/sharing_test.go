package evidence

import (
	"crypto/ed25519"
	"testing"

	"example.com/muster/internal/protocol/roster"
)

// A process that finds its disk swapped during a roll call has no log to salvage, and stores its notice on the old disk.
func TestOnlyFinalNoticesOfTheLatestVotersExcuseASplit(t *testing.T) {
	for name, c := range map[string]struct{ final, latest, latches bool }{
		"final":             {true, true, false},
		"of claimants":      {false, true, true},
		"of earlier voters": {true, false, true},
	} {
		best, v := &roster.Roster{Era: 7}, Verdict{}
		for slot := range roster.Slots {
			_, key, _ := ed25519.GenerateKey(nil)
			notice := SignShutdown(key)
			notice.Final = c.final
			if c.latest {
				best.Seats[slot].Voter.Boot = notice.Boot
			}
			disk := Summary{Split: Split{Era: best.Era}, Shutdowns: []ShutdownNotice{*notice}}
			v.Chosen[slot] = &Candidate{Respondent: Respondent{Storage: disk}, Condition: Current}
		}
		v.doubtSharing(Shares, best)
		if latches := len(v.Doubts) > 0; latches != c.latches {
			t.Errorf("[latch] %s: the doubts are %v", name, v.Doubts)
		}
	}
}
