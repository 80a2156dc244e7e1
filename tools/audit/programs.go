package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A program is one plain connection to the proxy. It never sends a command twice.
type program struct {
	net.Conn
	in       *bufio.Reader
	patience time.Duration
}

// dial returns nil if the proxy is not there.
func (p *proxy) dial(database int) *program {
	conn, err := net.DialTimeout("tcp", p.addr(), time.Second)
	if err != nil {
		return nil
	}
	c := &program{Conn: conn, in: bufio.NewReader(conn), patience: patience}
	if c.exchange([]string{"AUTH", proxyPassword}, []string{"SELECT", fmt.Sprint(database)})[1].text() != "OK" {
		c.Close()
		return nil
	}
	return c
}

func (p *proxy) mustDial(database int) *program {
	c := p.dial(database)
	if c == nil {
		log.Panic("the proxy does not answer")
	}
	return c
}

func (c *program) send(commands ...[]string) {
	var out []byte
	for _, words := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, word := range words {
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	_ = c.SetDeadline(time.Now().Add(c.patience))
	_, _ = c.Write(out) // a failure shows when the replies are read
}

// receive returns the next reply. If there is none, it hangs up.
func (c *program) receive() reply {
	r, err := readReply(c.in)
	if err != nil {
		c.Close()
		c.in.Reset(c.Conn)
		return reply{lost}
	}
	return r
}

func (c *program) exchange(commands ...[]string) (replies []reply) {
	c.send(commands...)
	for range commands {
		replies = append(replies, c.receive())
	}
	return replies
}

func (c *program) call(words ...string) reply { return c.exchange(words)[0] }

func atoi(text string) int64 { n, _ := strconv.ParseInt(text, 10, 64); return n }

// keepConnected calls use again and again, with a new connection whenever it says that the last has ended.
func (p *proxy) keepConnected(ctx context.Context, database int, use func(*program) (open bool)) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if c := p.dial(database); c != nil {
			for ctx.Err() == nil && use(c) {
			}
			c.Close()
		}
	}
}

// A team is a few programs that contend for the same cells, and take new ones when those have a long record.
type team struct {
	cells [8]*cell
	// depth is the most requests in a pipeline.
	depth int
	// pops allows the writes whose replies a failover can lose. The other teams' connections outlive more faults.
	pops bool
	// impatient programs hang up on a slow reply.
	impatient bool
}

const teams, teamSize = 24, 3

// A cell is left once it has so many steps, or so many with no reply, each of which doubles the checker's search.
const stepsPerCell, unansweredPerCell = 150, 3

func (p *proxy) runPrograms(programs *crew) {
	for i := range teams {
		t := &team{depth: []int{1, 24}[i%2], pops: i/2%2 == 0, impatient: i < 4}
		for range teamSize {
			programs.run(func(ctx context.Context) { p.keepConnected(ctx, 0, p.newPlayer(t)) })
		}
	}
	programs.run(func(ctx context.Context) { p.keepConnected(ctx, 1, p.listResidents) })
	programs.run(func(ctx context.Context) { p.keepConnected(ctx, 2, p.listBetweenWrites) })
	programs.run(func(ctx context.Context) { p.keepConnected(ctx, 1, p.newScanner()) })
}

func (p *proxy) cellOf(t *team, i int) *cell {
	p.cellsMu.Lock()
	defer p.cellsMu.Unlock()
	if c := t.cells[i]; c == nil || c.dealt >= stepsPerCell || c.unanswered >= unansweredPerCell {
		t.cells[i] = &cell{tag: fmt.Sprintf("{%d}", len(p.cells))}
		p.cells = append(p.cells, t.cells[i])
	}
	t.cells[i].dealt++
	return t.cells[i]
}

// A request is a command or a transaction, and the cells that it names.
type request struct {
	commands [][]string
	cells    []*cell
}

