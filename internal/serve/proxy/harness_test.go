package proxy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/store/keyspace"
)

// These tests play both the program and the fleet. They run in a bubble of package synctest, on pipes, so
// they can tell that something has not happened without waiting for it. test/programs has a real fleet.

// A stage is a proxy, and the calls that it has made and the test has yet to answer.
type stage struct {
	*testing.T
	server   *Server
	accepted chan net.Conn
	shutDown context.CancelFunc
	served   chan error
	losses   atomic.Uint64
	// silent means that some group has not been heard lately, so a search for losses is a call.
	silent bool
	// linked makes the fleet two groups that take links. linksOf has the text of each link's write.
	linked  bool
	linksOf sync.Map
	late    [keyspace.HashSlots]atomic.Bool

	mu      sync.Mutex
	calls   []*call
	anchors []string
	// automatic, if set, answers every call at once.
	automatic func(text string) (string, error)
}

type call struct {
	ctx   context.Context
	text  string
	reply chan []byte
	err   error
}

// play runs a test on a new proxy, and then checks that all its memory has been given back.
func play(t *testing.T, cfg Config, test func(*stage)) {
	bubble.Test(t, func(t *testing.T) {
		s := &stage{T: t, accepted: make(chan net.Conn), served: make(chan error, 1), anchors: []string{"a", "b"}}
		cfg.Fleet = s
		s.server = New(cfg)
		var ctx context.Context
		ctx, s.shutDown = context.WithCancel(context.Background())
		go func() { s.served <- s.server.Serve(ctx, s) }()
		defer func() {
			s.shutDown()
			time.Sleep(time.Hour)
			if held := s.server.buffered.Load(); held != 0 || !s.server.work.TryAcquire(maxWork) || !s.server.shares.queued.TryAcquire(queuedWork) {
				t.Errorf("at the end %d bytes are buffered, or work is in progress", held)
			}
		}()
		test(s)
	})
}

