//go:build ignore

package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

var witnessIPs = []string{"10.77.2.1", "10.77.2.2", "10.77.2.3", "10.77.2.4", "10.77.2.5", "10.77.2.6", "10.77.2.7", "10.77.2.8", "10.77.2.9", "10.77.2.10"}

func init() {
	scenarios["witnesses"] = func() {
		*nHosts = 5
		form(groups, 5, "--witness-hosts", strings.Join(witnessIPs, ","))
		startLoad(*scale)
		if sleep(2); witnessTrouble() {
			finishLoad(true)
		}
	}
	scenarios["clocks"] = func() {
		for range 4 {
			plainFaults = append(plainFaults, wrongClock, suspend)
		}
		stormOf(false, true)()
	}
}

type offsets struct{ wall, mono, fixed int64 }

var clocks sync.Map

func offsetsOf(s *seat) *offsets {
	o, _ := clocks.LoadOrStore(s.process, &offsets{})
	return o.(*offsets)
}
func setClock(s *seat) {
	o := offsetsOf(s)
	err := try("", "python3", "-B", os.Getenv("HERE")+"/../clock.py", itoa(s.cmd.Process.Pid), itoa(o.wall), itoa(o.mono), itoa(o.fixed))
	note("clock of %v: %v %v", s, *o, err)
}

func wrongClock() {
	ss := victims(anyGroup(), 1, pick(1, 5))
	by := pick[int64](-400*86400, -7200, -300, -8, 0, 8, 300, 7200, 4000*86400)
	holding(fmt.Sprint("wall clock off by ", by), ss, func() {
		set := func(wall, fixed int64) {
			each(ss, func(s *seat) {
				defer freeze(s)()
				sleep(0.02)
				offsetsOf(s).wall, offsetsOf(s).fixed = wall, fixed
				setClock(s)
			})
		}
		if sleep(0.3); by == 0 {
			set(0, time.Now().Unix())
		} else {
			set(by, 0)
		}
		sleep(between(2, 8))
		set(0, 0)
	})
}

// suspend is a paused virtual machine: its clocks stand still too.
func suspend() {
	ss := victims(anyGroup(), 1, pick(1, 5))
	holding("suspend with stopped clocks", ss, func() {
		sleep(0.3)
		d := pick[int64](1, 3, 6, 18)
		defer freeze(ss...)()
		sleep(float64(d) + 0.05)
		each(ss, func(s *seat) { offsetsOf(s).mono -= d; setClock(s) })
	})
}

func confirm(args ...string) (string, bool) {
	var out string
	for range 6 {
		out, _ = operate(append(args, "--timeout", "20s")...)
		if m := regexp.MustCompile(`--dead (\S+)`).FindStringSubmatch(out); m != nil && !slices.Contains(args, "--dead") {
			args = append(args, "--dead", m[1]) // we killed them
			continue
		}
		if m := regexp.MustCompile(`--confirm (\w+)`).FindStringSubmatch(out); m != nil {
			if _, err := operate(append(args, "--timeout", "30s", "--confirm", m[1])...); err == nil {
				return out, true
			}
		}
		sleep(1)
	}
	return out, false
}

func rebuild(w string) {
	ss := seatsOf(w)
	kill(ss...)
	for _, s := range shuffled(ss)[:pick(2, 3, 4, 5)] {
		os.RemoveAll(s.disk)
	}
	start(ss...)
	out, ok := confirm("recover", "--witness", w[1:])
	expect("221", ok, "recover --witness failed: %s", out)
}

