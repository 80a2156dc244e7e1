//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
)

var (
	loading, quiet atomic.Bool // while quiet, no client calls
	onlyReads      atomic.Bool
	lossy          bool
	workers        sync.WaitGroup
	pause          = 0.01
	bulk           = 200 // bytes of padding in the standing sessions
	gc             *client.Client
	store          *client.Store[[]byte]
	proxy          *process
	consuming      context.Context
	stopConsuming  func()
	cellGen        [48]atomic.Int64
	cellUses       [48]atomic.Int64
	logGen         [24]atomic.Int64
	stamps         sync.Map // the last version and fence that any client saw of a key
)

const standing = 1200

// skewed gives 0 most often.
func skewed(n int) int { return int(math.Pow(float64(n+1), rand.Float64())) - 1 }
func fresh() string    { return "v" + itoa(serial.Add(1)) }

func work(n int, gap float64, reads bool, makeStep func() func()) {
	for range n {
		workers.Go(func() {
			for step := makeStep(); loading.Load(); sleep(between(0, 2*gap)) {
				if quiet.Load() || onlyReads.Load() && !reads {
					sleep(0.02)
				} else {
					step()
				}
			}
		})
	}
}

func anyWay() way {
	switch rand.N(5) {
	case 0:
		return viaGo{gc}
	case 1:
		return &viaProxy{}
	}
	return newCaller()
}

func stampOf(key string) (version, fence string) {
	if s, ok := stamps.Load(key); ok {
		return itoa(s.([2]int64)[0]), itoa(s.([2]int64)[1])
	}
	return "4611686018427387000", "4611686018427387000"
}

func labels(remove bool) (l []string) {
	for range rand.N(3) {
		switch name := pick("x", "y"); rand.N(4) {
		case 0, 1:
			l = append(l, "TAG", name, pick("1", "2", "3"))
		case 2:
			l = append(l, "ADDTAG", name, pick("1", "2", "3"))
		default:
			if remove {
				l = append(l, "UNTAG", name)
			}
		}
	}
	if chance(0.2) {
		l = append(l, "TTL", pick("-1", "7200000"))
	}
	return l
}

func sessionWrite(k string, part bool) []string {
	v, f := stampOf(k)
	var cond []string
	if chance(0.3) {
		cond = []string{"IFVERSION", v}
	}
	n := rand.N(12)
	if part {
		n = rand.N(10)
	}
	switch n {
	case 0, 1:
		return slices.Concat([]string{"SESSION.CREATE", k, pick("smf1", "smf2"), fresh()}, labels(false))
	case 2, 3, 4:
		return slices.Concat([]string{"SESSION.UPDATE", k, f, fresh()}, cond, labels(true))
	case 5:
		return slices.Concat([]string{"SESSION.HANDOVER", k, f, pick("smf1", "smf2"), "VALUE", fresh()}, cond, labels(true))
	case 6:
		return slices.Concat([]string{"SESSION.HANDOVER", k, f, pick("smf3", "smf4")}, cond)
	case 7:
		if chance(0.5) {
			return []string{"SESSION.TOUCH", k, f, pick("-1", "7200000")}
		}
		return slices.Concat([]string{"SESSION.PATCH", k, f, "SPLICE", pick("0", "2", "9"), pick("1", "4"), "p", "SPLICE", "END", "0", fresh()[1:]}, cond)
	case 8, 9:
		return slices.Concat([]string{"SESSION.DELETE", k, f}, cond)
	case 10:
		return slices.Concat([]string{"SESSION.PUT", k, fresh()}, pick(cond, cond, []string{"IFABSENT"}, []string{"IFPRESENT"}), labels(false))
	}
	return slices.Concat([]string{"SESSION.REMOVE", k}, cond)
}

