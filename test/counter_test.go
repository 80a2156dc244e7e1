package test

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
)

// counters increments keys through a stock client, and requires the right count of each reply.
// INCR has no ID, so a lost write or a doubled one shows in the count.
//
// The client should see nothing but redirects. A starved machine can make it see the other documented refusals,
// so each of those needs its cause: the call waited for a second, or the logs show an election at that time.
// A fault in a move could have the same effects, so such a run proves nothing: see untilNoneIsRefused.
type counters struct {
	t             *testing.T
	client        stockClient
	last, inDoubt map[string]int
	// refused has the refusals that only an election can excuse.
	refused []refusal
	// sawRefusal is set by a refusal of any kind.
	sawRefusal bool
}

// untilNoneIsRefused passes only with a run in which the client sees nothing but redirects.
// A run whose refusals all had their causes gets another try. Any other failure is final.
func untilNoneIsRefused(t *testing.T, run func(*testing.T) *counters) {
	const tries = 5
	for try := 1; try <= tries; try++ {
		var c *counters
		t.Run(fmt.Sprint("try ", try), func(t *testing.T) { c = run(t) })
		if c == nil || t.Failed() || !c.sawRefusal {
			return
		}
	}
	t.Errorf("the client was refused in each of %d runs: the moves are slow or cause elections, or this machine is starved", tries)
}

type refusal struct {
	text         string
	began, ended time.Time
}

func newCounters(t *testing.T, client stockClient) *counters {
	return &counters{t: t, client: client, last: map[string]int{}, inDoubt: map[string]int{}}
}

var (
	// afterASecond is what a call gets once it has waited too long for a move, or for a mark.
	afterASecond = regexp.MustCompile(`TRYAGAIN moving|UNKNOWN .* no other group stored`)
	// pythonRefusal is how redis-py reports a refusal that it has repeated in vain.
	pythonRefusal = regexp.MustCompile(`TTL exhausted|ClusterDownError`)
)

func (c *counters) increment(key string) {
	began := time.Now()
	reply, err := c.client(c.t.Context(), "INCR", key)
	text := fmt.Sprint(reply, " ", err)
	if rig.Refusal.MatchString(text) || pythonRefusal.MatchString(text) {
		c.t.Logf("the counter %s got %s", key, text)
		c.sawRefusal = true
		if !afterASecond.MatchString(text) || time.Since(began) < time.Second {
			c.refused = append(c.refused, refusal{text, began, time.Now()})
		}
		if strings.Contains(text, "UNKNOWN") { // any other must not have counted
			c.inDoubt[key]++
		}
		return
	}
	n, _ := strconv.Atoi(reply)
	if err != nil || n <= c.last[key] || n > c.last[key]+1+c.inDoubt[key] {
		c.t.Errorf("after %d, the counter %s is %q: %v", c.last[key], key, reply, err)
	}
	c.last[key], c.inDoubt[key] = n, 0
}

// checkRefusals is for when the load has ended. The last election may still be under way.
func (c *counters) checkRefusals(f *rig.Fleet, groups [][]*rig.Process) {
	if c.t.Failed() {
		return
	}
	f.Await("each refusal came with an election", func() error {
		outages := unplannedOutages(groups)
		for _, r := range c.refused {
			if !slices.ContainsFunc(outages, r.isNear) {
				return fmt.Errorf("at %v a call got %s", r.began.UTC(), r.text)
			}
		}
		return nil
	})
}

// isNear allows a second for the voters to miss a leader, and one for the client to find the next.
func (r refusal) isNear(o outage) bool {
	return r.ended.After(o.from.Add(-time.Second)) && r.began.Before(o.to.Add(time.Second))
}

// An outage is a time in which a group had no leader.
type outage struct{ from, to time.Time }

var (
	electedLine   = regexp.MustCompile(`time=(\S+) .*msg="elected leader".* leaderless_for=(\S+)`)
	preferredLine = regexp.MustCompile(`time=(\S+) .*because="that voter is preferred"`)
)

// unplannedOutages leaves out the elections that a quiet machine has too: a group's first,
// and one that is over within a moment of a handover to the preferred voter.
func unplannedOutages(groups [][]*rig.Process) (outages []outage) {
	for _, group := range groups {
		var logs string
		for _, p := range group {
			logs += p.Log()
		}
		var elections []outage
		for _, line := range electedLine.FindAllStringSubmatch(logs, -1) {
			at, _ := time.Parse(time.RFC3339, line[1])
			length, _ := time.ParseDuration(line[2])
			elections = append(elections, outage{at.Add(-length), at})
		}
		slices.SortFunc(elections, func(a, b outage) int { return a.to.Compare(b.to) })
		elections = elections[min(1, len(elections)):]
		for _, line := range preferredLine.FindAllStringSubmatch(logs, -1) {
			at, _ := time.Parse(time.RFC3339, line[1])
			elections = slices.DeleteFunc(elections, func(o outage) bool { return o.to.Sub(at).Abs() < 100*time.Millisecond })
		}
		outages = append(outages, elections...)
	}
	return outages
}
