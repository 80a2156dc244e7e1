//go:build ignore

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var groups int

func someGroup() string   { return "g" + itoa(rand.N(groups)) }
func someWitness() string { return pick("w0", "w1") }
func anyGroup() string    { return pick(someGroup(), someGroup(), someWitness()) }

// victims gives some of a group's seats, usually with the leader.
func victims(g string, least, most int) []*seat {
	ss := shuffled(seatsOf(g))
	if chance(0.7) {
		ss = leaderFirst(g)
	}
	return ss[:least+rand.N(most-least+1)]
}

// holding runs a fault unless another has one of its seats.
func holding(name string, ss []*seat, f func()) {
	patience := 0.0
	if strings.Contains(name, "hosts") {
		patience = 2
	}
	for _, s := range ss {
		if !await(patience, s.TryLock) {
			return
		}
		defer s.Unlock()
	}
	note("FAULT %s %v", name, ss)
	if len(ss) > 0 && !slices.ContainsFunc(ss, func(s *seat) bool { return !s.isWitness() }) {
		name += " (witness)"
	}
	add(&rec.Faults, name)
	f()
}

func lasting() {
	if chance(*long) {
		sleep(pick(11.0, 20, 33, 40))
	}
	sleep(pick(0.2, 0.6, 1.5, 3, 5) * between(0.5, 1.3))
}

// sickDisks need -loops.
var sickDisks = []func(){
	func() {
		ips := shuffled(homeIPs)[:pick(1, 1, 2, 3)]
		holding("hosts' disks hang", seatsOn(ips...), func() {
			each(ips, func(ip string) {
				sh("", "fsfreeze", "-f", ownMount(ip))
				lasting()
				sleep(pick(0.0, 0, 11))
				sh("", "fsfreeze", "-u", ownMount(ip))
			})
		})
	},
	func() {
		ips := shuffled(homeIPs)[:pick(1, 2, 3, len(homeIPs))]
		holding("hosts' disks fill", seatsOn(ips...), func() {
			each(ips, func(ip string) {
				filler := ownMount(ip) + "/filler"
				try("", "fallocate", "-l", "16G", filler)
				if lasting(); chance(0.5) {
					ss := shuffled(seatsOn(ip))[:1]
					kill(ss...)
					start(ss...)
				}
				lasting()
				os.Remove(filler)
			})
		})
	},
}

// ownMount returns a host's folder, once it is sure that this is a file system of its own.
func ownMount(ip string) string {
	sh("", "mountpoint", "-q", hostAt(ip).dir)
	return hostAt(ip).dir
}

var proxyMu sync.Mutex

