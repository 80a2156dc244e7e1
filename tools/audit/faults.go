package main

import (
	"context"
	"os"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A fault begins with five ready voters, and leaves a process running in each slot.
type fault struct {
	name    string
	mayNeed need
	run     func(g *group, voters []*process)
}

// A need is the most that a group may require to get over a fault.
type need int

const (
	nothing  need = iota
	rollCall      // and so the operator, where roll calls are manual
	operator
)

var withinLimits = []fault{
	{"kill one or two", nothing, func(g *group, v []*process) { g.restart(g.few(v)) }},
	{"kill three to five", rollCall, killMajority},
	{"kill at random, mid-handoff and mid-roll-call", rollCall, killAtRandom},
	{"kill five, start two and then a third", rollCall, startThree},
	{"kill five, restore two from slow copies", operator, restoreTwo(slowly)},
	{"kill five, restore two from hard links", operator, restoreTwo(linked)},
	{"kill five, wipe one", rollCall, wipe(slots, 1)},
	{"kill five, wipe two", rollCall, wipe(slots, 2)},
	{"kill two, wipe both", nothing, wipe(2, 2)},
	{"kill two, corrupt both", nothing, corruptTwo},
	{"kill two, swap their disks", operator, swapStopped},
	{"pause one or two", nothing, pause},
	{"pause all in turns, during a handoff", nothing, stutter},
	{"pause or cut off leaders for an instant", nothing, flicker},
	{"overload, while the followers stall", nothing, overload},
	{"fill one to five disks, and kill some", rollCall, fillDisks},
	{"a storm of overlapping faults", operator, storm},
	{"cut off one or two", nothing, cutOff},
	{"cut off a leader that only reads", nothing, temptLeader(false)},
	{"cut off and pause a leader that only reads", nothing, temptLeader(true)},
	{"cut one way", nothing, cutOneWay},
	{"cut the Go clients off from the leader, and harm voters", nothing, forceDetours},
	{"deafen the leader", nothing, deafen},
	{"clone two live voters: slow copies", nothing, cloneLive(slowly)},
	{"clone two live voters: hard links", nothing, cloneLive(linked)},
	{"clone two live voters: same directory", nothing, cloneLive(shared)},
	{"clone a voter that answers, and then kill it", nothing, cloneAnswering},
	{"clone a paused voter: hard links", nothing, supersede(frozen, linked)},
	{"clone a cut-off voter: slow copy", nothing, supersede(dropped, slowly)},
	{"clone a paused voter: same directory", nothing, shareWithPaused},
	{"clone three paused voters", rollCall, cloneThree(frozen)},
	{"clone three cut-off voters", rollCall, cloneThree(dropped)},
	{"three clones behind a rejecting firewall", rollCall, cloneThree(rejected)},
	{"restore a superseded backup", operator, restoreSuperseded},
	{"delete live disks", nothing, deleteLive},
	{"overwrite live disks in place", nothing, overwriteLive},
	{"swap live disks", nothing, func(g *group, v []*process) { g.swap(v[0], v[1]); time.Sleep(time.Second) }},
	{"move one or two to new addresses", nothing, relocate(1, 2)},
	{"move three to five to new addresses", rollCall, relocateWithNotice},
	{"kill and move three to five, with no voter left to confirm it", operator, relocate(3, slots)},
	{"move five, while their old hosts are silent", operator, moveFromSilentHosts},
	{"move a voter twice, beside a superseded one", nothing, moveBesideSuperseded},
	{"clone a live voter: both on 0.0.0.0", nothing, cloneWildcard},
}

// With manual roll calls the promises cover any number of copies.
var withinManualLimits = []fault{
	{"clone three behind a rejecting firewall", rollCall, cloneThree(rejected)},
	{"start five backups, then the real disks", rollCall, tryBackups(slots)},
}

var beyondLimits = []fault{
	{"five backups restored and recovered", operator, recoverFromBackups},
	{"five backups restored while a witness is paused", operator, slipPastAWitness},
	{"five backups from a moment ago restored", operator, rollBackAMoment(slots)},
	{"three backups from a moment ago restored beside two laggards", operator, rollBackAMoment(3)},
	{"five backups restored over writes that the paused witnesses missed", operator, rollBackUnwitnessed},
	{"every data disk restored", operator, rollBackData},
	{"the witnesses' disks restored too", operator, rollBackEverything},
	{"a move's source restored from before it", operator, rollBackMove(false)},
	{"both groups of a move restored from before it", operator, rollBackMove(true)},
	{"a recover beside three voters that are only cut off", operator, recoverBesideLiveVoters},
	{"three disks wiped and recovered", operator, wipe(slots, 3)},
	{"five disks wiped and recovered", operator, wipe(slots, slots)},
	{"five live disks taken away", operator, takeAllDisks},
}

// lastRestart comes before the reading back, so that what is read has come from the disks.
var lastRestart = fault{"the last restart", rollCall, func(g *group, v []*process) { g.restart(v) }}

// essential are the faults that a fleet suffers in every run, if its deck has them, however short the run is.
var essential = []string{
	"cut off one or two",
	"kill five, start two and then a third",
	"stop a witness",
	"pause both witnesses",
	"restore a superseded backup",
	"clone a voter that answers, and then kill it",
	"clone a paused voter: hard links",
	"start five backups, then the real disks",
	"freeze a splice's follower until IDs are forgotten",
	"freeze all five for longer than the window of IDs",
	"cut off a leader, with an attempt on its way, until IDs are forgotten",
	"cut off a Go client that repeats a write at the end of the window",
}

// stillDue returns the essential faults of a deck that the fleet has yet to suffer.
func (f *fleet) stillDue(deck []fault) []fault {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(deck), func(d fault) bool { return f.Faults[d.name] > 0 || !slices.Contains(essential, d.name) })
}

