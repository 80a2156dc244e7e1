package main

import (
	"maps"
	"os"
	"path"
	"slices"
	"strings"
)

func seat(v *voter) { v.peers()[v.slot] = v }

// twin returns a second voter for a slot, which has yet to be started.
func (v *voter) twin(addr, disk string) *voter {
	return &voter{witness: v.witness, group: v.group, slot: v.slot, home: v.home, addr: addr, disk: disk}
}

// clone starts one. In a fleet with names, some never get their slot's.
func clone(v *voter, disk string) *voter {
	c := v.twin(w.away(v), disk)
	c.unnamed = chance(0.25)
	revive(c)
	return c
}

// succeed requires that a copy takes a silent voter's slot. Beside a paused one it must first wait, until an operator names it.
func succeed(c *voter, besidePaused bool) {
	if besidePaused {
		lift := ban(p(3, 16), "its original was only paused", c)
		sleep(3)
		lift()
		w.replace(c)
	}
	settle(p(16), c)
}

// hungVoter starts a copy beside a leader that never wakes in time. It must outwait the pause of the requirements, and then need no operator.
func hungVoter(float64) {
	w.form()
	lightLoad(0.1)
	sleep(2)
	old := w.victims(0, true)[0]
	thaw := freeze(old)
	heir := clone(old, w.copyDisk(old.disk))
	lift := ban(p(3, 16), "its original was only paused", heir)
	sleep(40)
	lift()
	settleWithin(3*patience, p(4, 16), heir) // each new leader begins the minute again
	lift = ban(p(3, 9, 16), "its copy had been given its slot", old)
	thaw()
	expectState(p(3, 16), "refused", "its copy had been given its slot", old)
	lift()
	kill(old)
	seat(heir)
	finish()
}

func anyCopy(v *voter) string { return w.copyDisk(v.disk, [][]string{nil, {"-l"}}[w.rng.IntN(2)]...) }

// authors has the group and slot that wrote each subdirectory which has been given to another voter.
var authors = map[string][2]int{}

// lend returns a voter's disk, which another is about to get.
func lend(v *voter) string {
	for name := range digests(v.disk) {
		if _, known := authors[path.Dir(name)]; !known {
			authors[path.Dir(name)] = [2]int{v.group, v.slot}
		}
	}
	return v.disk
}

// expectRefusal starts a voter on a disk that it must leave as it is, and then has an operator replace it.
// Another voter's files are then to stay where they are, and its own are to be set aside.
func expectRefusal(v *voter, why string, foreign bool) {
	before := digests(v.disk)
	lift := ban(p(3, 9, 12, 17), why, v)
	revive(v)
	expect(p(3, 17), await(patience, anyIn("refused", v)), "%s was not refused, though %s", v.addr, why)
	sleep(4)
	restart([]*voter{v})
	await(patience, anyIn("refused", v))
	sleep(1)
	lift()
	after := digests(v.disk)
	for name, sum := range before {
		expect(p(17), after[name] == sum, "%s, yet its file %s was changed or deleted", why, name)
	}
	delete(before, "/known-witnesses.json") // addresses, which are no log or snapshot, and stay in use
	w.replace(v)
	settle(p(18), v)
	var gone []string
	ok := await(10, func() bool {
		kept := map[[32]byte]bool{}
		for name, sum := range digests(v.disk) {
			author, lent := authors[path.Dir(name)]
			kept[sum] = kept[sum] || foreign || lent && author != [2]int{v.group, v.slot} || strings.Contains(name, ".aside")
		}
		gone = slices.DeleteFunc(slices.Collect(maps.Keys(before)), func(name string) bool { return kept[before[name]] || !strings.Contains(name, "-") })
		return len(gone) == 0
	})
	expect(p(18), ok, "after replace, %s had not kept its old %v", v.addr, gone)
}

// goBack leaves three voters with the latest writes, the first n of which go back to an old or empty disk, and kills all five.
func goBack(v []*voter, n int, empty bool, age float64) (real []string) {
	freeze(v[3:]...)
	var old []string
	for _, x := range v[:n] {
		old = append(old, w.copyDisk(x.disk))
	}
	served(v[0].group, patience)
	sleep(age)
	kill(v...)
	for i, x := range v[:n] {
		if real, x.disk = append(real, x.disk), old[i]; empty {
			x.disk = w.newDisk()
		}
	}
	return real
}

