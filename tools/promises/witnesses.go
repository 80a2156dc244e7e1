package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// witnessHosts run the witnesses alone, so that no fault of a data group's hosts touches them.
var witnessHosts = hostRange("10.9.200.", 1, 5)

// witnessFlags give a fleet two witnesses. Machines that run muster up run those too, unless the witnesses are kept apart.
func (s scenario) witnessFlags() []string {
	switch {
	case s.from == lastWithoutWitnesses:
		return nil
	case s.shared || s.machines && !s.apart && !s.crossed:
		return []string{"--witnesses", "2", "--witnesses-share-hosts"}
	}
	flags := []string{"--witnesses", "2", "--witness-hosts", s.hostsFlag(witnessHosts)}
	if s.apart && s.from == "" { // init would put twelve voters on the ten hosts
		flags = append(flags, "--witness-slots", "5")
	}
	return flags
}

// startWitnesses starts those that fleet.toml has.
func (w *world) startWitnesses() {
	for n, row := range w.rows("witness") {
		w.witnesses = append(w.witnesses, nil)
		for slot, addr := range row {
			w.witnesses[n] = append(w.witnesses[n], newWitnessVoter(n, slot, addr))
		}
		revive(w.witnesses[n]...)
	}
}

func newWitnessVoter(n, slot int, addr string) *voter {
	return &voter{witness: true, group: n, slot: slot, addr: addr, home: addr, disk: w.diskAt(ipOf(addr))}
}

// widen gives the witnesses their sixth slots. The new voters start amid a storm in the others, which then goes on in all.
func widen(seconds float64) {
	command := []string{"widen", "--timeout", "3s"}
	if !expect(p(419), await(patience, func() bool { w.operate(command...); return len(w.rows("witness")[0]) == 6 }), "widen added no slot") {
		return
	}
	var sixths []*voter
	for n, row := range w.rows("witness") {
		sixths = append(sixths, newWitnessVoter(n, 5, row[5]))
	}
	inWitnesses := []overlap{
		onSome("kill some", anyWitness, 1, 5, func(vs []*voter) { kill(vs...); inEach(vs, func(v *voter) { lasting(); revive(v) }) }),
		onSome("pause", anyWitness, 1, 3, func(vs []*voter) { defer freeze(vs...)(); lasting() }),
	}
	rage(seconds/4, inWitnesses, nil, func() func() {
		inEach(sixths, func(v *voter) {
			revive(v)
			sleep(w.between(0, 1.5))
			kill(v)
		})
		return nil
	})
	for n, v := range sixths {
		w.witnesses[n] = append(w.witnesses[n], v)
	}
	revive(sixths...)
	persist(p(419), command...)
	rage(seconds/2, slices.Concat(plainOverlaps, inWitnesses, []overlap{powerCut}), diskOverlaps, noChore)
}

var harms = []struct {
	name string
	do   func(some []*voter) (undo func())
}{
	{"kill", func(some []*voter) func() { kill(some...); return func() { revive(some...) } }},
	{"pause", func(some []*voter) func() { return freeze(some...) }},
	{"cut off", cutOffWitness},
}

// witnessFaults harm some voters of one witness. Every group must go on saving writes, through a change of its own leader too.
func witnessFaults() (faults []fault) {
	for _, harm := range harms {
		for _, n := range []int{1, 3, 5} {
			faults = append(faults, fault{fmt.Sprint(harm.name, " ", n, " of a witness"), func(v []*voter) {
				witness := slices.Clone(w.witnesses[w.rng.IntN(len(w.witnesses))])
				w.rng.Shuffle(len(witness), func(i, j int) { witness[i], witness[j] = witness[j], witness[i] })
				undo := harm.do(witness[:n])
				for g := range w.groups {
					expect(p(133), served(g, 10), "group %d saved nothing for 10 s, though one witness was whole", g)
				}
				restart(leading(v)[:1])
				expectService(v, "one witness harmed")
				sleep(w.between(1, 4))
				undo()
				settle(p(4, 34), witness...)
			}})
		}
	}
	return faults
}

// bothWitnesses harms every voter of both witnesses. No group may then answer, and all must go on once one witness is back.
func bothWitnesses(float64) {
	w.form()
	lightLoad(0.05)
	all := slices.Concat(w.seats...)
	for _, harm := range harms {
		sleep(1)
		first, second := harm.do(w.witnesses[0]), harm.do(w.witnesses[1])
		lift := ban(p(135), "it had no witness", all...)
		sleep(w.between(3, 8))
		lift()
		first()
		settle(p(34, 135), all...)
		second()
		settle(p(4, 34), slices.Concat(w.witnesses...)...)
	}
	finish()
}

// cutOffWitness closes the ports of some voters, and spares the other witness's on the same hosts.
func cutOffWitness(some []*voter) (heal func()) {
	var rules []string
	for _, v := range some {
		port, err := strconv.Atoi(strings.TrimPrefix(v.addr, v.ip()+":"))
		must(err)
		rules = append(rules, fmt.Sprintf("ip daddr %s tcp dport %d-%d drop", v.ip(), port, port+2),
			fmt.Sprintf("ip saddr %s tcp sport %d-%d drop", v.ip(), port, port+2))
	}
	return w.filter(rules...)
}
