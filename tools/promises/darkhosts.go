package main

import (
	"fmt"
	"syscall"
)

// thirdOfAWitness restarts a witness's third voter cleanly, while the hosts of two others are dark.
func thirdOfAWitness() {
	powerOn := powerOff(witnessHosts[3:]...)
	sleep(2)
	vs := votersOn(witnessHosts[0])
	stop(syscall.SIGTERM, vs...)
	revive(vs...)
	settleWithin(30, p(4), vs...)
	powerOn()
}

// darkAfterPowerCut leaves each of the witnesses' hosts dark in turn.
func darkAfterPowerCut() {
	for _, dark := range witnessHosts {
		others := without(everyHost(), dark)
		last := powerOff(dark)
		powerOff(others...)()
		began := now()
		settleWithin(15, p(4), votersOn(others...)...)
		note("without %s, all were ready after %.1f s", dark, now()-began)
		last()
		settle(p(4), everyVoter()...)
	}
}

// clonedHosts puts clones of three shared hosts, with their addresses, on the network of the other two. Clients reach the originals.
func clonedHosts(float64) {
	w.form()
	lightLoad(0.05)
	sleep(2)
	countFault("clone three hosts")
	cloned, others := everyHost()[:3], everyHost()[3:]
	vs := votersOn(cloned...)
	thaw := freeze(vs...)
	disks := backUp(vs, quickly)
	route := func(format string, args ...any) {
		run(fmt.Sprintf(format, args...)+"\n", inside(w.router, "ip", "-batch", "-")...)
	}
	twins := map[string]int{}
	var rules []string
	for _, ip := range cloned {
		original := w.host(ip)
		twins[ip] = namespace()
		route("route del %s/32", ip)
		connect(ip, twins[ip])
		route("route replace %[1]s/32 dev %[2]s\nroute add %[1]s/32 dev %[3]s table 7\nrule add iif %[3]s table 7", ip, linkOf(original), linkOf(twins[ip]))
		rules = append(rules, fmt.Sprintf("iifname %s ip daddr %s drop", linkOf(original), set(others)))
	}
	for _, ip := range others {
		route("rule add iif %s table 7", linkOf(w.host(ip)))
	}
	w.filter(rules...)
	thaw()
	lift := ban(p(3, 9, 29), "it reached only clones of three voters that still ran", votersOn(others...)...)
	sleep(1)
	for i, v := range vs {
		w.spawnIn(twins[v.ip()], "clones", w.muster, v.twin(v.addr, disks[i]).command()...)
	}
	await(25, func() bool { return anyReady(votersOn(others...)) })
	sleep(3)
	lift()
	stopLoad()
}
