package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// An overlap is a fault that chooses its own victims, in any group or witness, while others run.
type overlap func()

func anyDataGroup() []*voter { return w.seats[w.rng.IntN(w.groups)] }

func anyGroup() []*voter { return draw(anyDataGroup(), anyDataGroup(), anyWitness()) }

func someOf(vs []*voter, least, most int) []*voter {
	return lineUp(vs, w.rng.IntN(10) < 7, 0.5)[:least+w.rng.IntN(most-least+1)]
}

// holding runs a fault unless another has one of its voters. One that needs whole hosts waits a little for them.
func holding(name string, vs []*voter, run func()) {
	for _, v := range vs {
		if !await(2*float64(oneIf(strings.Contains(name, "hosts"))), v.busy.TryLock) {
			return
		}
		defer v.busy.Unlock()
	}
	note("FAULT: %s: %v", name, addrs(vs))
	countFault(name + map[bool]string{true: ", in a witness"}[len(vs) > 0 && !slices.ContainsFunc(vs, func(v *voter) bool { return !v.witness })])
	run()
}

// longShare is the share of faults that last for 11 to 40 s more.
var longShare float64

func lasting() {
	if w.rng.Float64() < longShare {
		sleep(draw(11.0, 20, 33, 40))
	}
	sleep(draw(0.2, 0.6, 1.5, 3, 5) * w.between(0.5, 1.3))
}

func onSome(name string, group func() []*voter, least, most int, run func([]*voter)) overlap {
	return func() {
		vs := someOf(group(), least, most)
		holding(name, vs, func() { run(vs) })
	}
}

// onHosts harms so many, or with 0 all.
func onHosts(name string, counts []int, run func(hosts []string)) overlap {
	return func() {
		hosts := shuffled(everyHost())
		hosts = hosts[:cmp.Or(draw(counts...), len(hosts))]
		holding(name, votersOn(hosts...), func() { run(hosts) })
	}
}

var proxyIsBusy sync.Mutex

var powerCut = onHosts("cut the power of hosts", []int{1, 1, 2, 3, 0}, func(hosts []string) { defer powerOff(hosts...)(); lasting() })

var plainOverlaps = []overlap{
	onSome("kill a minority", anyGroup, 1, 2, func(vs []*voter) { kill(vs...); lasting(); revive(vs...) }),
	onSome("kill a majority", anyGroup, 3, 5, func(vs []*voter) { kill(vs...); inEach(vs, func(v *voter) { lasting(); revive(v) }) }),
	onSome("stop cleanly", anyGroup, 1, 5, func(vs []*voter) {
		inEach(vs, func(v *voter) { sleep(w.between(0, 0.3)); stop(syscall.SIGTERM, v); lasting(); revive(v) })
	}),
	onSome("crash in a loop", anyGroup, 2, 5, func(vs []*voter) {
		inEach(vs, func(v *voter) {
			for range 4 {
				restart([]*voter{v})
				sleep(w.between(0, 1.2))
			}
		})
	}),
	onSome("pause", anyGroup, 1, 5, func(vs []*voter) { inEach(vs, func(v *voter) { defer freeze(v)(); lasting() }) }),
	func() {
		group := anyGroup()
		for range 5 {
			leader := lineUp(group, true, 0.5)[:1]
			holding("pause a leader briefly", leader, func() { defer freeze(leader...)(); sleep(w.between(0.1, 0.7)) })
		}
	},
	onHosts("pause hosts", []int{1, 1, 2}, func(hosts []string) { defer freeze(votersOn(hosts...)...)(); lasting() }),
	func() {
		holding("cut off hosts", nil, func() {
			defer w.part(ips(someOf(anyGroup(), 1, 3)), draw(clientIPs, clientIPs, nil), "drop")()
			lasting()
		})
	},
	func() {
		holding("cut links one way", nil, func() {
			var rules []string
			for range 2 + w.rng.IntN(12) {
				rules = append(rules, fmt.Sprintf("ip saddr %s ip daddr %s %s", draw(everyHost()...), draw(everyHost()...), draw("drop", "drop", rejecting[0])))
			}
			defer w.filter(rules...)()
			lasting()
		})
	},
	onSome("lose a voter's replies, then kill it", anyDataGroup, 1, 1, func(vs []*voter) {
		defer w.filter(dropping(ips(vs), clientIPs))()
		sleep(w.between(0.1, 1))
		restart(vs)
	}),
	func() {
		if !proxyIsBusy.TryLock() {
			return
		}
		defer proxyIsBusy.Unlock()
		holding("restart or pause the proxy", nil, func() {
			if w.rng.IntN(2) == 0 {
				freezeProxy(lasting)
			} else {
				restartProxy(syscall.SIGKILL, "60s")
			}
		})
	},
}

