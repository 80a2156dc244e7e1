package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// These faults need the rest of the fleet healthy, so each runs alone.

// rollbackFaults put most of a group's disks back in time, or run copies of them, and then return the right ones.
var rollbackFaults = []fault{
	{"start three backups beside two laggards, then the real disks", tryBackups(3)},
	{"start four backups beside a laggard, then the real disks", tryBackups(4)},
	{"start five backups, then the real disks", tryBackups(5)},
	{"start three backups with two dark, then the real disks", func(v []*voter) { goBackAndReturn(v, v[:3], nil) }},
	{"start five backups while witnesses are away, then the real disks", func(v []*voter) {
		goBackAndReturn(v, v, draw(w.witnesses[0], w.witnesses[1], slices.Concat(w.witnesses...)))
	}},
	{"start every group's backups, then the real disks", func([]*voter) { all := slices.Concat(w.seats...); goBackAndReturn(all, all, nil) }},
	{"run copies that cannot dial their originals", runCopies(false)},
	{"run copies of five paused voters", runCopies(true)},
	{"kill five while another group is paused", func(v []*voter) {
		defer freeze(w.seats[(v[0].group+1)%w.groups]...)()
		restart(v)
		settle(p(20, 122), v...)
	}},
	{"kill five while a witness is paused", func(v []*voter) { kill(v...); reviveWithoutAWitness(v) }},
	{"start five recent backups, then the real disks", func(v []*voter) { goBackAndReturn(v, v, nil) }},
	{"swap two disks, and swap them back", func(v []*voter) {
		swap := func() {
			kill(v[:2]...)
			v[0].disk, v[1].disk = v[1].disk, v[0].disk
			revive(v[:2]...)
		}
		swap()
		lift := ban(p(9, 17, 186), "it had another voter's disk", v[:2]...)
		sleep(5)
		expect(p(13), served(v[0].group, 10), "group %d saved nothing for 10 s, with two disks swapped", v[0].group)
		lift()
		swap() // after which they need no operator
	}},
}

// tryBackups requires a latch, and that it clears with no loss when the real disks come back.
func tryBackups(n int) func([]*voter) {
	return afterRollCall(func(v []*voter) {
		real := rewind(v, n, afterAWrite(tailAge))
		lift := banGroup(p(12, 23, 121), "its disks had gone back", v)
		expectGroupLatch("its disks had gone back", v, func() { revive(v...) })
		kill(v...)
		lift()
		putBack(v, real)
	})
}

func goBackAndReturn(all, back, away []*voter) {
	real := rewindTogether(back, func() {
		afterAWrite(draw(0.3, 1, 4))(back)
		kill(all...)
	})
	thaw := freeze(away...)
	lift := ban(p(5, 12, 21, 23, 24, 121, 123), "its group's disks had gone back", all...)
	revive(back...)
	sleep(3)
	thaw()
	expectStateWithin(20, p(5, 21, 411), "recovery-required", "its disks had gone back", back[0])
	if w.rng.IntN(2) == 0 {
		planFor(back) // only the plan
	}
	if len(all) == 5 && !rec.Moving {
		expect(p(65, 122), served(all[0].group+1, 10), "another group saved nothing while group %d was latched", all[0].group)
	}
	kill(back...)
	lift()
	putBack(back, real)
	revive(without(all, back...)...)
}

func runCopies(paused bool) func([]*voter) {
	return func(v []*voter) {
		copied := v[:3+w.rng.IntN(3)]
		var places []string
		for _, x := range copied {
			places = append(places, ipOf(w.away(x)))
		}
		defer w.filter(fmt.Sprintf("ip saddr %s ip daddr %s tcp dport >= 7000 tcp flags syn %s", set(places), set(ips(copied)), draw("drop", "reject with tcp reset")))()
		if paused {
			defer freeze(v...)()
		}
		copies := cloneAll(copied, backUp(copied, quickly))
		sleep(w.between(6, 10))
		kill(copies...)
	}
}

