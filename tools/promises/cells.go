package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

// These clients send every kind of command to cells, alone and in transactions. cellmodel.go judges them.

// A Reply keeps its shape in the record's file, where an error is an object.
type Reply struct{ any }

func (r Reply) MarshalJSON() ([]byte, error) { return json.Marshal(r.any) }

func (f failure) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{"error": string(f)})
}

func (r *Reply) UnmarshalJSON(content []byte) error {
	var restore func(any) any
	restore = func(x any) any {
		switch x := x.(type) {
		case json.Number:
			return atoi(string(x))
		case map[string]any:
			return failure(text(x["error"]))
		case []any:
			for i := range x {
				x[i] = restore(x[i])
			}
		}
		return x
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	err := decoder.Decode(&r.any)
	r.any = restore(r.any)
	return err
}

var readCommands = strings.Fields("GET MGET EXISTS STRLEN TYPE PTTL HGET HMGET HGETALL LRANGE LLEN SESSION.GET SESSION.DESCRIBE")

func isReadCommand(words []string) bool { return slices.Contains(readCommands, words[0]) }

// isResult reports whether a reply comes from the keys' state, and so must fit the model.
func isResult(r any) bool {
	tooLate := slices.ContainsFunc(items(r), func(part any) bool { return word(part) == "TOOLATE" }) // a transaction's reads still have replies
	notApplied := strings.HasPrefix(fmt.Sprint(r), "ERR not applied") || isResend(r) || tooLate || turnedAway(item(r, 0))
	return decided(r) && !notApplied && word(r) != "TOOLATE" && word(r) != "LOST"
}

func cellOp(key string, commands ...[]string) Op {
	o := Op{Model: "cell", Key: key, Verb: "get", Commands: commands, From: now(), Sent: now()}
	if slices.ContainsFunc(commands, func(words []string) bool { return !isReadCommand(words) }) {
		o.Verb = "write"
	}
	return o
}

func wholeCell(key string) (commands [][]string) {
	for _, key := range []string{key + "a", key + "b"} {
		commands = append(commands, []string{"SESSION.DESCRIBE", key}, []string{"HGETALL", key}, []string{"LRANGE", key, "0", "-1"})
	}
	return commands
}

// wire returns what is sent for a cell's op. Writes get IDs from newID, unless that is nil.
func (o *Op) wire(newID func() string) (commands [][]string) {
	for _, words := range o.Commands {
		switch {
		case newID == nil || o.isRead():
		case len(o.Commands) == 1 && strings.HasPrefix(words[0], "SESSION.") && chance(0.7):
			words = append(slices.Clone(words), "ID", newID())
		default:
			words = append([]string{"ONCE", newID()}, words...)
		}
		commands = append(commands, words)
	}
	if len(commands) > 1 {
		return slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
	}
	return commands
}

// attemptAll sends a command or a transaction once, and returns the reply that speaks for it.
func (c *caller) attemptAll(key string, until float64, commands [][]string) (r any, addr string) {
	replies, addr := c.attempt(key, until, commands...)
	r = replies[len(replies)-1]
	if i := slices.IndexFunc(replies, turnedAway); i >= 0 && word(r) != "UNKNOWN" {
		expect(p(248), word(r) != "", "a transaction ran though a command was refused: %v", replies)
		r = replies[i]
	}
	return r, addr
}

// stamps has the last version and fence that any client saw of each key. It only steers the load.
var stamps sync.Map

func stampOf(key string) (version, fence string) {
	if s, known := stamps.Load(key); known {
		return fmt.Sprint(s.([2]any)[0]), fmt.Sprint(s.([2]any)[1])
	}
	return "4611686018427387000", "4611686018427387000"
}

func learnStamps(words []string, r any) {
	switch list := items(r); {
	case !strings.HasPrefix(words[0], "SESSION.") || words[0] == "SESSION.PUT":
	case words[0] == "SESSION.ATOMIC":
		for i, write := range partsOf(words) {
			learnStamps(write, item(r, i))
		}
	case len(list) == 2:
		stamps.Store(words[1], [2]any(list))
	case len(list) == 5:
		stamps.Store(words[1], [2]any{list[1], list[3]})
	case len(list) == 8:
		stamps.Store(words[1], [2]any{list[2], list[4]})
	}
}

func anyLabels(mayRemove bool) (words []string) {
	for range rand.N(3) {
		if verb, name := pick("TAG", "TAG", "ADDTAG", "UNTAG"), pick("x", "y"); verb != "UNTAG" {
			words = append(words, verb, name, pick("1", "2", "3"))
		} else if mayRemove {
			words = append(words, verb, name)
		}
	}
	if chance(0.2) {
		words = append(words, "TTL", pick("-1", "7200000"))
	}
	return words
}

// anySessionWrite draws one of so many kinds. The first eleven may be parts of SESSION.ATOMIC.
func anySessionWrite(key string, kinds int) []string {
	version, fence := stampOf(key)
	condition := map[bool][]string{true: {"IFVERSION", version}}[chance(0.3)]
	switch rand.N(kinds) {
	case 0, 1:
		return slices.Concat([]string{"SESSION.CREATE", key, pick("smf1", "smf2"), fresh()}, anyLabels(false))
	case 2, 3, 4:
		return slices.Concat([]string{"SESSION.UPDATE", key, fence, fresh()}, condition, anyLabels(true))
	case 5:
		return slices.Concat([]string{"SESSION.HANDOVER", key, fence, pick("smf1", "smf2"), "VALUE", fresh()}, condition, anyLabels(true))
	case 6:
		return slices.Concat([]string{"SESSION.HANDOVER", key, fence, pick("smf3", "smf4")}, condition)
	case 7:
		return []string{"SESSION.TOUCH", key, fence, pick("-1", "7200000")}
	case 8:
		return slices.Concat([]string{"SESSION.PATCH", key, fence, "SPLICE", pick("0", "2", "9"), pick("1", "4"), "p", "SPLICE", "END", "0", fmt.Sprint(serials.Add(1))}, condition)
	case 9, 10:
		return slices.Concat([]string{"SESSION.DELETE", key, fence}, condition)
	case 11:
		return slices.Concat([]string{"SESSION.PUT", key, fresh()}, pick(condition, condition, []string{"IFABSENT"}, []string{"IFPRESENT"}), anyLabels(false))
	}
	return slices.Concat([]string{"SESSION.REMOVE", key}, condition)
}

func atomicOf(writes ...[]string) []string {
	words := []string{"SESSION.ATOMIC", writes[0][1]}
	for _, write := range writes {
		words = slices.Concat(words, []string{fmt.Sprint(len(write))}, write)
	}
	return words
}

// A family's flavour says which commands it gets. The mixed ones get all, and so meet WRONGTYPE and FENCED.
var flavours = []string{"sessions", "strings", "collections", "mixed"}

func anyCommand(family, flavour string) []string {
	a, b, n := family+"a", family+"b", fmt.Sprint(" ", serials.Add(1))
	key, value, field := pick(a, b), " "+fresh(), pick(" f", " g")
	if flavour == "mixed" {
		flavour = pick("sessions", "sessions", "strings", "collections")
	}
	switch {
	case flavour == "sessions" && chance(0.4):
		return []string{pick("SESSION.GET", "SESSION.DESCRIBE"), key}
	case flavour == "sessions":
		return anySessionWrite(key, 13)
	case flavour == "strings":
		return strings.Fields(pick("GET "+key, "MGET "+a+" "+b, "MGET "+a+" "+b, "EXISTS "+a+" "+b, "TYPE "+key, "PTTL "+key, "STRLEN "+key,
			"SET "+key+value, "SET "+key+n, "SETNX "+key+n, "SET "+key+value+pick(" NX", " XX", " GET", " KEEPTTL", " EX 7200"), "MSET "+a+value+" "+b+" "+fresh(),
			"DEL "+key, "DEL "+b+" "+a, "GETDEL "+key, "INCRBY "+key+n, "INCRBY "+key+n, "EXPIRE "+key+" 7200", "PERSIST "+key))
	}
	return strings.Fields(pick("HSET "+a+field+value, "HINCRBY "+a+" n"+n, "HDEL "+a+pick(field, " n"), "HGETALL "+a, "HGET "+key+field, "HMGET "+a+" f n", "HSETNX "+a+field+value,
		"RPUSH "+b+value, "RPUSH "+b+value, "LPUSH "+b+value, "LPOP "+b, "RPOP "+key, "LRANGE "+b+" 0 -1", "LLEN "+b, "LTRIM "+b+pick(" 0 3", " 1 -1"), "DEL "+key))
}

// cellLane returns one of the families of a flavour that a team of clients fights for.
func cellLane(team, n int, flavour string) *lane {
	l, _ := lanes.LoadOrStore(fmt.Sprint("cell", team, flavour, n), &lane{next: func() string { return keyIn(rand.N(w.groups), "cell") }})
	return l.(*lane)
}

func anyCellOp(l *lane, flavour string, viaProxy bool) Op {
	family, _, _ := l.take()
	commands := [][]string{anyCommand(family, flavour)}
	if chance(0.15) {
		for range 1 + rand.N(2) {
			commands = append(commands, anyCommand(family, flavour))
		}
	} else if (flavour == "sessions" || flavour == "mixed") && !viaProxy && chance(0.15) {
		commands[0] = atomicOf(anySessionWrite(family+"a", 11), anySessionWrite(family+"b", 11))
	}
	for _, words := range commands {
		if viaProxy && len(commands) > 1 && words[0] == "SESSION.DESCRIBE" { // which the proxy refuses in a transaction
			words[0] = "SESSION.GET"
		}
	}
	return cellOp(family, commands...)
}

func (l *lane) doneWithCell(o Op) {
	for i, words := range o.Commands {
		learnStamps(words, map[bool]any{true: o.Reply.any, false: item(o.Reply.any, i)}[len(o.Commands) == 1])
	}
	if l.done(o); o.Outcome == "unknown" && !o.isRead() { // each doubles the judge's search
		l.mu.Lock()
		defer l.mu.Unlock()
		l.wear += 60 * int(oneIf(l.key == o.Key))
	}
}

func useCell(by func(*Op)) {
	flavour := pick(flavours...)
	l := cellLane(0, rand.N(1+rand.N(4)), flavour)
	o := anyCellOp(l, flavour, false)
	by(&o)
	l.doneWithCell(o)
}

// cellsByCommands resends a write with its IDs until it has a result. Some go once more, even after their replies have been forgotten.
func cellsByCommands(c *caller) func(*Op) {
	var later []func() (done bool)
	return func(o *Op) {
		commands := o.wire(pick(newID, newUUID))
		for o.Via = "raw"; o.Outcome != "ok" && o.Word != "TOOLATE" && now() < o.From+resend && !stopping.Load(); {
			var r any
			o.Sent, o.Attempts = now(), o.Attempts+1
			r, o.Host = c.attemptAll(o.Key, o.From+resend, commands)
			o.absorb(r)
		}
		if o.Outcome == "" {
			o.absorb(unsent)
		} else if o.Outcome == "ok" {
			o.Word = ""
		}
		if first, due := *o, o.From+pick(0.1, 1, 5, resend, 2*longestMemory)*rand.Float64(); o.Outcome == "ok" && !o.isRead() && chance(0.1) {
			later = append(later, func() bool {
				if now() < due {
					return false
				}
				r, _ := c.attemptAll(first.Key, now()+resend, commands)
				if decided(r) && !turnedAway(item(r, 0)) && !mayHaveLost(first.Key, first.From) {
					add(&rec.Repeats, Repeat{first, now() - first.From, Reply{r}})
				}
				return decided(r)
			})
		}
		later = slices.DeleteFunc(later, func(repeat func() bool) bool { return repeat() })
	}
}

// cellsWithoutIDs sends each write just once, as a stock client should.
func cellsWithoutIDs(c *caller) func(*Op) {
	return func(o *Op) {
		r, addr := c.attemptAll(o.Key, now()+resend, o.wire(nil))
		o.Via, o.Host = "once", addr
		o.absorb(r)
	}
}

// updateUnderWatch depends on WATCH alone. If EXEC runs, what was read must still be so, and is recorded as part of the transaction.
func updateUnderWatch(c *caller) {
	l := cellLane(0, 0, "sessions")
	family, _, _ := l.take()
	a, b := family+"a", family+"b"
	reads := [][]string{{"SESSION.GET", a}, {"SESSION.GET", b}}
	seen, addr := c.attempt(a, now()+resend, []string{"UNWATCH"}, []string{"WATCH", a, b}, reads[0], reads[1])
	if slices.ContainsFunc(seen, func(r any) bool { return word(r) != "" }) || seen[2] == nil || seen[3] == nil || c.conns[addr] == nil {
		return
	}
	sleep(pick(0, 0, 0, 0.02, 0.3))
	o := cellOp(family, []string{"SESSION.UPDATE", a, fmt.Sprint(item(seen[2], 3)), fresh()}, []string{"SESSION.UPDATE", b, fmt.Sprint(item(seen[3], 3)), fresh()})
	c.conns[addr].send(3, o.wire(nil)...)
	r := c.conns[addr].receive(4)[3]
	if o.Via, o.Host = "once", addr; items(r) != nil {
		o.Commands, r = slices.Concat(reads, o.Commands), slices.Concat(seen[2:], items(r))
	} else if c.drop(addr); word(r) != "UNKNOWN" {
		r = unsent
	}
	o.absorb(r)
	l.doneWithCell(o)
}

// A program is one plain connection to the proxy. It never sends a command twice.
type program struct {
	*conn
	database int
}

// connected reports whether it has a connection, which it makes if need be.
func (c *program) connected() bool {
	if c.conn == nil {
		if c.conn, _ = login(proxyAddr, nil, "default", w.password("proxy")); c.conn == nil {
			sleep(0.05)
		} else if c.call(2, "SELECT", fmt.Sprint(c.database)) != "OK" {
			c.hangUp()
		}
	}
	return c.conn != nil
}

func (c *program) hangUp() {
	if c.conn != nil {
		c.close()
	}
	c.conn = nil
}

// exchange sends commands as one pipeline. It hangs up if the replies take longer than so many seconds.
func (c *program) exchange(seconds float64, commands ...[]string) []any {
	if !c.connected() {
		return slices.Repeat([]any{unsent}, len(commands))
	}
	var stripped [][]string
	for _, words := range commands {
		stripped = append(stripped, strings.Split(strings.ReplaceAll(strings.Join(words, "\x00"), secretKey, secretKey[len("a:"):]), "\x00"))
	}
	c.send(seconds) // sets the deadline before the first read
	go c.conn.send(seconds, stripped...)
	replies := c.receive(len(commands))
	for _, r := range replies {
		expect(p(82), r == unheard || !turnedAway(r) && word(r) != "UNKNOWN" && word(r) != "TOOLATE" && !unseen(r) && !slices.ContainsFunc(items(r), unseen), "the proxy replied %v", r)
	}
	if replies[len(replies)-1] == unheard {
		c.hangUp()
	}
	return replies
}

// playWithCells sends a pipeline of up to so many requests, on the families of a team. Some have keys of several hash slots.
func (c *program) playWithCells(team, depth int, seconds float64) {
	type request struct {
		lanes   []*lane
		ops     []Op
		replies int
	}
	var commands [][]string
	requests, pipe := make([]request, 1+rand.N(depth)), int(serials.Add(1))
	for i := range requests {
		r, flavour := &requests[i], pick(flavours...)
		if name := pick("MGET", "DEL"); chance(0.1) {
			words := []string{name}
			for n := range 3 {
				l := cellLane(team, n, "strings")
				family, _, _ := l.take()
				words = append(words, family+"a")
				r.lanes, r.ops = append(r.lanes, l), append(r.ops, cellOp(family, []string{strings.TrimPrefix(name, "M"), family + "a"}))
			}
			commands, r.replies = append(commands, words), 1
			continue
		}
		r.lanes = []*lane{cellLane(team, rand.N(3), flavour)}
		r.ops = []Op{anyCellOp(r.lanes[0], flavour, true)}
		commands, r.replies = append(commands, r.ops[0].wire(nil)...), len(r.ops[0].wire(nil))
	}
	replies := c.exchange(seconds, commands...)
	for i, r := range requests {
		whole := replies[r.replies-1]
		replies = replies[r.replies:]
		for n, o := range r.ops {
			o.Via, o.Pipe, o.Place, o.Attempts = "proxy", pipe, i+1, 1
			o.absorb(shareOf(whole, &o, n, len(r.ops)))
			r.lanes[n].doneWithCell(o)
		}
	}
}

// shareOf returns what the proxy's reply says of the nth of a command's keys, as a voter would have said it.
func shareOf(r any, o *Op, n, keys int) any {
	switch name := o.Commands[0][0]; {
	case word(r) != "":
	case name == "SESSION.DESCRIBE" && r != nil:
		items(r)[0] = "a:" + text(item(r, 0))
	case keys > 1 && name == "GET":
		return item(r, n)
	case keys > 1 && number(r)%int64(keys) != 0: // the count does not show which were deleted
		return anything
	case keys > 1:
		return min(number(r), 1)
	}
	return r
}