// anyCommand draws one on a cell's keys. Every value is new, so that each write leaves its own trace.
func anyCommand(tag string, pops bool) []string {
	value, field := fmt.Sprint(serials.Add(1)), fmt.Sprint("f", rand.N(3))
	s, n, h, l := tag+"s", tag+"n", tag+"h", tag+"l"
	choices := [][]string{
		{"SET", s, value}, {"SETNX", s, value}, {"DEL", s}, {"INCRBY", n, value}, {"INCRBY", n, value},
		{"HINCRBY", h, field, value}, {"HSET", h, field, value}, {"HDEL", h, field},
		{"RPUSH", l, value}, {"RPUSH", l, value}, {"LTRIM", l, "1", "-1"},
	}
	if pops {
		choices = append(choices, []string{"LPOP", l}, []string{"RPOP", l}, []string{"GETDEL", s})
	}
	return choices[rand.N(len(choices))]
}

func reads(tag string) [][]string {
	return [][]string{
		{"GET", tag + "s"}, {"GET", tag + "n"}, {"HMGET", tag + "h", "f0", "f1", "f2"}, {"LRANGE", tag + "l", "0", "-1"},
	}
}

func (p *proxy) anyRequest(t *team) request {
	order := rand.Perm(len(t.cells))
	c := p.cellOf(t, order[0])
	r := request{cells: []*cell{c}}
	switch n := rand.N(20); {
	case n < 10:
		r.commands = [][]string{anyCommand(c.tag, t.pops)}
	case n < 16:
		r.commands = [][]string{reads(c.tag)[rand.N(4)]}
	case n < 18:
		r.commands = [][]string{{"MULTI"}, anyCommand(c.tag, t.pops), anyCommand(c.tag, t.pops), {"EXEC"}}
		if t.pops {
			r.commands = slices.Insert(r.commands, 2, reads(c.tag)[rand.N(4)])
		}
	default:
		r.cells = append(r.cells, p.cellOf(t, order[1]), p.cellOf(t, order[2]))
		r.commands = [][]string{{[]string{"MGET", "DEL"}[n-18], c.tag + "s", r.cells[1].tag + "s", r.cells[2].tag + "s"}}
	}
	return r
}

// newPlayer returns what one member of a team does with its connection: a pipeline, which it records.
func (p *proxy) newPlayer(t *team) func(*program) bool {
	return func(c *program) (open bool) {
		if t.impatient {
			c.patience = 50*time.Millisecond + rand.N(300*time.Millisecond)
		}
		requests := make([]request, 1+rand.N(t.depth))
		var commands [][]string
		for i := range requests {
			requests[i] = p.anyRequest(t)
			commands = append(commands, requests[i].commands...)
		}
		pipeline, from := connections.Add(1), now()
		c.send(commands...)
		for _, r := range requests {
			var last reply
			for range r.commands {
				last = c.receive()
			}
			p.record(r, pipeline, span{from, now()}, last)
			open = last.value != lost
		}
		if !open {
			p.add(p.Counts, "connections that ended", 1)
		}
		return open
	}
}

// record adds a request to each of its cells, unless it got an error. Nothing then explains any trace that it leaves.
func (p *proxy) record(r request, pipeline uint32, s span, got reply) {
	p.add(p.Counts, "operations", 1)
	if got.word() != "" && got.value != lost {
		p.add(p.Counts, "error replies", 1)
		documented := strings.HasPrefix(string(got.value.(refusal)), "ERR not applied")
		p.judge(answered, documented, "%v: %v got %v", s, r.commands, got.value)
		return
	}
	if got.value == lost {
		p.add(p.Counts, "operations with no reply", 1)
	}
	p.cellsMu.Lock()
	defer p.cellsMu.Unlock()
	for i, c := range r.cells {
		st := step{span: s, pipeline: pipeline, commands: r.commands, replies: []any{plain(got)}}
		switch name := r.commands[0][0]; {
		case name == "MULTI":
			st.commands = r.commands[1 : len(r.commands)-1]
			st.replies, _ = plain(got).([]any)
		case name == "MGET":
			st.commands, st.replies = [][]string{{"GET", c.tag + "s"}}, []any{got.at(i).value}
		case len(r.cells) > 1:
			st.commands, st.replies = [][]string{{"DEL", c.tag + "s"}}, []any{anything}
			if n := got.number(); n == 0 || n == int64(len(r.cells)) {
				st.replies[0] = min(n, 1)
			}
		}
		st.unanswered = got.value == lost
		c.steps, c.unanswered = append(c.steps, st), c.unanswered+int(oneIf(st.unanswered))
	}
}

