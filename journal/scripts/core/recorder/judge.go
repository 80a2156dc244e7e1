//go:build ignore

package main

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sort"
	"strings"
	"time"
)

type verdict struct {
	checks, broken map[string]int
	examples       []string
	undecided      int
}

func (v *verdict) check(promises string, ok bool, f string, a ...any) bool {
	if v.checks[promises]++; !ok {
		if v.broken[promises]++; v.broken[promises] <= 3 {
			v.examples = append(v.examples, "["+promises+"] "+fmt.Sprintf(f, a...))
		}
	}
	return ok
}

var errorWords = strings.Fields("GO EXISTS NOTFOUND FENCED CONFLICT WRONGTYPE REVOKED NEEDS ERR MOVED TRYAGAIN STALE CLUSTERDOWN OOM CROSSSLOT EXECABORT TOOLATE APPLIED UNKNOWN")

func judge(r *Record) *verdict {
	v := &verdict{checks: map[string]int{}, broken: map[string]int{}}
	for _, f := range r.Facts {
		v.check(f.Promises, f.OK, "%s", f.Text)
	}
	byKey := map[[2]string][]*Op{}
	for _, o := range slices.SortedStableFunc(slices.Values(r.Ops), func(a, b *Op) int { return cmp.Compare(a.T0, b.T0) }) {
		byKey[[2]string{o.Load, o.Key}] = append(byKey[[2]string{o.Load, o.Key}], o)
		v.check("46", word(o.Reply) == "" || slices.Contains(errorWords, word(o.Reply)), "%v", o)
		if word(o.Reply) == "TOOLATE" {
			v.check("114", lossy || o.First != nil && o.T1-o.First.T0 > 120, "%v", o)
		}
	}
	events := v.feeds(r)
	for k, ops := range byKey {
		switch k[0] {
		case "cell":
			v.ordered("1 2 11 37 38 39 43 44 45 57 59 66 67 77 81 86 136 225 226 227 228 229 247", ops, stepCell)
			v.cellEvents(k[1], ops, events)
		case "alias":
			v.ordered("52 53 54 74 76 153 250", ops, stepAlias)
		case "log":
			v.log(ops)
		case "repeat":
			v.repeats(ops)
		case "reuse":
			for _, o := range ops {
				v.check("41", o.Out != "ok" || word(o.Reply) == "ERR", "%v", o)
			}
		case "watch":
			v.watch(ops)
		case "ttl", "clock":
			v.ttl(k[1], ops, events)
		case "timer":
			v.timer(ops[0], events)
		case "owner":
			v.owner(ops)
		}
	}
	for _, p := range r.Passes {
		promises := map[byte]string{'g': "72 280", 'p': "84 290", 'r': "56 137 252 254 255"}[p.How[0]]
		missing, twice := 0, 0
		for _, n := range p.Seen {
			missing, twice = missing+int(bit(n == 0)), twice+int(bit(n > 1 && p.Once))
		}
		v.check(promises, missing+twice+len(p.Extra) == 0 && (p.Seen != nil || p.Count == standing), "%s [%.3f %.3f]: %d missing, %d twice, %d that never matched, count %d", p.How, p.T0, p.T1, missing, twice, len(p.Extra), p.Count)
	}
	v.readiness(r)
	return v
}

func (v *verdict) ordered(promises string, ops []*Op, step func(state, *Op) (state, bool)) {
	stuck, before, decided := findOrder(ops, step)
	if !decided {
		v.undecided++
		return
	}
	v.checks[promises] += len(ops) - 1
	around := ""
	if i := slices.Index(ops, stuck); i >= 0 {
		for _, o := range ops[max(0, i-6):min(len(ops), i+4)] {
			around += "\n      " + o.String()
		}
	}
	v.check(promises, stuck == nil, "no order fits %v, after %+v:%s", stuck, before, around)
}

// A timeline gives the greatest number that was shown by some time.
type timeline struct {
	times []float64
	most  []int64
}

func timelineOf[T any](l []T, f func(T) (float64, int64)) (t timeline) {
	most := int64(0)
	for _, x := range slices.SortedFunc(slices.Values(l), func(a, b T) int { p, _ := f(a); q, _ := f(b); return cmp.Compare(p, q) }) {
		when, n := f(x)
		most = max(most, n)
		t.times, t.most = append(t.times, when), append(t.most, most)
	}
	return t
}

func (t timeline) before(when float64) int64 {
	if i := sort.SearchFloat64s(t.times, when); i > 0 {
		return t.most[i-1]
	}
	return 0
}

