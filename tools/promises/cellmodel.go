package main

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// This is the model "cell": two keys of one hash slot, and what docs/reference/commands.md says of every command on them.

// A cell is one key. A version or fence of zero has not been seen yet. No value, field or element has a space.
type cell struct {
	kind                   byte // 0 if it is absent, or else 's', 'h' or 'l'
	value, owner, tags     string
	version, fence         int64
	lastVersion, lastFence int64
	expires                bool
}

// A family is the cells whose keys are an op's with "a" and with "b".
type family [2]cell

func familyOf(key string) string {
	if strings.Contains(key, "}cell") {
		return strings.TrimRight(key, "ab")
	}
	return key
}

// anything stands for a reply that the client did not get.
const anything failure = "APPLIED"

func unseen(r any) bool { return word(r) == "APPLIED" }

// fits compares errors by their first words.
func fits(got, want any) bool {
	return unseen(got) || word(want) != "" && word(got) == word(want) || reflect.DeepEqual(got, want)
}

func part(r any, i int) any {
	if unseen(r) {
		return anything
	}
	return item(r, i)
}

func (f *family) of(key string) *cell { return &f[key[len(key)-1]-'a'] }

func (f family) lapse(float64) (family, bool) { return f, false }

func (f family) step(o *Op) (family, bool) {
	r, before := o.Reply.any, f
	first, failed := earlierFailure(r)
	switch {
	case o.Outcome == "unknown":
		r = anything
	case failed: // the first write had this error, and none had an effect
		for _, words := range o.Commands {
			var got any = anything
			if failed && len(o.Commands) > 1 && !isReadCommand(words) {
				got, failed = asReplyTo(words, first), false
			}
			if !f.apply(words, got) {
				return f, false
			}
		}
		return f, f == before
	}
	if len(o.Commands) == 1 {
		ok := f.apply(o.Commands[0], r)
		return f, ok
	}
	for i, words := range o.Commands {
		if !f.apply(words, part(r, i)) {
			return f, false
		}
	}
	return f, unseen(r) || len(items(r)) == len(o.Commands)
}

// earlierFailure reads the reply to a transaction that was sent again after it had written nothing.
func earlierFailure(r any) (failure, bool) {
	f, _ := r.(failure)
	first, _, found := strings.Cut(string(f), " (an earlier attempt with this ID wrote nothing")
	return failure(first), found
}

// asReplyTo gives such an error the form that the command's own reply has, since a plain command's condition fails with no error.
func asReplyTo(words []string, failed failure) any {
	name := words[0]
	if name == "SET" {
		name += words[len(words)-1]
	}
	switch word(failed) + " " + name {
	case "NOTFOUND SETXX", "NOTFOUND LPOP", "NOTFOUND RPOP", "NOTFOUND GETDEL":
		return nil
	case "EXISTS SETNX":
		return map[bool]any{true: int64(0)}[words[0] == "SETNX"]
	case "EXISTS HSETNX", "NOTFOUND DEL", "NOTFOUND HDEL", "NOTFOUND EXPIRE", "NOTFOUND PERSIST":
		return int64(0)
	}
	return failed
}

func (c *cell) remove() { *c = cell{lastVersion: c.lastVersion, lastFence: c.lastFence} }

func (c *cell) write(kind byte, value string) {
	if c.kind, c.value, c.version = kind, value, 0; value == "" && kind != 's' {
		c.remove()
	}
}

func (c *cell) text() any {
	if c.kind != 's' {
		return nil
	}
	return c.value
}

// shows reports whether a reply can be a version or fence, which it then is.
func shows(known, last *int64, r any) bool {
	if n := number(r); *known == 0 && n > *last {
		*known, *last = n, n
	}
	return *known != 0 && *known == number(r)
}

func (c *cell) hasVersion(r any) bool { return shows(&c.version, &c.lastVersion, r) }
func (c *cell) hasFence(r any) bool   { return shows(&c.fence, &c.lastFence, r) }
func (c *cell) hasTTL(r any) bool     { return c.expires && number(r) > 0 || !c.expires && number(r) == -1 }

// pairs gives a hash's fields, or a session's tags, in the form that a cell keeps.
func pairs(r any) string {
	var list []string
	for pair := range slices.Chunk(items(r), 2) {
		list = append(list, text(pair[0])+"="+text(pair[len(pair)-1]))
	}
	slices.Sort(list)
	return strings.Join(list, " ")
}