// plain returns a reply as nil, an int64, a string, a refusal or a []any.
func plain(r reply) any {
	items, isArray := r.value.([]reply)
	if !isArray {
		return r.value
	}
	values := make([]any, len(items))
	for i := range items {
		values[i] = plain(items[i])
	}
	return values
}

// readCellsBack ends each cell's record with a read of all its keys.
func (p *proxy) readCellsBack() {
	c := p.mustDial(0)
	defer c.Close()
	for cells := range slices.Chunk(p.cells, 100) {
		var commands [][]string
		for _, cell := range cells {
			commands = append(commands, reads(cell.tag)...)
		}
		from := now()
		replies := plain(reply{c.exchange(commands...)}).([]any)
		for i, cell := range cells {
			last := step{span: span{from, now()}, commands: reads(cell.tag), replies: replies[4*i : 4*i+4], last: true}
			cell.steps = append(cell.steps, last)
		}
	}
}

// Residents are keys that never change, so every listing must have them all.
const residents = 5000

func (p *proxy) createResidents() {
	c := p.mustDial(1)
	defer c.Close()
	for commands := range slices.Chunk(increments("r", residents), 500) {
		if slices.ContainsFunc(c.exchange(commands...), func(r reply) bool { return r.number() != 1 }) {
			log.Panic("the residents could not be created")
		}
	}
}

func distinct(keys []reply) int {
	seen := map[string]bool{}
	for _, key := range keys {
		seen[key.text()] = true
	}
	return len(seen)
}

func (p *proxy) listResidents(c *program) bool {
	time.Sleep(50 * time.Millisecond)
	r := c.exchange([]string{"KEYS", "*"}, []string{"DBSIZE"})
	if keys := r[0].items(); r[0].word() == "" {
		whole := len(keys) == residents && distinct(keys) == residents
		p.judge(proxyLists, whole, "at %v KEYS gave %d keys, of which %d differ", now(), len(keys), distinct(keys))
	}
	if r[1].word() == "" {
		p.judge(proxyLists, r[1].number() == residents, "at %v DBSIZE gave %v", now(), r[1].value)
	}
	return r[1].value != lost
}

// newScanner keeps its cursor through errors, and from one connection and one proxy to the next.
func (p *proxy) newScanner() func(*program) bool {
	cursor, keys := "0", []reply(nil)
	return func(c *program) bool {
		time.Sleep(10 * time.Millisecond)
		r := c.call("SCAN", cursor, "COUNT", "500")
		if r.word() != "" {
			return r.value != lost
		}
		cursor, keys = r.at(0).text(), append(keys, r.at(1).items()...)
		if cursor == "0" {
			p.judge(proxyScans, distinct(keys) == residents, "at %v a scan ended with %d keys", now(), distinct(keys))
			keys = nil
		}
		return true
	}
}

// listBetweenWrites pipelines a listing between the writes that create some keys, and the one that deletes them.
func (p *proxy) listBetweenWrites(c *program) bool {
	const keys = 8
	time.Sleep(50 * time.Millisecond)
	prefix := fmt.Sprint(serials.Add(1), ":")
	commands, remove := increments(prefix, keys), []string{"DEL"}
	for _, words := range commands {
		remove = append(remove, words[1])
	}
	r := c.exchange(append(commands, []string{"KEYS", prefix + "*"}, remove)...)
	if listing := r[keys]; listing.word() == "" {
		for i, key := range remove[1:] {
			found := slices.Contains(listing.items(), reply{key})
			p.judge(proxyBarrier, found == (r[i].number() == 1), "INCR %s got %v, and then KEYS %v", key, r[i], listing)
		}
	}
	return r[keys+1].value != lost
}