// log judges a list that only grows, so each reply states a place in its order.
func (v *verdict) log(ops []*Op) {
	var final []any
	places := map[string]int64{}
	for _, o := range ops {
		if o.Cmds[0][0] == "LRANGE" && o.Out == "ok" {
			final = list(o.Reply)
		}
	}
	for i, x := range final {
		v.check("11 40 66 81 115 237", places[str(x)] == 0, "%s has %v twice", ops[0].Key, x)
		places[str(x)] = int64(i + 1)
	}
	shown := timelineOf(ops, func(o *Op) (float64, int64) { return o.T1, num(o.Reply) })
	lanes, sent := map[int64]*Op{}, map[string]float64{}
	for _, o := range ops {
		if o.writes() {
			sent[o.Cmds[0][2]] = o.T0
		}
	}
	for _, x := range final {
		v.check("2 41", sent[str(x)] > 0, "%s has %v, which nobody wrote", ops[0].Key, x)
	}
	for _, o := range ops {
		n, c := num(o.Reply), o.Cmds[0]
		switch {
		case c[0] == "LLEN" && o.Out == "ok":
			v.check("2 12 14 23 29 121 231", n >= shown.before(o.T0), "%v, though %d had been shown before", o, shown.before(o.T0))
			if final != nil && n > 0 {
				v.check("1 2", n <= int64(len(final)) && sent[str(final[n-1])] < o.T1, "%v shows a write that was lost, or not yet sent", o)
			}
		case c[0] != "RPUSH" || final == nil:
		case o.Out == "ok" && word(o.Reply) == "":
			v.check("1 27 175", places[c[2]] == n, "%v, but in the end its place is %d", o, places[c[2]])
			v.check("2", n > shown.before(o.T0), "%v, though %d had been shown before", o, shown.before(o.T0))
		case o.Out != "maybe":
			v.check("43 82 272 287", places[c[2]] == 0, "%v, but it was applied", o)
		}
		if last := lanes[o.Lane]; o.Lane != 0 {
			if lanes[o.Lane] = o; last != nil && o.Out == "ok" {
				v.check("47", last.Out == "ok" && n >= num(last.Reply)+bit(o.writes()), "%v came after %v", o, last)
			} else if last != nil && o.writes() && last.writes() && places[c[2]] != 0 {
				v.check("47", places[last.Cmds[0][2]] != 0 && places[last.Cmds[0][2]] < places[c[2]], "%v was applied, but not after %v", o, last)
			}
		}
	}
}

func (v *verdict) repeats(ops []*Op) {
	for _, o := range ops {
		if o.Out != "ok" {
			continue
		}
		same := func(c []string, a, b any) bool {
			values := c[0] == "GETDEL" || strings.HasSuffix(c[0], "POP") || c[len(c)-1] == "GET"
			_, nothing := wroteNothing(a)
			return reflect.DeepEqual(a, b) || nothing && slices.Contains(c, "NX") && b != nil || values && word(a) == "APPLIED"
		}
		promises := "40 239"
		if o.T0-o.First.T0 > 120 {
			promises = "115"
		}
		if !o.Multi {
			v.check(promises, same(o.Cmds[0], o.Reply, o.First.Reply), "%v repeats %v", o, o.First)
			continue
		}
		ok := true
		for i, c := range o.Cmds {
			ok = ok && same(c, at(o.Reply, i), at(o.First.Reply, i))
		}
		hasRead := slices.ContainsFunc(o.Cmds, func(c []string) bool { return slices.Contains(reads, c[0]) })
		e, nothing := wroteNothing(o.Reply)
		v.check("238", hasRead && nothing && (slices.ContainsFunc(list(o.First.Reply), func(x any) bool {
			y, _ := x.(Err)
			return y == e || x == nil && (word(e) == "NOTFOUND" || word(e) == "EXISTS")
		}) || reflect.DeepEqual(o.Reply, o.First.Reply)) || hasRead && word(o.Reply) == "APPLIED" || !hasRead && ok || strings.Contains(fmt.Sprint(o.Reply), "TOOLATE") && (lossy || promises == "115"), "%v repeats %v", o, o.First)
	}
}

func (v *verdict) watch(ops []*Op) {
	won, tried := map[string]*Op{}, map[string]bool{}
	for _, o := range ops {
		if o.Cmds[0][0] == "GET" {
			for n := int64(1); o.Out == "ok" && n <= atoi(str(o.Reply)); n++ {
				v.check("249", tried[itoa(n)], "%s reached %d by a transaction that got a null", o.Key, n)
			}
			v.check("58", o.Out != "ok" || atoi(str(o.Reply)) >= int64(len(won)), "%v after %d increments", o, len(won))
		} else if n := o.Cmds[0][2]; o.Out != "no" {
			if tried[n] = true; o.Out == "ok" {
				v.check("58", won[n] == nil, "%v and %v", o, won[n])
				won[n] = o
			}
		}
	}
}

