package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
)

// A chore runs beside one round of faults. What it returns, unless nil, is run once those have ended.
type chore func() (afterwards func())

// sideBySide gives each group the deck's next fault, all at once, while the witnesses suffer faults of their own and the chore runs.
// It goes on until the time has passed and, if whole, until the deck has been used up.
func sideBySide(deck, ofWitnesses []fault, seconds float64, whole bool, next chore) {
	deck = shuffled(deck)
	for dealt, until := 0, now()+seconds; whole && dealt < len(deck) || now() < until; {
		afterwards := func() {}
		tasks := []func(){func() {
			if f := next(); f != nil {
				afterwards = f
			}
		}}
		for g, vs := range w.seats {
			if f := deck[dealt%len(deck)]; g < w.groups || !resizer.isAboutToShrink() {
				tasks, dealt = append(tasks, func() { f.strike(vs) }), dealt+1
			}
		}
		for _, vs := range w.witnesses {
			if len(ofWitnesses) > 0 && w.rng.IntN(2) == 0 {
				tasks = append(tasks, func() { sleep(w.between(0, 3)); draw(ofWitnesses...).strike(vs) })
			}
		}
		together(tasks...)
		if afterwards(); !restoreOrder() {
			return
		}
	}
}

// oneByOne runs each fault alone, in any group.
func oneByOne(deck []fault, next chore) {
	for _, f := range shuffled(deck) {
		together(func() { f.strike(w.seats[w.rng.IntN(w.groups)]) }, func() { next() })
		if !restoreOrder() {
			return
		}
	}
}

func noChore() func() { return nil }

// keepBackingUp takes a backup in some rounds, and in all until it has one.
func keepBackingUp() func() {
	if sleep(w.between(0, 3)); len(backups) == 0 || w.rng.IntN(3) == 0 {
		takeBackup(w.folder)
	}
	return nil
}

// strike runs a fault in a group or a witness, which must then have five ready voters.
func (f fault) strike(vs []*voter) {
	note("FAULT in %s: %s", vs[0].groupName(), f.name)
	countFault(f.name + map[bool]string{true: ", in a witness"}[vs[0].witness])
	f.run(lineUp(vs, w.rng.IntN(4) > 0, 10))
	if !settle(p(4, 11, 34), vs...) {
		note("NOT SO after: %s", f.name)
		mendAmong(vs)
	}
}

// restoreOrder sends each voter home. It reports whether the fleet is fit for another fault.
func restoreOrder() bool {
	for _, v := range everyVoter() {
		if v.addr != v.home && w.named {
			stop(syscall.SIGTERM, v)
			reviveAway(v)
			settle(p(4, 198), v.peers()...)
		}
	}
	expect(p(34, 210), await(patience, repairAliases), "the aliases could not be repaired")
	tidy()
	sleep(w.between(0, 1))
	return settle(p(4, 34), everyVoter()...)
}

// retired has the stopped voters of the groups that a shrink has emptied, whose disks are kept.
var retired [4][]*voter

// A resizing grows the fleet, moves hash slots about, and shrinks it again, one step in each round.
type resizing struct{ step int }

var resizer resizing

func (r *resizing) isAboutToShrink() bool { return r.step%3 == 2 }

func (r *resizing) next() (afterwards func()) {
	size := len(w.seats)
	var started [][]*voter
	switch r.step % 3 {
	case 0:
		started = grow(size + 1 + int(oneIf(!w.named && r.step%2 == 1 && size < 3)))
	case 1:
		for range 2 {
			moveSomething(func(args ...string) { persist(p(104), args...) })
		}
		if standingFences[0] != nil && rec.Wide {
			takeBackup(w.folder)
		}
	case 2:
		size = w.groups
		persist(p(104), "resize", "--groups", fmt.Sprint(size))
	}
	return func() {
		r.step++
		for g, vs := range w.seats[size:] {
			stop(syscall.SIGTERM, vs...)
			for _, v := range vs[:draw(0, 2, 5)] { // it will come back on its old disks, or on empty ones
				must(os.RemoveAll(v.disk))
			}
			retired[size+g] = vs
		}
		w.seats = append(w.seats[:size:size], started...)
	}
}

// grow starts the new groups' voters once fleet.toml has them.
func grow(size int) (started [][]*voter) {
	args := []string{"resize", "--groups", fmt.Sprint(size)}
	if hosts := hostRange("10.9.0.", w.hosts+1, w.hosts+5); w.named {
		inEach(hosts, func(ip string) { w.host(ip) })
		args = append(args, "--hosts", namesOf(hosts))
	}
	stop := meanwhile(0.05, func() {
		inService := regexp.MustCompile(`(?m)^groups = (\d+)`).FindStringSubmatch(read(filepath.Join(w.folder, "fleet.toml")))
		if g := len(w.seats) + len(started); g >= size || int(atoi(inService[1])) < size {
			return
		} else if vs := retired[g]; vs != nil {
			for slot, v := range vs {
				v.addr, v.home = w.homes()[g][slot], w.homes()[g][slot]
			}
			revive(vs...)
			started, retired[g] = append(started, vs), nil
		} else {
			started = append(started, w.startGroup(g))
		}
	})
	persist(p(104), args...)
	stop()
	return started
}

// moveSomething records where hash slots may go, since that says whose clocks bear on them.
func moveSomething(run func(args ...string)) {
	first := w.rng.IntN(16) * 1024
	m := Move{From: now(), To: math.MaxFloat32, First: first, Last: min(16383, first+draw(1, 3, 6)*1024-1), Group: w.rng.IntN(len(w.seats))}
	add(&rec.Moves, m)
	countFault("move")
	run("move", "--hash-slots", fmt.Sprint(m.First, "-", m.Last), "--to", fmt.Sprint(m.Group))
}