// cellCommand gives a command on a family of two keys. A third of the families mix all kinds.
func cellCommand(family string, flavour int) []string {
	a, b := family+"a", family+"b"
	k := pick(a, b)
	if flavour%3 == 0 {
		flavour = pick(1, 1, 2, 5)
	}
	if flavour%3 == 1 {
		if onlyReads.Load() || chance(0.4) {
			return []string{pick("SESSION.GET", "SESSION.DESCRIBE"), k}
		}
		return sessionWrite(k, false)
	}
	f := strings.Fields
	if onlyReads.Load() {
		return f("MGET " + a + " " + b)
	}
	if flavour%2 == 0 {
		return f(pick("GET "+k, "MGET "+a+" "+b, "EXISTS "+a+" "+b, "TYPE "+k, "PTTL "+k, "STRLEN "+k, "SET "+k+" "+fresh(), "SET "+k+" "+fresh()[1:],
			"SET "+k+" "+fresh()+pick(" NX", " XX", " GET", " KEEPTTL", " EX 7200"), "MSET "+a+" "+fresh()+" "+b+" "+fresh(), "DEL "+k, "DEL "+b+" "+a,
			"GETDEL "+k, "INCR "+k, "INCR "+k, "EXPIRE "+k+" 7200", "PERSIST "+k))
	}
	field := pick(" f", " g")
	return f(pick("HSET "+a+field+" "+fresh(), "HINCRBY "+a+" n 1", "HDEL "+a+pick(field, " n"), "HGETALL "+a, "HGET "+k+field, "HSETNX "+a+field+" "+fresh(),
		"RPUSH "+b+" "+fresh(), "LPUSH "+b+" "+fresh(), "LPOP "+b, "RPOP "+k, "LRANGE "+b+" 0 -1", "LLEN "+b, "LTRIM "+b+" 0 3", "DEL "+k))
}

func learn(c []string, r any) {
	switch l := list(r); {
	case len(l) == 0 || !strings.HasPrefix(c[0], "SESSION.") || c[0] == "SESSION.PUT":
	case c[0] == "SESSION.ATOMIC":
		for i, p := range partsOf(c) {
			learn(p, at(r, i))
		}
	case len(l) == 2:
		stamps.Store(c[1], [2]int64{num(l[0]), num(l[1])})
	case len(l) == 5:
		stamps.Store(c[1], [2]int64{num(l[1]), num(l[3])})
	case len(l) == 8:
		stamps.Store(c[1], [2]int64{num(l[2]), num(l[4])})
	}
}

func partsOf(c []string) (parts [][]string) {
	for rest := c[2:]; len(rest) > 0; {
		n := int(atoi(rest[0]))
		parts, rest = append(parts, rest[1:1+n]), rest[1+n:]
	}
	return parts
}

func atomicOf(parts ...[]string) []string {
	c := []string{"SESSION.ATOMIC", parts[0][1]}
	for _, p := range parts {
		c = append(append(c, itoa(len(p))), p...)
	}
	return c
}

func familyOf(i int) string { return fmt.Sprintf("c:{%d.%d}", i, cellGen[i].Load()) }
func logOf(i int) string    { return fmt.Sprintf("l:%d.%d", i, logGen[i].Load()) }

var repeats = make(chan *Op, 64)

func cellStep() func() {
	w := anyWay()
	return func() {
		i := skewed(len(cellGen))
		family := familyOf(i)
		cmds := [][]string{cellCommand(family, i)}
		if chance(0.15) {
			for range 1 + rand.N(2) {
				cmds = append(cmds, cellCommand(family, i))
			}
		} else if i%3 != 2 && chance(0.15) && !onlyReads.Load() {
			cmds[0] = atomicOf(sessionWrite(family+"a", true), sessionWrite(family+"b", true))
		}
		if _, is := w.(*viaProxy); is && slices.ContainsFunc(cmds, func(c []string) bool {
			return c[0] == "SESSION.ATOMIC" || c[0] == "SESSION.DESCRIBE" && len(cmds) > 1 // which the proxy refuses
		}) {
			return
		}
		o := perform(w, "cell", family, cmds...)
		for j, c := range cmds {
			learn(c, map[bool]any{true: at(o.Reply, j), false: o.Reply}[o.Multi])
		}
		if (cellUses[i].Add(1)%1500 == 0 || o.Out == "maybe" && o.writes()) && familyOf(i) == family {
			cellGen[i].Add(1)
		}
		repeatLater(o)
	}
}

func repeatLater(o *Op) {
	if o.Via == "raw" && o.Out == "ok" && o.writes() && chance(0.05) {
		time.AfterFunc(time.Duration(pick(0.1, 1, 5, 30, 110, 300)*rand.Float64()*1e9), func() {
			select {
			case repeats <- o:
			default:
			}
		})
	}
}

func repeatStep() func() {
	c := newCaller()
	return func() {
		select {
		case first := <-repeats:
			o := &Op{Load: "repeat", Key: first.Key, Cmds: first.Cmds, Multi: first.Multi, wire: first.wire, First: first}
			if !o.Multi && o.wire[0][0] == "ONCE" && o.Cmds[0][0] == "RPUSH" && chance(0.3) {
				o.Load, o.wire = "reuse", [][]string{append(slices.Clone(o.wire[0]), "other")}
			}
			c.do(o)
			add(&rec.Ops, o)
		default:
		}
	}
}

