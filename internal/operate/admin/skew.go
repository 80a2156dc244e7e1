package admin

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/muster/internal/store/writeid"
)

// longestLead is how far a restore's clock may be ahead of the voters'. It is well within what [backup.Split] allows for.
const longestLead = time.Minute

// skewOf returns by how much this machine's clock is surely ahead of the one that dated a reply, or if negative, behind it.
// A date has whole seconds, and was written at some time between the two given, so a slow reply never passes for a wrong clock.
func skewOf(reply http.Header, asked, heard time.Time) time.Duration {
	theirs, err := http.ParseTime(reply.Get("Date"))
	if err != nil {
		return 0
	}
	return max(asked.Sub(theirs.Add(time.Second)), min(heard.Sub(theirs), 0))
}

// skewsOf returns skewOf for each slot that has answered, in rising order. If none has, it takes this machine's word.
func skewsOf(groups []*Group) (skews []time.Duration) {
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.status != nil {
				skews = append(skews, p.status.Skew)
			}
		}
	}
	if len(skews) == 0 {
		return []time.Duration{0}
	}
	slices.Sort(skews)
	return skews
}

// skewFromMost is the median of those. So a minority of wrong clocks does not count.
func skewFromMost(groups []*Group) time.Duration {
	skews := skewsOf(groups)
	return skews[len(skews)/2]
}

// latestTime returns the time by the fastest of the voters' clocks and this machine's. It leaves out
// any that is more than longestLead ahead of most voters', since a horizon by that would refuse every write for as long.
func latestTime(groups []*Group) time.Time {
	most := skewFromMost(groups)
	fastest := most
	for _, skew := range append(skewsOf(groups), 0) {
		if skew >= most-longestLead {
			fastest = min(fastest, skew)
		}
	}
	return time.Now().Add(-fastest)
}

// checkNotAhead keeps a fast clock from judging a backup's age, and from setting a restore's floor.
func checkNotAhead(groups []*Group) error {
	if lead := skewFromMost(groups); lead > longestLead {
		return fmt.Errorf("this machine's clock is %v ahead of most voters', so a restore could apply a repeated write twice: "+
			"correct whichever clocks are wrong", lead.Round(time.Second))
	}
	return nil
}

// wrongClocks advises on the voters whose clocks are so far from most voters' that dated IDs suffer.
func (in *inspection) wrongClocks() []Problem {
	most := skewFromMost(in.Groups)
	problems := in.byHost(
		func(p Process) bool { return (p.status.Skew - most).Abs() > writeid.MaxLead },
		fmt.Sprintf("running on a clock that is over %v from most voters'", writeid.MaxLead),
		"Correct it. A leader whose clock is behind refuses the dated IDs of stock clients.")
	for i := range problems {
		problems[i].Health = Healthy
	}
	return problems
}
