package voter

import "time"

// Most of a roll call, a handoff or an election is spent waiting for another
// process's disk, and giving up costs everyone more syncs. With fixed timeouts,
// a disk that many voters share never recovers once it has fallen behind. So
// those waits grow with the time that a sync takes here.

const (
	// syncsPerBegin is how many syncs it takes to make a subdirectory.
	syncsPerBegin = 5
	// syncsPerStep is how many another process may have to get through before it answers.
	syncsPerStep = 3 * syncsPerBegin
	// longestSync bounds the estimate, since a pause looks like a slow sync.
	longestSync = 2 * time.Second
)

// A gauge knows how long the latest sync took.
type gauge struct {
	sync time.Duration
	// The voter has no clock, so a call that blocks is timed by the next Work.
	blocked   bool
	blockedAt time.Duration
}

func (g *gauge) took(d time.Duration) { g.sync = min(d, longestSync) }

// timeBegin is called as the voter blocks to make a subdirectory.
func (v *Voter) timeBegin() {
	v.gauge.blocked, v.gauge.blockedAt = true, v.now
	v.again()
}

// readGauge ends timeBegin. Processes that a slow disk has held up together
// must not all call the roll as it lets them go.
func (v *Voter) readGauge() {
	if g := &v.gauge; g.blocked {
		g.blocked = false
		g.took((v.now - g.blockedAt) / syncsPerBegin)
		v.caller.next = max(v.caller.next, v.now+v.jitter(v.slack()/2))
	}
}

// slack is what to add to a wait for another process's disk.
func (v *Voter) slack() time.Duration { return syncsPerStep * v.gauge.sync }

// stretch doubles a wait for each failure after the first, up to a limit, and adds the slack.
func (v *Voter) stretch(d time.Duration, failures, limit int) time.Duration {
	return d<<min(max(failures-1, 0), limit) + v.slack()
}