func (s *stage) Accept() (net.Conn, error) {
	if socket, open := <-s.accepted; open {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (s *stage) Close() error   { close(s.accepted); return nil }
func (s *stage) Addr() net.Addr { return nil }

func textOfCommand(words [][]byte) string { return string(bytes.Join(words, []byte(" "))) }

func (s *stage) Read(ctx context.Context, words [][]byte) ([]byte, error) {
	return s.take(ctx, textOfCommand(words))
}

func (s *stage) ReadGroup(ctx context.Context, words [][]byte) ([]byte, error) {
	return s.Read(ctx, words)
}

func (s *stage) Write(ctx context.Context, words [][]byte) ([]byte, error) {
	return s.take(ctx, "once "+textOfCommand(words))
}

type begun context.CancelFunc

func (b begun) Stop() { b() }

func (s *stage) Begin(ctx context.Context, words [][]byte, writes bool, taker client.Taker) client.Begun {
	text := textOfCommand(words)
	if writes {
		text = "once " + text
	}
	ctx, stop := context.WithCancel(ctx)
	go func() { taker.Take(s.take(ctx, text)) }()
	return begun(stop)
}

func (s *stage) TakesLinks([]byte) bool { return s.linked }

func (s *stage) WriteLinked(ctx context.Context, words [][]byte, own, earlier *client.Link) ([]byte, error) {
	text := textOfCommand(words)
	s.linksOf.Store(own, text)
	own.NoteQueued()
	if before, follows := s.linksOf.Load(earlier); follows {
		return s.take(ctx, fmt.Sprint(text, " after ", before))
	}
	return s.take(ctx, "first "+text)
}

func (s *stage) Transact(ctx context.Context, commands [][][]byte) ([]byte, error) {
	return s.take(ctx, "together "+textOfCommands(commands))
}

func (s *stage) ReadTogether(ctx context.Context, commands [][][]byte) ([]byte, error) {
	if s.automatic == nil {
		return s.take(ctx, "read "+textOfCommands(commands))
	}
	replies := make([][]byte, len(commands))
	for i, words := range commands {
		replies[i], _ = s.Read(ctx, words)
	}
	return array(replies...), nil
}

func textOfCommands(commands [][][]byte) string {
	var texts []string
	for _, words := range commands {
		texts = append(texts, textOfCommand(words))
	}
	return strings.Join(texts, "; ")
}

func (s *stage) Lookup(ctx context.Context, alias string) ([]byte, error) {
	return s.take(ctx, "look up "+alias)
}

func (s *stage) WriteAliased(ctx context.Context, w client.RawWrite) ([]byte, error) {
	return s.take(ctx, "aliased "+textOfCommand(w.Words))
}

func (s *stage) CommitAliased(ctx context.Context, writes []client.RawWrite, _ ...client.Option) ([]byte, error) {
	return s.WriteAliased(ctx, writes[0])
}

type withdrawnKey struct{}

// WithdrawnBy takes no call for received. The client's own tests have those that are.
func (s *stage) WithdrawnBy(ctx context.Context, signal <-chan struct{}) context.Context {
	return context.WithValue(ctx, withdrawnKey{}, signal)
}

func (s *stage) Losses() uint64 { return s.losses.Load() }

func (s *stage) MayHaveLost() bool { return s.silent }

func (s *stage) LossOfAliases(ctx context.Context, _ string, aliases ...string) (err error) {
	if s.silent && len(aliases) > 0 {
		_, err = s.take(ctx, "loss of "+strings.Join(aliases, " "))
	}
	return err
}

func (s *stage) CheckRange(ctx context.Context, pool, first, last string) (err error) {
	if strings.Contains(first, ".") {
		_, err = s.take(ctx, "check "+pool)
	}
	return err
}

func (s *stage) LossOfLookup(ctx context.Context, value string) error {
	return s.LossOfAliases(ctx, "", value)
}

// GroupOf gives each hash slot a group of its own, or each half of them if the stage is linked.
func (s *stage) GroupOf(hashSlot int) (int, bool) {
	if s.linked {
		return 2 * hashSlot / keyspace.HashSlots, false
	}
	return hashSlot, s.late[hashSlot].Load()
}

func (s *stage) Anchors() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.anchors
}

func (s *stage) setAnchors(anchors ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.anchors = anchors
}

func (s *stage) take(ctx context.Context, text string) ([]byte, error) {
	if s.automatic != nil {
		reply, err := s.automatic(text)
		return []byte(reply), err
	}
	c := &call{ctx: ctx, text: text, reply: make(chan []byte, 1)}
	s.mu.Lock()
	s.calls = append(s.calls, c)
	s.mu.Unlock()
	withdrawn, _ := ctx.Value(withdrawnKey{}).(<-chan struct{})
	select {
	case reply := <-c.reply:
		return reply, c.err
	case <-withdrawn:
		return nil, errors.New("withdrawn")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// settle lets the proxy do all that it can, including what the pace of listings delays.
func settle() {
	time.Sleep(10 * time.Millisecond)
	synctest.Wait()
}

// expectCalls checks that exactly these calls are in flight.
func (s *stage) expectCalls(want ...string) {
	s.Helper()
	settle()
	s.mu.Lock()
	defer s.mu.Unlock()
	var got []string
	for _, c := range s.calls {
		got = append(got, c.text)
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		s.Fatalf("[call] the fleet has the calls %q, want %q", got, want)
	}
}

// end ends a call that is in flight. In the reply, a space stands for the end of a line, and a tilde for a space.
func (s *stage) end(text, reply string, err error) {
	s.Helper()
	settle()
	defer settle()
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.calls, func(c *call) bool { return c.text == text })
	if i < 0 {
		s.Fatalf("[call] the fleet has no call %q", text)
	}
	c := s.calls[i]
	s.calls = slices.Delete(s.calls, i, i+1)
	if c.err = err; err != nil {
		c.reply <- nil
	} else {
		c.reply <- []byte(strings.NewReplacer(" ", "\r\n", "~", " ").Replace(reply + " "))
	}
}

func (s *stage) answer(text, reply string) { s.Helper(); s.end(text, reply, nil) }

func (s *stage) fail(text string, err error) { s.Helper(); s.end(text, "", fmt.Errorf("%w: why", err)) }

// A program is the far end of a connection. It reads only when it expects something.
type program struct {
	t    *testing.T
	in   *bufio.Reader
	from net.Conn
	to   net.Conn
	sent chan struct{} // closed when the last send has been read by the proxy
}

// duplex is the proxy's end of two pipes, either of which can be closed alone.
type duplex struct {
	net.Conn
	replies net.Conn
}

func (d duplex) Write(b []byte) (int, error)        { return d.replies.Write(b) }
func (d duplex) SetWriteDeadline(t time.Time) error { return d.replies.SetWriteDeadline(t) }
func (d duplex) CloseWrite() error                  { return d.replies.Close() }
func (d duplex) Close() error                       { return errors.Join(d.Conn.Close(), d.replies.Close()) }

func (s *stage) connect() *program { return s.connectBy(func(d duplex) net.Conn { return d }) }

func (s *stage) connectBy(socket func(duplex) net.Conn) *program {
	to, commands := net.Pipe()
	from, replies := net.Pipe()
	s.accepted <- socket(duplex{commands, replies})
	p := &program{t: s.T, in: bufio.NewReader(from), from: from, to: to, sent: make(chan struct{})}
	close(p.sent)
	return p
}

// send writes commands, whose words have spaces between them, and does not wait until they are read.
func (p *program) send(commands ...string) {
	var frames []byte
	for _, command := range commands {
		words := strings.Split(command, " ")
		frames = appendLine(frames, '*', int64(len(words)))
		for _, word := range words {
			frames = appendBulk(frames, word)
		}
	}
	p.sendBytes(frames)
}

func (p *program) sendBytes(frames []byte) {
	before, sent := p.sent, make(chan struct{})
	p.sent = sent
	go func() {
		<-before
		_, _ = p.to.Write(frames)
		close(sent)
	}()
	settle()
}

func (p *program) hangUp() {
	<-p.sent
	p.to.Close()
	p.from.Close()
	settle()
}

// next returns a reply with spaces for the ends of its lines, or "nothing", or "closed".
func (p *program) next() string {
	_ = p.from.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	first, err := p.in.ReadString('\n')
	if err == io.EOF || err == io.ErrClosedPipe {
		return "closed"
	} else if err != nil {
		return "nothing"
	}
	reply := strings.TrimSuffix(first, "\r\n")
	n, _ := strconv.Atoi(reply[1:])
	switch reply[0] {
	case '$':
		if n >= 0 {
			text := make([]byte, n+2)
			if _, err := io.ReadFull(p.in, text); err != nil {
				return "closed"
			}
			reply += " " + string(text[:n])
		}
	case '%':
		n *= 2
		fallthrough
	case '*':
		for range n {
			reply += " " + p.next()
		}
	}
	return reply
}

// expect reads replies. One that ends in three dots stands for any that begins so.
func (p *program) expect(replies ...string) {
	p.t.Helper()
	for _, want := range replies {
		start, open := strings.CutSuffix(want, "...")
		if got := p.next(); got != want && (!open || !strings.HasPrefix(got, start)) {
			p.t.Fatalf("[reply] got %.200q, want %.200q", got, want)
		}
	}
}
