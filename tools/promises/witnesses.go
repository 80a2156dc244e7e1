package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// witnessHosts run the witnesses alone, so that no fault of a data group's hosts touches them.
var witnessHosts = []string{"10.9.200.1", "10.9.200.2", "10.9.200.3", "10.9.200.4", "10.9.200.5"}

// withWitnesses returns a scenario's flags for a fleet that has two witnesses. Machines that run muster up run those too.
func (s scenario) withWitnesses() []string {
	flags := slices.Concat(s.flags, []string{"--witnesses", "2"})
	if s.machines {
		return flags
	}
	return append(flags, "--witness-hosts", strings.Join(witnessHosts, ","))
}

// startWitnesses starts those that fleet.toml has. A voter's group is then its witness's number.
func (w *world) startWitnesses() {
	for n, row := range w.rows("witness") {
		w.witnesses = append(w.witnesses, nil)
		for slot, addr := range row {
			disk := filepath.Join(w.dir, "witness", "data", fmt.Sprint(n, "-", slot))
			w.witnesses[n] = append(w.witnesses[n], &voter{group: n, slot: slot, addr: addr, disk: disk})
		}
		reviveWitness(w.witnesses[n]...)
	}
}

func reviveWitness(vs ...*voter) {
	for _, v := range vs {
		note("start witness %d slot %d at %s", v.group, v.slot, v.addr)
		v.process = w.spawn(v.ip(), fmt.Sprint("witness", v.group), "serve", "--dir", w.folder,
			"--witness", strconv.Itoa(v.group), "--slot", strconv.Itoa(v.slot), "--data", v.disk)
	}
}

var harms = []struct {
	name string
	do   func(some []*voter) (undo func())
}{
	{"kill", func(some []*voter) func() { kill(some...); return func() { reviveWitness(some...) } }},
	{"pause", func(some []*voter) func() { return freeze(some...) }},
	{"cut off", cutOffWitness},
}

// witnessFaults harm some voters of one witness. Every group must go on saving writes, through a change of its own leader too.
func witnessFaults() (faults []fault) {
	for _, harm := range harms {
		for _, n := range []int{1, 3, 5} {
			faults = append(faults, fault{fmt.Sprint(harm.name, " ", n, " of a witness"), func(v []*voter) {
				witness := slices.Clone(w.witnesses[w.rng.IntN(len(w.witnesses))])
				w.rng.Shuffle(5, func(i, j int) { witness[i], witness[j] = witness[j], witness[i] })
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
