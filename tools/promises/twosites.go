package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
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
		countFault(zone + " lost " + way)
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
		rejoin()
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
