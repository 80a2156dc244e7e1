package admin

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

// longestLead is how far a restore's clock may be ahead of the voters'.
const longestLead = time.Minute

// SkewOf returns by how much this machine's clock is surely ahead of the one that dated a reply, or if negative, behind it.
// A date has whole seconds, and was written at some time between the two given, so a slow reply never passes for a wrong clock.
func SkewOf(reply http.Header, asked, heard time.Time) time.Duration {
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
			if p.Status != nil {
				skews = append(skews, p.Status.Skew)
			}
		}
	}
	if len(skews) == 0 {
		return []time.Duration{0}
	}
	slices.Sort(skews)
	return skews
}

// SkewFromMost is the median of those. So a minority of wrong clocks does not count.
func SkewFromMost(groups []*Group) time.Duration {
	skews := skewsOf(groups)
	return skews[len(skews)/2]
}

// LatestTime returns the time by the fastest of the voters' clocks and this machine's. It leaves out
// any that is more than longestLead ahead of most voters', since a horizon by that would refuse every write for as long.
func LatestTime(now time.Time, groups []*Group) time.Time {
	most := SkewFromMost(groups)
	fastest := most
	for _, skew := range append(skewsOf(groups), 0) {
		if skew >= most-longestLead {
			fastest = min(fastest, skew)
		}
	}
	return now.Add(-fastest)
}

// CheckNotAhead keeps a fast clock from setting the floor of a restore or a recover. A later one that had lost its records could not get above that.
func CheckNotAhead(groups []*Group) error {
	if lead := SkewFromMost(groups); lead > longestLead {
		return fmt.Errorf("this machine's clock is %v ahead of most voters', and new fences are numbered by the time: "+
			"correct whichever clocks are wrong", lead.Round(time.Second))
	}
	return nil
}
