package main

import (
	"fmt"
	"slices"
	"time"
)

// A group itself cannot tell three or more old disks from a restart, so it depends on its witnesses.
// These faults try that, and no other runs meanwhile.
var exclusive = []fault{
	{"start three backups beside two laggards, then the real disks", nothing, tryBackups(3)},
	{"start four backups beside a laggard, then the real disks", nothing, tryBackups(4)},
	{"start five backups, then the real disks", nothing, tryBackups(slots)},
	{"kill five while the other group is paused", nothing, restartBesideAnOutage},
	{"kill five while a witness is paused", nothing, restartWithoutAWitness},
	{"stop a witness", nothing, stopWitness(3 * time.Second)},
	{"stop a witness until it is dropped", nothing, stopWitness(35 * time.Second)},
	{"wipe a witness, and recover it", nothing, loseWitness},
	{"pause both witnesses", nothing, pauseBothWitnesses},
}

// tailAge is how long a saved write is given to leave the records' tails, from which a restart could get it back.
const tailAge = 3 * time.Second

// rewind leaves the group dead, and returns processes to start in its place. The first n have
// backups. The others have their own disks, but were paused, so none has the latest writes.
func (g *group) rewind(v []*process, n int) []*process { return g.rewindBy(tailAge, v, n) }

func (g *group) rewindBy(age time.Duration, v []*process, n int) []*process {
	return g.rewindOver(v, n, func(l *link, write []string) {
		l.call(write...)
		time.Sleep(age)
	})
}

func (g *group) rewindOver(v []*process, n int, send func(l *link, write []string)) (old []*process) {
	frozen(g, v[n:])
	for i, disk := range g.backUp(v[:n], quickly) {
		old = append(old, &process{slot: v[i].slot, host: v[i].host, disk: disk})
	}
	l := g.newLink()
	send(l, []string{"SET", g.hashTag() + "after the backups", "saved"})
	l.close()
	g.kill(v...)
	return append(old, v[n:]...)
}

// tryBackups requires a latch, and that it clears with no loss when the real disks come back.
func tryBackups(n int) func(*group, []*process) {
	return func(g *group, v []*process) {
		old := g.rewind(v, n)
		g.expectLatch(noticed, func() { g.revive(old...) })
		g.kill(g.running...)
		g.revive(v...)
	}
}

func (g *group) other() *group { return g.groups[1-g.number] }

// The rest lose saved writes, and so are beyond the limits.

func recoverFromBackups(g *group, v []*process) {
	old := g.rewind(v, slots)
	g.expectLatch(noticed, func() { g.revive(old...) })
}

// slipPastAWitness requires that the old data is never served, neither before the witness answers nor after.
func slipPastAWitness(g *group, v []*process) {
	old := g.rewind(v, slots)
	g.expectLatch(noticed, func() { g.reviveWithoutAWitness(old) })
}

// rollBackAMoment goes back over only the last writes. The group must latch, unless the records' tails give all of them back.
func rollBackAMoment(n int) func(*group, []*process) {
	return func(g *group, v []*process) {
		g.revive(g.rewindBy(0, v, n)...)
		from := now()
		if g.settle(true) && !g.confirmedSince(from) {
			got := g.newLink().call("GET", g.hashTag()+"after the backups")
			g.judge(noticed, got.text() == "saved", "at %v, with no recover, the last write was %v", now(), got.value)
		}
	}
}

// rollBackUnwitnessed goes back over writes that were sent while both witnesses were silent.
// No record shows them, so the group need not latch, and none of them may have been acknowledged.
func rollBackUnwitnessed(g *group, v []*process) {
	g.lossless.Store(true)
	g.lossy.Store(false)
	g.freezeWitnesses()
	old := g.rewindOver(v, slots, func(l *link, write []string) {
		var a attempt
		reachedLeader := g.await(func() bool {
			to := l.to
			led := to.status().Role == "leader"
			a = l.exchange(write)[0]
			return a.final() || a.word() != "MOVED" && a.value != neverSent && led && to.status().Role == "leader"
		})
		g.ledger.judge(receipted, reachedLeader && !a.final(), "%v: %v got %v, while no witness could note it", a.span, write, a.value)
	})
	for _, w := range g.witnesses {
		w.restart(w.running) // if thawed, they would find the notes in their sockets
	}
	g.revive(old...)
}

// copyDisks returns a step that kills some groups, and that returns the step that starts them on those copies.
func copyDisks(gs ...*group) (kill func() (revive func())) {
	disks := map[*process]string{}
	for _, g := range gs {
		for i, disk := range g.backUp(g.running, quickly) {
			disks[g.running[i]] = disk
		}
	}
	return func() func() {
		dead := map[*group][]*process{}
		for _, g := range gs {
			dead[g] = g.running
			g.kill(g.running...)
		}
		return func() {
			for g, ps := range dead {
				for _, p := range ps {
					g.start(p.slot, p.host, disks[p])
				}
			}
		}
	}
}

// expectAllToLatch is expectLatch for several groups that one step starts.
func expectAllToLatch(gs []*group, start func()) {
	if len(gs) == 0 {
		start()
	} else {
		gs[0].expectLatch(noticed, func() { expectAllToLatch(gs[1:], start) })
	}
}

func rollBackData(g *group, _ []*process) {
	kill := copyDisks(g.groups[:groups]...)
	time.Sleep(tailAge)
	expectAllToLatch(g.groups[:groups], kill())
	g.eachGroup(func(r *group) { r.settle(true) })
}

// rollBackEverything looks like a power cut, so that only a client can notice.
func rollBackEverything(g *group, _ []*process) {
	g.provoke(wholeFleetBack)
	kill := copyDisks(slices.Concat(g.witnesses[:], g.groups[:groups])...)
	time.Sleep(tailAge)
	kill()()
	for _, w := range g.witnesses {
		w.settle(true)
	}
	g.eachGroup(func(r *group) { r.settle(true) })
}

// rollBackMove requires a latch, and that the recovers change no owner. If the target goes back too, it must get the moved
// sessions again from the source.
func rollBackMove(both bool) func(*group, []*process) {
	return func(g *group, _ []*process) {
		restored := g.groups[:1]
		if g.tagMoved.Store(true); both {
			restored = g.groups[:groups]
		}
		kill := copyDisks(restored...)
		g.insist("move", "--key", g.hashTag(), "--to", "1")
		time.Sleep(tailAge)
		expectAllToLatch(restored, kill())
		g.eachGroup(func(r *group) { r.settle(true) })
		g.insist("move", "--finish")
		for l, i := g.newLink(), 0; i < coldSessions; i += 10 {
			got := l.call("GET", fmt.Sprint(g.hashTag(), "cold", i))
			g.judge(travels, got.value == "value" && slices.Contains(g.other().hosts(), l.to), "at %v, cold session %d was %v on %v", now(), i, got.value, l.to)
		}
	}
}