func logStep() func() {
	w := anyWay()
	if c, ok := w.(*caller); ok {
		c.noIDs = *noIDs
	}
	return func() {
		i := skewed(len(logGen))
		k := logOf(i)
		o := perform(w, "log", k, []string{"RPUSH", k, fresh()})
		if num(o.Reply) > 600 && logOf(i) == k {
			logGen[i].Add(1)
		}
		if !*noIDs {
			repeatLater(o)
		}
	}
}

// pipelineStep sends writes with no ID, once, without waiting for the earlier replies.
func pipelineStep() func() {
	c := newCaller()
	return func() {
		key := logOf(skewed(len(logGen)))
		k, addr := c.connFor(key)
		if k == nil {
			return
		}
		var ops []*Op
		for range 2 + rand.N(12) {
			o := &Op{Load: "log", Key: key, Via: "pipeline", Addr: addr, T0: now(), Sent: now(), Out: "maybe", Lane: k.id, Seq: serial.Add(1), Cmds: [][]string{{"RPUSH", key, fresh()}}}
			if chance(0.3) {
				o.Cmds[0] = []string{"LLEN", key}
			}
			ops = append(ops, o)
			k.send(8, o.Cmds...)
			sleep(between(0, 0.008))
		}
		sound := true
		for _, o := range ops {
			r, err := readReply(k.r)
			if o.T1, o.Reply = now(), r; err != nil {
				k.Close()
			}
			switch {
			case err != nil || word(r) == "UNKNOWN":
				sound = false
			case word(r) != "":
				o.Out = "no"
			default:
				o.Out = "ok"
			}
			add(&rec.Ops, o)
		}
		if last := ops[len(ops)-1]; !sound {
			c.drop(key, addr)
		} else if last.Out == "no" {
			c.follow(key, addr, last.Reply)
		}
		k.id = serial.Add(1)
	}
}

// readAt reads at one process for as long as it lives, whatever its role.
func readAt(p *process) {
	var k *conn
	var mine []int
	for ; p.group[0] == 'g' && !p.isOver(); sleep(probeGap / 3) {
		if !loading.Load() || quiet.Load() {
			continue
		}
		if k == nil {
			if k = dial(p.addr, chance(0.5)); k == nil {
				continue
			}
			if chance(0.7) {
				k.call(60, []string{"READONLY"})
			}
		}
		i := rand.N(len(logGen))
		if len(mine) > 0 && chance(0.8) {
			i = pick(mine[max(0, len(mine)-4):]...)
		}
		key := logOf(i)
		o := &Op{Load: "log", Key: key, Via: "pinned", Addr: p.addr, T0: now(), Sent: now(), Out: "ok", Cmds: [][]string{{"LLEN", key}}}
		r, err := k.call(60, o.Cmds...)
		if err != nil || word(r[0]) == "TRYAGAIN" || chance(0.01) {
			k.Close()
			k = nil
		}
		if err == nil && word(r[0]) == "" {
			o.T1, o.Reply, mine = now(), r[0], append(mine, i)
			add(&rec.Ops, o)
		}
	}
	if k != nil {
		k.Close()
	}
}

func watchStep() func() {
	c := newCaller()
	return func() {
		key := "w:" + itoa(skewed(4))
		k, addr := c.connFor(key)
		if k == nil {
			return
		}
		t0 := now()
		r, err := k.call(5, []string{"UNWATCH"}, []string{"WATCH", key}, []string{"GET", key})
		if err != nil {
			c.drop(key, addr)
			return
		} else if word(r[2]) != "" {
			c.follow(key, addr, r[2])
			return
		}
		sleep(pick(0, 0, 0, 0.02, 0.3))
		o := &Op{Load: "watch", Key: key, Addr: addr, T0: t0, Sent: now(), Out: "no", Cmds: [][]string{{"SET", key, itoa(atoi(str(r[2])) + 1)}}, Multi: true}
		r, err = k.call(5, o.encode(false)...)
		if err != nil || word(r[2]) == "UNKNOWN" {
			o.Out = "maybe"
			c.drop(key, addr)
		} else if o.Reply = r[2]; at(r[2], 0) == "OK" {
			o.Out = "ok"
		}
		o.T1 = now()
		add(&rec.Ops, o)
	}
}

