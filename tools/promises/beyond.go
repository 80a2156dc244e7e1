package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// Each of these scenarios has one fault that loses saved writes, and so is beyond the limits.
// A fault calls lose just before it begins, with the groups whose writes may go.
type lossyFault struct {
	name string
	run  func(v []*voter, lose func(groups ...int))
}

// tailAge is for how many seconds a saved write is given to leave the records' tails, from which a restart could get it back.
const tailAge = 3

var lossyFaults = []lossyFault{
	{"five-backups", func(v []*voter, lose func(...int)) {
		lose(0)
		rewind(v, 5, afterAWrite(tailAge))
		recoverLatched(v)
	}},
	{"five-backups-witness-paused", func(v []*voter, lose func(...int)) {
		lose(0)
		rewind(v, 5, afterAWrite(tailAge))
		defer banUntilRecover(v)()
		reviveWithoutAWitness(v)
		expectState(p(5, 24), "recovery-required", "its disks had gone back", v...)
		aid(v)
	}},
	{"five-backups-of-a-moment-ago", rollBackAMoment(5)},
	{"three-backups-of-a-moment-ago", rollBackAMoment(3)},
	{"nothing-that-was-witnessed", rollBackUnwitnessed},
	{"every-data-disk", func(_ []*voter, lose func(...int)) {
		lose(0, 1)
		rewindTogether(slices.Concat(w.seats...), func() { sleep(tailAge) })
		inEach(w.seats, recoverLatched)
	}},
	{"every-disk", func(_ []*voter, lose func(...int)) { // it looks like a power cut, so only a client can notice
		lose(0, 1)
		rewindTogether(everyVoter(), func() { sleep(tailAge) })
		revive(everyVoter()...)
		aidAll()
	}},
	{"a-moves-source", rollBackMove(0)},
	{"a-moves-two-groups", rollBackMove(0, 1)},
	{"beside-live-voters", recoverBesideLiveVoters},
	{"three-disks", func(v []*voter, lose func(...int)) {
		lose(0)
		wipe(v, 3)
		recoverLatched(v)
	}},
	{"five-disks", func(v []*voter, lose func(...int)) {
		lose(0)
		wipe(v, 5)
		defer banUntilRecover(v)()
		revive(v...)
		aid(v)
	}},
	{"five-live-disks", func(v []*voter, _ func(...int)) { // the voters write their memory out again, so nothing is excused
		for _, x := range v {
			must(os.Rename(x.disk, w.newDisk()))
		}
		sleep(1)
		aid(v)
	}},
}

func (f lossyFault) scenario() scenario {
	return scenario{name: "lose-" + f.name, groups: 2, hosts: 10, wide: true, moving: strings.Contains(f.name, "move"), stakes: p(28), due: p(1, 69), run: func(float64) {
		w.form()
		calm.Store(true)
		pollExpiries()
		lightLoad(0.08)
		consume()
		addContenders()
		addSilentClients()
		watchForLosses()
		plantStandingSessions()
		for g := range w.groups {
			createMortals(g)
			every(0.01, writeTwins(g))
			every(0.05, func() { useAlias(g) })
		}
		lister := newCaller("app")
		every(1, func() { listByCommands(lister) })
		every(0.02, holdAliases(newCaller("app")))
		usePools()
		readMarkers := writeMarkers()
		calm.Store(false)
		sleep(4)
		f.inflict()
		sleep(3)
		finish()
		readMarkers()
		recMu.Lock()
		met := slices.ContainsFunc(rec.Silences, func(s Silence) bool { return s.Gone })
		recMu.Unlock()
		if !met && strings.HasPrefix(f.name, "every-") {
			panic("no Go client met the loss, so none can show that it was told")
		}
	}}
}

func (f lossyFault) inflict() {
	countFault("lose " + f.name)
	f.run(w.victims(0, true), func(groups ...int) { beginLoss(groups) })
	aidAll()
	if begun := losing.Load(); begun != nil {
		loss := Loss{begun.From, now(), begun.Groups, f.name == "every-disk"}
		losing.Store(&loss)
		add(&rec.Losses, loss)
	}
}

// afterAWrite saves one more, and waits for so many seconds.
func afterAWrite(seconds float64) func([]*voter) {
	return func(v []*voter) { expectService(v, "two voters frozen at most"); sleep(seconds) }
}

// rewind leaves a group dead, and returns its real disks. The first n voters then have backups from before meanwhile ran.
// The others have their own disks, but were frozen, so none has the latest writes.
func rewind(v []*voter, n int, meanwhile func([]*voter)) (real []string) {
	freeze(v[n:]...)
	real = rewindTogether(v[:n], func() { meanwhile(v) })
	kill(v[n:]...)
	return real
}

func rewindTogether(vs []*voter, meanwhile func()) (real []string) {
	old := backUp(vs, quickly)
	meanwhile()
	kill(vs...)
	for i, v := range vs {
		real, v.disk = append(real, v.disk), old[i]
	}
	return real
}