type feeds map[[2]string][]Event // by consumer and key, without repeats

func (v *verdict) feeds(r *Record) feeds {
	f := feeds{}
	for _, e := range r.Events {
		k := [2]string{e.Consumer, e.Key}
		if !v.check("51 140", e.Kind != "missed" || lossy, "%+v", e) || e.Kind == "missed" {
			continue
		}
		v.check("259", strings.HasPrefix(e.Key, consumers[e.Consumer]), "%+v", e)
		if l := f[k]; len(l) > 0 && e.Serial != 0 && e.Serial <= l[len(l)-1].Serial {
			v.check("139", slices.ContainsFunc(l, func(x Event) bool { x.T = e.T; return x == e }), "%+v is new, but came after %+v", e, l[len(l)-1])
			continue
		}
		f[k] = append(f[k], e)
	}
	for k, l := range f {
		last := Event{Kind: "deleted"}
		for _, e := range l {
			if consumers[k[0]] == "" {
				break
			}
			ok := last.Kind == "deleted" || last.Kind == "expired"
			switch e.Kind {
			case "created":
				ok = ok && e.Version > last.Version
			case "updated":
				ok = !ok && e.Version > last.Version && e.Owner == last.Owner
			case "handover":
				ok = !ok && e.Version > last.Version && e.Name == last.Owner
			default:
				ok = !ok && e.Version == last.Version && e.Value == last.Value
			}
			v.check("139 140 259 267", ok, "%+v follows %+v", e, last)
			last = e
		}
	}
	return f
}

func (v *verdict) cellEvents(family string, ops []*Op, events feeds) {
	for _, consumer := range []string{"raw-c", "go-c"} {
		kinds, values := map[int64]string{}, map[string]bool{}
		for _, e := range slices.Concat(events[[2]string{consumer, family + "a"}], events[[2]string{consumer, family + "b"}]) {
			if values[e.Value] = true; e.Kind != "deleted" {
				kinds[e.Version] = e.Kind
			}
		}
		for _, o := range ops {
			c := o.Cmds[0]
			want := map[string]string{"SESSION.CREATE": "created", "SESSION.UPDATE": "updated", "SESSION.TOUCH": "updated", "SESSION.PATCH": "updated", "SESSION.HANDOVER": "handover"}[c[0]]
			switch {
			case o.Multi || readBack == 0:
			case want != "" && list(o.Reply) != nil:
				v.check("140 259 281", kinds[num(at(o.Reply, 0))] == want, "%s got the event %q for %v", consumer, kinds[num(at(o.Reply, 0))], o)
			case c[0] == "SET" && len(c) == 3 && o.Out != "maybe":
				v.check("140 259 281", values[c[2]] == (o.Reply == "OK") || c[2][0] != 'v' && values[c[2]], "%s: event %v for %v", consumer, values[c[2]], o)
			}
		}
	}
}

// ttl judges a key that one client uses.
func (v *verdict) ttl(key string, ops []*Op, events feeds) {
	earliest, value, gone := 0.0, "", false
	for _, o := range ops {
		c := o.Cmds[0]
		if o.Out != "ok" {
			if o.writes() {
				return
			}
			continue
		}
		if o.Reply == nil || word(o.Reply) == "NOTFOUND" {
			gone = earliest != 0
			v.check("49", o.T1 >= earliest, "%v, but it should last until %.4f", o, earliest)
			continue
		}
		v.check("2 49", !gone && word(o.Reply) == "", "%v, after it had expired", o)
		switch c[0] {
		case "SET":
			earliest, value = o.T0+float64(atoi(c[4]))/1e3, c[2]
		case "SESSION.CREATE":
			earliest, value = o.T0+float64(atoi(c[5]))/1e3, c[3]
		case "SESSION.TOUCH":
			earliest = o.T0 + float64(atoi(c[3]))/1e3
		case "SESSION.UPDATE":
			value = c[3]
		default:
			v.check("39 49", at(o.Reply, 0) == value && o.T1+float64(num(at(o.Reply, 4)))/1e3 >= earliest, "%v, but it should be %s until %.4f", o, value, earliest)
			v.check("50", o.Load == "clock" || readBack == 0 || o.T0 < readBack, "%v, long after %.4f", o, earliest)
		}
	}
	for _, consumer := range []string{"raw-x", "go-x", "go-t"} {
		if l := events[[2]string{consumer, key}]; key[0] == 't' && readBack != 0 && v.check("50 51 73", len(l) > 0, "%s heard nothing of %s: %v", consumer, key, ops[0]) {
			e := l[len(l)-1]
			v.check("49 51 73", e.Kind == "expired" && e.Value == value && e.T >= earliest, "%+v, but it should be %s until %.4f", e, value, earliest)
		}
	}
}