func witnessTrouble() bool {
	allServe := func(promises, during string) {
		for g := range groups {
			expect(promises, saves("g"+itoa(g), 15), "g%d saved nothing for 15 s, with %s", g, during)
		}
	}
	whole := func(how string) {
		out, err := operate("status", "--wait", "40s")
		expect("220 221 111", err == nil, "after %s: %s", how, out)
	}
	hows := []string{"rebuilt", "rebuilt, with leaders killed", "slow links to one", "slow links to both", "slow disks in both", "one full", "both full", "rebuilt, then a rollback", "both rebuilt in turn", "dropped, and a restart as it returns"}
	if only := os.Getenv("ONLY"); only != "" {
		hows = strings.Split(only, ";")
	}
	for i, until := 0, now()+*seconds; now() < until; i++ {
		how, w := hows[i%len(hows)], someWitness()
		note("FAULT %s %s", how, w)
		add(&rec.Faults, "witness: "+how)
		ips := ipsOf(seatsOf(w))
		if strings.Contains(how, "both") {
			ips = slices.Compact(slices.Sorted(slices.Values(ipsOf(seatsIf((*seat).isWitness)))))
		}
		switch how {
		case "rebuilt":
			rebuild(w)
			allServe("133 135 221", how)
		case "both rebuilt in turn":
			rebuild("w0")
			whole(how)
			rebuild("w1")
			allServe("133 135 221", how)
		case "rebuilt, with leaders killed":
			done := make(chan bool)
			go func() { rebuild(w); sleep(2); close(done) }()
			for going := true; going; {
				select {
				case <-done:
					going = false
				default:
					thaw := freeze(leaderFirst(someGroup())[0])
					sleep(between(0.2, 0.6))
					thaw()
				}
			}
			allServe("133 135 221", how)
		case "rebuilt, then a rollback":
			ss := seatsOf(someGroup())
			each(ss, func(s *seat) { copyDir(s.disk, s.disk+".old") })
			rebuild(w)
			whole(how)
			kill(ss...)
			lift := ban("23 220", "its disks had gone back", ss...)
			each(ss, func(s *seat) { s.disk += ".old" })
			start(ss...)
			expect("21 220", await(20, func() bool { return statusOf(ss[0]).State == "recovery-required" }), "no latch:%s", describe(ss))
			kill(ss...)
			lift()
			each(ss, func(s *seat) { os.RemoveAll(s.disk); s.disk = strings.TrimSuffix(s.disk, ".old") })
			start(ss...)
		case "dropped, and a restart as it returns":
			thaw := freeze(seatsOf(w)...)
			sleep(33)
			allServe("133 220", how)
			ss := seatsOf(someGroup())
			log := top + "/" + ss[0].group + ".log"
			n := strings.Count(text(log), "changing the list")
			thaw()
			for t := now() + 10; now() < t && strings.Count(text(log), "changing the list") == n; sleep(0.001) {
			}
			ss = seatsIf(func(s *seat) bool { return !s.isWitness() })
			kill(ss...)
			start(ss...)
		case "slow links to one", "slow links to both":
			d := pick("100ms", "300ms", "600ms")
			each(ips, func(ip string) {
				note("netem %s %v", d, try("", "tc", "qdisc", "add", "dev", hostAt(ip).link, "root", "netem", "delay", d))
			})
			sleep(8)
			allServe("133 191", how+" "+d)
			each(ips, func(ip string) { try("", "tc", "qdisc", "del", "dev", hostAt(ip).link, "root") })
		case "slow disks in both":
			d, end := pick(0.5, 1.5, 4), now()+14
			go func() { sleep(5); allServe("191", how) }()
			each(ips, func(ip string) {
				for now() < end {
					sh("", "fsfreeze", "-f", ownMount(ip))
					sleep(d)
					sh("", "fsfreeze", "-u", ownMount(ip))
				}
			})
		default:
			each(ips, func(ip string) {
				try("", "fallocate", "-l", "16G", ownMount(ip)+"/filler")
				try("", "dd", "if=/dev/zero", "of="+ownMount(ip)+"/filler2", "bs=4k", "count=10000")
			})
			sleep(3)
			for _, s := range victims(w, 1, 2) {
				kill(s)
				start(s)
			}
			if sleep(8); how == "one full" {
				allServe("133", how)
			}
			note("while full:%s", describe(seatsOn(ips...)))
			each(ips, func(ip string) { os.Remove(ownMount(ip) + "/filler"); os.Remove(ownMount(ip) + "/filler2") })
		}
		if !settle("4 25 33 34 215", 60, allSeats()) && !mend() {
			return false
		}
		whole(how)
	}
	return true
}