// sickDisks need a file system for each host.
var sickDisks = []overlap{
	onHosts("hang hosts' disks", []int{1, 1, 2, 3}, func(hosts []string) {
		inEach(hosts, func(ip string) { hangDisk(ip, func() { lasting(); sleep(draw(0.0, 0, 11)) }) })
	}),
	onHosts("fill hosts' disks", []int{1, 2, 3, 0}, func(hosts []string) {
		inEach(hosts, func(ip string) {
			defer fillDisk(ip)()
			if lasting(); w.rng.IntN(2) == 0 {
				restart([]*voter{draw(votersOn(ip)...)})
			}
			lasting()
		})
	}),
}

// A round of a storm leaves these to be sorted out.
var aftermath struct {
	// harmed keeps each group to one fault of disks in a round, so that three current disks remain.
	harmed sync.Map
	// twins are voters and their copies that still run. newer are voters as they were just before they were rolled back.
	twins, newer [][2]*voter
}

func onDisks(name string, group func() []*voter, least, most int, run func([]*voter)) overlap {
	return func() {
		vs := someOf(group(), least, most)
		if _, taken := aftermath.harmed.LoadOrStore(vs[0].groupName(), true); !taken {
			holding(name, vs, func() { run(vs) })
		}
	}
}

var portsUsed atomic.Int64

// elsewhere returns a second voter for a slot, with no disk yet, at an address that has never been used.
func elsewhere(v *voter, ip string) *voter {
	w.host(ip)
	return v.twin(fmt.Sprint(ip, ":", 10000+3*portsUsed.Add(1)), w.diskAt(ip))
}

const spareIP = "10.9.100.1"