func ttlStep() func() {
	c := newCaller()
	return func() {
		key := "t:" + fresh()
		do := func(words ...string) *Op { return perform(c, "ttl", key, words) }
		ttl := pick(50, 300, 1500, 4000, 9000)
		if chance(0.3) {
			do("SET", key, fresh(), "PX", itoa(ttl))
			sleep(between(0, 0.5))
			do("SESSION.GET", key)
			return
		}
		fence := str(at(do("SESSION.CREATE", key, "smf", fresh(), "TTL", itoa(ttl)).Reply, 1))
		for i := rand.N(8); i > 0 && fence != "" && loading.Load() && !quiet.Load(); i-- {
			sleep(between(0, min(0.6, float64(ttl)/1500)))
			switch rand.N(5) {
			case 0:
				do("SESSION.TOUCH", key, fence, itoa(ttl))
			case 1:
				do("SESSION.UPDATE", key, fence, fresh())
			default:
				do("SESSION.GET", key)
			}
		}
	}
}

// clockStep compares long TTLs with real time: what is left may never fall faster.
func clockStep() func() {
	c := newCaller()
	return func() {
		key := "k:" + itoa(rand.N(12))
		if chance(0.1) && !onlyReads.Load() {
			perform(c, "clock", key, []string{"SET", key, "x", "PX", "3600000"})
		}
		perform(c, "clock", key, []string{"SESSION.GET", key})
	}
}

func timerStep() func() {
	c := newCaller()
	return func() {
		key := "m:" + fresh()
		o := perform(c, "timer", key, []string{"SESSION.CREATE", key, "smf", "x", "TIMER", "a", "AFTER", pick("30", "700", "3000"), "EVERY", pick("20", "400", "1500"), "TIMES", itoa(1 + rand.N(5)),
			"TIMER", "b", "AT", itoa(time.Now().UnixMilli() + rand.N[int64](5000)), "EVERY", "500", "TIMES", "3"})
		if chance(0.3) && o.Out == "ok" {
			ask(c, "SESSION.HANDOVER", key, str(at(o.Reply, 1)), "other")
		}
	}
}

func goOutcome(o *Op, err error) {
	switch o.T1, o.Via = now(), "go"; {
	case err == nil:
		o.Out = "ok"
	case errors.Is(err, client.ErrUnknown):
		o.Out = "maybe"
	case errors.Is(err, client.ErrAliasTaken):
		o.Out, o.Reply = "ok", "TAKEN"
	case errors.Is(err, client.ErrNotFound) && o.Cmds[0][0] == "LOOK":
		o.Out, o.Reply = "ok", ""
	default:
		o.Out, o.Reply = "no", Err("GO "+err.Error())
		expect("66", lossy || errors.Is(err, client.ErrUnavailable), "%v", o)
	}
}

func minute() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 85*time.Second)
	time.AfterFunc(85*time.Second, cancel)
	return ctx
}

func rawAcquire(c way, alias, key string, o *Op) (fence string) {
	o.Out = "no"
	for n := range 20 {
		token := "RESERVE"
		if n > 0 || hashSlot(alias) != hashSlot(key) || chance(0.3) {
			r := ask(c, "ALIAS.RESERVE", alias, key)
			if word(r.Reply) == "EXISTS" {
				if held := list(ask(c, "ALIAS.GET", alias).Reply); held != nil {
					r = ask(c, "SESSION.REVOKE", str(held[0]), alias, str(held[1]))
					if word(r.Reply) == "EXISTS" {
						o.Out, o.Reply = "ok", "TAKEN"
						return ""
					} else if str(r.Reply) != "" {
						ask(c, "ALIAS.RELEASE", alias, str(r.Reply))
					}
				}
				continue
			}
			if token = str(r.Reply); token == "" {
				return ""
			}
			sleep(pick(0, 0, 0, 0.1))
		}
		switch w := ask(c, "SESSION.CREATE", key, "smf", "x", "ALIAS", alias, token); {
		case w.Out != "ok":
			o.Out = w.Out
			return ""
		case strings.HasPrefix(fmt.Sprint(w.Reply), "ERR TAKEN"):
			o.Out, o.Reply = "ok", "TAKEN"
			return ""
		case word(w.Reply) == "":
			o.Out = "ok"
			return str(at(w.Reply, 1))
		default:
			expect("55", lossy || word(w.Reply) == "REVOKED", "%v", w)
		}
	}
	return ""
}

func someAlias() (alias, tag string) {
	n := itoa(skewed(6))
	return "ip:{a" + n + "}", pick("a"+n, "a"+n, "z"+itoa(rand.N(4)))
}