func kindNeededBy(words []string) byte {
	switch name := words[0]; {
	case name[0] == 'H':
		return 'h'
	case name[0] == 'L' || name[0] == 'R':
		return 'l'
	case slices.Contains([]string{"GET", "GETDEL", "INCRBY", "STRLEN", "SESSION.GET", "SESSION.DESCRIBE"}, name), name == "SET" && slices.Contains(words[3:], "GET"):
		return 's'
	}
	return 0
}

// apply performs one command, and reports whether it could have had that reply.
func (f *family) apply(words []string, r any) bool {
	c, needs, onSession := f.of(words[1]), kindNeededBy(words), strings.HasPrefix(words[0], "SESSION.")
	wrongType := needs != 0 && c.kind != 0 && c.kind != needs
	onBoth := words[0] == "MSET" || words[0] == "DEL" && len(words) > 2
	switch {
	case !onSession && !isReadCommand(words) && (c.owner != "" || onBoth && f[0].owner+f[1].owner != ""):
		return fits(r, failure("FENCED")) || wrongType && fits(r, failure("WRONGTYPE"))
	case wrongType:
		return fits(r, failure("WRONGTYPE"))
	case onSession:
		return f.applyToSessions(words, r)
	case needs == 'h':
		return c.applyToHash(words, r)
	case needs == 'l':
		return c.applyToList(words, r)
	}
	return f.applyToStrings(words, r)
}

func (f *family) applyToStrings(words []string, r any) bool {
	switch c := f.of(words[1]); words[0] {
	case "GET":
		return fits(r, c.text())
	case "MGET":
		return fits(r, []any{c.text(), f.of(words[2]).text()})
	case "EXISTS":
		return fits(r, oneIf(f[0].kind != 0)+oneIf(f[1].kind != 0))
	case "TYPE":
		return fits(r, map[byte]string{0: "none", 's': "string", 'h': "hash", 'l': "list"}[c.kind])
	case "STRLEN":
		return fits(r, int64(len(c.value)))
	case "PTTL":
		return unseen(r) || c.kind == 0 && number(r) == -2 || c.kind != 0 && c.hasTTL(r)
	case "SETNX":
		absent := c.kind == 0
		if absent {
			c.write('s', words[2])
		}
		return fits(r, oneIf(absent))
	case "SET":
		option, want := strings.Join(words[3:], " "), any("OK")
		if option == "NX" && c.kind != 0 || option == "XX" && c.kind == 0 {
			return fits(r, nil)
		} else if option == "GET" {
			want = c.text()
		}
		c.write('s', words[2])
		c.expires = strings.HasPrefix(option, "EX ") || option == "KEEPTTL" && c.expires
		return fits(r, want)
	case "MSET":
		for pair := range slices.Chunk(words[1:], 2) {
			f.of(pair[0]).write('s', pair[1])
			f.of(pair[0]).expires = false
		}
		return fits(r, "OK")
	case "DEL":
		var n int64
		for _, key := range words[1:] {
			n += oneIf(f.of(key).kind != 0)
			f.of(key).remove()
		}
		return fits(r, n)
	case "GETDEL":
		defer c.remove()
		return fits(r, c.text())
	case "INCRBY":
		n, err := strconv.ParseInt(c.value, 10, 64)
		if c.kind != 0 && err != nil {
			return fits(r, failure("ERR"))
		}
		c.write('s', fmt.Sprint(n+atoi(words[2])))
		return fits(r, atoi(c.value))
	default: // EXPIRE or PERSIST
		changes := c.kind != 0 && (words[0] == "EXPIRE" || c.expires)
		if changes {
			c.expires, c.version = words[0] == "EXPIRE", 0
		}
		return fits(r, oneIf(changes))
	}
}

func (c *cell) applyToHash(words []string, r any) bool {
	fields := map[string]string{}
	for field := range strings.FieldsSeq(c.value) {
		name, value, _ := strings.Cut(field, "=")
		fields[name] = value
	}
	valueOf := func(name string) any { return map[bool]any{true: fields[name]}[fields[name] != ""] }
	var want int64
	switch words[0] {
	case "HGETALL":
		return unseen(r) || items(r) != nil && pairs(r) == c.value
	case "HGET":
		return fits(r, valueOf(words[2]))
	case "HMGET":
		return fits(r, []any{valueOf(words[2]), valueOf(words[3])})
	case "HINCRBY":
		want = atoi(fields[words[2]]) + atoi(words[3])
		fields[words[2]] = fmt.Sprint(want)
	case "HDEL":
		want = oneIf(fields[words[2]] != "")
		delete(fields, words[2])
	default: // HSET or HSETNX
		if want = oneIf(fields[words[2]] == ""); want == 1 || words[0] == "HSET" {
			fields[words[2]] = words[3]
		}
	}
	var list []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		list = append(list, name+"="+fields[name])
	}
	c.write('h', strings.Join(list, " "))
	return fits(r, want)
}

