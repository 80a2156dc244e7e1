package main

import (
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"
)

// These are the steps that faults are made of.

// A copier returns a disk on which a clone can start.
type copier func(from, to string) string

func quickly(from, to string) string { copyOver(from, to, 0); return to }
func slowly(from, to string) string  { copyOver(from, to, 25*time.Millisecond); return to }
func linked(from, to string) string  { hardLink(from, to); return to }
func shared(from, _ string) string   { return from }

// A silencer keeps voters from being heard by the rest of their group.
type silencer func(g *group, ps []*process) (undo func())

func dropped(g *group, ps []*process) func()  { return g.isolate("dropped", hostsOf(ps)) }
func rejected(g *group, ps []*process) func() { return g.isolate("rejected", hostsOf(ps)) }
func frozen(g *group, ps []*process) func() {
	g.signal(syscall.SIGSTOP, ps...)
	return func() { g.signal(syscall.SIGCONT, ps...) }
}

func (g *group) few(v []*process) []*process { return v[:1+g.rng.IntN(2)] }

func (g *group) restart(ps []*process) {
	g.kill(ps...)
	g.wait(0, time.Second)
	g.revive(ps...)
}

func (g *group) backUp(ps []*process, how copier) []string {
	var all sync.WaitGroup
	disks := make([]string, len(ps))
	for i, p := range ps {
		to := g.newDisk()
		all.Go(func() { disks[i] = how(p.disk, to) })
	}
	all.Wait()
	return disks
}

// clone starts copies under their originals' names. Some never get the name.
func (g *group) clone(ps []*process, disks []string) (clones []*process) {
	for i, p := range ps {
		nameLag := anyLag()
		if rand.N(4) == 0 {
			nameLag = never
		}
		clones = append(clones, g.launch(&process{slot: p.slot, host: g.away[p.slot], disk: disks[i]}, nameLag))
	}
	return clones
}

// rollBack kills all five, and restarts some of them on copies a few seconds old.
func (g *group) rollBack(ps []*process, how copier) {
	all, disks := g.running, g.backUp(ps, how)
	g.wait(time.Second, 5*time.Second)
	g.kill(all...)
	g.revive(without(all, ps)...)
	for i, p := range ps {
		g.start(p.slot, p.host, disks[i])
	}
}

func (g *group) swap(a, b *process) {
	aside := g.newDisk()
	must(os.Rename(a.disk, aside))
	if os.Rename(b.disk, a.disk) == nil { // unless a live voter has made its directory again
		_ = os.Rename(aside, b.disk)
	}
}

// expectLatch requires that the whole group says recovery-required, and serves nothing.
func (g *group) expectLatch(r rule, start func()) {
	lift := g.forbid(r, g.hosts()...)
	start()
	g.expect(r, "recovery-required", g.running...)
	lift()
}