var plainFaults = []func(){
	func() {
		ss := victims(anyGroup(), 1, 2)
		holding("kill a minority", ss, func() { kill(ss...); lasting(); start(ss...) })
	},
	func() {
		ss := victims(anyGroup(), 3, 5)
		holding("kill a majority", ss, func() { kill(ss...); each(ss, func(s *seat) { lasting(); start(s) }) })
	},
	func() {
		ss := victims(anyGroup(), 1, 5)
		holding("SIGTERM", ss, func() {
			each(ss, func(s *seat) { sleep(between(0, 0.3)); stop(syscall.SIGTERM, s); lasting(); start(s) })
		})
	},
	func() {
		ss := victims(anyGroup(), 2, 5)
		holding("crash in a loop", ss, func() {
			each(ss, func(s *seat) {
				for range 4 {
					kill(s)
					start(s)
					sleep(between(0, 1.2))
				}
			})
		})
	},
	func() {
		ss := victims(anyGroup(), 1, pick(2, 5))
		holding("pause", ss, func() { each(ss, func(s *seat) { defer freeze(s)(); lasting() }) })
	},
	func() {
		g := anyGroup()
		for range 5 {
			ss := leaderFirst(g)[:1]
			holding("pause a leader briefly", ss, func() { defer freeze(ss...)(); sleep(between(0.1, 0.7)) })
		}
	},
	func() {
		ips := shuffled(homeIPs)[:pick(1, 1, 2, 3, len(homeIPs))]
		if resizing { // which starts voters at any time
			return
		}
		holding("power cut of hosts", seatsOn(ips...), func() { defer powerOff(ips)(); lasting() })
	},
	func() {
		ss := seatsOn(shuffled(homeIPs)[:pick(1, 1, 2)]...)
		holding("pause hosts", ss, func() { defer freeze(ss...)(); lasting() })
	},
	func() {
		holding("cut off hosts", nil, func() { defer cutOff(ipsOf(victims(anyGroup(), 1, 3)), chance(0.3))(); lasting() })
	},
	func() {
		holding("cut links one way", nil, func() {
			var rules []string
			for range 2 + rand.N(12) {
				rules = append(rules, fmt.Sprintf("ip saddr %s ip daddr %s %s", pick(homeIPs...), pick(homeIPs...), pick("drop", "drop", "meta l4proto tcp reject with tcp reset")))
			}
			defer firewall(rules...)()
			lasting()
		})
	},
	func() {
		ss := leaderFirst(someGroup())[:1]
		holding("lose replies, then kill", ss, func() {
			defer firewall(fmt.Sprintf("ip saddr %s ip daddr %s drop", ss[0].ip(), routerIP))()
			sleep(between(0.1, 1))
			kill(ss...)
			start(ss...)
		})
	},
	func() {
		if proxyMu.TryLock() {
			defer proxyMu.Unlock()
			holding("restart or pause the proxy", nil, func() {
				if chance(0.5) {
					proxy.signal(syscall.SIGSTOP)
					lasting()
					proxy.signal(syscall.SIGCONT)
					return
				}
				proxy.signal(syscall.SIGKILL)
				<-proxy.ended
				startProxy()
			})
		}
	},
}

const spareIP = "10.77.1.1"

func discard(s *seat) { kill(s); os.RemoveAll(s.disk) }

func replaceDisk(s *seat, from string) { os.RemoveAll(s.disk); copyDir(from, s.disk) }

// oldCopies has a backup of each data voter from the start of the round.
var oldCopies sync.Map

// diskTurn keeps each group to one fault of disks in a round, so that three current disks remain.
var diskTurn sync.Map

func diskFault(name string, g string, least, most int, f func(ss []*seat)) {
	ss := victims(g, least, most)
	if _, taken := diskTurn.LoadOrStore(g, true); !taken {
		holding(name, ss, func() { f(ss) })
	}
}

