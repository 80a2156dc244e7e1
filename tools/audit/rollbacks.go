package main

import (
	"fmt"
	"os"
	"time"
)

// These faults put three or more slots on old disks. The group itself cannot tell that from a
// restart, so it depends on the marks that the other group holds. No other fault runs meanwhile.
var rollbacks = []fault{
	{"start three backups beside two laggards, then the real disks", nothing, tryBackups(3)},
	{"start four backups beside a laggard, then the real disks", nothing, tryBackups(4)},
	{"start five backups, then the real disks", nothing, tryBackups(slots)},
	{"kill five while the other group is paused", nothing, restartWithoutHolders},
}

// markAge is how long a saved write is given to reach the holders in a mark, even if it has not waited for one.
const markAge = 3 * time.Second

// rewind leaves the group dead, and returns processes to start in its place. The first n have
// backups. The others have their own disks, but were paused, so none has the latest writes.
func (g *group) rewind(v []*process, n int) []*process { return g.rewindBy(markAge, v, n) }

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

// restartWithoutHolders is an honest restart, which must wait for the holders, and then need no operator.
func restartWithoutHolders(g *group, v []*process) {
	g.kill(v...)
	g.reviveWithoutHolders(v)
	g.settle(false)
}

// reviveWithoutHolders starts a dead group while the other is paused, and requires that it serves nothing until then.
func (g *group) reviveWithoutHolders(ps []*process) {
	thaw := frozen(g, g.other().running)
	lift := g.forbid(noticed, g.hosts()...)
	g.revive(ps...)
	g.expect(noticed, "no-quorum", g.running...)
	time.Sleep(2 * time.Second)
	lift()
	thaw()
}

// The rest lose saved writes, and so are beyond the limits.

func recoverFromBackups(g *group, v []*process) {
	old := g.rewind(v, slots)
	g.expectLatch(noticed, func() { g.revive(old...) })
}

// slipPastHolders requires that the old data is never served, neither before the holders answer nor after.
func slipPastHolders(g *group, v []*process) {
	old := g.rewind(v, slots)
	g.expectLatch(noticed, func() { g.reviveWithoutHolders(old) })
}

// rollBackAMoment goes back over only the last writes, and the group must latch.
func rollBackAMoment(n int) func(*group, []*process) {
	return func(g *group, v []*process) {
		old := g.rewindBy(0, v, n)
		g.expectLatch(noticed, func() { g.revive(old...) })
	}
}

// rollBackUnmarked goes back over writes that were sent while the only other group was silent.
// No mark shows them, so the group need not latch, and none of them may have been acknowledged.
func rollBackUnmarked(g *group, v []*process) {
	g.lossless.Store(true)
	g.lossy.Store(false)
	thaw := frozen(g, g.other().running)
	time.Sleep(time.Second)
	old := g.rewindOver(v, slots, func(l *link, write []string) {
		var a attempt
		reachedLeader := g.await(func() bool {
			to := l.to
			led := to.status().Role == "leader"
			a = l.exchange(write)[0]
			return a.final() || a.word() != "MOVED" && a.value != neverSent && led && to.status().Role == "leader"
		})
		g.ledger.judge(saved, reachedLeader && !a.final(), "%v: %v got %v, while nobody could store its mark", a.span, write, a.value)
	})
	theirs := g.other().running
	g.other().kill(theirs...) // or they would find the marks in their sockets
	thaw()
	g.other().revive(theirs...)
	g.revive(old...)
	g.other().settle(true)
}

// rollBackFleet restores the holders too, so that only a client can notice.
func rollBackFleet(g *group, v []*process) {
	g.provoke(wholeFleetBack)
	other := g.other()
	theirs := other.running
	disks := other.backUp(theirs, quickly)
	old := g.rewind(v, slots)
	other.kill(theirs...)
	for i, p := range theirs {
		must(os.RemoveAll(p.disk))
		other.start(p.slot, p.host, disks[i])
	}
	g.revive(old...)
	other.settle(true)
}

// rollBackMove may lose the latest writes, but none of the sessions that were there before the disks were copied.
func rollBackMove(both bool) func(*group, []*process) {
	return func(g *group, _ []*process) {
		restored := g.groups[:map[bool]int{false: 1, true: groups}[both]]
		if g.tagMoved.Store(true); both {
			g.provoke(wholeFleetBack)
		}
		var disks [][]string
		for _, r := range restored {
			disks = append(disks, r.backUp(r.running, quickly))
		}
		g.insist("move", "--key", g.hashTag(), "--to", "1")
		time.Sleep(markAge)
		var dead [][]*process
		for _, r := range restored {
			dead = append(dead, r.running)
			r.kill(r.running...)
		}
		for i, r := range restored {
			for n, p := range dead[i] {
				r.start(p.slot, p.host, disks[i][n])
			}
		}
		g.eachGroup(func(r *group) { r.settle(true) })
		g.insist("move", "--finish")
		for l, i := g.newLink(), 0; i < coldSessions; i += 10 {
			got := l.call("GET", fmt.Sprint(g.hashTag(), "cold", i))
			g.judge(travels, got.text() == "value", "at %v, cold session %d was %v", now(), i, got.value)
		}
	}
}
