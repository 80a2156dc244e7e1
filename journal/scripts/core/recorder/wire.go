//go:build ignore

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/muster/client"
)

// A reply is nil, a string, an int64, an Err or a []any.
type Err string

func word(r any) string { e, _ := r.(Err); w, _, _ := strings.Cut(string(e), " "); return w }
func str(r any) string {
	if n, ok := r.(int64); ok {
		return itoa(n)
	}
	s, _ := r.(string)
	return s
}
func num(r any) int64  { n, _ := r.(int64); return n }
func list(r any) []any { l, _ := r.([]any); return l }
func at(r any, path ...int) any {
	for _, i := range path {
		if i >= len(list(r)) {
			return nil
		}
		r = list(r)[i]
	}
	return r
}
func itoa[T int | int64](n T) string { return strconv.FormatInt(int64(n), 10) }
func atoi(s string) int64            { n, _ := strconv.ParseInt(s, 10, 64); return n }

// An Op is one call of a client, with all its attempts.
type Op struct {
	Load, Key, Via, Addr string
	T0, T1, Sent         float64 // Sent is when the last attempt began
	Cmds                 [][]string
	Multi                bool
	Reply                any
	Out                  string // "ok": it has a reply; "no": it was not applied; "maybe"
	Attempts             int
	Lane, Seq            int64 // its place on one connection
	First                *Op   // the call that it repeats
	wire                 [][]string
}

func (o *Op) String() string {
	return fmt.Sprintf("[%.4f %.4f] %s %s x%d %.300s -> %s %.300s", o.T0, o.T1, o.Via, o.Addr, o.Attempts, fmt.Sprint(o.Cmds), o.Out, fmt.Sprint(o.Reply))
}

// A Probe is one 200 from /readyz.
type Probe struct {
	T0, T1           float64
	Addr, Slot, Boot string
	Era, Generation  int64
}

// A Ban is a time in which an address may give no result and not be ready.
type Ban struct {
	T0, T1              float64
	Addr, Promises, Why string
}

// An Event is one that a consumer has read.
type Event struct {
	Consumer, Kind, Name, Key, Value, Owner string
	Serial, Count, Version                  int64
	T                                       float64
}

// A Pass is one whole listing, search or count.
type Pass struct {
	How    string
	T0, T1 float64
	Seen   []uint8 // how often each standing session came; nil for a count
	Extra  []string
	Count  int64
	Once   bool // it promises no repeats
}

type Fact struct {
	Promises string
	OK       bool
	Text     string
}

type Record struct {
	Ops    []*Op
	Probes []Probe
	Bans   []Ban
	Events []Event
	Passes []Pass
	Facts  []Fact
	Faults []string
}

var (
	rec   Record
	recMu sync.Mutex
)

func add[T any](to *[]T, x T) { recMu.Lock(); *to = append(*to, x); recMu.Unlock() }

func expect(promises string, ok bool, f string, a ...any) bool {
	fact := Fact{promises, ok, ""}
	if !ok {
		fact.Text = fmt.Sprintf("at %.1f: ", now()) + fmt.Sprintf(f, a...)
		note("BREACH %s %s", promises, fact.Text)
	}
	add(&rec.Facts, fact)
	return ok
}

func ban(promises, why string, ss ...*seat) (lift func()) {
	from := now()
	var addrs []string
	for _, s := range ss {
		addrs = append(addrs, s.addr)
	}
	return func() {
		for _, a := range addrs {
			add(&rec.Bans, Ban{from, now(), a, promises, why})
		}
	}
}

func readReply(r *bufio.Reader) (any, error) {
	line, err := r.ReadString('\n')
	if err != nil {
		return nil, err
	}
	if len(line) < 3 {
		line = "?" + line + "\r\n"
	}
	body := line[1 : len(line)-2]
	n := atoi(body)
	switch line[0] {
	case '+':
		return body, nil
	case '-':
		return Err(body), nil
	case ':':
		return n, nil
	case '_':
		return nil, nil
	case '$':
		if n < 0 {
			return nil, nil
		}
		b := make([]byte, n+2)
		_, err := io.ReadFull(r, b)
		return string(b[:n]), err
	case '%':
		n *= 2
		fallthrough
	case '*':
		if n < 0 {
			return nil, nil
		}
		l := make([]any, n)
		for i := range l {
			if l[i], err = readReply(r); err != nil {
				return nil, err
			}
		}
		return l, nil
	}
	expect("46", false, "a reply began with %q", line)
	return nil, errors.New("not RESP")
}

type conn struct {
	net.Conn
	r  *bufio.Reader
	id int64
}

