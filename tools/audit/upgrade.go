package main

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// The audit sends undated IDs on purpose, so it must force the last step of an upgrade.
var finishUpgrade = []string{"upgrade", "--finish", "--force"}

// upgrades reports whether the audit itself starts the fleet's voters on the last release, which has no witnesses.
func (f *fleet) upgrades() bool {
	return f.Old != "" && !f.Beyond && !f.Resizing && !f.Sparse && !f.Manual
}

// upgrade takes the fleet to this release, with each command killed and run again. Every group must then refuse undated IDs.
func (f *fleet) upgrade() {
	f.Upgraded = true
	f.insist("upgrade", "--files-only", "hold")
	for _, g := range f.groups[:groups] {
		g.inflict(rollingRestart)
	}
	f.insist("upgrade", "--files-only", "waive")
	for _, g := range f.groups[:groups] {
		g.inflict(rollingUpgrade)
	}
	starter := f.newCrew()
	starter.repeat(50*time.Millisecond, func() {
		if !f.witnessed.Load() && len(f.config().WitnessVoters) > 0 {
			time.Sleep(time.Second)
			f.startWitnesses()
		}
	})
	f.insist("upgrade", "--witness-hosts", namesOf(f.witnessHosts[:pair*slots]))
	starter.stop()
	f.enrolled.Store(true)
	f.insist(finishUpgrade...)
	f.eachGroup(func(g *group) { g.expectUndatedID("ERR") })
}

var rollingRestart = fault{"restart five on the last release", nothing, func(g *group, v []*process) { g.restartInTurn(true, v) }}

func (g *group) restartInTurn(outdated bool, order []*process) {
	for _, first := range order {
		p := g.running[slices.IndexFunc(g.running, func(p *process) bool { return p.slot == first.slot })]
		g.outdated[p.slot] = outdated
		g.end(syscall.SIGTERM, p)
		g.launch(&process{slot: p.slot, host: p.host, disk: p.disk}, 0)
		g.settle(false)
	}
}

// rollingUpgrade upgrades three voters, rolls them back, and then upgrades all five. On the way a leader is
// killed, and all five restart at mixed levels, which must latch until `migrate`. The operator keeps trying to finish the upgrade too soon.
var rollingUpgrade = fault{"upgrade three, roll back, upgrade five", nothing, func(g *group, v []*process) {
	reinstall := func(outdated bool, order []*process) {
		_, err := g.command(patience, finishUpgrade...)
		g.judge(gated, err != nil, "at %v, the upgrade was finished beside a voter of the old level", now())
		g.expectUndatedID("")
		g.restartInTurn(outdated, order)
	}
	reinstall(false, v[:3])
	g.restart(leaderFirst(g.shuffled())[:1])
	g.settle(false)
	reinstall(true, v[:3])
	reinstall(false, v[:4])
	all := g.running
	g.kill(all...)
	g.expectLatch(latches, func() { g.revive(all...) })
	migrate := []string{"migrate", "--unchecked"} // the other group may still run the last release
	plan, _ := g.command(patience, migrate...)
	if i := slices.Index(plan, "--confirm"); i >= 0 {
		migrate = append(migrate, plan[i:i+2]...)
	}
	g.insist(migrate...)
	g.settle(false)
	reinstall(false, v[4:])
}}

// expectUndatedID requires that a write with an undated ID gets this error, or with "" none.
func (g *group) expectUndatedID(want string) {
	l := g.newLink()
	defer l.close()
	got := l.call("ONCE", "undated", "INCR", fmt.Sprint(g.hashTag(), "undated", serials.Add(1)))
	g.judge(gated, got.word() == want || g.abandoned.Err() != nil, "at %v, an undated ID got %v, and not %q", now(), got.value, want)
}
