//go:build ignore

package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
)

var scenarios = map[string]func(){
	"plain":       stormOf(false, false),
	"moves":       stormOf(false, true),
	"disks":       stormOf(true, false),
	"disks-moves": stormOf(true, true),
	"resizes":     func() { resizing = true; stormOf(false, true)() },
	"pause-40s":   underLoad(pause40),
	"drain":       drain,
	"rollbacks":   underLoad(rollbacks),
	"hosts-back":  func() { *nHosts = 5; underLoad(hostsBack)() },
	"service":     underLoad(service),
}

func stormOf(disks, moves bool) func() {
	return underLoad(func() bool { return storm(*seconds, *parallel, disks, moves) })
}

func underLoad(faults func() bool) func() {
	return func() {
		form(groups, *nHosts)
		startLoad(*scale)
		if sleep(2); faults() {
			finishLoad(true)
		}
	}
}

// groupOf holds for a fleet in which nothing has moved, away from the edges of the ranges.
func groupOf(key string) string { return "g" + itoa(hashSlot(key)*groups/16384) }

func keyIn(g, prefix string) string {
	for {
		if k := prefix + fresh(); groupOf(k) == g && (hashSlot(k)+3)*groups/16384 == (hashSlot(k)-3)*groups/16384 {
			return k
		}
	}
}

// saves reports whether a group acknowledges a write in time.
func saves(g string, seconds float64) bool {
	c, k := newCaller(), keyIn(g, "l:")
	c.total, c.patience = seconds, 0.5
	defer c.closeAll()
	return perform(c, "log", k, []string{"RPUSH", k, fresh()}).Out == "ok"
}

func (c *caller) closeAll() {
	for _, k := range c.conns {
		k.Close()
	}
}

func (s *seat) become(c *seat) { s.addr, s.disk, s.process = c.addr, c.disk, c.process }

// pause40 is the brief's first failure, in three groups at once. The appends have reached no follower, one, or all.
func pause40() bool {
	var turn sync.Mutex
	each([]int{0, 1, 2}, func(n int) {
		g, keys, fences := "g"+itoa(n), make([]string, 5000), make([]string, 5000)
		for i := range keys {
			for keys[i] = "c:{p" + fresh() + "}"; groupOf(keys[i]) != g || hashSlot(keys[i])%5461 < 4; {
				keys[i] = "c:{p" + fresh() + "}"
			}
		}
		spread(len(keys), func(c *caller, i int) {
			fences[i] = str(at(perform(c, "cell", keys[i], []string{"SESSION.CREATE", keys[i] + "a", "smf", fresh()}).Reply, 1))
		})
		turn.Lock()
		ss := leaderFirst(g)
		old, ops, conns := ss[0], make([]*Op, len(keys)), make([]*conn, 10)
		for i := range conns {
			await(10, func() bool { conns[i] = dial(old.addr, false); return conns[i] != nil })
		}
		var rules []string
		for _, s := range ss[1+n%2:] {
			from, to := old.ip(), s.ip()
			if n == 2 {
				from, to = to, from
			}
			rules = append(rules, fmt.Sprintf("ip saddr %s ip daddr %s ip length > 80 drop", from, to))
		}
		lift := firewall(rules...)
		for i, k := range keys {
			ops[i] = &Op{Load: "cell", Key: k, Via: "in flight", Addr: old.addr, T0: now(), Sent: now(), Out: "maybe", Cmds: [][]string{{"SESSION.UPDATE", k + "a", fences[i], fresh()}}}
			ops[i].wire = ops[i].encode(i%3 != 0)
			conns[i%10].send(120, ops[i].wire...)
		}
		sleep(0.04)
		thaw := freeze(old)
		lift()
		heir := elsewhere(old, spareIP)
		copyDir(old.disk, heir.disk)
		start(heir)
		sleep(3)
		turn.Unlock()
		settle("6 16 183", 30, []*seat{heir})
		defer ban("3 6 16 179", "its slot had been handed on", old)()
		spread(len(keys), func(c *caller, i int) {
			perform(c, "cell", keys[i], []string{"SESSION.GET", keys[i] + "a"})
			if i%2 == 0 {
				perform(c, "cell", keys[i], []string{"SESSION.UPDATE", keys[i] + "a", fences[i], fresh()})
			}
		})
		sleep(ops[0].T0 + 40.2 - now())
		thaw()
		outcomes := map[string]int{}
		for i, o := range ops {
			r, err := readReply(conns[i%10].r)
			if o.T1, o.Reply = now(), r; isRefusal(r) {
				o.Out = "no"
			} else if err == nil && word(r) != "UNKNOWN" {
				o.Out = "ok"
			}
			outcomes[o.Out+" "+word(r)]++
		}
		spread(len(keys), func(c *caller, i int) {
			o := ops[i]
			if t0 := o.T0; o.Out == "maybe" && i%3 != 0 {
				c.do(o)
				o.T0 = t0
			}
			add(&rec.Ops, o)
			perform(c, "cell", keys[i], []string{"SESSION.GET", keys[i] + "a"})
		})
		fmt.Printf("%s: the woken leader answered its 5,000 writes with %v, and is now %q\n", g, outcomes, statusOf(old).State)
		add(&rec.Faults, "40 s pause in a handoff")
		sleep(3)
		kill(old)
		old.become(heir)
	})
	return settle("6 34", 30, allSeats())
}