func (v *verdict) timer(o *Op, events feeds) {
	if o.Out != "ok" || readBack == 0 {
		return
	}
	c := o.Cmds[0]
	first := map[string]float64{"a": o.T0 + float64(atoi(c[7]))/1e3, "b": time.UnixMilli(atoi(c[15])).Sub(began.Round(0)).Seconds() - 0.002}
	every := map[string]float64{"a": float64(atoi(c[9])) / 1e3, "b": 0.5}
	for _, consumer := range []string{"raw-m", "go-m"} {
		fired := map[string]int64{}
		for _, e := range events[[2]string{consumer, o.Key}] {
			if e.Kind == "timer" {
				fired[e.Name] += e.Count
				v.check("141", e.T >= first[e.Name]+float64(fired[e.Name]-1)*every[e.Name], "%+v is early for %v", e, o)
			}
		}
		v.check("142 267", fired["a"] == atoi(c[11]) && fired["b"] == 3, "%s heard %v of %v", consumer, fired, o)
	}
}

func (v *verdict) owner(ops []*Op) {
	i := slices.IndexFunc(ops, func(o *Op) bool { return o.Cmds[0][0] == "FENCE" && o.Out == "ok" })
	if i < 0 {
		return
	}
	fence, made := ops[i], map[string]*Op{}
	for _, o := range ops {
		switch c := o.Cmds[0]; {
		case o.Out != "ok" || o == fence:
		case c[0] == "SESSION.CREATE":
			made[c[1]] = o
			v.check("143 270 281", (o.T0 < fence.T1 || word(o.Reply) == "FENCED") && (o.T1 > fence.T0 || word(o.Reply) == ""), "%v, and %v", o, fence)
		case made[c[1]] == nil:
		case word(made[c[1]].Reply) != "":
			v.check("43 143", o.Reply == nil, "%v, after %v", o, made[c[1]])
		default:
			v.check("144 269", strings.HasPrefix(str(at(o.Reply, 2)), "heir") && num(at(o.Reply, 3)) > num(at(made[c[1]].Reply, 1)), "%v, after %v and %v", o, made[c[1]], fence)
		}
	}
}

func (v *verdict) readiness(r *Record) {
	bySlot, boots, seated := map[string][]Probe{}, map[string]string{}, map[string]string{}
	for _, p := range r.Probes {
		bySlot[p.Slot] = append(bySlot[p.Slot], p)
		name := fmt.Sprint(p.Slot, " era ", p.Era, " generation ", p.Generation)
		boot := p.Boot + itoa(p.Era) // a roll call seats a live process again
		boots[name], seated[boot] = cmp.Or(boots[name], p.Boot+p.Addr), cmp.Or(seated[boot], name)
		v.check("3 9 184", boots[name] == p.Boot+p.Addr && seated[boot] == name, "%+v, and also %s and %s", p, boots[name], seated[boot])
	}
	for _, ps := range bySlot {
		rank := func(p Probe) (float64, int64) { return p.T1, p.Era<<16 | p.Generation }
		t := timelineOf(ps, rank)
		for _, p := range ps {
			_, n := rank(p)
			v.check("3 9 16 31 179", n >= t.before(p.T0), "%+v was ready after its successor", p)
		}
	}
	byAddr := map[string][]Ban{}
	for _, b := range r.Bans {
		byAddr[b.Addr] = append(byAddr[b.Addr], b)
		v.checks[b.Promises]++
	}
	for _, p := range r.Probes {
		for _, b := range byAddr[p.Addr] {
			if p.T0 > b.T0 && p.T1 < b.T1 {
				v.check(b.Promises, false, "%+v was ready, though %s", p, b.Why)
			}
		}
	}
	for _, o := range r.Ops {
		for _, b := range byAddr[o.Addr] {
			if o.Out == "ok" && o.Sent > b.T0 && o.T1 < b.T1 {
				v.check(b.Promises, false, "%v, though %s", o, b.Why)
			}
		}
	}
}