func wipe(killed []*voter, n int) {
	kill(killed...)
	for _, v := range killed[:n] {
		must(os.RemoveAll(v.disk))
	}
}

// banUntilRecover bans a group from now until the start of the first confirmation of a recover, if one comes.
func banUntilRecover(v []*voter) (lift func()) {
	from, liftAll := now(), banGroup(p(5, 12, 23, 27), "it had lost saved writes, and no plan had been confirmed", v)
	return func() {
		liftAll()
		recMu.Lock()
		defer recMu.Unlock()
		for _, o := range rec.Orders {
			for i := range rec.Bans {
				its := o.recovers() && (o.flag("--group") == fmt.Sprint(v[0].group) || slices.Contains(o.Args, "--all"))
				if b := &rec.Bans[i]; its && o.From > from && b.From >= from && b.Group == v[0].group {
					b.To = min(b.To, o.From)
				}
			}
		}
	}
}

// recoverLatched starts a dead group, which must latch and serve nothing until it is recovered.
func recoverLatched(v []*voter) {
	defer banUntilRecover(v)()
	revive(v...)
	expectState(p(5, 12, 23), "recovery-required", "it had lost saved writes", v...)
	sleep(w.between(1, 2))
	aid(v)
}

// rollBackAMoment goes back over only the last writes. The group must latch, unless the records' tails give all of them back.
func rollBackAMoment(n int) func([]*voter, func(...int)) {
	return func(v []*voter, lose func(...int)) {
		lose(0)
		rewind(v, n, func([]*voter) {
			o := Op{Model: "log", Key: keyIn(0, "log"), Verb: "push", Value: fresh()}
			by := rawWay(newCaller("app"))
			await(patience, func() bool { o.Value = fresh(); return perform(&lane{}, by, o)[0].settled() })
		})
		from, lift := now(), banUntilRecover(v)
		revive(v...)
		aid(v)
		recMu.Lock()
		recovered := rec.recoveredDuring(from, now())
		recMu.Unlock()
		if recovered { // or else it may serve at once, and no loss is excused
			lift()
		}
	}
}

// rollBackUnwitnessed goes back over writes that were sent while both witnesses were silent.
// No record shows them, so the group need not latch, and none of them may have been acknowledged.
func rollBackUnwitnessed(v []*voter, _ func(...int)) {
	witnesses := slices.Concat(w.witnesses...)
	freeze(witnesses...)
	sleep(1)
	lift := banGroup(p(121, 135), "no witness could note a write", v)
	rewind(v, 5, func([]*voter) {
		c := newCaller("app")
		expect(p(121), await(patience, func() bool {
			c.pinned = leading(v)[0].addr
			o := perform(&lane{}, rawWay(c), Op{Model: "log", Key: keyIn(0, "log"), Verb: "push", Value: fresh()})[0]
			return o.Host != "" && o.Word != "MOVED" && statusOf(c.pinned).Role == "leader"
		}), "no write reached a leader")
	})
	lift()
	restart(witnesses) // if thawed, they would find the notes in their sockets
	revive(v...)
}

// rollBackMove requires a latch, and that the recovers change no owner. If the target goes back too, it must get the moved sessions again.
func rollBackMove(groups ...int) func([]*voter, func(...int)) {
	return func(_ []*voter, lose func(...int)) {
		const last = 2047
		lose(groups...)
		restored := w.seats[:len(groups)]
		rewindTogether(slices.Concat(restored...), func() {
			persist(p(104), "move", "--hash-slots", fmt.Sprint("0-", last), "--to", "1")
			sleep(tailAge)
		})
		inEach(restored, recoverLatched)
		persist(p(104), "move", "--finish")
		for i := 0; i < standing; i += 10 {
			if key := standingKey(i); hashSlot(key) <= last {
				owner, got := ownerOf("GET", key)
				expect(p(105, 134), got == "value" && owner == 1, "%s had moved, and was then %v in group %d", key, got, owner)
			}
		}
	}
}

// recoverBesideLiveVoters has the operator write off three voters that it only cannot reach. Clients then reach both eras.
// The recover loses what the older has saved since the copies were made, and the older must then answer nothing.
func recoverBesideLiveVoters(v []*voter, lose func(...int)) {
	lose(0)
	disks := backUp(v[:3], quickly)
	heal, reveal := isolate(v[:3], "drop"), hide(v[:3], clientIPs...)
	copies := cloneAll(v[:3], disks)
	expectState(p(5, 21), "recovery-required", "three voters were only silent", copies...)
	aid(slices.Concat(copies, v[3:]))
	lift := ban(p(3, 124), "a recover had written it off", v[:3]...)
	reveal()
	sleep(3)
	heal()
	for i, x := range v[:3] {
		expectState(p(3, 124), "refused", "a recover had written it off", x)
		kill(x)
		seat(copies[i])
	}
	lift()
}
