package evidence

import (
	"crypto/ed25519"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

// A process that finds its disk swapped during a roll call has no log to salvage, and stores its notice on the old disk.
func TestOnlyFinalNoticesOfTheLatestVotersExcuseASplit(t *testing.T) {
	for name, c := range map[string]struct{ final, latest, latches bool }{
		"final":             {true, true, false},
		"of claimants":      {false, true, true},
		"of earlier voters": {true, false, true},
	} {
		best, v := &roster.Roster{Era: 7}, Verdict{Chosen: make([]*Candidate, roster.DataSlots)}
		for slot := range roster.DataSlots {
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

// A copy that goes file by file may take a log before a new leader overwrites its tail.
func TestANoticeVouchesOnlyForTheLogThatItNames(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	notice := SignShutdown(key)
	notice.Final, notice.End = true, storage.EntryID{Term: 3, Index: 9}
	for last, final := range map[storage.EntryID]bool{
		{Term: 3, Index: 9}:  true,
		{Term: 3, Index: 10}: true, // a write ended after the notice was made
		{Term: 3, Index: 8}:  false,
		{Term: 2, Index: 10}: false,
	} {
		if disk := (Summary{Last: last, Shutdowns: []ShutdownNotice{*notice}}); disk.isFinal(notice.Boot) != final {
			t.Errorf("[latch] a log that ends at %v is final: %v", last, !final)
		}
	}
}