func putBack(v []*voter, real []string) {
	kill(v...)
	for i, disk := range real {
		v[i].disk = disk
	}
	revive(v...)
}

func expectLatch(promises []int, why string, v []*voter) {
	defer ban(promises, why, v...)()
	revive(v...)
	expect(promises, await(patience, anyIn("recovery-required", v...)), "group %d did not latch, though %s", v[0].group, why)
	sleep(2)
}

// moveAndRecover kills three or more of a group, and starts them at new addresses while the old ones are silent. They could be
// copies, so the group must latch. An operator's plan must then list no loss, and none is excused in the record.
func moveAndRecover(group, moved []*voter) {
	const why = "three voters or more had left silent addresses"
	defer closePeerPorts(moved)()
	kill(moved...)
	for _, x := range moved {
		x.addr = w.away(x)
	}
	lift := ban(p(5, 21, 197), why, moved...)
	revive(moved...)
	expectState(p(5, 21), "recovery-required", why, group...)
	liftGroup := banGroup(p(5, 21, 197), why, group)
	sleep(2)
	plans := len(rec.Plans)
	plan := planFor(group)
	expectState(p(5, 21), "recovery-required", why+", and no plan had been confirmed", group...)
	liftGroup()
	lift()
	if expect(p(28), plan != nil, "recover showed no plan for group %d", group[0].group) {
		w.confirm(plan)
	}
	expect(p(28, 34), w.mend(group[0].group), "recover did not mend group %d", group[0].group)
	expect(p(1, 28), len(rec.Plans) == plans, "a plan listed a loss, though every disk was its voter's latest")
}