func matching(faults []fault, pattern string) []fault {
	re := regexp.MustCompile(pattern)
	return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !re.MatchString(f.name) })
}

func killMajority(g *group, v []*process) {
	dead := v[:3+g.rng.IntN(3)]
	if g.kill(dead...); g.Manual {
		g.expectLatch(latches, func() { g.revive(dead...) })
	} else {
		g.revive(dead...)
	}
}

func killAtRandom(g *group, _ []*process) {
	for range 15 {
		p := g.running[g.rng.IntN(slots)]
		g.kill(p)
		g.revive(p)
		g.wait(0, 700*time.Millisecond)
	}
}

// startThree also restarts one of the two, which must not clear the latch.
func startThree(g *group, v []*process) {
	g.kill(v...)
	g.expectLatch(latches, func() { g.revive(v[:2]...) })
	g.expectLatch(latches, func() { g.restart(g.running[:1]) })
	if g.Manual {
		g.expectLatch(latches, func() { g.revive(v[2]) })
	} else {
		g.revive(v[2])
		back := g.await(func() bool { return allReady(g.running) })
		g.judge(threeSuffice, back, "%s", g.describe(back))
		g.wait(time.Second, 2*time.Second)
	}
	g.revive(v[3:]...)
}

func restoreTwo(how copier) func(*group, []*process) {
	return func(g *group, v []*process) { g.rollBack(v[:2], how) }
}

func wipe(killed, wiped int) func(*group, []*process) {
	return func(g *group, v []*process) {
		g.kill(v[:killed]...)
		for _, p := range v[:wiped] {
			must(os.RemoveAll(p.disk))
		}
		if killed == slots && wiped == 3 {
			g.expectLatch(latches, func() { g.revive(v...) })
		} else {
			g.revive(v[:killed]...)
		}
	}
}

func corruptTwo(g *group, v []*process) {
	g.kill(v[:2]...)
	rot(v[0].disk, ".open", g.rng.Int64N(100_000))
	rot(v[1].disk, []string{".snapshot", ".closed"}[g.rng.IntN(2)], g.rng.Int64N(100_000))
	g.revive(v[:2]...)
}

func swapStopped(g *group, v []*process) {
	g.kill(v[:2]...)
	g.swap(v[0], v[1])
	lift := g.forbid(noCopy, hostsOf(v[:2])...)
	g.revive(v[:2]...)
	g.expect(noCopy, "refused", v[:2]...)
	lift()
}

func pause(g *group, v []*process) {
	defer frozen(g, g.few(v))()
	g.wait(300*time.Millisecond, 4*time.Second)
}

// stutter's pauses are about as long as the election timeout.
func stutter(g *group, v []*process) {
	g.restart(v[:1])
	for range 12 {
		thaw := frozen(g, g.few(g.victims()))
		g.wait(0, 900*time.Millisecond)
		thaw()
	}
}

// flicker's faults are about as long as it takes to replace a busy leader, so that it
// returns at every step of its successor's election.
func flicker(g *group, v []*process) {
	for range 12 {
		leader := leaderFirst(v)[0]
		undo := []silencer{frozen, dropped}[g.rng.IntN(2)](g, v[:1])
		g.wait(40*time.Millisecond, 250*time.Millisecond)
		undo()
		if g.wait(100*time.Millisecond, 500*time.Millisecond); leaderFirst(v)[0] != leader {
			g.add(g.Counts, "leaders replaced after a silence of 250 ms or less", 1)
		}
	}
}