func aliasStep() func() {
	c, useGo := newCaller(), chance(0.4)
	return func() {
		alias, tag := someAlias()
		key, fence := "a:{"+tag+"}"+fresh(), ""
		begin := func(words ...string) *Op {
			return &Op{Load: "alias", Key: alias, Via: "raw", T0: now(), Cmds: [][]string{words}}
		}
		end := func(o *Op) bool { o.T1 = now(); add(&rec.Ops, o); return o.Out == "ok" && o.Reply == nil }
		step := func(o *Op, words ...string) any {
			w := ask(c, words...)
			if o.Out = w.Out; word(w.Reply) != "" && w.Out == "ok" {
				o.Out = "no"
				expect("54", lossy, "%v", w)
			}
			return w.Reply
		}
		o := begin("TAKE", key)
		if useGo {
			s, err := store.Create(minute(), key, "smf", []byte("x"), client.Alias(alias))
			goOutcome(o, err)
			fence = itoa(s.Fence)
		} else {
			fence = rawAcquire(c, alias, key, o)
		}
		if !end(o) {
			return
		}
		for chance(0.5) {
			sleep(between(0, 0.05))
			heir, heirs := "a:{"+tag+"}"+fresh(), ""
			if o = begin("PASS", key, heir); useGo {
				t := store.Transaction()
				t.Create(heir, "smf", []byte("x"), client.Alias(alias))
				t.Delete(key, atoi(fence))
				s, err := t.Commit(minute())
				if goOutcome(o, err); err == nil {
					heirs = itoa(s[0].Fence)
				}
			} else {
				heirs = str(at(step(o, atomicOf([]string{"SESSION.DELETE", key, fence}, []string{"SESSION.CREATE", heir, "smf", "x", "ALIAS", alias, "INHERIT"})...), 1, 1))
			}
			if !end(o) {
				break
			}
			key, fence = heir, heirs
		}
		sleep(between(0, 0.1))
		o = begin("FREE", key)
		if chance(0.5) {
			step(o, "SESSION.UPDATE", key, fence, "y", "UNALIAS", alias, "TTL", "100")
		} else {
			step(o, "SESSION.DELETE", key, fence)
		}
		end(o)
	}
}

func lookStep() func() {
	c := newCaller()
	return func() {
		alias, _ := someAlias()
		o := &Op{Load: "alias", Key: alias, Via: "raw", T0: now(), Cmds: [][]string{{"LOOK"}}}
		if chance(0.5) {
			s, err := store.Lookup(minute(), alias)
			o.Reply = s.Key
			goOutcome(o, err)
		} else {
			r := ask(c, "ALIAS.GET", alias)
			if list(r.Reply) != nil {
				r = ask(c, "SESSION.DESCRIBE", str(at(r.Reply, 0)), "ALIAS", alias)
			}
			if o.T1, o.Out, o.Reply = now(), r.Out, str(at(r.Reply, 0)); word(r.Reply) != "" {
				o.Out = "no"
			}
		}
		if o.Out == "ok" {
			add(&rec.Ops, o)
		}
	}
}

// lookupStep has one value of a lookup to itself, so it knows just which keys have it.
func lookupStep() func() {
	value, has := fresh(), map[string]bool{}
	return func() {
		key, with := "u:"+value+":"+itoa(rand.N(5)), chance(0.6)
		_, _, err := store.Put(minute(), key, []byte("x"), map[bool]client.Option{true: client.LookupTag("supi", value), false: client.Tag("none", "1")}[with])
		if has[key] = with; err != nil {
			value, has = fresh(), map[string]bool{}
			return
		}
		found, err := gc.Find(minute(), client.Filter{Where: client.ByLookup("supi", value)}, 0)
		for k, want := range has {
			expect("138", err != nil || want == slices.ContainsFunc(found, func(i client.Info) bool { return i.Key == k }), "lookup of %s: %s should be found: %v; got %v", value, k, want, found)
		}
	}
}

// everyGroup follows the reference: it ends once it has finished every anchor of one reply.
func everyGroup(c way, visit func(anchor string) (done, goOn bool)) (anchors []string, ok bool) {
	finished := map[string]bool{}
	for range 400 {
		anchors, ok = nil, true
		for _, a := range list(ask(c, "SESSION.GROUPS").Reply) {
			anchors = append(anchors, str(a))
		}
		for _, a := range shuffled(anchors) {
			if !finished[a] {
				done, goOn := visit(a)
				if finished[a], ok = done, ok && done; !goOn {
					return nil, false
				}
			}
		}
		if ok && len(anchors) > 0 {
			return anchors, true
		}
		routes.Delete(0)
		sleep(0.1)
	}
	return nil, false
}