// drain is the brief's second failure: three hosts of twenty lose their voters at once. A third of the clones race a live original.
func drain() {
	groups, probeGap = 18, 0.6
	form(groups, 20)
	startLoad(*scale)
	var steady [18][]*Op
	for i := range steady {
		work(1, 0.02, false, func() func() {
			k := keyIn("g"+itoa(i), "l:")
			return func() { add(&steady[i], perform(viaGo{gc}, "log", k, []string{"RPUSH", k, fresh()})) }
		})
	}
	for round := range 4 {
		sleep(4)
		targets := []string{fmt.Sprintf("10.77.%d.1", round+1), fmt.Sprintf("10.77.%d.2", round+1), fmt.Sprintf("10.77.%d.3", round+1)}
		drained := shuffled(slices.Compact(slices.Sorted(slices.Values(ipsOf(allSeats())))))[:3]
		each(targets, func(ip string) { hostAt(ip) })
		moved, from, touched := seatsOn(drained...), now(), map[string]int{}
		for _, s := range moved {
			touched[s.group]++
		}
		each(moved, func(s *seat) {
			c, how := elsewhere(s, targets[slices.Index(drained, s.ip())]), pick("evicted", "evicted", "a clone races it", "killed, and restarts beside its clone")
			add(&rec.Faults, "drain: "+how)
			note("FAULT %v: %s", s, how)
			switch how {
			case "evicted":
				stop(syscall.SIGTERM, s)
				copyDir(s.disk, c.disk)
				start(c)
			case "a clone races it":
				copyDir(s.disk, c.disk)
				start(c)
				sleep(5)
			default:
				kill(s)
				copyDir(s.disk, c.disk)
				start(shuffled([]*seat{s, c})...)
				sleep(5)
			}
			expect("4 7", await(60, func() bool { return ready(s) || ready(c) }), "%s: neither is ready:%s", how, describe([]*seat{s, c}))
			if sleep(2); ready(c) || how == "evicted" {
				discard(s)
				s.become(c)
			} else {
				discard(c)
			}
		})
		if !settle("4 7 34", 60, allSeats()) && !mend() {
			return
		}
		worst := map[bool]float64{}
		recMu.Lock()
		for i, ops := range steady {
			for _, o := range ops {
				if has := touched["g"+itoa(i)] > 0; o.T1 > from {
					worst[has] = max(worst[has], o.T1-o.T0)
				}
			}
		}
		recMu.Unlock()
		fmt.Printf("drained %d of %d processes %v: the slowest write took %.3f s in those groups, and %.3f s in the others\n", len(moved), len(allSeats()), touched, worst[true], worst[false])
		expect("7", worst[false] < 1, "a group with no handoff took %.1f s for a write, in a drain of %v", worst[false], touched)
	}
	finishLoad(true)
	all := slices.SortedFunc(slices.Values(slices.Concat(steady[:]...)), func(a, b *Op) int { return cmp.Compare(a.T1-a.T0, b.T1-b.T0) })
	fmt.Printf("write p99: %.1f ms\n", 1e3*(all[len(all)*99/100].T1-all[len(all)*99/100].T0))
}