// reviveWithoutAWitness starts a dead group while a witness is paused, and requires that it serves nothing until then.
func reviveWithoutAWitness(v []*voter) {
	defer freeze(anyWitness()...)()
	defer banGroup(p(24), "a witness was silent since its restart", v)()
	revive(v...)
	sleep(6)
}

func expectAllServed(promises []int, seconds float64, during string) {
	for g := range w.groups {
		expect(promises, served(g, seconds), "group %d saved nothing for %.0f s, with %s", g, seconds, during)
	}
}

// halt kills or freezes some voters.
func halt(vs []*voter) (undo func()) {
	if w.rng.IntN(2) == 0 {
		defer sleep(0.2)
		return freeze(vs...)
	}
	kill(vs...)
	return func() { revive(vs...) }
}

func most(vs []*voter) []*voter { return lineUp(vs, true, 1)[:3+w.rng.IntN(3)] }

// serviceFaults check who must serve meanwhile, and who must not.
var serviceFaults = []fault{
	{"halt a minority", func(v []*voter) {
		defer halt(few(v))()
		expectAllServed(p(13, 65), 8, "a minority halted")
		sleep(w.between(1, 4))
	}},
	{"halt a majority", func(v []*voter) {
		defer halt(v[:3+w.rng.IntN(2)])()
		defer banGroup(p(1, 5, 10, 21), "its group had no majority", v)()
		expect(p(65, 122), served(v[0].group+1, 8), "another group saved nothing while group %d was down", v[0].group)
		sleep(w.between(1, 4))
	}},
	{"halt a witness", haltWitness(3)},
	{"halt a witness until it is dropped", haltWitness(35)},
	{"halt both witnesses", func([]*voter) {
		defer halt(slices.Concat(most(w.witnesses[0]), most(w.witnesses[1])))()
		defer ban(p(31, 121, 135, 214), "no witness served", everyVoter()...)()
		for _, vs := range w.seats {
			defer banGroup(p(121, 135), "no witness served", vs)()
		}
		sleep(w.between(4, 7))
	}},
	{"leave two hosts dark", func(v []*voter) {
		defer powerOff(ips(v[:2])...)()
		expectAllServed(p(13, 36, 133), 8, "two hosts dark")
		sleep(w.between(1, 4))
	}},
	{"cut off two hosts", func(v []*voter) {
		defer w.part(ips(v[:2]), clientIPs, "drop")()
		sleep(0.1)
		defer ban(p(1, 10, 14, 31), "it was cut off", votersOn(ips(v[:2])...)...)()
		expectAllServed(p(13, 133), 8, "two hosts cut off")
		sleep(w.between(1, 4))
	}},
}

// haltWitness keeps one down for so many seconds. After 30 the groups drop its records, and must make new ones when it returns.
func haltWitness(seconds float64) func([]*voter) {
	return func([]*voter) {
		defer halt(most(anyWitness()))()
		for _, pause := range []float64{0, seconds} {
			sleep(pause)
			expectAllServed(p(133, 220), 8, "a witness halted")
			settle(p(133), slices.Concat(w.seats...)...)
		}
	}
}

func expectHealth(after string) {
	out, err := w.operate("status", "--wait", "40s")
	expect(p(111, 220, 221), err == nil, "after %s: %s", after, out)
}

func rebuildWitness(witness []*voter) { rebuildWiped(witness, 2+w.rng.IntN(4)) }

func rebuildWiped(witness []*voter, disks int) {
	wipe(shuffled(witness), disks)
	revive(witness...)
	expectAllServed(p(133, 135), 15, "a witness emptied")
	aid(witness)
	expectAllServed(p(133, 135, 221), 15, "a witness rebuilt")
}

