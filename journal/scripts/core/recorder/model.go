//go:build ignore

package main

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// A cell is one key, as the reference describes it. A version or fence of zero has not been seen yet.
type cell struct {
	kind                   byte // 0, 's', 'h' or 'l'
	value, owner, tags     string
	version, fence         int64
	lastVersion, lastFence int64
	expires                bool
}

type state [2]cell

// unknown stands for a reply that the client did not get.
type unknown struct{}

func fits(got, want any) bool {
	if _, ok := got.(unknown); ok {
		return true
	}
	if e, ok := want.(Err); ok {
		return word(got) != "" && strings.Contains(string(e), word(got))
	}
	return reflect.DeepEqual(got, want)
}

func (s *state) of(key string) *cell { return &s[key[len(key)-1]-'a'] }
func (c *cell) remove()              { *c = cell{lastVersion: c.lastVersion, lastFence: c.lastFence} }
func (c *cell) write(kind byte, v string) {
	if c.kind, c.value, c.version = kind, v, 0; v == "" && kind != 's' {
		c.remove()
	}
}

func shown(known, last *int64, r any) bool {
	if n := num(r); *known == 0 && n > *last {
		*known, *last = n, n
	}
	return *known != 0 && *known == num(r)
}
func (c *cell) hasVersion(r any) bool { return shown(&c.version, &c.lastVersion, r) }
func (c *cell) hasFence(r any) bool   { return shown(&c.fence, &c.lastFence, r) }
func (c *cell) hasTTL(r any) bool     { return c.expires && num(r) > 0 || !c.expires && num(r) == -1 }

func setOf(l []string) string { slices.Sort(l); return strings.Join(slices.Compact(l), " ") }

var arity = map[string]int{"TAG": 2, "ADDTAG": 2, "UNTAG": 1, "TTL": 1, "IFVERSION": 1, "VALUE": 1, "SPLICE": 3}

// sessionWrite makes the write, or returns its error.
func (c *cell) sessionWrite(cmd []string, r any) (failure Err, ok bool) {
	verb := cmd[0][len("SESSION."):]
	fixed := map[string]int{"CREATE": 4, "UPDATE": 4, "HANDOVER": 4, "TOUCH": 4, "DELETE": 3, "PATCH": 3, "PUT": 3, "REMOVE": 2}[verb]
	var options [][]string
	has := map[string]string{}
	for rest := cmd[fixed:]; len(rest) > 0; {
		n := arity[rest[0]]
		options, has[rest[0]], rest = append(options, rest[:n+1]), rest[n], rest[n+1:]
	}
	unfenced := verb == "PUT" || verb == "REMOVE"
	switch {
	case c.kind != 0 && (verb == "CREATE" || has["IFABSENT"] != ""):
		return "EXISTS", false
	case verb == "CREATE", c.kind == 0 && verb == "PUT" && has["IFPRESENT"]+has["IFVERSION"] == "":
	case c.kind == 0:
		return "NOTFOUND", false
	case c.kind != 's':
		return "WRONGTYPE", false
	case unfenced && c.owner != "", !unfenced && atoi(cmd[2]) != c.fence:
		return "FENCED", false
	case has["IFVERSION"] != "" && atoi(has["IFVERSION"]) != c.version:
		return "CONFLICT", false
	}
	value, created := c.value, c.kind == 0
	switch verb {
	case "CREATE":
		c.owner, value = cmd[2], cmd[3]
	case "UPDATE":
		value = cmd[3]
	case "HANDOVER":
		c.owner, c.fence = cmd[3], 0
	case "TOUCH":
		c.expires = cmd[3] != "-1"
	case "PUT":
		value, c.tags, c.expires = cmd[2], "", false
	case "PATCH":
		done := 0
		value = ""
		for _, o := range options {
			if o[0] == "SPLICE" {
				offset := int(atoi(o[1]))
				if o[1] == "END" {
					offset = len(c.value)
				}
				if offset < done || offset+int(atoi(o[2])) > len(c.value) {
					return "ERR", false
				}
				value, done = value+c.value[done:offset]+o[3], offset+int(atoi(o[2]))
			}
		}
		value += c.value[done:]
	}
	tags, added := strings.Fields(c.tags), []string{}
	for _, o := range options {
		switch {
		case o[0] == "VALUE":
			value = o[1]
		case o[0] == "TTL":
			c.expires = o[1] != "-1"
		case o[0] == "ADDTAG", o[0] == "TAG" && verb == "PUT":
			added = append(added, o[1]+"="+o[2])
		case o[0] == "TAG", o[0] == "UNTAG":
			if tags = slices.DeleteFunc(tags, func(t string) bool { return strings.HasPrefix(t, o[1]+"=") }); o[0] == "TAG" {
				tags = append(tags, o[1]+"="+o[2])
			}
		}
	}
	c.tags = setOf(append(tags, added...))
	c.write('s', value)
	switch {
	case r == unknown{}:
		ok = true
	case verb == "REMOVE":
		ok = c.hasVersion(r)
	case verb == "PUT":
		ok = c.hasVersion(at(r, 0)) && fits(at(r, 1), bit(created))
	default:
		ok = c.hasVersion(at(r, 0)) && c.hasFence(at(r, 1))
	}
	if verb == "DELETE" || verb == "REMOVE" {
		c.remove()
	}
	return "", ok
}