func (p *Pass) see(key string) {
	if n, ok := strings.CutPrefix(key, "s:k:"); ok {
		p.Seen[atoi(n)]++
	} else {
		p.Extra = append(p.Extra, key)
	}
}

func searchStep() func() {
	c, px := newCaller(), &viaProxy{}
	return func() {
		p := Pass{T0: now(), Seen: make([]uint8, standing)}
		where := pick("WHERE EQ c yes", "WHERE AND 2 GE n 100 LT n 900", "WHERE OR 2 EQ side l EQ side r", "WHERE NOT NE c yes", "OWNER standing")
		words := strings.Fields(pick("SESSION.LIST . 0 TAG c yes COUNT 150", "SESSION.SCAN . 0 MATCH s:k:* COUNT 150", "SESSION.FIND . 0 PREFIX s: COUNT 150 "+where, "SESSION.COUNT . 0 PREFIX s: "+where))
		cursorAt := 2
		pages := func(w way) (items []any, reply any) {
			for words[cursorAt] = "0"; ; sleep(0.01) {
				o := ask(w, slices.Clone(words)...)
				if o.Out != "ok" || word(o.Reply) != "" {
					return nil, Err(word(o.Reply) + " failed")
				}
				if n, ok := at(o.Reply, 1).(int64); ok {
					items = append(items, n)
				}
				if items, words[cursorAt] = append(items, list(at(o.Reply, 1))...), str(at(o.Reply, 0)); words[cursorAt] == "0" {
					return items, nil
				}
			}
		}
		var items []any
		switch rand.N(4) {
		case 0:
			f := client.Filter{Prefix: "s:", Where: pick(client.Equal("c", "yes"), client.And(client.AtLeast("n", "100"), client.Less("n", "900")))}
			var err error
			var found []client.Info
			switch p.How = pick("go List", "go Find", "go COUNT"); p.How {
			case "go List":
				for i, e := range gc.List(minute(), f) {
					found, err = append(found, i), errors.Join(err, e)
				}
			case "go Find":
				found, err = gc.Find(minute(), f, 0)
				p.Once = true
			default:
				p.Count, err = gc.Count(minute(), f)
			}
			if err != nil {
				return
			}
			for _, i := range found {
				items = append(items, i.Key)
			}
		case 1:
			var failure any
			if words[0] == "SESSION.SCAN" {
				words, cursorAt = strings.Fields("SCAN 0 MATCH s:k:* COUNT 300"), 1
			}
			if words[0] == "SESSION.LIST" {
				words = []string{"KEYS", "s:k:*"}
				o := ask(px, words...)
				if items = list(o.Reply); items == nil {
					return
				}
				p.Once = true
			} else if items, failure = pages(px); failure != nil {
				return
			}
			p.How = "proxy " + words[0]
		default:
			byAnchor := map[string][]any{}
			anchors, ok := everyGroup(c, func(a string) (bool, bool) {
				words[1] = a
				items, failure := pages(c)
				byAnchor[a] = items
				return failure == nil, failure == nil || word(failure) == "STALE"
			})
			if !ok {
				return
			}
			for _, a := range anchors {
				items = append(items, byAnchor[a]...)
			}
			p.How, p.Once = "raw "+words[0], true
		}
		for _, item := range items {
			switch x := item.(type) {
			case int64:
				p.Count += x
			case string:
				p.see(x)
			default:
				p.see(str(at(x, 0)))
			}
		}
		if p.T1 = now(); strings.HasSuffix(p.How, "COUNT") {
			p.Seen = nil
		}
		add(&rec.Passes, p)
	}
}

var standingFences [standing]string

func churnStep() func() {
	c := newCaller()
	return func() {
		i := rand.N(standing)
		ask(c, "SESSION.UPDATE", "s:k:"+itoa(i), standingFences[i], strings.Repeat("x", rand.N(2*bulk)), "TAG", "n", itoa(100+rand.N(800)), "TAG", "side", pick("l", "r"))
		ask(c, "SESSION.PUT", "s:t:"+itoa(rand.N(500)), "x", "TAG", "c", "no", "TAG", "n", itoa(900+rand.N(99)), "TTL", itoa(1+rand.N(20000)))
	}
}

