package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// A Claim says that a group owned a hash slot at some instant between From and To.
type Claim struct {
	From, To        float64
	HashSlot, Group int
}

// A Move may give hash slots to a group from its start, until a command has said that no move is unfinished.
type Move struct {
	From, To           float64
	First, Last, Group int
}

// judgeClaims requires that a hash slot's owner changes only to the target of a move that was under way.
func (v *verdict) judgeClaims() {
	begun := slices.SortedFunc(slices.Values(v.Claims), func(a, b Claim) int { return cmp.Compare(a.From, b.From) })
	ended := slices.SortedFunc(slices.Values(v.Claims), func(a, b Claim) int { return cmp.Compare(a.To, b.To) })
	latest := map[int]Claim{}
	for _, c := range begun {
		for ; len(ended) > 0 && ended[0].To < c.From; ended = ended[1:] {
			if e := ended[0]; e.From >= latest[e.HashSlot].From {
				latest[e.HashSlot] = e
			}
		}
		before, known := latest[c.HashSlot]
		v.rule(p(102, 134), !known || before.Group == c.Group || slices.ContainsFunc(v.Moves, func(m Move) bool {
			return m.Group == c.Group && m.First <= c.HashSlot && c.HashSlot <= m.Last && m.From <= c.To && before.From <= m.To
		}), "no move explains the owner in %+v, after %+v", c, before)
	}
}

// samples has a key in each stretch of 512 hash slots.
var samples [32]string

var sawFrozen atomic.Bool

// watchOwner reads and writes the samples' hash slots at one voter, and records which of them it serves.
func watchOwner(group int, addr string) {
	c := newCaller("app")
	c.pinned = addr
	every(0.005, func() {
		key, from := samples[rand.N(len(samples))]+"probe", now()
		// It keeps its connection after a redirect, which a caller would drop.
		if c.conns[addr] == nil && (c.connect(key) == nil || c.conns[addr].call(2, "CLIENT", "UNORDERED") != "OK") {
			c.drop(addr)
			return
		}
		if r := c.conns[addr].call(2, []string{"EXISTS", "INCR"}[rand.N(2)], key); word(r) == "" {
			add(&rec.Claims, Claim{from, now(), hashSlot(key), group})
		} else if strings.HasPrefix(fmt.Sprint(r), "TRYAGAIN moving") {
			sawFrozen.Store(true)
		} else if r == unheard {
			c.drop(addr)
		}
	})
}

// ownerOf sends a command until some group answers it, and returns that group.
func ownerOf(words ...string) (group int, reply any) {
	c, from := newCaller("app"), now()
	defer c.close()
	reply = c.insist(patience, words[1], words...)
	if !expect(p(34, 134), word(reply) == "", "no group served hash slot %d: %v", hashSlot(words[1]), reply) {
		panic("a hash slot has no owner")
	}
	group = slices.IndexFunc(w.seats, func(vs []*voter) bool { return slices.Contains(addrs(vs), c.last) })
	add(&rec.Claims, Claim{from, now(), hashSlot(words[1]), group})
	return group, reply
}

// anyMove draws a move, and returns the command that makes it.
func anyMove(timeout string) (order func()) {
	first := w.rng.IntN(28) * 512
	m := Move{To: math.MaxFloat32, First: first, Last: first + (1+w.rng.IntN(4))*512 - 1, Group: w.rng.IntN(w.groups)}
	return func() {
		m.From = now()
		if _, err := w.operate("move", "--hash-slots", fmt.Sprint(m.First, "-", m.Last), "--to", strconv.Itoa(m.Group), "--timeout", timeout); err == nil {
			m.To = now()
			for _, key := range samples[m.First/512 : m.Last/512+1] {
				add(&rec.Claims, Claim{m.To, m.To, hashSlot(key), m.Group})
			}
		}
		add(&rec.Moves, m)
	}
}