var diskFaults = []func(){
	func() {
		diskFault("an old copy or garbage is written over a running voter", someGroup(), 3, 5, func(ss []*seat) {
			each(ss[:pick(1, 2)], func(s *seat) {
				b := backupOf(s)
				defer os.RemoveAll(b)
				if lasting(); chance(0.6) {
					try("", "cp", "-a", b+"/.", s.disk)
					return
				}
				files, _ := filepath.Glob(s.disk + "/*/*")
				for _, name := range files {
					if f, err := os.OpenFile(name, os.O_WRONLY, 0); err == nil && chance(0.5) {
						info, _ := f.Stat()
						f.WriteAt([]byte("garbage"), rand.N(min(info.Size(), 100_000)+1))
						f.Close()
					}
				}
			})
			sleep(between(0, 1.5))
			kill(ss...)
			start(ss...)
		})
	},
	func() {
		diskFault("clones race their originals", anyGroup(), 1, 1, func(ss []*seat) {
			s := ss[0]
			c := elsewhere(s, spareIP)
			copyDir(s.disk, c.disk)
			switch rand.N(3) {
			case 0:
				start(c)
			case 1:
				kill(s)
				start(shuffled([]*seat{s, c})...)
			default:
				thaw := freeze(s)
				start(c)
				sleep(between(0.3, 2))
				thaw()
			}
			sleep(between(2, 5))
			add(&twins, [2]*seat{s, c})
		})
	},
	func() {
		diskFault("empty disks", someGroup(), 1, 2, func(ss []*seat) {
			kill(ss...)
			each(ss, func(s *seat) { os.RemoveAll(s.disk); lasting(); start(s) })
		})
	},
	func() {
		diskFault("an empty or old disk", someWitness(), 1, 1, func(ss []*seat) {
			b := backupOf(ss[0])
			defer os.RemoveAll(b)
			lasting()
			kill(ss...)
			if replaceDisk(ss[0], b); chance(0.4) {
				os.RemoveAll(ss[0].disk)
			}
			start(ss...)
		})
	},
	func() {
		diskFault("a minority on backups, and the others killed", someGroup(), 3, 5, func(ss []*seat) {
			b0, b1 := backupOf(ss[0]), backupOf(ss[1])
			defer os.RemoveAll(b0)
			defer os.RemoveAll(b1)
			lasting()
			kill(ss...)
			for i, b := range []string{b0, b1} {
				add(&newer, [2]any{ss[i], backupOf(ss[i])})
				replaceDisk(ss[i], b)
			}
			start(ss[:3]...)
			lasting()
			start(ss[3:]...)
		})
	},
	func() {
		diskFault("a directory is deleted or swapped under its voter", someGroup(), 1, 2, func(ss []*seat) {
			each(ss, func(s *seat) {
				b := copyDir(s.disk, newDisk(s.ip()), pick("-a", "-l"))
				lasting()
				gone := newDisk(s.ip())
				if os.Rename(s.disk, gone); chance(0.7) {
					os.Rename(b, s.disk)
				}
				sleep(1)
				os.RemoveAll(b)
				os.RemoveAll(gone)
			})
		})
	},
	func() {
		diskFault("a second process on hard links, or in the same directory", someGroup(), 1, 1, func(ss []*seat) {
			c := elsewhere(ss[0], ss[0].ip())
			if chance(0.5) {
				c.disk = ss[0].disk
			} else {
				copyDir(ss[0].disk, c.disk, "-l")
			}
			start(c)
			sleep(between(2, 5))
			chooseTwin(ss[0], c)
		})
	},
}

var (
	twins [][2]*seat
	newer [][2]any // a seat, and its disk from just before it was rolled back
)

// chooseTwin ends a second process. Its disk is kept for the rest of the round, in case it is the current one.
func chooseTwin(s, c *seat) {
	if !ready(c) {
		kill(c)
		if c.disk != s.disk {
			os.RemoveAll(c.disk)
		}
		return
	}
	kill(s)
	stop(syscall.SIGTERM, c)
	if c.disk != s.disk {
		replaceDisk(s, c.disk)
		os.RemoveAll(c.disk)
	}
	start(s)
}

var resizing bool

// resize grows or shrinks the fleet, and runs the command again until it has finished.
func resize() {
	to, done := pick(2, 3, 4), make(chan struct{})
	if to == groups {
		return
	}
	add(&rec.Faults, "resize")
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(200 * time.Millisecond):
				startNewSeats()
			}
		}
	}()
	defer close(done)
	groups = min(groups, to)
	if !expect("104", await(120, func() bool { _, err := operate("resize", "--groups", itoa(to), "--timeout", "30s"); return err == nil }), "the resize to %d never finished", to) {
		return
	}
	groups = to
	for _, s := range seatsIf(func(s *seat) bool { return !s.isWitness() && int(atoi(s.group[1:])) >= to }) {
		worldMu.Lock()
		seats = slices.DeleteFunc(seats, func(x *seat) bool { return x == s })
		worldMu.Unlock()
		s.Lock() // for good
		discard(s)
	}
}

func moveSomething() {
	if resizing {
		resize()
		return
	}
	add(&rec.Faults, "move")
	first := rand.N(16) * 1024
	out, err := operate("move", "--hash-slots", fmt.Sprintf("%d-%d", first, min(16383, first+pick(1, 3, 6)*1024-1)), "--to", itoa(rand.N(groups)), "--timeout", "30s")
	if err == nil && !strings.Contains(out, "already") {
		add(&rec.Faults, "move (finished)")
	}
}