var diskOverlaps = []overlap{
	onDisks("write an old copy or garbage over a running voter", anyDataGroup, 3, 5, func(vs []*voter) {
		inEach(few(vs), func(v *voter) {
			old := quickly(v.disk)
			if lasting(); w.rng.IntN(5) < 3 {
				exec.Command("cp", "-a", old+"/.", v.disk).Run()
				return
			}
			files, _ := filepath.Glob(v.disk + "/*/*")
			for _, name := range files {
				if info, err := os.Stat(name); err == nil && w.rng.IntN(2) == 0 {
					rot(v.disk, filepath.Base(name), w.rng.Int64N(min(info.Size(), 100_000)+1))
				}
			}
		})
		sleep(w.between(0, 1.5))
		restart(vs)
	}),
	onDisks("race a copy with its original", anyGroup, 1, 1, func(vs []*voter) {
		v, c := vs[0], elsewhere(vs[0], spareIP)
		copyTo(c.disk, v.disk)
		switch w.rng.IntN(3) {
		case 0:
			revive(c)
		case 1:
			kill(v)
			revive(shuffled([]*voter{v, c})...)
		default:
			thaw := frozenWhole(vs[:1])
			revive(c)
			sleep(w.between(0.3, 2))
			thaw()
		}
		sleep(w.between(2, 5))
		add(&aftermath.twins, [2]*voter{v, c})
	}),
	onDisks("empty disks", anyDataGroup, 1, 2, func(vs []*voter) { wipe(vs, len(vs)); inEach(vs, func(v *voter) { lasting(); revive(v) }) }),
	onDisks("an empty or old disk", anyWitness, 1, 1, func(vs []*voter) {
		old := quickly(vs[0].disk)
		lasting()
		if wipe(vs, 1); w.rng.IntN(5) < 3 {
			copyTo(vs[0].disk, old)
		}
		revive(vs...)
	}),
	onDisks("a minority on backups, and the others killed", anyDataGroup, 3, 5, func(vs []*voter) {
		old := backUp(vs[:2], quickly)
		lasting()
		kill(vs...)
		for i, v := range vs[:2] {
			add(&aftermath.newer, [2]*voter{v, {disk: quickly(v.disk)}})
			copyTo(v.disk, old[i])
		}
		revive(vs[:3]...)
		lasting()
		revive(vs[3:]...)
	}),
	onDisks("delete or swap a directory under its voter", anyDataGroup, 1, 2, func(vs []*voter) {
		inEach(vs, func(v *voter) {
			old, gone := copyTo(w.diskAt(v.ip()), v.disk, draw("-a", "-l")), w.diskAt(v.ip())
			lasting()
			if os.Rename(v.disk, gone); w.rng.IntN(10) < 7 {
				os.Rename(old, v.disk)
			}
			sleep(1)
			os.RemoveAll(old)
			os.RemoveAll(gone)
		})
	}),
	onDisks("a second process on hard links, or in the same directory", anyDataGroup, 1, 1, func(vs []*voter) {
		v, c := vs[0], elsewhere(vs[0], vs[0].ip())
		if w.rng.IntN(2) == 0 {
			c.disk = v.disk
		} else {
			copyTo(c.disk, v.disk, "-l")
		}
		revive(c)
		sleep(w.between(2, 5))
		endTwin(v, c)
	}),
}

// endTwin ends a second process. If that has the slot, the first starts again on its disk.
func endTwin(v, c *voter) {
	defer w.forget(c.addr)
	if won := ready(c.addr); !won {
		kill(c)
	} else {
		kill(v)
		if stop(syscall.SIGTERM, c); c.disk != v.disk {
			copyTo(v.disk, c.disk)
		}
		revive(v)
	}
	if c.disk != v.disk {
		os.RemoveAll(c.disk)
	}
}

// rage overlaps up to three faults at a time, in rounds, while the chore runs. After each round every voter must become ready.
// A fault is drawn from the rare ones, if there are any, two times in five.
func rage(seconds float64, common, rare []overlap, next chore) {
	for until := now() + seconds; now() < until; sleep(w.between(0.5, 2)) {
		end, afterwards := now()+w.between(5, 12), func() {}
		if n := w.rng.IntN(8); n < 2 {
			note("the clients pause, or only read")
			calm.Store(true)
			hushed.Store(n == 0)
			sleep(3)
		}
		tasks := []func(){
			func() { sleep(end - now()); calm.Store(false); hushed.Store(false) }, // a shrink waits for the consumers
			func() {
				f := next()
				for ; f == nil && now() < end; f = next() { // a chore that leaves nothing for afterwards fills the round
					sleep(0.1)
				}
				if f != nil {
					afterwards = f
				}
			},
		}
		for range min(3, 1+w.rng.IntN(4)) {
			tasks = append(tasks, func() {
				for ; now() < end; sleep(w.between(0, 1.5)) {
					draw(map[bool][]overlap{true: rare, false: common}[len(rare) > 0 && w.rng.IntN(5) < 2]...)()
				}
			})
		}
		together(tasks...)
		if afterwards(); !sortOut() {
			return
		}
	}
}

func keepMoving() func() {
	for range 3 {
		moveSomething(func(args ...string) { w.operate(append(args, "--timeout", "30s")...) })
	}
	return nil
}

