package timers

import (
	"slices"
	"testing"
	"time"
)

func TestVotersThatStartTogetherScrubApart(t *testing.T) {
	const voters = 60
	c := &Clock{Timing: Default()}
	var times []time.Duration
	for voter := range voters {
		times = append(times, c.FirstScrub(voter).at)
	}
	slices.Sort(times)
	gap := c.NextScrub().at
	if times[voters-1] > gap {
		t.Errorf("one waits for %v, which is longer than between scrubs", times[voters-1])
	}
	for i := range voters - 1 {
		if times[i+1]-times[i] < gap/voters/3 {
			t.Errorf("two begin at %v and %v", times[i], times[i+1])
		}
	}
}
