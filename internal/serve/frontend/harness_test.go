package frontend

import (
	"bytes"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/session"
)

// backend stands in for a voter: a real store, and requests that wait until
// the test says what becomes of them.
type backend struct {
	store   *session.Store
	waiting []*voter.Request
	follows bool
	routes  *routes.Map
	service *Service
}

func (b *backend) Submit(r *voter.Request)  { b.waiting = append(b.waiting, r) }
func (b *backend) Leads() bool              { return !b.follows }
func (b *backend) Sessions() *session.Store { return b.store }
func (b *backend) StoreBytes() int64        { return b.store.Bytes() }
func (b *backend) ReplyBytes() int64        { return b.store.ReplyBytes() }
func (b *backend) Now() time.Duration       { return b.store.Now() }

// ops returns how many ops are waiting.
func (b *backend) ops() (n int) {
	for _, r := range b.waiting {
		n += r.Len()
	}
	return n
}

// finish runs or refuses the ith waiting request.
func (b *backend) finish(i int, refusal *voter.Refusal) {
	r := b.waiting[i]
	b.waiting = append(b.waiting[:i], b.waiting[i+1:]...)
	if err := session.CheckEntry(r.Writes()); err != nil {
		panic(fmt.Sprintf("the followers would refuse what the front end has proposed: %v", err))
	}
	if refusal == nil {
		b.store.RaiseLevel(r.Level())
		b.store.Run(&r.Batch, r.Client.Answer)
	}
	r.Client.Done(r, refusal)
	b.service.publishView()
}

// newService serves group 0 of so many.
func newService(groups int, cfg Config) (*Service, *backend) {
	all := make([]routes.Route, groups)
	for group := range all {
		for slot := range 2 {
			all[group].Members[slot] = fmt.Sprintf("10.0.0.%d:%d", slot, 7000+3*group)
		}
	}
	b := &backend{store: session.New(), routes: routes.NewMap(all)}
	cfg.Backend, cfg.Addr, cfg.Routes = b, all[0].LeaderAddr(), func() *routes.Map { return b.routes }
	b.service = NewService(cfg)
	return b.service, b
}

// wire stands in for a socket whose client reads only when told to.
type wire struct {
	conn                    *Conn
	in, out                 []byte
	paused, closed, aborted bool
	readsAhead              bool
	ahead, slack            int
	reserved                int
	splicedTo               string
}

func dial(s *Service) *wire { return dialBy(s, s.Accept) }

func dialBy(s *Service, accept func(Wire) *Conn) *wire {
	if testMode != atHome {
		addPorters(s)
	}
	w := new(wire)
	w.conn = accept(w)
	return w
}

func (w *wire) Output() *[]byte      { return &w.out }
func (w *wire) Unsent() int          { return len(w.out) }
func (w *wire) Slack() int           { return w.slack }
func (w *wire) Trust()               {}
func (w *wire) Pause()               { w.paused = true }
func (w *wire) Resume()              { w.paused = false; w.offer(nil) }
func (w *wire) ReadAhead(on bool)    { w.readsAhead = on }
func (w *wire) Ahead() int           { return w.ahead }
func (w *wire) Unread() int          { return len(w.in) }
func (w *wire) ReadOn()              {}
func (w *wire) Close()               { w.closed = true }
func (w *wire) Abort()               { w.closed, w.aborted, w.out = true, true, nil }
func (w *wire) RemoteAddr() net.Addr { return &net.TCPAddr{} }

func (w *wire) Splice(addr string, _ time.Duration) { w.closed, w.splicedTo = true, addr }

func (w *wire) Reserve(n int) {
	if cap(w.out)-len(w.out) < n {
		w.out = append(make([]byte, 0, len(w.out)+max(n, len(w.out))), w.out...)
		w.reserved = cap(w.out)
	}
}

// send begins a turn of the loop, in which the connection is offered data after what it left.
func (w *wire) send(data []byte) {
	w.conn.service.endTurns(0, 0)
	w.arrive(data)
	w.conn.service.resumeAll()
}

// arrive brings data in the current turn.
func (w *wire) arrive(data []byte) {
	if w.in = append(w.in, data...); len(w.in) > 0 && !w.paused && !w.closed {
		w.onThread(w.conn.Readable)
	}
}

func (w *wire) offer(data []byte) {
	if w.in = append(w.in, data...); len(w.in) > 0 && !w.paused && !w.closed {
		w.in = w.in[:copy(w.in, w.in[w.conn.Received(w.in):])]
	}
}

func (w *wire) read() []byte {
	out := w.out
	w.out = nil
	w.conn.Drained()
	w.conn.service.endTurns(0, 0)
	return out
}

// serve runs every request, and those that this lets in.
func (w *wire) serve(b *backend) {
	for left := -1; len(b.waiting) > 0 || len(w.in) != left; w.send(nil) {
		if left = len(w.in); len(b.waiting) > 0 {
			b.finish(0, nil)
			left = -1
		}
	}
}

func frame(words ...string) []byte {
	var buf []byte
	e := new(resp.Codec).Encoder(&buf, false)
	e.Array(len(words))
	e.Text(words...)
	return buf
}

// show parses replies, and writes each on a line. It panics if they are malformed.
func show(data []byte) (replies []string) {
	for len(data) > 0 {
		var reply string
		reply, data = showOne(data)
		replies = append(replies, reply)
	}
	return replies
}

func showOne(data []byte) (string, []byte) {
	line, rest, found := bytes.Cut(data, []byte("\r\n"))
	if !found || bytes.ContainsAny(line, "\r\n") {
		panic(fmt.Sprintf("bad line in %.80q", data))
	}
	n, _ := strconv.Atoi(string(line[1:]))
	switch kind := line[0]; {
	case kind == '_':
		return "null3", rest
	case string(line) == "*-1":
		return "null-array", rest
	case string(line) == "$-1":
		return "null", rest
	case kind == '+' || kind == '-':
		return string(line), rest
	case kind == ':':
		return string(line[1:]), rest
	case kind == '$' && string(rest[n:n+2]) == "\r\n":
		return strconv.Quote(string(rest[:min(n, 1000)])), rest[n+2:]
	case kind == '=' && string(rest[:4]) == "txt:" && string(rest[n:n+2]) == "\r\n":
		return strconv.Quote(string(rest[4:n])), rest[n+2:]
	case kind == '*' || kind == '%' || kind == '~':
		brackets := "[%s]"
		if kind == '%' {
			brackets, n = "{%s}", 2*n
		}
		items := make([]string, n)
		for i := range items {
			items[i], rest = showOne(rest)
		}
		return fmt.Sprintf(brackets, strings.Join(items, " ")), rest
	}
	panic(fmt.Sprintf("bad reply %.80q", data))
}
