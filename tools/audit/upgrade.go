package main

import (
	"fmt"
	"slices"
	"syscall"
)

const lastReleasesLevel = "4"

// The audit sends undated IDs on purpose, so it must force the last step of an upgrade.
var finishUpgrade = []string{"upgrade", "--finish", "--force"}

// upgrades reports whether the audit itself starts the fleet's voters at an earlier feature level.
func (f *fleet) upgrades() bool { return !f.Beyond && !f.Resizing && !f.Sparse }

// upgrade upgrades one group, beside whatever the others suffer. The last to do so finishes the fleet's
// upgrade, and every group must then refuse undated IDs.
func (g *group) upgrade() bool {
	if !g.inflict(rollingUpgrade) {
		return false
	}
	if g.upgradedGroups.Add(1) == groups {
		g.turns.Lock()
		defer g.turns.Unlock()
		g.insist(finishUpgrade...)
		g.eachGroup(func(g *group) { g.expectUndatedID("ERR") })
	}
	return true
}

// rollingUpgrade upgrades three voters, rolls them back, and then upgrades all five. On the way a leader is
// killed, and all five restart at mixed levels. The operator keeps trying to finish the upgrade too soon.
var rollingUpgrade = fault{"upgrade three, roll back, upgrade five", nothing, func(g *group, v []*process) {
	reinstall := func(outdated bool, order []*process) {
		_, err := g.command(patience, finishUpgrade...)
		g.judge(gated, err != nil, "at %v, the upgrade was finished beside a voter of the old level", now())
		g.expectUndatedID("")
		for _, first := range order {
			p := g.running[slices.IndexFunc(g.running, func(p *process) bool { return p.slot == first.slot })]
			g.outdated[p.slot] = outdated
			g.end(syscall.SIGTERM, p)
			g.launch(&process{slot: p.slot, host: p.host, disk: p.disk}, 0)
			g.settle(false)
		}
	}
	reinstall(false, v[:3])
	g.restart(leaderFirst(g.shuffled())[:1])
	g.settle(false)
	reinstall(true, v[:3])
	reinstall(false, v[:4])
	g.restart(g.running)
	g.settle(g.Manual)
	reinstall(false, v[4:])
}}

// expectUndatedID requires that a write with an undated ID gets this error, or with "" none.
func (g *group) expectUndatedID(want string) {
	l := g.newLink()
	defer l.close()
	got := l.call("ONCE", "undated", "INCR", fmt.Sprint(g.hashTag(), "undated", serials.Add(1)))
	g.judge(gated, got.word() == want || g.abandoned.Err() != nil, "at %v, an undated ID got %v, and not %q", now(), got.value, want)
}