// diskFaults stay within the limits that the documents state.
var diskFaults = []fault{
	{"copy a live voter, then kill the original", func(v []*voter) {
		c := clone(v[0], w.copyDisk(v[0].disk))
		await(patience, func() bool { return anyIn("refused", c)() || ready(c.addr) })
		if !anyIn("refused", c)() { // the original was slow to answer, as it may be
			kill(v[0])
			seat(c)
			return
		}
		lift := ban(p(3, 9, 15, 96), "it was a refused copy", c)
		kill(v[0])
		sleep(2)
		restart([]*voter{c})
		sleep(4)
		revive(v[0])
		settle(p(4), v[0])
		lift()
		kill(c)
	}},
	{"copy a silent voter", func(v []*voter) {
		disk := []string{anyCopy(v[0]), v[0].disk}[w.rng.IntN(2)]
		var wake func()
		isPaused := w.rng.IntN(2) == 0
		if isPaused {
			wake = freeze(v[0])
		} else {
			wake = w.part(ips(v[:1]), clientIPs, "drop")
		}
		c := clone(v[0], disk)
		succeed(c, isPaused)
		lift := ban(p(3, 9, 16), "its copy had been given its slot", v[0])
		wake()
		sleep(3)
		lift()
		kill(v[0])
		seat(c)
	}},
	{"restore a superseded backup", func(v []*voter) {
		old := w.copyDisk(v[0].disk)
		restart(v[:1])
		settle(p(4), v[0])
		kill(v[0])
		v[0].disk = old
		expectRefusal(v[0], "it was on a superseded backup", false)
	}},
	{"start on another voter's disk", func(v []*voter) {
		kill(v[0])
		v[0].disk = w.copyDisk(lend([]*voter{v[1], w.seats[1-v[0].group][v[0].slot]}[w.rng.IntN(2)]))
		expectRefusal(v[0], "it was on another voter's disk", true)
	}},
	{"need old or empty disks for the quorum", func(v []*voter) {
		n := 1 + w.rng.IntN(2)
		old := []string{w.copyDisk(v[0].disk), w.copyDisk(v[1].disk)}
		sleep(1)
		kill(v[:n]...)
		for i, x := range v[:n] {
			x.disk = []string{old[i], w.newDisk()}[w.rng.IntN(2)]
		}
		revive(v[:n]...)
		settle(p(12, 19), v[:n]...)
		defer freeze(v[3:]...)()
		expectService(v, "two voters frozen")
		sleep(1)
	}},
	{"an old or empty disk and two laggards", func(v []*voter) { besideLaggards(v, true, w.rng.IntN(2) == 1) }},
	{"kill five, with two on old disks", func(v []*voter) {
		goBack(v, 2, false, 0.2)
		revive(v...)
	}},
	{"kill five, with two on empty disks, and recover", func(v []*voter) {
		goBack(v, 2, true, 0.2)
		revive(v...) // the records show that the other three have every saved write, so a latch takes one more
		settle(p(4, 19), v...)
		goBack(v, 2, true, 0.2)
		v[3].disk = w.newDisk()
		why := "three disks were empty"
		lift := ban(p(5, 27), "no plan had been confirmed", v...)
		expectLatch(p(5, 21), why, v)
		kill(v...)
		expectLatch(p(5, 21), why+", and all had restarted", v)
		planFor(v)
		sleep(1)
		lift()
		expect(p(28), w.mend(v[0].group), "recover did not mend group %d", v[0].group)
	}},
	{"kill five, with three on old disks, then on the real ones", func(v []*voter) {
		real := goBack(v, 3, false, 4)
		expectLatch(p(5, 12, 23), "three disks had gone back by four seconds", v)
		putBack(v, real)
		settle(p(22), v...)
	}},
	{"kill the whole fleet, with three on old disks, then on the real ones", func(v []*voter) {
		real, others, witnesses := goBack(v, 3, false, 4), w.seats[1-v[0].group], slices.Concat(w.witnesses...)
		for range 2 {
			kill(slices.Concat(others, witnesses)...)
			revive(others...)
			revive(witnesses...)
		}
		settle(p(4, 20), others...)
		expectLatch(p(5, 12, 23), "three disks had gone back by four seconds", v)
		putBack(v, real)
		settle(p(22), v...)
	}},
	{"kill five, and start on empty disks, then on the real ones", func(v []*voter) {
		kill(v...)
		var real []string
		for _, x := range v {
			real, x.disk = append(real, x.disk), w.newDisk()
		}
		lift := ban(p(5, 12, 30), "all five disks were empty", v...)
		revive(v...)
		sleep(5)
		lift()
		putBack(v, real)
	}},
	{"copy three frozen voters", func(v []*voter) {
		thaw := freeze(v[:3]...)
		var copies []*voter
		for _, x := range v[:3] {
			copies = append(copies, clone(x, w.copyDisk(x.disk)))
		}
		sleep(0.1)
		lift := ban(p(5, 9, 21), "three voters were only silent", slices.Concat(copies, v[3:])...)
		sleep(6)
		lift()
		kill(copies...)
		thaw()
	}},
	{"delete or swap live disks", func(v []*voter) {
		if w.rng.IntN(2) == 0 {
			os.RemoveAll(v[0].disk)
			os.RemoveAll(v[1].disk)
		} else {
			spare := w.newDisk()
			os.Rename(lend(v[0]), spare)
			os.Rename(lend(v[1]), v[0].disk)
			os.Rename(spare, v[1].disk)
		}
		sleep(2)
		settle(p(32), v...)
	}},
	storm,
	{"move all five to new addresses", func(v []*voter) {
		moveAndRecover(v, v)
		ctx, cancel := patiently()
		defer cancel()
		expect(p(36), goClients[0].Ping(ctx) == nil, "the Go client did not find group %d", v[0].group)
	}},
}

// storm kills, pauses and cuts off any voters with no rest, while two of them keep coming back on old and empty disks.
var storm = fault{"a storm, with two slots on old and empty disks", func(v []*voter) {
	old := [2][]string{{w.copyDisk(v[0].disk)}, {w.copyDisk(v[1].disk)}}
	undo := [2]func(){func() {}, func() {}}
	for range 25 {
		some := w.victims(v[0].group, false)[:1+w.rng.IntN(3)]
		switch n, i := w.rng.IntN(8), w.rng.IntN(2); n {
		case 0:
			undo[0]()
			undo[0] = freeze(some...)
		case 1:
			undo[1]()
			undo[1] = w.part(ips(some), clientIPs, "drop")
		case 2:
			restart(w.victims(v[0].group, false)[:1+w.rng.IntN(5)])
		case 3:
			old[i] = append(old[i], w.copyDisk(v[i].disk))
		case 4, 5:
			kill(v[i])
			v[i].disk = w.copyDisk(old[i][max(0, len(old[i])-1-w.rng.IntN(2))])
			revive(v[i])
		case 6:
			kill(v[i])
			v[i].disk = w.newDisk()
			revive(v[i])
		case 7:
			undo[i]()
			undo[i] = func() {}
		}
		sleep(w.between(0, 0.8))
	}
	undo[0]()
	undo[1]()
	expect(p(28, 34), w.mend(v[0].group), "no operator's command mended group %d:%s", v[0].group, describe(addrs(v)))
}}