func ownerStep() func() {
	c, c2 := newCaller(), newCaller()
	return func() {
		owner := "o" + fresh()
		var fenced atomic.Bool
		var wg sync.WaitGroup
		var keys []string
		wg.Go(func() {
			for after := 0; after < 6 && len(keys) < 60; sleep(0.01) {
				if fenced.Load() {
					after++
				}
				keys = append(keys, "o:"+fresh())
				perform(c2, "owner", owner, []string{"SESSION.CREATE", keys[len(keys)-1], owner, "x"})
			}
		})
		sleep(0.3)
		o := &Op{Load: "owner", Key: owner, T0: now(), Cmds: [][]string{{"FENCE"}}, Out: "maybe"}
		ok := false
		if o.Via = pick("go", "raw"); o.Via == "go" && !*rawFences {
			_, err := gc.FenceOwner(minute(), owner, client.Fencing{Heirs: []string{"heir1", "heir2"}, TTL: 10 * time.Minute})
			ok = err == nil
		} else {
			_, ok = everyGroup(c, func(a string) (bool, bool) {
				for cursor := "0"; ; {
					r := ask(c, "OWNER.FENCE", a, owner, "TTL", "600000", "HEIR", "heir1", "HEIR", "heir2", "CURSOR", cursor)
					if cursor = str(at(r.Reply, 0)); cursor == "0" || cursor == "" {
						return cursor == "0", cursor == "0" || word(r.Reply) == "STALE"
					}
				}
			})
		}
		if o.T1 = now(); ok {
			o.Out = "ok"
		}
		add(&rec.Ops, o)
		fenced.Store(true)
		wg.Wait()
		for _, k := range keys {
			if r := perform(c, "owner", owner, []string{"SESSION.GET", k}); list(r.Reply) != nil {
				ask(c, "SESSION.DELETE", k, str(at(r.Reply, 3)))
			}
		}
	}
}

var lastEvent atomic.Int64

func hear(e Event) {
	e.T = now()
	add(&rec.Events, e)
	if e.Key[0] != 's' {
		lastEvent.Store(int64(e.T))
	}
}

func missed(consumer string, n int64) {
	if n != 0 {
		add(&rec.Events, Event{Consumer: consumer, Kind: "missed", Key: "-", Count: n, T: now()})
	}
}

func rawConsumer(kind, name string) {
	c := newCaller()
	c.total = 1.5
	for ; consuming.Err() == nil; sleep(0.03) {
		if quiet.Load() || onlyReads.Load() {
			continue
		}
		routes.Delete(0)
		for _, a := range list(ask(c, "SESSION.GROUPS").Reply) {
			r := ask(c, kind+".READ", str(a), name, "COUNT", "1000")
			if list(r.Reply) == nil {
				expect("103", word(r.Reply) != "NOTFOUND" || lossy, "the consumer is gone: %v", r)
				continue
			}
			missed(name, num(at(r.Reply, 1)))
			for _, x := range list(at(r.Reply, 2)) {
				e, d := Event{Consumer: name, Kind: "expired"}, x
				if kind == "EVENTS" {
					e.Kind, e.Serial, e.Name, e.Count, d = str(at(x, 0)), num(at(x, 1)), str(at(x, 2)), num(at(x, 3)), at(x, 4)
				}
				e.Key, e.Value, e.Version, e.Owner = str(at(d, 0)), str(at(d, 1)), num(at(d, 2)), str(at(d, 3))
				hear(e)
			}
			sleep(pick(0, 0, 0.05))
			ask(c, kind+".ACK", str(a), name, str(at(r.Reply, 0)))
		}
	}
}

func startProxy() {
	proxy = spawn("proxy", "", "", muster, "proxy", "--dir", folder, "--listen", "unix:"+top+"/proxy.sock")
}

var consumers = map[string]string{"raw-c": "c:", "go-c": "c:", "raw-m": "m:", "go-m": "m:", "go-t": "t:"}