func (c *conn) send(seconds float64, cmds ...[]string) error {
	var b []byte
	for _, cmd := range cmds {
		b = fmt.Appendf(b, "*%d\r\n", len(cmd))
		for _, w := range cmd {
			b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(w), w)
		}
	}
	c.SetDeadline(time.Now().Add(time.Duration(seconds * 1e9)))
	_, err := c.Write(b)
	return err
}

func (c *conn) receive(n int) (replies []any, err error) {
	for range n {
		r, err := readReply(c.r)
		if err != nil {
			return replies, err
		}
		replies = append(replies, r)
	}
	return replies, nil
}

func (c *conn) call(seconds float64, cmds ...[]string) ([]any, error) {
	if err := c.send(seconds, cmds...); err != nil {
		return nil, err
	}
	return c.receive(len(cmds))
}

func dial(addr string, resp3 bool) *conn {
	nc, err := tls.DialWithDialer(&net.Dialer{Timeout: 700 * time.Millisecond}, "tcp", addr, tlsConfig)
	if err != nil {
		return nil
	}
	c := &conn{nc, bufio.NewReader(nc), serial.Add(1)}
	if r, err := c.call(1, []string{"HELLO", map[bool]string{false: "2", true: "3"}[resp3], "AUTH", "default", secret}); err != nil || word(r[0]) != "" {
		c.Close()
		return nil
	}
	return c
}

func (c *conn) Close() error {
	if t, ok := c.Conn.(*tls.Conn); ok {
		return t.NetConn().Close()
	}
	return c.Conn.Close()
}

func hashSlot(key string) int {
	if _, rest, ok := strings.Cut(key, "{"); ok {
		if tag, _, ok := strings.Cut(rest, "}"); ok && tag != "" {
			key = tag
		}
	}
	var crc uint16
	for _, b := range []byte(key) {
		crc ^= uint16(b) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
	}
	return int(crc % 16384)
}

func newID() string {
	ms := time.Now().UnixMilli()
	if chance(0.5) {
		return fmt.Sprintf("%d-%x", ms, rand.Uint64())
	}
	return fmt.Sprintf("%08x-%04x-7%03x-8%03x-%012x", ms>>16, ms&0xffff, rand.N(4096), rand.N(4096), rand.N(int64(1)<<48))
}

var reads = strings.Fields("GET MGET EXISTS STRLEN TYPE PTTL HGET HGETALL HLEN LRANGE LLEN SESSION.GET SESSION.DESCRIBE SESSION.TIMERS ALIAS.GET LOOKUP.KEYS SESSION.GROUPS SESSION.LIST SESSION.SCAN SESSION.FIND SESSION.COUNT EVENTS.READ EXPIRED.READ KEYS SCAN DBSIZE")

func (o *Op) writes() bool {
	return slices.ContainsFunc(o.Cmds, func(c []string) bool { return !slices.Contains(reads, c[0]) })
}

func (o *Op) encode(ids bool) (wire [][]string) {
	for _, c := range o.Cmds {
		switch {
		case !ids || !o.writes() || strings.HasSuffix(c[0], ".ACK"):
		case !o.Multi && strings.HasPrefix(c[0], "SESSION.") && c[0] != "SESSION.REVOKE" && chance(0.7):
			c = append(slices.Clone(c), "ID", newID())
		default:
			c = append([]string{"ONCE", newID()}, c...)
		}
		wire = append(wire, c)
	}
	if o.Multi {
		wire = slices.Concat([][]string{{"MULTI"}}, wire, [][]string{{"EXEC"}})
	}
	return wire
}

// A way performs an Op.
type way interface{ do(*Op) }

// A caller is a cluster client that repeats a write, with its ID, as the reference says.
type caller struct {
	conns    map[string]*conn
	patience float64 // for one attempt
	total    float64
	resp3    bool
	noIDs    bool // it resends without IDs, as stock libraries do
}

var routes sync.Map // a hash slot's last known leader

func newCaller() *caller {
	return &caller{conns: map[string]*conn{}, patience: pick(0.4, 1, 1, 6), total: 100, resp3: chance(0.5)}
}

func (c *caller) connFor(key string) (*conn, string) {
	addr, known := routes.Load(hashSlot(key))
	if !known {
		addr = pick(dataAddrs()...)
		for a := range c.conns {
			if chance(0.7) {
				addr = a
			}
			break
		}
	}
	a := addr.(string)
	if c.conns[a] == nil {
		k := dial(a, c.resp3)
		if k == nil {
			routes.CompareAndDelete(hashSlot(key), a)
			sleep(0.03)
			return nil, a
		}
		c.conns[a] = k
	}
	return c.conns[a], a
}

func (c *caller) drop(key, addr string) {
	if k := c.conns[addr]; k != nil {
		k.Close()
	}
	delete(c.conns, addr)
	routes.CompareAndDelete(hashSlot(key), addr)
}

func isRefusal(r any) bool {
	w := word(r)
	return w == "MOVED" || w == "TRYAGAIN" || w == "CLUSTERDOWN"
}

