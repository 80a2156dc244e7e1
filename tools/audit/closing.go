package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// closing faults come after the shuffled ones, in every group of a fleet that is neither resizing nor sparse. By then each voter has
// reply segments, the files that hold its older replies, and has begun to drop them.
var closing = []fault{
	{"kill two, spoil a reply segment of each", nothing, spoilReplies(2, 2)},
	{"kill five, spoil a reply segment of one", rollCall, spoilReplies(slots, 1)},
	{"kill five, spoil a reply segment of two", operator, spoilReplies(slots, 2)},
	{"spoil a reply segment under two live voters, kill five", operator, spoilLiveReplies},
	{"replace a healthy leader", nothing, replaceLeader(false)},
	{"replace a healthy leader, and kill it", nothing, replaceLeader(true)},
	{"need a laggard for the quorum", nothing, needLaggard},
	{"restart four in turn, behind the fifth's back", nothing, outgrow},
}

// awaitReplySegments gives each voter time to write two. At a low rate it may not; the counts show that.
func (g *group) awaitReplySegments(ps []*process) {
	g.await(func() bool {
		return !slices.ContainsFunc(ps, func(p *process) bool { return len(replySegments(p)) < 2 })
	})
	time.Sleep(time.Second) // for the snapshot that needs them
}

func replySegments(p *process) []string {
	names, _ := filepath.Glob(filepath.Join(p.disk, strings.Repeat("?", 16), "*.annex")) // not those set aside
	return names
}

// spoil damages the last reply segment but one: the oldest may be needless, and the newest not yet needed.
func (g *group) spoil(p *process) {
	names := replySegments(p)
	if len(names) < 2 {
		return
	}
	name, other := names[len(names)-2], names[len(names)-1]
	how := []string{"deleted", "cut short", "rotten", "overwritten by the next"}[g.rng.IntN(4)]
	switch how { // a live voter may have dropped the file meanwhile
	case "deleted":
		_ = os.Remove(name)
	case "cut short":
		_ = os.Truncate(name, g.rng.Int64N(1000))
	case "rotten":
		rot(p.disk, filepath.Base(name), g.rng.Int64N(1000))
	default:
		copyOver(other, name, 0)
	}
	g.note("%s: %s", name, how)
	g.add(g.Counts, "reply segments "+how, 1)
}

func spoilReplies(killed, spoiled int) func(*group, []*process) {
	return func(g *group, v []*process) {
		g.awaitReplySegments(v[:spoiled])
		g.kill(v[:killed]...)
		for _, p := range v[:spoiled] {
			g.spoil(p)
		}
		g.revive(v[:killed]...)
	}
}

func spoilLiveReplies(g *group, v []*process) {
	g.awaitReplySegments(v[:2])
	g.spoil(v[0])
	g.spoil(v[1])
	g.wait(0, 5*time.Second)
	g.restart(v)
}

// replaceLeader gives a leader's slot to an empty process, so that it must hand over under load.
func replaceLeader(andKill bool) func(*group, []*process) {
	return func(g *group, v []*process) {
		leader := leaderFirst(v)[0]
		heir := g.start(leader.slot, g.away[leader.slot], g.newDisk())
		g.expect(noCopy, heldBack, heir)
		ordered := make(chan struct{})
		go func() {
			defer close(ordered)
			g.operator("replace", "--slot", fmt.Sprint(heir.slot), "--with", heir.host.addr())
		}()
		if andKill {
			g.wait(0, 1500*time.Millisecond)
			g.kill(leader)
		}
		<-ordered
		seated := g.await(func() bool { return heir.host.probe().ready })
		if g.judge(mends, seated, "%s", g.describe(seated)) && !andKill {
			defer g.forbid(noCopy, leader.host)()
			g.expect(noCopy, "refused", leader)
		}
	}
}

// needLaggard leaves no quorum without a voter that is catching up at a limited rate.
func needLaggard(g *group, v []*process) {
	thaw := frozen(g, v[4:])
	g.wait(2*time.Second, 8*time.Second)
	thaw()
	g.wait(0, 200*time.Millisecond)
	g.restart(v[:2])
}

// outgrow makes a voter follow incarnations of which it has heard nothing.
func outgrow(g *group, v []*process) {
	heal := dropped(g, v[4:])
	for _, p := range v[:4] {
		g.restart([]*process{p})
		seated := g.await(func() bool { return p.host.probe().ready })
		g.judge(rejoins, seated, "%s", g.describe(seated))
	}
	heal()
	g.restart(leaderFirst(without(g.running, v))[:1])
}