// witnessTroubles end with a fleet that passes every check of status.
var witnessTroubles = thenHealthy([]fault{
	{"rebuild a witness from five empty disks", func([]*voter) { rebuildWiped(anyWitness(), 5) }},
	{"rebuild both witnesses in turn", func([]*voter) {
		rebuildWitness(w.witnesses[0])
		expectHealth("a witness was rebuilt")
		rebuildWitness(w.witnesses[1])
	}},
	{"rebuild a witness, while leaders are paused", func([]*voter) {
		stop := meanwhile(0, func() {
			defer freeze(lineUp(draw(w.seats...), true, 1)[0])()
			sleep(w.between(0.2, 0.6))
		})
		witness := anyWitness()
		wipe(shuffled(witness), 2+w.rng.IntN(4))
		revive(witness...)
		aid(witness)
		sleep(2)
		stop()
		expectAllServed(p(133, 135, 221), 15, "a witness rebuilt")
	}},
	{"rebuild a witness, and then start backups from before", func(v []*voter) {
		real := rewindTogether(v, func() {
			rebuildWitness(anyWitness())
			expectHealth("a witness was rebuilt")
		})
		expectGroupLatch("its disks had gone back", v, func() {
			revive(v...)
			expectStateWithin(20, p(21, 220), "recovery-required", "its disks had gone back", v[0])
		})
		putBack(v, real)
	}},
	{"restart every group as a dropped witness returns", func(v []*voter) {
		thaw := freeze(anyWitness()...)
		sleep(33)
		expectAllServed(p(133, 220), 15, "a witness dropped")
		changes := func() int {
			return strings.Count(read(filepath.Join(w.dir, v[0].groupName()+".log")), "changing the list")
		}
		before := changes()
		thaw()
		for until := now() + 10; now() < until && changes() == before; sleep(0.001) {
		}
		restart(slices.Concat(w.seats...))
	}},
	{"slow the links to a witness", func([]*voter) { slowLinks(anyWitness()) }},
	{"slow the links to both witnesses", func([]*voter) { slowLinks(slices.Concat(w.witnesses...)) }},
})

// witnessDiskTroubles need a file system for each host.
var witnessDiskTroubles = thenHealthy([]fault{
	{"slow both witnesses' disks", func([]*voter) {
		stall, until := draw(0.5, 1.5, 4), now()+14
		together(func() { sleep(5); expectAllServed(p(191), 15, "slow witnesses") }, func() {
			inEach(witnessHosts, func(ip string) {
				for now() < until {
					hangDisk(ip, func() { sleep(stall) })
				}
			})
		})
	}},
	{"fill a witness's disks", func([]*voter) {
		witness := anyWitness()
		fillWitnesses(witness, func() { expectAllServed(p(133), 15, "a witness full") })
	}},
	{"fill both witnesses' disks", func([]*voter) { fillWitnesses(slices.Concat(w.witnesses...), func() {}) }},
})

func thenHealthy(faults []fault) (wrapped []fault) {
	for _, f := range faults {
		wrapped = append(wrapped, fault{f.name, func(v []*voter) {
			f.run(v)
			settle(p(4, 25, 33, 34, 215), everyVoter()...)
			expectHealth(f.name)
		}})
	}
	return wrapped
}

func fillWitnesses(vs []*voter, meanwhile func()) {
	for _, ip := range ips(vs) {
		defer fillDisk(ip)()
	}
	sleep(3)
	restart(few(leading(vs)))
	sleep(8)
	meanwhile()
}

// slowLinks needs the kernel's netem.
func slowLinks(vs []*voter) {
	delay := draw("100ms", "300ms", "600ms")
	for _, ip := range ips(vs) {
		tc := func(verb string, more ...string) error {
			args := inside(w.router, append([]string{"tc", "qdisc", verb, "dev", linkOf(w.host(ip)), "root"}, more...)...)
			return exec.Command(args[0], args[1:]...).Run()
		}
		if tc("add", "netem", "delay", delay) != nil {
			add(&rec.Skipped, "slow links, for lack of tc or of the kernel's netem")
			return
		}
		defer tc("del")
	}
	sleep(8)
	expectAllServed(p(133, 191), 15, "links of "+delay)
}