// overload adds deep pipelines. The leader must stop reading in the middle of the ordered
// ones, and shed part of the others. The followers stall in bursts too short to depose it.
func overload(g *group, v []*process) {
	flood := g.newCrew()
	defer flood.stop()
	for lane := range uint64(lanes) {
		l := g.groups[g.number%groups].newLink() // the third group has no sessions of its own
		l.unordered = lane%2 == 0
		flood.run(func(ctx context.Context) { l.runLane(ctx, lanes+lane, 6000) })
	}
	for range 4 {
		thaw := frozen(g, leaderFirst(v)[1:4])
		time.Sleep(400 * time.Millisecond)
		thaw()
		time.Sleep(50 * time.Millisecond)
	}
}

// fillDisks makes writes fail part of the way through, by a limit on the size of files.
func fillDisks(g *group, v []*process) {
	limit := func(bytes uint64, ps []*process) {
		for _, p := range ps {
			_ = unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil) // it may have crashed
		}
	}
	full := v[:1+g.rng.IntN(slots)]
	limit(1<<20+g.rng.Uint64N(1<<20), full)
	g.wait(2*time.Second, 4*time.Second)
	g.restart(full[:g.rng.IntN(len(full)+1)])
	limit(unix.RLIM_INFINITY, g.running)
}

// storm kills, pauses and cuts off any processes, with no time to recover in between, while
// two slots also have one clone after another.
func storm(g *group, v []*process) {
	undo := []func(){func() {}, func() {}}
	for range 20 {
		ps := g.shuffled()
		switch n := g.rng.IntN(6); n {
		case 0, 1:
			undo[n]()
			undo[n] = []silencer{frozen, dropped}[n](g, ps[:g.rng.IntN(3)+1])
		case 2:
			dead := ps[:1+g.rng.IntN(len(ps))]
			g.kill(dead...)
			g.revive(dead...)
		default:
			slot := v[g.rng.IntN(2)].slot
			ps = slices.DeleteFunc(ps, func(p *process) bool { return p.slot != slot })
			g.kill(ps[1:]...)
			disk := []copier{quickly, linked, shared}[n-3](ps[0].disk, g.newDisk())
			g.start(slot, without([]*host{g.home[slot], g.away[slot]}, hostsOf(ps[:1]))[0], disk)
		}
		g.wait(0, 800*time.Millisecond)
	}
	undo[0]()
	undo[1]()
}

func cutOff(g *group, v []*process) {
	side := g.few(v)
	defer dropped(g, side)()
	defer g.forbid(majority, hostsOf(side)...)()
	g.wait(2*time.Second, 5*time.Second)
}

// temptLeader keeps writes away from a leader first. A read that queues behind a write that
// cannot commit is never answered, which would hide a stale one.
func temptLeader(andPause bool) func(*group, []*process) {
	return func(g *group, v []*process) {
		leader := leaderFirst(v)[:1]
		leader[0].host.shunned.Store(true)
		defer leader[0].host.shunned.Store(false)
		g.readOnly.Add(1)
		defer g.readOnly.Add(-1)
		time.Sleep(300 * time.Millisecond)
		defer dropped(g, leader)()
		defer g.forbid(majority, leader[0].host)()
		if andPause {
			thaw := frozen(g, leader)
			time.Sleep(2 * time.Second)
			thaw()
		}
		time.Sleep(2 * time.Second)
	}
}

func cutOneWay(g *group, v []*process) {
	from, to := hostsOf(v[:2]), hostsOf(v[2:])
	if g.rng.IntN(2) == 0 {
		from, to = to, from
	}
	defer block("dropped", from, to)()
	g.wait(2*time.Second, 5*time.Second)
}

// deafen makes a leader give up on writes that the others have, and will commit.
func deafen(g *group, v []*process) {
	v = leaderFirst(v)
	defer block("dropped", hostsOf(v[1:]), hostsOf(v[:1]))()
	time.Sleep(4 * time.Second)
}

// cloneLive bans neither clone nor original, since a clone may win if its original stalls.
// The record shows whether both were ever the voter.
func cloneLive(how copier) func(*group, []*process) {
	return func(g *group, v []*process) {
		g.clone(v[:2], g.backUp(v[:2], how))
		for range 4 {
			g.wait(0, time.Second)
			thaw := frozen(g, v[:1])
			g.wait(0, 700*time.Millisecond)
			thaw()
		}
	}
}

