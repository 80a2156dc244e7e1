package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// inTwoZones returns the first hosts of a range that are in zone0 and in zone1, so many of each.
func inTwoZones(prefix string, first, second int) []string {
	in := func(zone string) []string {
		return those(hostRange(prefix, 1, 19), func(ip string) bool { return zoneOf(ip) == zone })
	}
	return slices.Concat(in("zone0")[:first], in("zone1")[:second])
}

var confirmation = regexp.MustCompile(`--confirm (\w+)`)

// twoSites cuts the power of each of two zones in turn, or only its network. As a rule its operator then goes on without it.
func twoSites(seconds float64) {
	machines := startMachines(w.hosts)
	homes := slices.Concat(w.homes()...)
	lightLoad(0.05)
	expectServed := func(when string) {
		expect(p(428), served(0, patience) && served(1, patience), "the fleet did not serve %s:%s", when, describe(homes))
	}
	for round, until := 0, now()+seconds; round < 2 || now() < until; round++ {
		zone := fmt.Sprint("zone", round%2)
		site := those(machines, func(m *machine) bool { return zoneOf(m.ip) == zone })
		var ips []string
		for _, m := range site {
			ips = append(ips, m.ip)
		}
		sleep(w.between(1, 3))
		way := draw("its power, and gave it up", "its power, and gave it up", "its power, and waited for it", "its network, and gave it up")
		if round == 1 { // the second zone, so that every run has the hardest case
			way = "its network, and gave it up"
		}
		countFault(zone + " lost " + way)
		firstZone := those(machines, func(m *machine) bool { return zoneOf(m.ip) == "zone0" })
		mayRevive := zone == "zone1" && strings.Contains(way, "network")
		var restorable []*machine
		if mayRevive {
			restorable = keepOldData(firstZone)
		}
		rejoin := w.part(ips, clientIPs, "drop")
		sleep(w.between(0, 0.1))
		showToClients := w.filter(fmt.Sprintf("ip daddr %s drop", set(ips)), fmt.Sprintf("ip saddr %s drop", set(ips)))
		powerOn := func() {}
		if strings.Contains(way, "power") {
			powerOn = cutSitesPower(site)
		}
		givesUp := strings.Contains(way, "gave it up")
		if givesUp {
			plan, _ := w.operate("site", "lose", zone)
			code := confirmation.FindStringSubmatch(plan)
			if !expect(p(428), code != nil && !strings.Contains(plan, "Not proved"), "the plan was not one that loses nothing:\n%s", plan) {
				break
			}
			out, err := w.operate("site", "lose", zone, "--confirm", code[1])
			expect(p(428), err == nil, "one confirmation was not enough:\n%s", out)
			expectServed("after site lose")
		}
		showToClients()
		if strings.Contains(way, "network") {
			inEach(those(homes, func(addr string) bool { return slices.Contains(ips, ipOf(addr)) }), func(addr string) {
				expect(p(3, 428), !ready(addr), "%s is ready, though its zone has been given up", addr)
			})
			sleep(3) // the watchers ask it for keys
		}
		if mayRevive {
			bootOldDataFirst(firstZone, restorable, rejoin, homes)
			expectServed("on the first zone's true disks")
		} else {
			rejoin()
		}
		powerOn()
		if givesUp {
			insist(p(428), "site", "return", zone)
		}
		out, err := w.operate("status", "--wait", "60s", "--only", "voters,witnesses,placement")
		if !expect(p(4, 428), err == nil, "the fleet was not protected again:\n%s", out) {
			break
		}
	}
	stopLoad()
	readBack()
}

// keepOldData copies the groups' disks on some of a zone's machines, and returns those. It leaves the witnesses' alone.
func keepOldData(zone []*machine) []*machine {
	some := those(zone, func(m *machine) bool { return !slices.Contains(witnessHosts, m.ip) })
	some = some[w.rng.IntN(len(some)):]
	for _, m := range some {
		m.signal(syscall.SIGSTOP)
		copyTo(filepath.Join(m.dir, "data.other"), filepath.Join(m.dir, "data"))
		m.signal(syscall.SIGCONT)
	}
	return some
}

// bootOldDataFirst mends the link while the first zone is off, and boots those copies beside the zone that was given up. It then boots the true disks.
func bootOldDataFirst(zone, restored []*machine, mend func(), homes []string) {
	countFault("restore data hosts beside a zone that was given up")
	swapDisks := func(running, next []*machine) {
		for _, m := range running {
			m.signal(syscall.SIGKILL)
		}
		for _, m := range restored {
			must(unix.Renameat2(unix.AT_FDCWD, filepath.Join(m.dir, "data"), unix.AT_FDCWD, filepath.Join(m.dir, "data.other"), unix.RENAME_EXCHANGE))
		}
		for _, m := range next {
			m.start()
		}
	}
	swapDisks(zone, restored)
	mend()
	revived := await(20, func() bool { return slices.ContainsFunc(homes, ready) })
	expect(p(3, 428), !revived, "the zone that was given up serves beside restored disks:%s", describe(homes))
	swapDisks(restored, zone)
}

// cutSitesPower is powerOff for machines that have been cut off already.
func cutSitesPower(machines []*machine) (powerOn func()) {
	for _, m := range machines {
		m.signal(syscall.SIGSTOP)
	}
	for _, m := range machines {
		dropUnsynced(m.ip)
		m.signal(syscall.SIGKILL)
		unmountVolume(m.ip)
	}
	return func() {
		for _, m := range machines {
			mountVolume(m.ip)
			m.start()
		}
	}
}