// replyFaults need each voter to have reply segments, the files that hold its older replies, and to have begun to drop them.
var replyFaults = []fault{
	{"kill two, spoil a reply segment of each", spoilReplies(2, 2)},
	{"kill five, spoil a reply segment of one", afterRollCall(spoilReplies(5, 1))},
	{"kill five, spoil a reply segment of two", byOperator(spoilReplies(5, 2))},
	{"spoil a reply segment under two live voters, kill five", byOperator(func(v []*voter) {
		awaitReplySegments(v[:2])
		inEach(v[:2], spoil)
		sleep(w.between(0, 5))
		restart(v)
	})},
	{"replace a healthy leader", replaceLeader(false)},
	{"replace a healthy leader, and kill it", replaceLeader(true)},
	{"need a laggard for the quorum", func(v []*voter) {
		thaw := freeze(v[4])
		sleep(w.between(2, 8))
		thaw()
		sleep(w.between(0, 0.2))
		restart(v[:2])
	}},
	{"restart four in turn, behind the fifth's back", func(v []*voter) {
		heal := dropped(v[4:])
		for _, x := range v[:4] {
			restart([]*voter{x})
			settle(p(4), x)
		}
		heal()
		restart(lineUp(v[:4], true, 10)[:1])
	}},
}

func replySegments(v *voter) []string {
	names, _ := filepath.Glob(filepath.Join(v.disk, strings.Repeat("?", 16), "*.annex")) // not those set aside
	return names
}

// awaitReplySegments writes until each voter has two, of 65,536 replies each. Its large values bring on snapshots.
func awaitReplySegments(vs []*voter) {
	c, key := newCaller("app"), bulkKeyIn(vs[0].group, "ballast")
	defer c.close()
	if !await(patience, func() bool {
		writes := [][]string{{"SET", key, noise[:1<<20]}}
		for range 8000 {
			writes = append(writes, []string{"ONCE", newID(), "INCR", key + "n"})
		}
		c.attempt(key, now()+resend, writes...)
		sleep(0.1)
		return !slices.ContainsFunc(vs, func(v *voter) bool { return len(replySegments(v)) < 2 })
	}) {
		add(&rec.Skipped, "a spoiled reply segment, since a voter wrote fewer than two")
	}
	sleep(1) // for the snapshot that needs them
}

// spoil damages the last reply segment but one: the oldest may be needless, and the newest not yet needed. A live voter may drop it meanwhile.
func spoil(v *voter) {
	names := replySegments(v)
	if len(names) < 2 {
		return
	}
	name, how := names[len(names)-2], draw("deleted", "cut short", "rotten", "overwritten by the next")
	switch note("%s: %s", name, how); how {
	case "deleted":
		os.Remove(name)
	case "cut short":
		os.Truncate(name, w.rng.Int64N(1000))
	case "rotten":
		rot(v.disk, filepath.Base(name), w.rng.Int64N(1000))
	default:
		copyOver(name, names[len(names)-1], 0)
	}
}

func spoilReplies(killed, spoiled int) func([]*voter) {
	return func(v []*voter) {
		awaitReplySegments(v[:spoiled])
		kill(v[:killed]...)
		inEach(v[:spoiled], spoil)
		revive(v[:killed]...)
	}
}

// replaceLeader gives a leader's slot to an empty process, so that it must hand over under load.
func replaceLeader(andKill bool) func([]*voter) {
	return func(v []*voter) {
		leader := leading(v)[0]
		heir := clone(leader, w.newDisk())
		expect(p(3, 181), await(patience, func() bool { s := statusOf(heir.addr); return s.State == "waiting" && s.Grounds != "" }),
			"an empty process beside a leader was not held back:%s", describe([]string{heir.addr}))
		together(func() { w.replace(heir) }, func() {
			if andKill {
				sleep(w.between(0, 1.5))
				kill(leader)
			}
		})
		if settle(p(18), heir) && !andKill {
			defer ban(p(3, 18), "it had been replaced", leader)()
			expectState(p(3, 18), "refused", "it had been replaced", leader)
			sleep(w.between(1, 2))
		}
		kill(leader)
		seat(heir)
	}
}