// storm overlaps faults in rounds. After each, every voter must become ready.
func storm(seconds float64, parallel int, disks, moves bool) bool {
	for until := now() + seconds; now() < until; {
		end := now() + between(5, 12)
		var wg sync.WaitGroup
		switch rand.N(8) {
		case 0:
			note("the clients pause")
			quiet.Store(true)
			sleep(3)
		case 1:
			note("the clients only read")
			onlyReads.Store(true)
		}
		for range min(parallel, 1+rand.N(parallel+1)) {
			wg.Go(func() {
				for ; now() < end; sleep(between(0, 1.5)) {
					if disks && chance(0.4) {
						pick(diskFaults...)()
					} else if *sick && chance(0.4) {
						pick(sickDisks...)()
					} else {
						pick(plainFaults...)()
					}
				}
			})
		}
		if moves {
			wg.Go(func() {
				for ; now() < end; sleep(0.1) {
					moveSomething()
				}
			})
		}
		sleep(end - now()) // a shrink waits for the consumers
		quiet.Store(false)
		onlyReads.Store(false)
		wg.Wait()
		if disks {
			if !afterDiskFaults() {
				return false
			}
		} else if !settle("4 11 20 22 25 34 198 216 217", 60, allSeats()) && !mend() {
			return false
		}
		sleep(between(0.5, 2))
	}
	return true
}

func groupNames() (l []string) {
	for _, s := range allSeats() {
		l = append(l, s.group)
	}
	return slices.Compact(l)
}

func afterDiskFaults() bool {
	serving := func() bool {
		return !slices.ContainsFunc(groupNames(), func(g string) bool { return len(unready(seatsOf(g))) > 2 })
	}
	if !await(25, serving) {
		note("no service yet:%s", describe(unready(allSeats())))
		for _, n := range newer {
			if s := n[0].(*seat); len(unready(seatsOf(s.group))) == 5 {
				add(&rec.Faults, "the newer disk returns")
				kill(s)
				replaceDisk(s, n[1].(string))
				start(s)
			}
		}
	}
	ok := expect("19 22 32 34 205", await(35, serving), "no service after faults of a minority of disks:%s", describe(unready(allSeats())))
	for _, t := range twins {
		await(10, func() bool { return ready(t[0]) || ready(t[1]) })
		chooseTwin(t[0], t[1])
	}
	for _, n := range newer {
		os.RemoveAll(n[1].(string))
	}
	twins, newer = nil, nil
	diskTurn.Clear()
	if ok {
		await(30, func() bool {
			l := unready(allSeats())
			for _, s := range l {
				if statusOf(s).State == "refused" {
					add(&rec.Faults, "muster replace")
					_, err := operate(append([]string{"replace", "--with", s.addr, "--timeout", "20s"}, s.flags()...)...)
					expect("18", err == nil, "replace of %v failed", s)
				}
			}
			return len(l) == 0
		})
		ok = settle("18 19 32 34", 30, allSeats())
	}
	asides, _ := filepath.Glob(filepath.Join(top, "hosts/*/*/*.aside"))
	for _, a := range asides {
		os.RemoveAll(a)
	}
	return ok || mend()
}

// mend does what an operator would.
func mend() bool {
	for range 4 {
		out, _ := operate("recover", "--all", "--timeout", "30s")
		if m := regexp.MustCompile(`--confirm (\w+)`).FindStringSubmatch(out); m != nil {
			add(&rec.Faults, "muster recover")
			operate("recover", "--all", "--timeout", "30s", "--confirm", m[1])
		}
		operate("replace", "--all", "--timeout", "20s")
		if await(15, func() bool { return len(unready(allSeats())) == 0 }) {
			return true
		}
	}
	return false
}