// falsify changes one thing at a time in a record whose calls have passed, and requires that the judge notice.
func falsify(r *Record) (all bool) {
	all = true
	report := func(name string, f *Record) {
		caught := slices.Sorted(maps.Keys(judge(f).broken))
		fmt.Printf("  falsified: %-42s caught by %q\n", name, caught)
		all = all && len(caught) > 0
	}
	about := func(key string) *Record {
		f := &Record{}
		for _, o := range r.Ops {
			if o.Key == key {
				f.Ops = append(f.Ops, o)
			}
		}
		for _, e := range r.Events {
			if e.Key == key || e.Key == key+"a" || e.Key == key+"b" {
				f.Events = append(f.Events, e)
			}
		}
		return f
	}
	op := func(name, load, command string, change func(*Op) bool) {
		for _, o := range shuffled(r.Ops) {
			if c := *o; o.Load == load && o.Cmds[0][0] == command && o.Out == "ok" && (!o.Multi || load == "watch") && change(&c) {
				f := about(o.Key)
				f.Ops[slices.Index(f.Ops, o)] = &c
				report(name, f)
				return
			}
		}
		fmt.Println("  falsified:", name, "- no such call")
	}
	with := func(o *Op, i int, x any) bool {
		if len(list(o.Reply)) <= i {
			return false
		}
		l := slices.Clone(list(o.Reply))
		l[i], o.Reply = x, l
		return true
	}
	op("a saved write is missing at the end", "log", "LRANGE", func(o *Op) bool { l := list(o.Reply); o.Reply = l[min(1, len(l)):]; return len(l) > 50 })
	op("a write is there twice", "log", "LRANGE", func(o *Op) bool { l := list(o.Reply); o.Reply = append(slices.Clone(l), at(l, 0)); return len(l) > 0 })
	op("a stale read", "log", "LLEN", func(o *Op) bool { n := num(o.Reply); o.Reply = n - 100; return n > 100 && o.T1-o.T0 < 0.02 })
	op("a refused write was applied", "log", "RPUSH", func(o *Op) bool { o.Out = "no"; return true })
	op("a session has another value", "cell", "SESSION.GET", func(o *Op) bool { return with(o, 0, "v1") })
	op("a version goes back", "cell", "SESSION.UPDATE", func(o *Op) bool { return with(o, 0, int64(1)) })
	op("a stale fence is accepted", "cell", "SESSION.UPDATE", func(o *Op) bool { w := word(o.Reply); o.Reply = []any{int64(1 << 61), int64(7)}; return w == "FENCED" })
	op("half of an MSET", "cell", "MGET", func(o *Op) bool { return with(o, 1, "v0") })
	op("a repeat gets a new reply", "repeat", "RPUSH", func(o *Op) bool { o.Reply = num(o.Reply) + 1; return true })
	op("two watchers both win", "watch", "SET", func(o *Op) bool { n := o.Cmds[0][2]; o.Cmds = [][]string{{"SET", o.Key, "1"}}; return n != "1" })
	op("an alias leads to the wrong session", "alias", "LOOK", func(o *Op) bool { o.Reply = "a:wrong"; return o.T0 < 20 })
	op("a session expires early", "ttl", "SESSION.GET", func(o *Op) bool { left := num(at(o.Reply, 4)); o.Reply = nil; return left > 8900 })
	op("a fenced owner creates", "owner", "SESSION.CREATE", func(o *Op) bool { w := word(o.Reply); o.Reply = []any{int64(1), int64(1)}; return w == "FENCED" })
	for _, kind := range []string{"created", "timer", "expired"} {
		if i := slices.IndexFunc(r.Events, func(e Event) bool { return e.Kind == kind && e.Serial != 0 }); i >= 0 {
			e := r.Events[i]
			f := about(map[bool]string{true: e.Key[:len(e.Key)-1], false: e.Key}[e.Key[0] == 'c'])
			f.Events = slices.DeleteFunc(f.Events, func(x Event) bool { return x.Serial == e.Serial })
			report("an event is lost: "+kind, f)
		}
	}
	if i := slices.IndexFunc(r.Passes, func(p Pass) bool { return p.Seen != nil }); i >= 0 {
		p := r.Passes[i]
		p.Seen = append([]uint8{0}, p.Seen[1:]...)
		report("a listing misses a session", &Record{Passes: []Pass{p}})
	}
	p := r.Probes[0]
	p.T0, p.T1 = now(), now()
	report("a superseded process is ready", &Record{Probes: append(slices.Clone(r.Probes), p)})
	return all
}