func startLoad(scale int) {
	var err error
	gc, err = client.Dial(minute(), client.Options{Addrs: dataAddrs()[:5], TLS: tlsConfig.Clone(), Password: secret})
	must(err)
	store = client.Bytes(gc)
	startProxy()
	consuming, stopConsuming = context.WithCancel(context.Background())
	onMissed := func(name string) func(context.Context, int, int64) error {
		return func(_ context.Context, _ int, n int64) error { missed(name, n); return nil }
	}
	keepOn := func(f func() error) {
		for consuming.Err() == nil {
			err := f()
			expect("73", lossy || consuming.Err() != nil, "a consumer returned: %v", err)
			sleep(0.5)
		}
	}
	for name, prefix := range consumers {
		must(gc.SubscribeEvents(minute(), name, client.Selection{Prefix: prefix}))
		if name[0] == 'r' {
			go rawConsumer("EVENTS", name)
			continue
		}
		go keepOn(func() error {
			return store.ConsumeEvents(consuming, client.EventConsumer[[]byte]{Name: name, Concurrent: name != "go-t", Missed: onMissed(name), Handle: func(_ context.Context, e client.Event[[]byte]) error {
				hear(Event{Consumer: name, Kind: string(e.Kind), Name: e.Timer + e.FormerOwner, Key: e.Key, Value: string(e.Value), Owner: e.Owner, Serial: e.Serial, Count: e.Times, Version: e.Version})
				return nil
			}})
		})
	}
	must(gc.Subscribe(minute(), "raw-x"))
	must(gc.Subscribe(minute(), "go-x"))
	go rawConsumer("EXPIRED", "raw-x")
	go keepOn(func() error {
		return store.Consume(consuming, client.Consumer[[]byte]{Name: "go-x", Missed: onMissed("go-x"), Expired: func(_ context.Context, s client.Session[[]byte]) error {
			hear(Event{Consumer: "go-x", Kind: "expired", Key: s.Key, Value: string(s.Value), Version: s.Version})
			return nil
		}})
	})
	spread(standing, func(c *caller, i int) {
		o := ask(c, "SESSION.CREATE", "s:k:"+itoa(i), "standing", strings.Repeat("x", bulk), "TAG", "c", "yes", "TAG", "n", "500", "TAG", "side", "l")
		if standingFences[i] = str(at(o.Reply, 1)); standingFences[i] == "" {
			must(fmt.Errorf("%v", o))
		}
	})
	loading.Store(true)
	work(8*scale, pause, true, cellStep)
	work(4*scale, 2*pause, false, logStep)
	work(scale, 5*pause, false, pipelineStep)
	work(2, pause, false, repeatStep)
	work(3, 2*pause, false, watchStep)
	work(6*scale, pause, false, ttlStep)
	work(1, pause, true, clockStep)
	work(1, 10*pause, false, timerStep)
	work(5, 3*pause, false, aliasStep)
	work(3, 2*pause, true, lookStep)
	work(2, 0.2, true, searchStep)
	work(scale, pause, false, churnStep)
	if !lossy {
		work(2, 5*pause, false, lookupStep)
		work(1, 0.2, false, ownerStep)
	}
}

func spread(n int, f func(*caller, int)) {
	var next atomic.Int64
	each(make([]int, 32), func(int) {
		c := newCaller()
		c.total, c.patience = 30, 3
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			f(c, i)
		}
		for _, k := range c.conns {
			k.Close()
		}
	})
}

// finishLoad lets every TTL and timer run out, cuts the whole fleet's power, and reads everything back.
func finishLoad(powerCut bool) {
	quiet.Store(false)
	onlyReads.Store(false)
	loading.Store(false)
	workers.Wait()
	if powerCut {
		powerOff(slices.Compact(slices.Sorted(slices.Values(ipsOf(allSeats())))))()
		if !settle("4 20 25", 60, allSeats()) && !mend() {
			return
		}
	}
	since := now()
	await(400, func() bool { _, err := gc.Count(minute(), client.Filter{Prefix: "s:"}); return err == nil })
	expect("34", now()-since < 15, "the Go client was shut out for %.0f s after all voters were ready", now()-since)
	sleep(12)
	await(60, func() bool { return now() > float64(lastEvent.Load())+5 })
	recMu.Lock()
	var todo [][2]string
	seen := map[string]bool{}
	for _, o := range rec.Ops {
		if !seen[o.Key] {
			seen[o.Key], todo = true, append(todo, [2]string{o.Load, o.Key})
		}
	}
	recMu.Unlock()
	readBack = now()
	spread(len(todo), func(c *caller, i int) {
		switch load, k := todo[i][0], todo[i][1]; load {
		case "cell":
			for _, key := range []string{k + "a", k + "b"} {
				perform(c, load, k, []string{"SESSION.DESCRIBE", key}, []string{"HGETALL", key}, []string{"LRANGE", key, "0", "-1"})
			}
		case "log":
			perform(c, load, k, []string{"LRANGE", k, "0", "-1"})
		case "watch":
			perform(c, load, k, []string{"GET", k})
		case "ttl":
			perform(c, load, k, []string{"SESSION.GET", k})
		}
	})
	operate("status")
	if f, err := os.Create(top + "/stacks.log"); err == nil {
		pprof.Lookup("goroutine").WriteTo(f, 1)
	}
	stopConsuming()
}

// readBack is when the last reads began, or zero if the run did not get so far.
var readBack float64