func sums(dir string) string {
	out := top + "/sums" + fresh()
	defer os.Remove(out)
	try("", "sh", "-c", `cd "$0" && find . -type f -exec sha256sum {} + >"$1"`, dir, out)
	return text(out)
}

// rollbacks puts most or all of the data disks back in time, or runs copies of them, and then returns the right ones.
func rollbacks() bool {
	for until := now() + *seconds; now() < until; {
		g := someGroup()
		ss, how := leaderFirst(g), pick("five go back", "all groups go back", "three go back, and two are dark", "five go back while the witnesses are away", "copies run beside originals that are cut off", "copies of five paused voters run", "a copy of a live voter", "two disks are swapped")
		note("FAULT %s in %s", how, g)
		add(&rec.Faults, how)
		switch how {
		case "a copy of a live voter":
			s := pick(ss...)
			c := elsewhere(s, spareIP)
			copyDir(s.disk, c.disk)
			before, lift := sums(c.disk), ban("3 9 15 113 232", "it is a copy of a live voter", c)
			start(c)
			expect("15", await(15, func() bool { return statusOf(c).State == "refused" }), "a copy says %v", statusOf(c))
			kill(s)
			sleep(4)
			kill(c)
			start(c)
			sleep(2)
			after := sums(c.disk)
			for line := range strings.Lines(before) {
				expect("17", strings.Contains(after, line) || strings.Contains(line, "known-"), "a refused copy's file has changed: %s", line)
			}
			discard(c)
			lift()
			start(s)
		case "two disks are swapped":
			a, b := ss[0], ss[1]
			swap := func() {
				kill(a, b)
				a.disk, b.disk = b.disk, a.disk
				start(a, b)
			}
			swap()
			lift := ban("9 17 186", "it has another voter's disk", a, b)
			sleep(5)
			expect("13", saves(g, 10), "no service beside two swapped disks")
			lift()
			swap()
		case "copies run beside originals that are cut off", "copies of five paused voters run":
			var copies []*seat
			for i, s := range ss[:pick(3, 4, 5)] {
				copies = append(copies, elsewhere(s, fmt.Sprint("10.77.1.", i+1)))
			}
			end := firewall(fmt.Sprintf("ip saddr %s ip daddr %s tcp dport >= 7000 %s", ipSet(ipsOf(copies)), ipSet(ipsOf(ss[:len(copies)])), pick("tcp flags syn drop", "tcp flags syn reject with tcp reset")))
			thaw := func() {}
			if strings.Contains(how, "paused") {
				thaw = freeze(ss...)
			}
			for i, c := range copies {
				copyDir(ss[i].disk, c.disk)
			}
			start(copies...)
			sleep(between(6, 10))
			each(copies, discard)
			thaw()
			end()
		default:
			if how == "all groups go back" {
				ss = seatsIf(func(s *seat) bool { return !s.isWitness() })
			}
			back := ss
			if how == "three go back, and two are dark" {
				back = shuffled(ss)[:3]
			}
			each(back, func(s *seat) { copyDir(s.disk, s.disk+".old") })
			sleep(pick(0.3, 1, 4))
			kill(ss...)
			thaw := func() {}
			if strings.Contains(how, "witnesses") {
				thaw = freeze(pick(seatsOf("w0"), seatsOf("w1"), seatsIf((*seat).isWitness))...)
			}
			lift := ban("5 12 21 23 24 121 123", "its group's disks had gone back", ss...)
			for _, s := range back {
				s.disk += ".old"
			}
			start(back...)
			sleep(3)
			thaw()
			expect("5 21 411", await(20, func() bool { return statusOf(back[0]).State == "recovery-required" }), "no latch:%s", describe(back))
			if chance(0.5) {
				operate("recover", "--group", back[0].group[1:], "--timeout", "20s") // only the plan
			}
			if len(ss) == 5 {
				expect("65 122", saves("g"+itoa((int(atoi(g[1:]))+1)%groups), 10), "another group does not serve")
			}
			kill(back...)
			lift()
			for _, s := range back {
				os.RemoveAll(s.disk)
				s.disk = strings.TrimSuffix(s.disk, ".old")
			}
			start(ss...)
		}
		if !settle("22 25 27 34 205", 60, allSeats()) && !mend() {
			return false
		}
		sleep(2)
	}
	return true
}