// cloneAnswering requires that a copy of a voter that answers is refused, and stays so when its original dies.
func cloneAnswering(g *group, v []*process) {
	const stall = 400 * time.Millisecond // a little less than the silence after which a copy may win
	original := v[0]
	disks := g.backUp(v[:1], quickly)
	heard, longestSilence, won := now(), time.Duration(0), false
	clone := g.clone(v[:1], disks)[0]
	decided := g.await(func() bool {
		longestSilence = max(longestSilence, now()-heard)
		if asked := now(); original.host.probe().ready {
			heard, longestSilence = asked, max(longestSilence, now()-heard)
		}
		won = clone.host.probe().ready
		return won || clone.host.status().State == "refused"
	})
	if won && longestSilence >= stall { // the machine is crowded
		g.provoke(silentOriginal)
		return
	}
	if !g.judge(notSeated, decided && !won, "a copy was not refused, though its original was never silent for over %v: %s", longestSilence, g.describe(false)) {
		return
	}
	lift := g.forbid(noCopy, clone.host)
	g.kill(original)
	time.Sleep(3 * time.Second)
	lift()
	g.kill(clone)
	g.revive(original)
}

// supersede lets a clone take a silent voter's slot. From then on the original is the copy.
func supersede(silence silencer, how copier) func(*group, []*process) {
	return func(g *group, v []*process) {
		disks := g.backUp(v[:1], how)
		undo := silence(g, v[:1])
		clone := g.clone(v[:1], disks)[0]
		g.provoke(silentOriginal)
		seated := g.await(func() bool { return clone.host.probe().ready })
		g.judge(rejoins, seated, "%s", g.describe(seated))
		defer g.forbid(noCopy, v[0].host)()
		g.wait(0, 2*time.Second)
		undo()
		g.expect(noCopy, "refused", v[0])
	}
}

// shareWithPaused wakes the original at any step of the handoff, or after the clone has
// deleted its files.
func shareWithPaused(g *group, v []*process) {
	thaw := frozen(g, v[:1])
	g.clone(v[:1], g.backUp(v[:1], shared))
	g.wait(500*time.Millisecond, 2500*time.Millisecond)
	thaw()
	g.wait(time.Second, 3*time.Second)
}

// cloneThree gives five slots a process each while three originals may still be a quorum.
func cloneThree(silence silencer) func(*group, []*process) {
	return func(g *group, v []*process) {
		disks := g.backUp(v[:3], quickly)
		defer silence(g, v[:3])()
		time.Sleep(100 * time.Millisecond) // a signal stops a process soon, not at once
		defer g.forbid(latches, without(g.hosts(), hostsOf(v[:3]))...)()
		g.expect(latches, "recovery-required", g.clone(v[:3], disks)...)
	}
}

func restoreSuperseded(g *group, v []*process) {
	p, backup := v[0], g.backUp(v[:1], quickly)[0]
	g.restart(v[:1])
	g.settle(false)
	g.kill(without(g.running, v)...)
	defer g.forbid(noCopy, p.host)()
	g.expect(noCopy, "refused", g.start(p.slot, p.host, backup))
	time.Sleep(3 * time.Second) // long enough for an empty disk to be given the slot
}

func deleteLive(g *group, v []*process) {
	for _, p := range g.few(v) {
		_ = os.RemoveAll(p.disk) // its voter may be making it again
	}
	time.Sleep(time.Second)
}

func overwriteLive(g *group, v []*process) {
	disks := g.backUp(v[:2], quickly)
	g.wait(0, 2*time.Second)
	for i, disk := range disks {
		copyOver(disk, v[i].disk, 0)
	}
	time.Sleep(time.Second)
}

// recoverBesideLiveVoters has the operator declare three voters dead that it only cannot reach. Clients then reach
// both eras. The recover loses what the older has saved since the copies were made, and the older must then answer nothing.
func recoverBesideLiveVoters(g *group, v []*process) {
	disks := g.backUp(v[:3], quickly)
	heal, reveal := dropped(g, v[:3]), hide(v[:3])
	var clones []*process
	for i, p := range v[:3] {
		clones = append(clones, g.start(p.slot, g.away[p.slot], disks[i]))
	}
	g.expect(latches, "recovery-required", clones...)
	recovered := g.await(func() bool { g.aid(nil); return clones[0].host.probe().ready })
	g.judge(mends, recovered, "%s", g.describe(recovered))
	g.noteRecovered()
	defer g.forbid(noCopy, hostsOf(v[:3])...)()
	reveal()
	time.Sleep(3 * time.Second)
	heal()
	for _, p := range v[:3] {
		g.expect(noCopy, "refused", p)
	}
}

func takeAllDisks(g *group, v []*process) {
	for _, p := range v {
		must(os.Rename(p.disk, g.newDisk()))
	}
	time.Sleep(time.Second)
}