func bit(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func pairs(r any) string {
	var l []string
	for p := range slices.Chunk(list(r), 2) {
		l = append(l, str(p[0])+"="+str(p[len(p)-1]))
	}
	slices.Sort(l)
	return strings.Join(l, " ")
}

func part(r any, i int) any {
	if _, ok := r.(unknown); ok || word(at(r, i)) == "APPLIED" {
		return unknown{}
	}
	return at(r, i)
}

// apply performs one command, and reports whether it could have had that reply.
func (s *state) apply(cmd []string, r any) bool {
	c := s.of(cmd[1])
	_, lost := r.(unknown)
	text := func(c *cell) any {
		if c.kind != 's' {
			return nil
		}
		return c.value
	}
	needs := byte(0)
	switch name := cmd[0]; {
	case name[0] == 'H':
		needs = 'h'
	case name[0] == 'L' || name[0] == 'R':
		needs = 'l'
	case name == "GET" || name == "GETDEL" || name == "INCR" || name == "STRLEN" || name == "SESSION.GET" || name == "SESSION.DESCRIBE" || name == "SET" && slices.Contains(cmd[3:], "GET"):
		needs = 's'
	}
	wrongType := needs != 0 && c.kind != 0 && c.kind != needs
	if !strings.HasPrefix(cmd[0], "SESSION.") && !slices.Contains(reads, cmd[0]) {
		if both := cmd[0] == "MSET" || cmd[0] == "DEL" && len(cmd) > 2; c.owner != "" || both && s[0].owner+s[1].owner != "" {
			return fits(r, Err("FENCED")) || wrongType && fits(r, Err("WRONGTYPE"))
		}
	}
	if wrongType {
		return fits(r, Err("WRONGTYPE"))
	}
	items, fields := strings.Fields(c.value), map[string]string{}
	if needs == 'h' {
		for _, f := range items {
			name, v, _ := strings.Cut(f, "=")
			fields[name] = v
		}
	}
	saveFields := func() {
		var l []string
		for _, name := range slices.Sorted(maps.Keys(fields)) {
			l = append(l, name+"="+fields[name])
		}
		c.write('h', strings.Join(l, " "))
	}
	switch cmd[0] {
	case "SESSION.GET", "SESSION.DESCRIBE":
		if c.kind == 0 || lost {
			return fits(r, nil)
		}
		if cmd[0] == "SESSION.DESCRIBE" {
			if len(list(r)) != 8 || at(r, 0) != cmd[1] || pairs(at(r, 6)) != c.tags {
				return false
			}
			r = list(r)[1:]
		}
		return at(r, 0) == c.value && c.hasVersion(at(r, 1)) && at(r, 2) == c.owner && c.hasFence(at(r, 3)) && c.hasTTL(at(r, 4))
	case "SESSION.ATOMIC":
		after, all := *s, true
		for i, p := range partsOf(cmd) {
			failure, ok := after.of(p[1]).sessionWrite(p, part(r, i))
			if all = all && ok; failure != "" {
				return lost || fits(r, failure) && strings.HasSuffix(fmt.Sprint(r), fmt.Sprintf("(in write %d)", i+1))
			}
		}
		*s = after
		return all
	case "GET":
		return fits(r, text(c))
	case "MGET":
		return fits(r, []any{text(c), text(s.of(cmd[2]))})
	case "EXISTS":
		return fits(r, bit(s[0].kind != 0)+bit(s[1].kind != 0))
	case "TYPE":
		return fits(r, map[byte]string{0: "none", 's': "string", 'h': "hash", 'l': "list"}[c.kind])
	case "STRLEN":
		return fits(r, int64(len(c.value)))
	case "PTTL":
		return lost || c.kind == 0 && num(r) == -2 || c.kind != 0 && c.hasTTL(r)
	case "SET":
		option, want := strings.Join(cmd[3:], " "), any("OK")
		if option == "NX" && c.kind != 0 || option == "XX" && c.kind == 0 {
			return fits(r, nil)
		} else if option == "GET" {
			want = text(c)
		}
		c.write('s', cmd[2])
		c.expires = option == "EX 7200" || option == "KEEPTTL" && c.expires
		return fits(r, want)
	case "MSET":
		for p := range slices.Chunk(cmd[1:], 2) {
			s.of(p[0]).write('s', p[1])
			s.of(p[0]).expires = false
		}
		return fits(r, "OK")
	case "DEL":
		n := int64(0)
		for _, k := range cmd[1:] {
			n += bit(s.of(k).kind != 0)
			s.of(k).remove()
		}
		return fits(r, n)
	case "GETDEL":
		defer c.remove()
		return fits(r, text(c))
	case "INCR":
		n, err := strconv.ParseInt(c.value, 10, 64)
		if c.kind != 0 && err != nil {
			return fits(r, Err("ERR"))
		}
		c.write('s', itoa(n+1))
		return fits(r, n+1)
	case "EXPIRE", "PERSIST":
		changes := c.kind != 0 && (cmd[0] == "EXPIRE" || c.expires)
		if changes {
			c.expires, c.version = cmd[0] == "EXPIRE", 0
		}
		return fits(r, bit(changes))
	case "HSET", "HSETNX":
		isNew := fields[cmd[2]] == ""
		if isNew || cmd[0] == "HSET" {
			fields[cmd[2]] = cmd[3]
			saveFields()
		}
		return fits(r, bit(isNew))
	case "HINCRBY":
		fields["n"] = itoa(atoi(fields["n"]) + 1)
		saveFields()
		return fits(r, atoi(fields["n"]))
	case "HDEL":
		had := fields[cmd[2]] != ""
		delete(fields, cmd[2])
		saveFields()
		return fits(r, bit(had))
	case "HGET":
		return lost || word(r) == "" && str(r) == fields[cmd[2]]
	case "HGETALL":
		return lost || list(r) != nil && pairs(r) == c.value
	case "RPUSH", "LPUSH":
		c.write('l', strings.Join(slices.Insert(items, int(bit(cmd[0] == "RPUSH"))*len(items), cmd[2]), " "))
		return fits(r, int64(len(items)+1))
	case "LPOP", "RPOP":
		if len(items) == 0 {
			return fits(r, nil)
		}
		i := int(bit(cmd[0] == "RPOP")) * (len(items) - 1)
		want := items[i]
		c.write('l', strings.Join(slices.Delete(items, i, i+1), " "))
		return fits(r, want)
	case "LTRIM":
		c.write('l', strings.Join(items[:min(4, len(items))], " "))
		return fits(r, "OK")
	case "LLEN":
		return fits(r, int64(len(items)))
	case "LRANGE":
		return lost || list(r) != nil && fmt.Sprint(r) == fmt.Sprint(items)
	}
	after := *c
	failure, ok := after.sessionWrite(cmd, r)
	if failure != "" {
		return fits(r, failure)
	}
	*c = after
	return ok
}

func stepCell(s state, o *Op) (state, bool) {
	r := o.Reply
	if e, is := wroteNothing(r); is && o.Out == "ok" { // documented since db3d9557: the first write had this error, and none had an effect
		first, t := o.Multi, s
		for _, c := range o.Cmds {
			var got any = unknown{}
			if first && !slices.Contains(reads, c[0]) {
				got, first = e, false
			}
			if !t.apply(c, got) {
				return s, false
			}
		}
		return s, t == s
	}
	if o.Out == "maybe" || word(r) == "APPLIED" {
		r = unknown{}
	} else if o.Multi && len(list(r)) != len(o.Cmds) {
		return s, false
	}
	if !o.Multi {
		ok := s.apply(o.Cmds[0], r)
		return s, ok
	}
	for i, c := range o.Cmds {
		if !s.apply(c, part(r, i)) {
			return s, false
		}
	}
	return s, true
}

// stepAlias keeps the key that carries the alias in the first cell.
func stepAlias(s state, o *Op) (state, bool) {
	c, carrier := o.Cmds[0], s[0].value
	switch {
	case c[0] == "LOOK":
		return s, o.Reply == carrier
	case o.Reply == "TAKEN":
		return s, carrier != "" && carrier != c[1]
	case c[0] == "TAKE":
		s[0].value = c[1]
		return s, carrier == ""
	case c[0] == "PASS":
		s[0].value = c[2]
	default:
		s[0].value = ""
	}
	return s, carrier == c[1]
}

// findOrder searches for one order of the calls that fits their times and replies. A call of unknown outcome may be left out.
// If there is none, it returns the call beyond which no order got.
func findOrder(all []*Op, step func(state, *Op) (state, bool)) (stuck *Op, before state, decided bool) {
	var ops []*Op
	for _, o := range all {
		if o.Out == "ok" || o.Out == "maybe" && o.writes() {
			ops = append(ops, o)
		}
	}
	end := func(i int) float64 {
		if ops[i].Out == "maybe" {
			return math.Inf(1)
		}
		return ops[i].T1
	}
	marks := make([]uint64, len(ops))
	for i := range marks {
		marks[i] = rand.Uint64()
	}
	type place struct {
		done uint64
		state
	}
	failed, budget, furthest := map[place]bool{}, 3_000_000, -1.0
	var search func(p place, open []int, next int) bool
	search = func(p place, open []int, next int) bool {
		// open has the calls that may come next, by their ends.
		for ; next < len(ops) && (len(open) == 0 || ops[next].T0 <= end(open[0])); next++ {
			i := 0
			for i < len(open) && end(open[i]) <= end(next) {
				i++
			}
			open = slices.Insert(open, i, next)
		}
		if len(open) == 0 || math.IsInf(end(open[0]), 1) {
			return true
		}
		if budget--; budget < 0 || failed[p] {
			return false
		}
		if end(open[0]) > furthest {
			furthest, stuck, before = end(open[0]), ops[open[0]], p.state
		}
		take := func(i int, s state) bool {
			return search(place{p.done ^ marks[open[i]], s}, slices.Concat(open[:i], open[i+1:]), next)
		}
		for i, n := range open { // a read or a failure that fits now need not be tried later
			if o := ops[n]; o.Out == "ok" && (!o.writes() || o.Cmds[0][0] == "LOOK" || o.Reply == "TAKEN" || word(o.Reply) != "" && word(o.Reply) != "APPLIED") {
				if s, ok := step(p.state, o); ok && s == p.state {
					if take(i, s) {
						return true
					}
					failed[p] = true
					return false
				}
			}
		}
		for i, n := range open {
			if s, ok := step(p.state, ops[n]); ok && take(i, s) {
				return true
			}
		}
		failed[p] = true
		return false
	}
	if search(place{}, nil, 0) {
		return nil, before, true
	}
	return stuck, before, budget >= 0
}

func wroteNothing(r any) (Err, bool) {
	e, _ := r.(Err)
	before, _, is := strings.Cut(string(e), " (an earlier attempt with this ID wrote nothing")
	return Err(before), is
}