// service has one fault at a time, and checks who must serve during it, and who must not.
func service() bool {
	stopSome := func(ss []*seat) (end func()) {
		if chance(0.5) {
			defer sleep(0.2)
			return freeze(ss...)
		}
		kill(ss...)
		return func() { start(ss...) }
	}
	allServe := func(promises, during string) {
		for g := range groups {
			expect(promises, saves("g"+itoa(g), 8), "g%d saved nothing for 8 s, with %s", g, during)
		}
	}
	for until := now() + *seconds; now() < until; {
		how := pick("a minority", "a majority", "one witness", "one witness, for long", "both witnesses", "two hosts dark", "two hosts cut off")
		note("FAULT %s", how)
		add(&rec.Faults, how)
		var end func()
		lift := func() {}
		switch g := someGroup(); how {
		case "a minority":
			end = stopSome(victims(g, 1, 2))
			allServe("13 65", how)
		case "a majority":
			end = stopSome(victims(g, 3, 4))
			lift = ban("1 5 10 21", "its group had no majority", seatsOf(g)...)
			expect("65 122", saves("g"+itoa((int(atoi(g[1:]))+1)%groups), 8), "another group does not serve")
		case "one witness", "one witness, for long":
			end = stopSome(victims(someWitness(), 3, 5))
			if allServe("133", how); how != "one witness" {
				sleep(31)
				allServe("133 220", how)
			}
		case "both witnesses":
			end = stopSome(slices.Concat(victims("w0", 3, 5), victims("w1", 3, 5)))
			lift = ban("31 121 135 214", "no witness served", allSeats()...)
			sleep(3)
		case "two hosts dark":
			end = powerOff(ipsOf(victims(g, 2, 2)))
			allServe("13 36 133", how)
		default:
			ips := ipsOf(victims(g, 2, 2))
			end = cutOff(ips, false)
			sleep(0.1)
			lift = ban("1 10 14 31", "it was cut off", seatsOn(ips...)...)
			allServe("13 133", how)
		}
		sleep(between(1, 4))
		lift()
		end()
		if !settle("4 34 215 217", 60, allSeats()) && !mend() {
			return false
		}
	}
	return true
}

// hostsBack saves writes on just three of five hosts, cuts the power, and restores one or two of those, with their witnesses' voters.
// The only host that is sure to have the writes starts last.
func hostsBack() bool {
	for until := now() + *seconds; now() < until; {
		ips := shuffled(homeIPs)
		back, thaw := seatsOn(ips[:pick(1, 2, 2)]...), freeze(seatsOn(ips[3:]...)...)
		add(&rec.Faults, "a minority of hosts go back")
		sleep(pick(0, 0.3, 2))
		goOn := freeze(back...)
		each(back, func(s *seat) { copyDir(s.disk, s.disk+".old") })
		goOn()
		sleep(pick(0.1, 0.5, 1, 3))
		last := powerOff(ips[2:3])
		rest := powerOff(slices.Concat(ips[:2], ips[3:]))
		thaw()
		for _, s := range back {
			os.RemoveAll(s.disk)
			os.Rename(s.disk+".old", s.disk)
		}
		rest()
		sleep(pick(0.0, 4))
		last()
		if !afterDiskFaults() {
			return false
		}
		sleep(1.5)
	}
	return true
}
