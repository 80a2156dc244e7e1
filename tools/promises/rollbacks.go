package main

import (
	"fmt"
	"slices"
)

func watchfulLoad() {
	w.form()
	lightLoad(0.05)
	watchForLosses()
	sleep(2)
}

// tryOldDisks starts a group that is behind, and reports whether it served. If not, it gets its real disks back.
func tryOldDisks(v []*voter, real []string, meanwhile func(served bool)) bool {
	lift := ban(p(5, 12, 23, 121), "its group lacked saved writes", v...)
	revive(v...)
	wrong := await(10, func() bool { return slices.ContainsFunc(addrs(v), ready) })
	sleep(2)
	lift()
	if meanwhile(wrong); !wrong {
		putBack(v, real)
	}
	w.mend(v[0].group)
	return wrong
}

func witnessesDown(float64) {
	watchfulLoad()
	v, witnesses := w.victims(0, true), slices.Concat(w.witnesses...)
	real := goBack(v, 3, false, 4)
	kill(witnesses...)
	tryOldDisks(v, real, func(bool) {
		revive(witnesses...)
		expect(p(24), await(patience, anyIn("recovery-required", v...)), "the group did not latch when its witnesses came back")
	})
	finish()
}

func lastSecond(float64) {
	watchfulLoad()
	for range 4 {
		v := w.victims(0, true)
		if tryOldDisks(v, goBack(v, 3, false, 0.15), func(bool) {}) {
			break
		}
		sleep(2)
	}
	finish()
}

// wholeFleet restores every disk of the fleet from copies that are four seconds old.
func wholeFleet(float64) {
	watchfulLoad()
	all := slices.Concat(w.seats...)
	thaw := freeze(all...)
	var old, real []string
	for _, v := range all {
		old, real = append(old, w.copyDisk(v.disk)), append(real, v.disk)
	}
	thaw()
	sleep(4)
	kill(all...)
	for i, v := range all {
		v.disk = old[i]
	}
	tryOldDisks(all, real, func(bool) {})
	finish()
}

// A forking says how three voters are parted from the rest. By default the firewall rejects their packets.
type forking struct {
	byOperator    bool // it drops them, and an operator confirms recover
	withWitnesses bool // they still reach their witnesses, or with an operator do so again after the recover
}

// fork parts three voters from all other voters, but not from clients, and starts a copy of each.
func fork(how forking) {
	watchfulLoad()
	for i := 0; i < 6 && !tryToFork(how) && !how.byOperator; i++ { // the copies race the next write
		sleep(w.between(1, 2))
	}
	finish()
}

func tryToFork(how forking) (forked bool) {
	v := w.victims(0, true)
	actions := rejecting
	if how.byOperator {
		actions = []string{"drop"}
	}
	spared := clientIPs
	if how.withWitnesses && !how.byOperator {
		spared = slices.Concat(ips(w.seats[1]), witnessHosts, spared)
	}
	heal := w.part(ips(v[:3]), spared, actions...)
	var copies []*voter
	for _, x := range v[:3] {
		copies = append(copies, clone(x, w.copyDisk(x.disk)))
	}
	lift := func() {}
	if how.byOperator {
		await(patience, anyIn("recovery-required", copies...))
		hide := w.filter(fmt.Sprintf("ip saddr %s ip daddr %s drop", clientIP, set(ips(v[:3]))))
		expect(p(28), await(patience, func() bool {
			plan := planFor(v)
			return plan != nil && w.confirm(plan) == nil
		}), "recover did not mend a group whose old voters were cut off")
		hide()
		lift = ban(p(3, 124), "a recover had written it off", v[:3]...)
		if how.withWitnesses {
			before := heal
			heal = w.part(ips(v[:3]), slices.Concat(witnessHosts, spared), actions...)
			before()
		}
	}
	if forked = await(6, func() bool { return slices.ContainsFunc(addrs(copies), ready) }); forked {
		sleep(8)
	}
	heal()
	if forked = forked || anyIn("recovery-required", v[:3]...)(); forked {
		expect(p(29), await(patience, func() bool {
			return !slices.ContainsFunc(addrs(v[:3]), ready) && (how.byOperator || !slices.ContainsFunc(addrs(copies), ready))
		}),
			"both eras went on serving after they could meet")
		kill(v[:3]...)
		for _, c := range copies {
			seat(c)
		}
	} else {
		kill(copies...)
	}
	lift()
	w.mend(0)
	return forked
}
