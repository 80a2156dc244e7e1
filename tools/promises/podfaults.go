package main

import (
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// podFaults may run in all groups and witnesses at once. Each slot has two hosts, which share its name.
func podFaults() []fault {
	return append(named(plainFaults, "kill one or two", "pause one or two"), []fault{
		{"deafen the leader until it gives up on its writes", func(v []*voter) {
			v = leading(v)
			defer w.filter(dropping(ips(v[1:]), ips(v[:1])))()
			sleep(4)
		}},
		{"kill three to five at once", afterRollCall(func(v []*voter) {
			dead := v[:3+w.rng.IntN(3)]
			if kill(dead...); isManual() {
				expectGroupLatch("roll calls are manual", v, func() { revive(dead...) })
			} else {
				revive(dead...)
			}
		})},
		{"kill at random, amid handoffs and roll calls", afterRollCall(func(v []*voter) {
			for range 15 {
				restart([]*voter{draw(v...)})
				sleep(w.between(0, 0.7))
			}
		})},
		{"kill five, start two and then a third", afterRollCall(startThree)},
		{"kill five, restore two from slow copies", byOperator(restoreTwo(slowly))},
		{"kill five, restore two from hard links", byOperator(restoreTwo(linked))},
		{"kill five, wipe one", afterRollCall(func(v []*voter) { wipe(v, 1); revive(v...) })},
		{"kill five, wipe two", afterRollCall(func(v []*voter) { wipe(v, 2); revive(v...) })},
		{"kill two, wipe both", func(v []*voter) { wipe(v[:2], 2); revive(v[:2]...) }},
		{"kill two, corrupt both", func(v []*voter) {
			kill(v[:2]...)
			rot(v[0].disk, ".open", w.rng.Int64N(100_000))
			rot(v[1].disk, draw(".snapshot", ".closed"), w.rng.Int64N(100_000))
			revive(v[:2]...)
		}},
		{"kill two, swap their disks", byOperator(func(v []*voter) {
			kill(v[:2]...)
			swapDisks(v[0], v[1])
			defer ban(p(3, 9, 17, 186), "it had another voter's disk", v[:2]...)()
			revive(v[:2]...)
			expectState(p(3, 17), "refused", "it had another voter's disk", v[:2]...)
			expectService(v, "two disks swapped")
			sleep(w.between(1, 2))
		})},
		{"pause all in turns, during a handoff", func(v []*voter) {
			restart(v[:1])
			for range 12 { // each pause is about as long as the election timeout
				thaw := freeze(few(shuffled(v))...)
				sleep(w.between(0, 0.9))
				thaw()
			}
		}},
		{"pause or cut off leaders for an instant", func(v []*voter) {
			for range 12 { // so that it returns at every step of its successor's election
				undo := draw[silencer](frozen, dropped)(leading(v)[:1])
				sleep(w.between(0.04, 0.25))
				undo()
				sleep(w.between(0.1, 0.5))
			}
		}},
		{"overload, while the followers stall", overloadAndStall},
		{"fill one to five disks, and kill some", afterRollCall(fillDisks)},
		{"a storm of overlapping faults and copies", stormOfCopies},
		{"cut off one or two from their group", func(v []*voter) {
			side := few(v)
			defer dropped(side)()
			defer ban(p(1, 10, 14, 31), "it was cut off", side...)()
			sleep(w.between(2, 5))
		}},
		{"cut off a leader whose clients only read", temptLeader(false)},
		{"cut off and pause a leader whose clients only read", temptLeader(true)},
		{"cut one way", func(v []*voter) {
			defer w.filter(draw(dropping(ips(v[:2]), ips(v[2:])), dropping(ips(v[2:]), ips(v[:2]))))()
			sleep(w.between(2, 5))
		}},
		{"cut the Go clients off from the leader, and harm voters", func(v []*voter) {
			v = leading(v)
			defer hide(v[:1], goIP)()
			sleep(w.between(1, 7)) // long enough for one splice to follow another
			thaw := freeze(few(v[1:])...)
			sleep(w.between(0, 2))
			thaw()
			restart(few(shuffled(v)))
		}},
		{"clone two live voters: slow copies", cloneLive(slowly)},
		{"clone two live voters: hard links", cloneLive(linked)},
		{"clone two live voters: same directory", cloneLive(shared)},
		{"clone a voter that answers, and then kill it", cloneAnswering},
		{"clone a paused voter: hard links", func(v []*voter) { endRivalry(v, supersede(v[0], true, linked), false) }},
		{"clone a cut-off voter: slow copy", func(v []*voter) { endRivalry(v, supersede(v[0], false, slowly), false) }},
		{"clone a paused voter: same directory", func(v []*voter) {
			thaw := frozenWhole(v[:1])
			copies := cloneAll(v[:1], backUp(v[:1], shared))
			sleep(w.between(0.5, 2.5)) // so that it wakes at any step of the handoff, or after the copy has deleted its files
			thaw()
			sleep(w.between(1, 3))
			endRivalry(v, copies, false)
		}},
		{"clone three paused voters", cloneThree(frozen)},
		{"clone three cut-off voters", cloneThree(dropped)},
		{"three clones behind a rejecting firewall", cloneThree(rejected)},
		{"restore a backup from before a restart", byOperator(func(v []*voter) {
			old := quickly(v[0].disk)
			restart(v[:1])
			settle(p(4), v...)
			kill(v[0])
			v[0].disk = old
			defer ban(p(3, 9, 17), "it was on a superseded backup", v[0])()
			revive(v[0])
			expectState(p(3, 17), "refused", "it was on a superseded backup", v[0])
			sleep(4) // long enough for an empty disk to be given the slot
		})},
		{"delete live disks", func(v []*voter) {
			inEach(few(v), func(x *voter) { os.RemoveAll(x.disk) })
			sleep(1)
		}},
		{"overwrite live disks in place", func(v []*voter) {
			old := backUp(v[:2], quickly)
			sleep(w.between(0, 2))
			copyOver(v[0].disk, old[0], 0)
			copyOver(v[1].disk, old[1], 0)
			sleep(1)
		}},
		{"swap live disks", func(v []*voter) { swapDisks(v[0], v[1]); sleep(1) }},
		{"move one or two to new addresses", func(v []*voter) { v = few(v); kill(v...); reviveAway(v...) }},
		{"move three to five to new addresses", afterRollCall(func(v []*voter) {
			v = v[:3+w.rng.IntN(3)]
			kill(v[:2]...) // each is alone on its host, so nothing there can confirm a death, and a third would latch the group
			stop(syscall.SIGTERM, v[2:]...)
			reviveAway(v...)
		})},
		{"kill and move three to five, with no voter left to confirm it", byOperator(func(v []*voter) {
			v = v[:3+w.rng.IntN(3)]
			kill(v...)
			reviveAway(v...)
		})},
		{"move five, while their old hosts are silent", byOperator(func(v []*voter) {
			defer dropped(v)()
			kill(v...)
			expectGroupLatch("its old hosts were only silent", v, func() { reviveAway(v...) })
		})},
		{"move a voter twice, beside a superseded one", func(v []*voter) {
			copies := supersede(v[0], true, quickly)
			for range 2 {
				kill(v[1])
				reviveAway(v[1])
				sleep(w.between(0, 0.5))
			}
			endRivalry(v, copies, false)
		}},
		{"clone a live voter: both on 0.0.0.0", cloneWildcard},
	}...)
}

// witnessPodFaults need no client, and leave at most two of a witness's slots unsound.
func witnessPodFaults() []fault {
	return matching(podFaults(), `^(kill (one or two|three to five|at random|two)|pause|fill|cut off one or two|cut one way|deafen|clone (two live|a paused|a cut-off)`+
		`|restore a backup|(delete|overwrite|swap) live|move one or two)`)
}

// startThree also restarts one of the two, which must not clear the latch.
func startThree(v []*voter) {
	kill(v...)
	expectGroupLatch("only two voters ran", v[:2], func() { revive(v[:2]...) })
	expectGroupLatch("only two voters ran, and one had restarted", v[:2], func() { restart(v[:1]) })
	if isManual() {
		expectGroupLatch("roll calls are manual", v[:3], func() { revive(v[2]) })
	} else {
		revive(v[2])
		settle(p(4, 20), v[:3]...)
		sleep(w.between(1, 2))
	}
	revive(v[3:]...)
}

func restoreTwo(how copier) func([]*voter) {
	return func(v []*voter) {
		old := backUp(v[:2], how)
		sleep(w.between(1, 5))
		kill(v...)
		v[0].disk, v[1].disk = old[0], old[1]
		revive(v...)
	}
}

// overloadAndStall makes the leader stop reading amid deep ordered pipelines, and shed part of the others. No stall is long enough to depose it.
func overloadAndStall(v []*voter) {
	v = leading(v)
	deep := func() {
		c, ops, key := newCaller("app"), make([]Op, 6000), bulkKeyIn(v[0].group, "log")
		defer c.close()
		for i := range ops {
			ops[i] = Op{Model: "log", Key: key, Verb: "push", Value: fresh()}
		}
		c.last = v[0].addr
		perform(&lane{}, rawWay(c), ops...)
	}
	unordered := func() { flood(v[0], "auto") }
	together(deep, deep, deep, deep, unordered, unordered, unordered, unordered, func() {
		for range 4 {
			thaw := freeze(v[1:4]...)
			sleep(0.4)
			thaw()
			sleep(0.05)
		}
	})
}

// fillDisks makes writes fail part of the way through, by a limit on the size of files.
func fillDisks(v []*voter) {
	limit := func(bytes uint64, vs []*voter) {
		for _, x := range vs {
			unix.Prlimit(x.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil)
		}
	}
	full := v[:1+w.rng.IntN(5)]
	limit(1<<20+w.rng.Uint64N(1<<20), full)
	sleep(w.between(2, 4))
	restart(full[:w.rng.IntN(len(full)+1)])
	if limit(unix.RLIM_INFINITY, v); !isManual() {
		settle(p(33), v...)
	}
}

// stormOfCopies kills, pauses and cuts off any processes, with no time to recover, while two slots also have one copy after another.
func stormOfCopies(v []*voter) {
	running, undo := slices.Clone(v), [2]func(){func() {}, func() {}}
	for range 20 {
		running = shuffled(running)
		switch n := w.rng.IntN(6); n {
		case 0, 1:
			undo[n]()
			undo[n] = []silencer{frozenWhole, dropped}[n](running[:1+w.rng.IntN(3)])
		case 2:
			restart(running[:1+w.rng.IntN(len(running))])
		default:
			slot := v[w.rng.IntN(2)].slot
			rivals := those(running, func(x *voter) bool { return x.slot == slot })
			kill(rivals[1:]...)
			seat(rivals[0])
			running = append(without(running, rivals[1:]...), clone(rivals[0], []copier{quickly, linked, shared}[n-3](rivals[0].disk)))
		}
		sleep(w.between(0, 0.8))
	}
	undo[0]()
	undo[1]()
	seats := slices.Clone(v[0].peers())
	endRivalry(seats, without(running, seats...), true)
}

// temptLeader keeps writes away first. A read that queues behind a write that cannot commit is never answered, which would hide a stale one.
func temptLeader(andPause bool) func([]*voter) {
	return func(v []*voter) {
		leader := leading(v)[:1]
		calm.Store(true)
		defer calm.Store(false)
		sleep(0.5)
		defer dropped(leader)()
		defer ban(p(1, 2, 14), "it was cut off", leader...)()
		if andPause {
			thaw := freeze(leader...)
			sleep(2)
			thaw()
		}
		sleep(2)
	}
}

// cloneLive bans neither copy nor original, since a copy may win if its original stalls. The record shows whether both were ever the voter.
func cloneLive(how copier) func([]*voter) {
	return func(v []*voter) {
		copies := cloneAll(v[:2], backUp(v[:2], how))
		for range 4 {
			sleep(w.between(0, 1))
			thaw := frozenWhole(v[:1])
			sleep(w.between(0, 0.7))
			thaw()
		}
		endRivalry(v, copies, false)
	}
}

// cloneAnswering requires that a copy of a voter that answers is refused and left as it is, and stays so when its original dies.
func cloneAnswering(v []*voter) {
	const stall = 0.4 // a little less than the silence after which a copy may win
	disk := quickly(v[0].disk)
	before, heard, longestSilence, won := digests(disk), now(), 0.0, false
	c := clone(v[0], disk)
	decided := await(15, func() bool {
		longestSilence = max(longestSilence, now()-heard)
		if asked := now(); ready(v[0].addr) {
			heard, longestSilence = asked, max(longestSilence, now()-heard)
		}
		won = ready(c.addr)
		return won || anyIn("refused", c)()
	})
	if won && longestSilence >= stall || !expect(p(3, 15), decided && !won, "a copy was not refused, though its original was never silent for over %.3f s", longestSilence) {
		endRivalry(v, []*voter{c}, false)
		return
	}
	lift := ban(p(3, 9, 15, 113, 232), "it was a refused copy", c)
	kill(v[0])
	sleep(3)
	restart([]*voter{c})
	sleep(2)
	after := digests(disk)
	for name, sum := range before {
		expect(p(17), after[name] == sum || strings.Contains(name, "known-"), "a refused copy's file %s was changed or deleted", name)
	}
	kill(c)
	lift()
	revive(v[0])
}

// supersede lets a copy take a silent voter's slot. From then on the original is the copy.
func supersede(v *voter, isPaused bool, how copier) []*voter {
	disk, silence := how(v.disk), dropped
	if isPaused {
		silence = frozen
	}
	wake := silence([]*voter{v})
	c := clone(v, disk)
	succeed(c, isPaused)
	defer ban(p(3, 9, 16), "its copy had been given its slot", v)()
	sleep(w.between(0, 2))
	wake()
	expectState(p(3, 16), "refused", "its copy had been given its slot", v)
	sleep(w.between(1, 2))
	return []*voter{c}
}

// cloneThree gives five slots a process each while three originals may still be a quorum.
func cloneThree(silence silencer) func([]*voter) {
	return func(v []*voter) {
		disks := backUp(v[:3], quickly)
		wake := silence(v[:3])
		sleep(0.1)
		liftRest := ban(p(5, 9, 21, 197), "three voters were only silent", v[3:]...)
		copies := cloneAll(v[:3], disks)
		lift := ban(p(5, 9, 21, 197), "three voters were only silent", copies...)
		expectState(p(5, 21), "recovery-required", "three voters were only silent", copies...)
		sleep(w.between(1, 2))
		lift()
		liftRest()
		wake()
		endRivalry(v, copies, isManual())
	}
}

// cloneWildcard gives two live processes the same bound address.
func cloneWildcard(v []*voter) {
	stop(syscall.SIGTERM, v[0])
	v[0].wildcard = true
	revive(v[0])
	settle(p(4), v...)
	c := v[0].twin(w.away(v[0]), quickly(v[0].disk))
	c.wildcard = true
	revive(c)
	sleep(w.between(2, 4))
	endRivalry(v, []*voter{c}, false)
	v[0].wildcard, c.wildcard = false, false
}
