package main

import (
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// zoneOf deals the hosts out to three zones, by the last number of their addresses.
func zoneOf(ip string) string { return fmt.Sprint("zone", (netip.MustParseAddr(ip).As4()[3]-1)%3) }

// sites loses each of three zones in turn, in a way of its own, and takes it back. Its operator runs recover only after the power cut.
func sites(float64) {
	machines := startMachines(6)
	homes := slices.Concat(w.homes()...)
	lightLoad(0.05)
	each := func(ms []*machine, do func(*machine)) {
		for _, m := range ms {
			do(m)
		}
	}
	off, on := func(m *machine) { m.signal(syscall.SIGKILL) }, func(m *machine) { m.start() }
	expectServed := func(promise int, when string) {
		expect(p(promise), served(0, patience) && served(1, patience), "the fleet did not serve %s:%s", when, describe(homes))
	}
	for way, z := range w.rng.Perm(3) {
		zone, site := zoneOf(machines[z].ip), []*machine{machines[z], machines[z+3]}
		rest := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return slices.Contains(site, m) })
		data, back := filepath.Join(site[0].dir, "data"), func() { each(site, on) }
		countFault([]string{"cut off a zone", "drain a zone, which returns on old and empty disks", "cut the power, and leave a zone dark"}[way])
		switch way {
		case 0:
			back = w.part([]string{site[0].ip, site[1].ip}, clientIPs, "drop")
			expectServed(145, "with a zone cut off")
		case 1:

			old := w.copyDisk(data)
			insist(p(145), "site", "drain", zone)
			each(site, off)
			expectServed(145, "with a zone dark")
			must(os.RemoveAll(filepath.Join(site[1].dir, "data")))
			must(os.RemoveAll(data))
			must(os.Rename(old, data))
		case 2:
			each(machines, off)
			each(rest, on)
			if _, err := w.operate("site", "lose", zone); err != nil { // a witness has only three disks
				recoveredAt.Store(math.Inf(1))
				expect(p(146), await(patience, recoverAll), "recover did not mend the groups:%s", describe(homes))
				recoveredAt.Store(now())
			}
		}
		insist(p(145), "site", "lose", zone)
		expectServed(146, "after site lose")
		spare := rest[w.rng.IntN(len(rest))]
		off(spare)
		expectServed(145, "without a lost zone and one more host")
		on(spare)
		back()
		insist(p(145), "site", "return", zone)
		ok := await(patience, func() bool { return allReady(homes) })
		expect(p(34, 145), ok, "not all voters were ready after site return:%s", describe(homes))
	}
	stopLoad()
	each(machines, off)
	each(machines, on)
	expect(p(4, 20), await(patience, func() bool { return allReady(homes) }), "the fleet did not come back from a power cut")
	readBack()
}