// sortOut requires that the fleet comes back by itself, but for the refused disks that an operator must replace.
func sortOut() bool {
	defer tidy()
	harmed := false
	for range aftermath.harmed.Range {
		harmed = true
	}
	seconds := float64(patience)
	if aftermath.harmed.Clear(); harmed {
		replaceRefused()
		seconds = 30
	}
	if !settleWithin(seconds, p(4, 11, 20, 22, 25, 34, 198, 216, 217), everyVoter()...) {
		aidAll()
	}
	return allReady(addrs(everyVoter()))
}

func replaceRefused() {
	serving := func() bool {
		return !slices.ContainsFunc(slices.Concat(w.seats, w.witnesses), func(vs []*voter) bool { return len(holders(vs)) < 3 })
	}
	if !await(25, serving) {
		for _, pair := range aftermath.newer {
			if v := pair[0]; len(holders(v.peers())) == 0 {
				countFault("return the newer disk")
				kill(v)
				copyTo(v.disk, pair[1].disk)
				revive(v)
			}
		}
	}
	if !await(35, serving) {
		expect(p(19, 22, 32, 34, 205), false, "no service after faults of a minority of disks:%s", describe(addrs(everyVoter())))
	}
	for _, pair := range aftermath.twins {
		await(10, func() bool { return anyReady(pair[:]) })
		endTwin(pair[0], pair[1])
	}
	aftermath.twins, aftermath.newer = nil, nil
	await(30, func() bool {
		unready := those(everyVoter(), func(v *voter) bool { return !ready(v.addr) })
		for _, v := range those(unready, func(v *voter) bool { return anyIn("refused", v)() }) {
			expect(p(18), w.replace(v) == nil, "replace of %s failed", v.addr)
		}
		return len(unready) == 0
	})
	for _, v := range everyVoter() {
		asides, _ := filepath.Glob(v.disk + "/*.aside")
		inEach(asides, func(name string) { os.RemoveAll(name) })
	}
}

// hostsBack saves writes on just three of five hosts, cuts the power, and restores one or two of those, with their witnesses' voters.
// The only host that is sure to have the writes starts last.
func hostsBack() {
	hosts := shuffled(everyHost())
	back, thaw := votersOn(hosts[:draw(1, 2, 2)]...), freeze(votersOn(hosts[3:]...)...)
	countFault("take a minority of hosts back")
	sleep(draw(0, 0.3, 2))
	goOn := freeze(back...)
	old := backUp(back, quickly)
	goOn()
	sleep(draw(0.1, 0.5, 1, 3))
	last, rest := powerOff(hosts[2]), powerOff(without(hosts, hosts[2])...)
	thaw()
	for i, v := range back {
		v.disk = old[i]
	}
	rest()
	sleep(draw(0.0, 4))
	last()
	unlatchSharingWitnesses()
	aftermath.harmed.Store("hosts", true)
}

func isLatchedBySharing(addr string) bool {
	s := statusOf(addr)
	return s.State == "recovery-required" && strings.Contains(s.Reason, "it shares its groups' hosts")
}

// unlatchSharingWitnesses ends the latch of witnesses that have seen three shared hosts go on alone, and no other latch.
// Its word is true only of a majority of the hosts. But it keeps the records, so the groups must restart unaided and lose nothing.
func unlatchSharingWitnesses() {
	isLatched := func(v *voter) bool { return isLatchedBySharing(v.addr) }
	await(25, func() bool {
		return !slices.ContainsFunc(w.witnesses, func(vs []*voter) bool {
			if !slices.ContainsFunc(vs, isLatched) {
				return len(holders(vs)) < 3
			}
			command := slices.Concat([]string{"recover"}, vs[0].flags(), []string{"--not-restored", "--timeout", "20s"})
			if out, _ := w.operate(command...); codeIn(out) != "" {
				countFault("end the latch of a witness that shares hosts")
				w.operate(append(command, "--confirm", codeIn(out))...)
			}
			return true
		})
	})
}