// owners moves hash slots, takes any groups back to any earlier disks or to empty ones, and confirms the loss.
func owners(seconds float64) {
	w.form()
	for slices.Contains(samples[:], "") {
		key := keyIn(rand.N(w.groups), "sample")
		samples[hashSlot(key)/512] = key
	}
	all := slices.Concat(w.seats...)
	for _, v := range all {
		watchOwner(v.group, v.addr)
		every(0.1, func() { ready(v.addr) })
	}
	subscribe(newCaller("app"), "a:raw", "PREFIX", samples[0])
	startFirstProxy()
	watchForLosses()
	history := map[*voter][]string{}
	for until := now() + seconds; now() < until; {
		for range 2 {
			thaw := freeze(all...)
			for _, v := range all {
				history[v] = append(history[v], w.copyDisk(v.disk))
			}
			thaw()
			anyMove("20s")()
		}
		loseAndRecover(history)
	}
	finish()
}

func loseAndRecover(history map[*voter][]string) {
	value, was := fresh(), map[string]int{}
	for _, key := range samples {
		was[key], _ = ownerOf("SET", key, value)
	}
	// A last move is caught at any step, or is left frozen because no parcel can travel.
	moved, order, heal := make(chan struct{}), anyMove("3s"), func() {}
	if w.rng.IntN(2) == 0 {
		heal = w.filter(fmt.Sprintf("ip saddr %[1]s ip daddr %[1]s tcp dport 7002 drop", set(ips(slices.Concat(w.seats...)))))
	}
	sawFrozen.Store(false)
	go func() { order(); close(moved) }()
	note("OUTCOME: a hash slot froze: %v", await(4, sawFrozen.Load))
	sleep(w.between(0, 0.05))
	lost := w.rng.Perm(w.groups)[:1+w.rng.IntN(w.groups)]
	countFault(fmt.Sprint("take ", len(lost), " groups back"))
	for _, g := range lost {
		kill(w.seats[g]...)
	}
	for _, g := range lost {
		age := w.rng.IntN(5)
		note("FAULT in group %d: go back by %d copies, or with 0 to empty disks", g, age)
		for _, v := range w.seats[g] {
			if v.disk = w.newDisk(); age > 0 {
				v.disk = w.copyDisk(history[v][max(0, len(history[v])-age)])
			}
		}
		revive(w.seats[g]...)
	}
	<-moved
	heal()
	if w.rng.IntN(2) == 0 {
		await(5, anyIn("recovery-required", w.seats[lost[0]]...))
		recoverAll()
	}
	for _, g := range lost {
		expect(p(34), w.mend(g), "recover did not mend group %d:%s", g, describe(addrs(w.seats[g])))
	}
	insist(p(104), "move", "--finish")
	for i := range rec.Moves {
		rec.Moves[i].To = min(rec.Moves[i].To, now())
	}
	told := groupsThatMissedEvents()
	for _, key := range samples {
		owner, got := ownerOf("GET", key)
		if !slices.Contains(lost, owner) && !slices.Contains(lost, was[key]) {
			expect(p(1, 105), got == value, "hash slot %d of group %d lost a write, when the groups %v were recovered", hashSlot(key), owner, lost)
		}
		expect(p(140), got == value || told > 0, "hash slot %d of group %d lost a write, and no group told its consumer", hashSlot(key), owner)
	}
	subscribe(newCaller("app"), "a:raw", "PREFIX", samples[0])
}

// groupsThatMissedEvents counts those that report missed events, or have lost the consumer. It acknowledges each report.
func groupsThatMissedEvents() (n int) {
	c := newCaller("app")
	defer c.close()
	await(patience, func() bool {
		all := anchors(c)
		return len(all) > 0 && !slices.ContainsFunc(all, func(anchor string) bool {
			r := c.insist(2, anchor, "EVENTS.READ", anchor, "a:raw")
			if word(r) == "NOTFOUND" || number(item(r, 1)) > 0 {
				n++
			}
			if word(r) == "" {
				c.insist(resend, anchor, "EVENTS.ACK", anchor, "a:raw", fmt.Sprint(item(r, 0)))
			}
			return word(r) != "" && word(r) != "NOTFOUND"
		})
	})
	return n
}