func (c *caller) follow(key, addr string, r any) {
	if f := strings.Fields(fmt.Sprint(r)); word(r) == "MOVED" && len(f) > 2 && strings.HasPrefix(f[2], "10.77.") {
		routes.Store(hashSlot(key), f[2])
		return
	}
	routes.CompareAndDelete(hashSlot(key), addr)
	sleep(between(0.02, 0.2))
}

func (c *caller) do(o *Op) {
	key := ""
	if len(o.Cmds[0]) > 1 {
		key = o.Cmds[0][1]
	}
	if o.wire == nil {
		o.wire = o.encode(!c.noIDs)
	}
	o.Via, o.Out, o.T0 = "raw", "no", now()
	for n := 0; now() < o.T0+c.total; n++ {
		if n > 4 {
			sleep(0.02)
		}
		k, addr := c.connFor(key)
		if k == nil {
			continue
		}
		o.Sent, o.Addr = now(), addr
		o.Attempts++
		rs, err := k.call(c.patience*float64(1+n/20), o.wire...)
		if err != nil || word(rs[len(rs)-1]) == "UNKNOWN" {
			o.Out = "maybe"
			c.drop(key, addr)
			continue
		}
		if i := slices.IndexFunc(rs, isRefusal); i >= 0 {
			expect("248", word(rs[len(rs)-1]) != "", "a transaction ran though a command was refused: %v", rs)
			c.follow(key, addr, rs[i])
			continue
		}
		if o.Reply = rs[len(rs)-1]; word(o.Reply) != "TOOLATE" && word(at(o.Reply, 0)) != "TOOLATE" && !strings.Contains(fmt.Sprint(o.Reply), "ID is dated more") {
			o.Out = "ok"
		}
		break
	}
	o.T1 = now()
}

type viaProxy struct{ c *conn }

func (p *viaProxy) do(o *Op) {
	o.Via, o.Out, o.T0 = "proxy", "no", now()
	defer func() { o.T1 = now() }()
	if p.c == nil {
		nc, err := net.Dial("unix", top+"/proxy.sock")
		if err != nil {
			sleep(0.2)
			return
		}
		p.c = &conn{nc, bufio.NewReader(nc), serial.Add(1)}
	}
	rs, err := p.c.call(120, o.encode(false)...)
	if err != nil {
		p.c.Close()
		p.c, o.Out = nil, "maybe"
		return
	}
	o.Reply = rs[len(rs)-1]
	w := word(o.Reply)
	expect("82", !isRefusal(o.Reply) && w != "UNKNOWN" && !strings.Contains(fmt.Sprint(o.Reply), "APPLIED"), "the proxy passed on %v", o)
	if !strings.HasPrefix(fmt.Sprint(o.Reply), "ERR not applied") {
		o.Out = "ok"
	}
}

type viaGo struct{ c *client.Client }

func (g viaGo) do(o *Op) {
	o.Via, o.Out, o.T0 = "go", "no", now()
	var cmds [][][]byte
	for _, c := range o.Cmds {
		var words [][]byte
		for _, w := range c {
			words = append(words, []byte(w))
		}
		cmds = append(cmds, words)
	}
	limit := pick(0.3, 3, 60, 60, 60)
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(limit*1e9))
	defer cancel()
	var b []byte
	var err error
	switch raw := g.c.Raw(); {
	case o.Multi && o.writes():
		b, err = raw.Transact(ctx, cmds)
	case o.Multi:
		b, err = raw.ReadTogether(ctx, cmds)
	case o.writes():
		b, err = raw.Write(ctx, cmds[0])
	default:
		b, err = raw.Read(ctx, cmds[0])
	}
	o.T1 = now()
	if err == nil {
		o.Out = "ok"
		o.Reply, _ = readReply(bufio.NewReader(bytes.NewReader(b)))
		return
	}
	expect("79", o.T1-o.T0 < limit+3, "a call outlasted its context: %v", o)
	expect("70", lossy || !errors.Is(err, client.ErrLost), "the Go client reported a loss: %v", err)
	if o.Reply = Err("GO " + err.Error()); errors.Is(err, client.ErrUnknown) {
		o.Out = "maybe"
		expect("120", lossy || o.T1-o.T0 > limit-0.05, "ErrUnknown before the context had ended: %v", o)
	}
	sleep(0.02)
}

func perform(w way, load, key string, cmds ...[]string) *Op {
	o := &Op{Load: load, Key: key, Cmds: cmds, Multi: len(cmds) > 1}
	w.do(o)
	if load != "" {
		add(&rec.Ops, o)
	}
	return o
}

// ask performs a command that is only a step of something that is recorded.
func ask(w way, words ...string) *Op { return perform(w, "", "", words) }
