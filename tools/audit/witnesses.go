package main

import (
	"fmt"
	"slices"
	"time"
)

// A witness is a group too, with no clients. Its number here follows those of the data groups, and its hosts' follow theirs.
const pair, firstWitnessHost = 2, 100

func (g *group) isWitness() bool { return g.number >= maxGroups }

// flags name the group in a command.
func (g *group) flags() []string {
	if g.isWitness() {
		return []string{"--witness", fmt.Sprint(g.number - maxGroups)}
	}
	return []string{"--group", fmt.Sprint(g.number)}
}

// startWitnesses starts them where fleet.toml says, on empty disks.
func (f *fleet) startWitnesses() {
	for _, w := range f.witnesses {
		w.findHomes()
		for slot, h := range w.home {
			w.launch(&process{slot: slot, host: h, disk: w.newDisk()}, 0)
		}
	}
	f.witnessed.Store(true)
}

// witnessFaults match those of withinLimits that need no client, and leave at most two of a witness's slots unsound.
const witnessFaults = `^(kill (one or two|three to five|at random|two)|pause|fill|cut off one or two|cut one way|deafen|clone (two live|a paused|a cut-off)` +
	`|restore a superseded|(delete|overwrite|swap) live|move one or two)`

// harmWitnesses has the witnesses suffer faults of their own, beside whatever befalls the groups.
func (f *fleet) harmWitnesses(operators *crew) {
	deck := matching(matching(withinLimits, witnessFaults), f.Only)
	for _, w := range f.witnesses {
		operators.repeat(5*time.Second, func() {
			if len(deck) > 0 && f.enrolled.Load() {
				w.inflict(deck[w.rng.IntN(len(deck))])
			}
		})
	}
}

func (g *group) anyWitness() *group { return g.witnesses[g.rng.IntN(pair)] }

// freezeWitnesses returns once their last receipts have arrived.
func (f *fleet) freezeWitnesses() (thaw func()) {
	first, second := frozen(f.witnesses[0], f.witnesses[0].running), frozen(f.witnesses[1], f.witnesses[1].running)
	time.Sleep(time.Second)
	return func() { first(); second() }
}

// expectToServe requires that the group saves a write and that its five voters are ready, now and again after a while.
func (g *group) expectToServe(while time.Duration) {
	l := g.newLink()
	defer l.close()
	for _, pause := range []time.Duration{100 * time.Millisecond, while} {
		time.Sleep(pause)
		serves := g.await(func() bool {
			return l.exchange([]string{"SET", g.hashTag() + "in an outage", "saved"})[0].final() && allReady(g.running)
		})
		g.ledger.judge(independent, serves, "%s", g.describe(serves))
	}
}

func allReady(ps []*process) bool {
	return !slices.ContainsFunc(ps, func(p *process) bool { return !p.host.probe().ready })
}

// stopWitness keeps one down for a while. After 30 s the groups drop its records, and must make new ones when it returns.
func stopWitness(while time.Duration) func(*group, []*process) {
	return func(g *group, _ []*process) {
		w := g.anyWitness()
		dead := w.running
		w.kill(dead...)
		g.expectToServe(while)
		w.revive(dead...)
		w.settle(g.Manual)
	}
}

// loseWitness wipes its five disks. The groups go on, and their next restart needs the records that they then make.
func loseWitness(g *group, _ []*process) {
	w := g.anyWitness()
	wipe(slots, slots)(w, w.running)
	g.expectToServe(time.Second)
	w.settle(true)
	for _, each := range g.groups { // a group that goes down before it has new records needs recover
		mended := each.await(func() bool { return len(each.running) == 0 || each.hasBothRecords() })
		g.ledger.judge(mends, mended, "%s", each.describe(mended))
	}
}

func (g *group) hasBothRecords() bool {
	return slices.ContainsFunc(g.running, func(p *process) bool {
		records := p.host.status().Records
		return len(records) == pair && records[0].Noted && records[1].Noted
	})
}

func pauseBothWitnesses(g *group, v []*process) {
	defer g.freezeWitnesses()()
	defer g.forbid(receipted, g.hosts()...)()
	for _, p := range v {
		l := &link{group: g, to: p.host, pinned: true}
		a := l.exchange([]string{"GET", g.hashTag() + "cold0"})[0]
		g.ledger.judge(receipted, !a.final(), "%v: a read got %v, while both witnesses were paused", a.span, a.value)
		l.close()
	}
	g.wait(time.Second, 3*time.Second)
}

// restartWithoutAWitness is an honest restart, which must wait for both records, and then need no operator.
func restartWithoutAWitness(g *group, v []*process) {
	g.kill(v...)
	g.reviveWithoutAWitness(v)
}

// reviveWithoutAWitness starts a dead group while a witness is paused, and requires that it serves nothing until then.
func (g *group) reviveWithoutAWitness(ps []*process) {
	w := g.anyWitness()
	defer frozen(w, w.running)()
	time.Sleep(100 * time.Millisecond) // a signal stops a process soon, not at once
	defer g.forbid(noticed, g.hosts()...)()
	g.revive(ps...)
	time.Sleep(6 * time.Second)
}

// restartBesideAnOutage requires that the other group does not matter.
func restartBesideAnOutage(g *group, v []*process) {
	defer frozen(g, g.other().running)()
	g.restart(v)
	back := g.await(func() bool { return allReady(g.running) })
	g.ledger.judge(independent, back, "%s", g.describe(back))
}
