package client

import (
	"log/slog"
	"math/rand/v2"
	"time"
)

// In a failover the client dials as fast as it helps. Once a group has served nothing for longOutage, dialling
// faster will not bring it back, and many clients together could swamp the voters that are left. So the pause
// between dials grows with the outage, and with the number of groups that are down. A follower that is alive
// still holds the question (see search.go), which takes no dial, so the client hears at once of a new leader.
const (
	longOutage = time.Second
	// An outage also counts as long once so many voters in a row have been of no help, which is twice round the group.
	manyMisses = 10
	// The pause is this share of the outage so far, up to longestPause.
	pauseShare, longestPause = 16, time.Second
	// It is at least this for each group that is down, until one of them comes back: the others often follow.
	pausePerGroup = 40 * time.Millisecond
	// forgetOutageAfter is how long a group must have had no calls for its next trouble to count as new.
	forgetOutageAfter = 10 * time.Second
)

// An outage is the time for which a group's calls have waited since it last served one. The group's mutex guards it.
type outage struct {
	lasted time.Duration // as the watchdog counts
	seenAt time.Duration // when it last did
	misses int           // inquiries in a row that did not help
	// turn is how far the asking has got. A search ends with its calls, so in a long outage the next goes on from there.
	turn int
	// The last dials of the leader, and of a voter that might name another.
	leader, search dial
}

type dial struct {
	at     time.Duration
	jitter float64 // scales the next pause, so that clients fall out of step
}

func newDial() dial { return dial{clock(), 0.5 + rand.Float64()} }

func (o *outage) long() bool { return o.lasted >= longOutage || o.misses >= manyMisses }

// tick is how often to check whether a dial is due.
func (o *outage) tick() time.Duration {
	return min(max(o.lasted/(4*pauseShare), watchEvery), longestPause/10)
}

// prolongOutage is called each watchEvery while the group has calls in progress. g.mu must be held, as for all below.
func (g *group) prolongOutage(now time.Duration) {
	o := &g.outage
	if now-o.seenAt > forgetOutageAfter {
		o.lasted, o.misses = 0, 0
	}
	o.lasted, o.seenAt = o.lasted+watchEvery, now
	if o.lasted == longOutage {
		g.client.log(slog.LevelWarn, "a group serves no calls", "group", g.number, "error", g.whyUnanswered())
	}
}

func (g *group) endOutage() {
	if g.outage.long() {
		g.client.lastRecovery.Store(int64(clock()))
	}
	if g.outage.lasted >= longOutage {
		g.client.log(slog.LevelInfo, "a group serves calls again", "group", g.number, "after", g.outage.lasted)
	}
	g.outage.lasted, g.outage.misses = 0, 0
}

// dialDue reports whether the pause after a dial is over.
func (g *group) dialDue(last dial) bool {
	c, o := g.client, &g.outage
	if !o.long() || last == (dial{}) {
		return true
	}
	pause := min(o.lasted/pauseShare, longestPause)
	if time.Duration(c.lastRecovery.Load()) < last.at {
		pause = max(pause, min(time.Duration(c.groupsDown.Load())*pausePerGroup, o.lasted))
	}
	return clock()-last.at >= time.Duration(float64(pause)*last.jitter)
}

// redialAtOnce ends the pause before the next dial of the leader, since there is news of it.
func (g *group) redialAtOnce() {
	g.outage.leader = dial{}
	signal(g.wake)
}
