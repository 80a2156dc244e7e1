package main

import (
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
)

// cutPowerOf is powerOff for machines.
func cutPowerOf(machines ...*machine) (powerOn func()) {
	var hosts []string
	for _, m := range machines {
		m.signal(syscall.SIGSTOP)
		hosts = append(hosts, m.ip)
	}
	return unplug(hosts, func() {
		for _, m := range machines {
			m.signal(syscall.SIGKILL)
		}
	}, func(ip string) { machines[slices.Index(hosts, ip)].start() })
}

// heirsOn returns, by home, the heirs of one host's voters. It watches those of the data groups.
func heirsOn(ip string) map[string]string {
	heirs, text := map[string]string{}, read(filepath.Join(w.folder, "fleet.toml"))
	for kind, rows := range map[string][][]string{"g": w.homes(), "w": w.rows("witness")} {
		lines := regexp.MustCompile(`(?m)^heirs\.`+kind+`\d+ = .*$`).FindAllString(text, -1)
		for g, row := range rows {
			for slot, heir := range regexp.MustCompile(`[0-9.]+:[0-9]+`).FindAllString(lines[g], -1) {
				if ipOf(row[slot]) != ip {
					continue
				}
				if heirs[row[slot]] = heir; kind == "g" {
					w.watch(g, heir)
				}
			}
		}
	}
	return heirs
}

// deadHost destroys one host and reboots another for nine minutes, with the default heal_after_seconds. Then all lose power.
func deadHost(float64) {
	machines := startMachines(12)
	lightLoad(0.2)
	sleep(2)
	dead, rebooted := machines[0], machines[1] // which are in two zones
	taking, idle := heirsOn(dead.ip), heirsOn(rebooted.ip)
	homes := slices.Concat(slices.Concat(w.homes(), w.rows("witness"))...)
	var voters []string
	for _, home := range homes {
		if heir, isDead := taking[home]; isDead {
			home = heir
		}
		voters = append(voters, home)
	}
	anyRuns := func(heirs map[string]string) (runs bool) {
		for _, heir := range heirs {
			runs = runs || statusOf(heir).State != ""
		}
		return runs
	}
	countFault("destroy a host, and reboot another")
	began := now()
	mend := cutPowerOf(dead)
	reboot := cutPowerOf(rebooted)
	expect(p(427), !await(began+540-now(), func() bool { sleep(1); return anyRuns(taking) || anyRuns(idle) }), "an heir ran within nine minutes")
	reboot()
	expect(p(427), await(began+720-now(), func() bool { return allReady(voters) }), "after 12 minutes, not all were ready:%s", describe(voters))
	note("OUTCOME: %d heirs were ready after %.0f s", len(taking), now()-began)
	expect(p(427), !anyRuns(idle), "an heir of the host that rebooted runs")

	countFault("cut the power of all machines")
	cutPowerOf(machines[1:]...)()
	expect(p(4, 20, 427), await(patience, func() bool { return allReady(voters) }), "the heirs did not come back from a power cut:%s", describe(voters))
	mend()
	insist(p(145), "site", "return", dead.ip)
	expect(p(34, 145), await(patience, func() bool { return allReady(homes) && !anyRuns(taking) }), "the slots did not go back:%s", describe(homes))
	stopLoad()
	readBack()
}

var fencedFlags = []string{"--roll-call", "fenced"}

// recreateThree cuts the power of three voters, whose volumes then start at new addresses.
func recreateThree(float64) {
	w.form()
	lightLoad(0.05)
	sleep(2)
	countFault("make three voters anew")
	v, began := w.victims(0, false)[:3], now()
	freeze(v...) // or one might see its disk fail, and say so to the others
	powerOff(ips(v)...)
	var disks []string
	for _, x := range v {
		mountVolume(x.ip())
		disks = append(disks, x.disk)
	}
	settleWithin(began+75-now(), p(199), cloneAll(v, disks)...)
	note("OUTCOME: they were ready after %.1f s", now()-began)
	stopLoad()
	readBack()
}

// pauseThreeBesideCopies pauses them for 40 s, and then for as long as it takes the copies to fence them.
func pauseThreeBesideCopies() {
	five := w.victims(0, true)
	v := five[:3]
	disks := backUp(v, quickly)
	thaw, began := freeze(v...), now()
	copies := cloneAll(v, disks)
	lift := ban(p(3, 199), "its original was paused for only 40 s", copies...)
	sleep(began + 40 - now())
	thaw()
	settle(p(4), v...)
	sleep(25) // until well after the minute
	lift()
	kill(copies...)

	thaw = freeze(v...)
	copies = cloneAll(v, backUp(v, quickly))
	settleWithin(75, p(199), copies...)
	lift = ban(p(3, 199), "copies had fenced it", v...)
	thaw()
	sleep(5)
	lift()
	endRivalry(five, copies, false)
}
