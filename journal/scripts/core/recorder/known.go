//go:build ignore

package main

import (
	"fmt"
	"os"
	"syscall"
)

// These scenarios make the faults behind known bugs. With -control each leaves its trigger out.
func init() {
	for name, run := range map[string]func() bool{
		"known-silent-copy": silentCopy, "known-new-addresses": newAddresses, "known-third-witness": thirdWitness,
		"known-dark-host": darkHost, "known-hosts-restored": hostsRestored, "known-cloned-hosts": clonedHosts,
	} {
		scenarios[name] = func() { groups, *nHosts = 2, 5; underLoad(run)() }
	}
}

func silentCopy() bool {
	s := seatsOf("g0")[3]
	c, thaw := elsewhere(s, spareIP), func() {}
	if !*control {
		thaw = freeze(s)
	}
	copyDir(s.disk, c.disk)
	lift := ban("3", "it is a cloned copy", c)
	start(c)
	sleep(3)
	thaw()
	sleep(2)
	chooseTwin(s, c)
	lift()
	return settle("34", 30, allSeats())
}

// newAddresses is the known issue "Three voters at new addresses wait for an operator".
func newAddresses() bool {
	ss := seatsOf("g0")[:3]
	move := func(network string) {
		for i, s := range ss {
			c := elsewhere(s, fmt.Sprint(network, i+1))
			copyDir(s.disk, c.disk)
			start(c)
			s.become(c)
		}
	}
	stop(syscall.SIGTERM, ss...)
	move("10.77.1.")
	settle("4 198", 30, allSeats())
	if *control {
		stop(syscall.SIGTERM, ss...)
	}
	powerOff(ipsOf(ss))
	move("10.77.2.")
	return settle("4 34", 30, allSeats()) || mend()
}

// thirdWitness is the known issue "A witness's third voter that restarts does not rejoin".
func thirdWitness() bool {
	dark := homeIPs[3+bit(*control):]
	powerOn := powerOff(dark)
	sleep(2)
	ss := seatsOn(homeIPs[0])
	stop(syscall.SIGTERM, ss...)
	start(ss...)
	settle("4", 30, ss)
	powerOn()
	return settle("34", 60, allSeats())
}

func darkHost() bool {
	last := powerOff(homeIPs[4:])
	powerOff(homeIPs[:4])()
	if *control {
		last()
		last = func() {}
	}
	settle("4", 30, seatsOn(homeIPs[:4]...))
	last()
	return settle("34", 60, allSeats())
}

// In hostsRestored, the machines of the default layout go back to their snapshots.
func hostsRestored() bool {
	thaw := freeze(allSeats()...)
	sleep(0.3)
	each(allSeats(), func(s *seat) { copyDir(s.disk, s.disk+".old") })
	thaw()
	sleep(4)
	powerOn := powerOff(homeIPs)
	for _, s := range allSeats() {
		if !*control {
			s.disk += ".old"
		}
	}
	powerOn()
	defer sleep(4)
	return settle("34", 60, allSeats())
}

// In clonedHosts, clones of three machines, with their addresses, are on the network of the other two.
func clonedHosts() bool {
	cloned, others := homeIPs[:3], homeIPs[3:]
	copies := map[*seat]string{}
	thaw := freeze(seatsOn(cloned...)...)
	sleep(0.3)
	for _, s := range seatsOn(cloned...) {
		copies[s] = backupOf(s)
	}
	var rules []string
	for _, ip := range cloned {
		twin := &host{ip: ip}
		twin.boot()
		sh("", "ip", "route", "replace", ip, "dev", hostAt(ip).link, "src", routerIP)
		sh("", "ip", "route", "add", ip, "dev", twin.link, "table", "7")
		sh("", "ip", "rule", "add", "iif", twin.link, "table", "7")
		rules = append(rules, fmt.Sprintf("iifname %s ip daddr %s drop", hostAt(ip).link, ipSet(others)))
		defer func() {
			for _, s := range seatsOn(ip) {
				os.RemoveAll(copies[s])
			}
		}()
		for _, s := range seatsOn(ip) {
			if args := append([]string{muster, "serve", "--dir", folder, "--data", copies[s]}, s.flags()...); !*control {
				go func() { sleep(1); spawn("clones", "", s.addr, twin.enter(args...)...) }()
			}
		}
	}
	for _, ip := range others {
		sh("", "ip", "rule", "add", "iif", hostAt(ip).link, "table", "7")
	}
	firewall(rules...)
	thaw()
	lift := ban("3 9 29", "it reaches only clones of three voters that still serve", seatsOn(others...)...)
	await(25, func() bool { return len(unready(allSeats())) == 0 })
	sleep(3)
	lift()
	fmt.Println("not ready:", len(unready(seatsOn(cloned...))), "originals, and", len(unready(seatsOn(others...))), "of the others")
	readBackless = true
	return false
}

// readBackless is set by a scenario that ends without the last reads.
var readBackless bool