func (c *cell) applyToList(words []string, r any) bool {
	list, atEnd := strings.Fields(c.value), int(oneIf(words[0][0] == 'R'))
	var want any
	switch words[0] {
	case "LLEN":
		return fits(r, int64(len(list)))
	case "LRANGE":
		return unseen(r) || items(r) != nil && fmt.Sprint(r) == fmt.Sprint(list)
	case "RPUSH", "LPUSH":
		list = slices.Insert(list, atEnd*len(list), words[2])
		want = int64(len(list))
	case "LTRIM":
		if want = "OK"; words[3] == "-1" {
			list = list[min(1, len(list)):]
		} else {
			list = list[:min(4, len(list))]
		}
	default: // LPOP or RPOP
		if i := atEnd * (len(list) - 1); len(list) > 0 {
			want = list[i]
			list = slices.Delete(list, i, i+1)
		}
	}
	c.write('l', strings.Join(list, " "))
	return fits(r, want)
}

func (f *family) applyToSessions(words []string, r any) bool {
	c, after := f.of(words[1]), *f
	switch words[0] {
	case "SESSION.GET", "SESSION.DESCRIBE":
		if c.kind == 0 || unseen(r) {
			return fits(r, nil)
		}
		if words[0] == "SESSION.DESCRIBE" {
			if len(items(r)) != 8 || item(r, 0) != words[1] || pairs(item(r, 6)) != c.tags {
				return false
			}
			r = items(r)[1:]
		}
		return item(r, 0) == c.value && c.hasVersion(item(r, 1)) && item(r, 2) == c.owner && c.hasFence(item(r, 3)) && c.hasTTL(item(r, 4))
	case "SESSION.ATOMIC":
		all := true
		for i, write := range partsOf(words) {
			failed, ok := after.of(write[1]).writeSession(write, part(r, i))
			if all = all && ok; failed != "" { // the Go client's errors are recorded as their first word alone
				return unseen(r) || r == failed || fits(r, failed) && strings.HasSuffix(fmt.Sprint(r), fmt.Sprintf("(in write %d)", i+1))
			}
		}
		*f = after
		return all
	}
	failed, ok := after.of(words[1]).writeSession(words, r)
	if failed != "" {
		return fits(r, failed)
	}
	*f = after
	return ok
}

func partsOf(atomic []string) (parts [][]string) {
	for rest := atomic[2:]; len(rest) > 0; {
		n := int(atoi(rest[0]))
		parts, rest = append(parts, rest[1:1+n]), rest[1+n:]
	}
	return parts
}

var (
	// fixedWords has how many words a write has before its options, and arguments how many follow each option.
	fixedWords = map[string]int{"CREATE": 4, "UPDATE": 4, "HANDOVER": 4, "TOUCH": 4, "DELETE": 3, "PATCH": 3, "PUT": 3, "REMOVE": 2}
	arguments  = map[string]int{"TAG": 2, "ADDTAG": 2, "UNTAG": 1, "TTL": 1, "IFVERSION": 1, "VALUE": 1, "SPLICE": 3}
)

// writeSession makes a write and reports whether the reply fits, or returns its error.
func (c *cell) writeSession(words []string, r any) (failed failure, ok bool) {
	verb := strings.TrimPrefix(words[0], "SESSION.")
	var options [][]string
	has := map[string]string{}
	for rest := words[fixedWords[verb]:]; len(rest) > 0; {
		n := arguments[rest[0]]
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
	case unfenced && c.owner != "", !unfenced && atoi(words[2]) != c.fence:
		return "FENCED", false
	case has["IFVERSION"] != "" && atoi(has["IFVERSION"]) != c.version:
		return "CONFLICT", false
	}
	value, created := cmp.Or(has["VALUE"], c.value), c.kind == 0
	switch verb {
	case "CREATE":
		c.owner, value = words[2], words[3]
	case "UPDATE":
		value = words[3]
	case "HANDOVER":
		c.owner, c.fence = words[3], 0
	case "TOUCH":
		has["TTL"] = words[3]
	case "PUT":
		value, c.tags, c.expires = words[2], "", false
	case "PATCH":
		if value, ok = spliced(value, options); !ok {
			return "ERR", false
		}
	}
	if has["TTL"] != "" {
		c.expires = has["TTL"] != "-1"
	}
	c.tags = retagged(c.tags, options, verb == "PUT")
	c.write('s', value)
	switch {
	case unseen(r):
		ok = true
	case verb == "REMOVE":
		ok = c.hasVersion(r)
	case verb == "PUT":
		ok = c.hasVersion(item(r, 0)) && fits(item(r, 1), oneIf(created))
	default:
		ok = c.hasVersion(item(r, 0)) && c.hasFence(item(r, 1))
	}
	if verb == "DELETE" || verb == "REMOVE" {
		c.remove()
	}
	return "", ok
}

