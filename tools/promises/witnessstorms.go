package main

import (
	"fmt"
	"os"
	"slices"
)

// In these faults no plan that loses a write is confirmed, so no loss is excused.

func underLargeValues(faults []fault) func(float64) {
	return func(seconds float64) {
		w.form()
		lightLoad(0.03)
		for g := range w.groups {
			by := rawWay(newCaller("app"))
			every(0.4, func() {
				o := perform(&lane{}, by, Op{Model: "session", Key: keyIn(g, "large"), Verb: "create", Owner: "owner", Value: fresh() + "+"})[0]
				perform(&lane{}, by, Op{Model: "session", Key: o.Key, Verb: "get"})
			})
		}
		inflict(faults, seconds/2, p(4, 34))
		finish()
	}
}

func anyReady(vs []*voter) bool { return slices.ContainsFunc(addrs(vs), ready) }

func dropping(from, to []string) string {
	return fmt.Sprintf("ip saddr %s ip daddr %s drop", set(from), set(to))
}

var copyFaults = []fault{
	{"start three to five voters, any of them on old disks", func(v []*voter) {
		thaw := freeze(v[5-w.rng.IntN(3):]...)
		var old, real []string
		for _, x := range v[:1+w.rng.IntN(5)] {
			old, real = append(old, w.copyDisk(x.disk)), append(real, x.disk)
		}
		sleep([]float64{0, 0.02, 1}[w.rng.IntN(3)])
		kill(v...)
		thaw()
		for i, disk := range old {
			v[i].disk = disk
		}
		started := w.victims(v[0].group, false)
		started, dark := started[:3], started[3:]
		if w.rng.IntN(2) == 0 {
			started, dark = v, nil
		}
		revive(started...)
		if await(6, func() bool { return anyReady(started) }) {
			note("OUTCOME: they serve")
			revive(dark...)
			return
		}
		note("OUTCOME: they do not serve")
		putBack(v, real)
	}},
	{"restart three voters, with two dark", func(v []*voter) {
		kill(v[3:]...)
		expectService(v, "two voters dead")
		restart(v[:1+w.rng.IntN(3)])
		settle(p(4), v[:3]...)
		revive(v[3:]...)
	}},
	{"run copies beside originals that they cannot reach", func(v []*voter) {
		copied := v[:3+w.rng.IntN(3)]
		heal := w.part(ips(v), slices.Concat(clientIPs, witnessHosts), "drop")
		// The originals keep their clients. They lose the witnesses until about when the copies found an era.
		reconnect := w.filter(dropping(ips(v), witnessHosts))
		sleep(w.between(0, 0.3))
		var copies []*voter
		for _, x := range copied {
			copies = append(copies, clone(x, w.copyDisk(x.disk)))
		}
		await(w.between(2, 20), func() bool { return anyIn("serving", copies...)() })
		reconnect()
		sleep(5)
		heal()
		won := false
		expect(p(4, 34), await(patience, func() bool {
			won = len(slices.DeleteFunc(addrs(copies), ready)) <= len(copies)-3
			return won || anyReady(copied)
		}), "neither side serves:%s", describe(addrs(slices.Concat(v, copies))))
		if note("OUTCOME: the copies won: %v", won); won {
			kill(copied...)
			for _, c := range copies {
				seat(c)
			}
		} else {
			kill(copies...)
		}
		w.mend(v[0].group)
	}},
}

func anyWitness() []*voter { return w.witnesses[w.rng.IntN(len(w.witnesses))] }

// loseWitness empties its disks, and recovers it with no records.
func loseWitness(witness []*voter) {
	kill(witness...)
	for _, x := range witness[:3+w.rng.IntN(2)] {
		must(os.RemoveAll(x.disk))
	}
	revive(witness...)
	expect(p(28, 221), await(patience, func() bool {
		plan := planFor(witness)
		return plan != nil && w.confirm(plan) == nil
	}), "recover did not mend witness %d", witness[0].group)
}

// linkFaults need no second witness.
var linkFaults = []fault{
	{"cut a leader from the witnesses, one way", func(v []*voter) {
		leader := ips(leading(v)[:1])
		defer w.filter([]string{dropping(leader, witnessHosts), dropping(witnessHosts, leader)}[w.rng.IntN(2)])()
		from := now()
		expect(p(133), served(v[0].group, 10), "group %d saved nothing for 10 s, though four voters reached the witnesses", v[0].group)
		note("OUTCOME: served after %.1f s", now()-from)
		sleep(w.between(1, 5))
	}},
	{"restart a witness's followers unheard, and then stop its leader", func(v []*voter) {
		witness := slices.Clone(anyWitness())
		i := max(0, slices.IndexFunc(witness, func(x *voter) bool { return statusOf(x.addr).Role == "leader" }))
		witness[0], witness[i] = witness[i], witness[0]
		// A host that loses power closes no connection.
		heal := w.filter(fmt.Sprintf("ip saddr %s ip daddr %s tcp flags & (fin | rst) != 0 drop", set(ips(witness[1:])), set(ips(v))))
		for _, x := range witness[1:] {
			kill(x)
			revive(x)
			settle(p(4), x)
		}
		heal()
		kill(witness[0])
		from := now()
		expect(p(133), served(v[0].group, 10), "group %d saved nothing for 10 s, though its witness had four voters", v[0].group)
		note("OUTCOME: served after %.1f s", now()-from)
		revive(witness[0])
		settle(p(4), witness...)
	}},
	{"harm a witness during a founding", func(v []*voter) {
		restart(v[:3+w.rng.IntN(3)])
		sleep(w.between(1.3, 1.9))
		witness := anyWitness()
		if some := witness[:1+w.rng.IntN(5)]; w.rng.IntN(2) == 0 {
			kill(some...)
			restart(v[:w.rng.IntN(6)])
			revive(some...)
		} else {
			thaw := freeze(some...)
			sleep(w.between(0.2, 3))
			restart(v[:w.rng.IntN(6)])
			thaw()
		}
		settle(p(4), witness...)
	}},
}

var listFaults = []fault{
	{"replace both records while two voters are frozen", func(v []*voter) {
		defer freeze(v[:2]...)()
		for _, witness := range w.witnesses {
			loseWitness(witness)
			awaitLists()
		}
	}},
	{"lose a witness, and kill leaders while the lists change", func(v []*voter) {
		witness := anyWitness()
		loseWitness(witness)
		for range 4 {
			leader := leading(v)[:1]
			restart(leader)
			settle(p(4), leader...)
		}
		awaitLists()
	}},
	{"lose a witness, and restart a group while its list changes", func(v []*voter) {
		loseWitness(anyWitness())
		sleep(w.between(0, 1))
		restart(v)
		expect(p(28), w.mend(v[0].group), "nothing mended group %d:%s", v[0].group, describe(addrs(v)))
		awaitLists()
	}},
}

func awaitLists() {
	out, err := w.operate("status", "--wait", "60s", "--only", "witnesses")
	expect(p(133), err == nil, "the groups did not replace their records: %s", out)
}