func spliced(old string, options [][]string) (value string, ok bool) {
	done := 0
	for _, o := range options {
		if o[0] != "SPLICE" {
			continue
		}
		offset, length := int(atoi(o[1])), int(atoi(o[2]))
		if o[1] == "END" {
			offset = len(old)
		}
		if offset < done || offset+length > len(old) {
			return "", false
		}
		value, done = value+old[done:offset]+o[3], offset+length
	}
	return value + old[done:], true
}

func retagged(old string, options [][]string, put bool) string {
	tags, added := strings.Fields(old), []string{}
	for _, o := range options {
		switch {
		case o[0] == "ADDTAG", o[0] == "TAG" && put:
			added = append(added, o[1]+"="+o[2])
		case o[0] == "TAG", o[0] == "UNTAG":
			if tags = slices.DeleteFunc(tags, func(tag string) bool { return strings.HasPrefix(tag, o[1]+"=") }); o[0] == "TAG" {
				tags = append(tags, o[1]+"="+o[2])
			}
		}
	}
	return strings.Join(distinct(append(tags, added...)), " ")
}

// judgeCellEvents requires an event for each saved write of a session or by SET, and none for a SET that was refused.
func (v *verdict) judgeCellEvents(via string, writes []*Op, events []Event) {
	kinds, values := map[int64]string{}, map[string]bool{}
	for _, e := range events {
		if values[e.Value] = true; e.Kind != "deleted" {
			kinds[e.Version] = e.Kind
		}
	}
	for _, o := range writes {
		words, r := o.Commands[0], o.Reply.any
		want := map[string]string{"SESSION.CREATE": "created", "SESSION.UPDATE": "updated", "SESSION.TOUCH": "updated", "SESSION.PATCH": "updated", "SESSION.HANDOVER": "handover"}[words[0]]
		switch {
		case len(o.Commands) > 1 || !v.Complete:
		case want != "" && items(r) != nil:
			v.rule(p(140, 259, 281), kinds[number(item(r, 0))] == want, "the consumer via %s had the event %q of %v", via, kinds[number(item(r, 0))], o)
		case words[0] == "SET" && len(words) == 3 && o.Outcome != "unknown" && (r == "OK" || strings.HasPrefix(words[2], secretValue)):
			v.rule(p(140, 259, 281), values[words[2]] == (r == "OK"), "the consumer via %s had an event of %v: %v", via, o, values[words[2]])
		}
	}
}

// A Repeat is a finished write on a cell that was sent again, with the same IDs, so many seconds after it had begun.
type Repeat struct {
	Op
	Age   float64
	Again Reply
}

func (v *verdict) judgeRepeats() {
	same := func(words []string, again, first any) bool {
		_, wroteNothing := earlierFailure(again)
		returnsValue := words[0] == "GETDEL" || strings.HasSuffix(words[0], "POP") || words[len(words)-1] == "GET"
		return reflect.DeepEqual(again, first) || wroteNothing && slices.Contains(words, "NX") && first != nil || returnsValue && unseen(again)
	}
	for _, r := range v.Repeats {
		again, first := inTodaysWords(r.Again.any), inTodaysWords(r.Reply.any)
		promises, right := p(40, 239), true
		if r.Age >= v.idWindow() {
			promises = p(115)
		}
		failed, wroteNothing := earlierFailure(again)
		switch {
		case strings.Contains(fmt.Sprint(again), "TOOLATE"):
			right = r.Age >= v.idWindow() || v.recoveredDuring(r.From-idsAhead, r.From+r.Age)
		case len(r.Commands) == 1:
			right = same(r.Commands[0], again, first)
		case slices.ContainsFunc(r.Commands, isReadCommand):
			promises = p(238)
			right = unseen(again) || wroteNothing && reflect.DeepEqual(again, first)
			for i, words := range r.Commands {
				right = right || wroteNothing && !isReadCommand(words) && reflect.DeepEqual(item(first, i), asReplyTo(words, failed))
			}
		default:
			promises = p(238)
			for i, words := range r.Commands {
				right = right && same(words, item(again, i), item(first, i))
			}
		}
		v.rule(promises, right, "%v, sent again after %.1f s, got %v", &r.Op, r.Age, again)
	}
}
