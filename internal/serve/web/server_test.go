package web

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/lab/require"
)

// A stage is a server on pipes, in a bubble of package synctest. test/udsf has real sockets and TLS.
type stage struct {
	*testing.T
	accepted chan net.Conn
	log      bytes.Buffer
	dropped  chan string
	// asked counts the requests that were judged, and waiting those for /wait that are in progress.
	asked, waiting atomic.Int32
}

func (s *stage) Accept() (net.Conn, error) {
	if socket, open := <-s.accepted; open {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (s *stage) Close() error   { close(s.accepted); return nil }
func (s *stage) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv6loopback} }

func (s *stage) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/panic":
		panic("oops")
	case "/wait":
		s.waiting.Add(1)
		defer s.waiting.Add(-1)
		<-r.Context().Done()
	}
}

func (s *stage) admit(w http.ResponseWriter, r *http.Request) bool {
	s.asked.Add(1)
	if r.URL.Path == "/stranger" {
		http.Error(w, "no", http.StatusUnauthorized)
	}
	return r.URL.Path != "/stranger"
}

const open, guarded = false, true

func play(t *testing.T, needsCredential bool, config Config, test func(*stage)) {
	bubble.Test(t, func(t *testing.T) {
		s := &stage{T: t, accepted: make(chan net.Conn), dropped: make(chan string, 1000)}
		config.Handler, config.Log, config.HTTP2 = s, slog.New(slog.NewTextHandler(&s.log, nil)), true
		config.Dropped = func(reason string) { s.dropped <- reason }
		if needsCredential {
			config.Admit = s.admit
		}
		ctx, cancel := context.WithCancel(context.Background())
		var serving sync.WaitGroup
		serving.Go(func() { require.NoError(t, Serve(ctx, s, config)) })
		defer time.Sleep(time.Hour)
		defer serving.Wait()
		defer cancel()
		test(s)
	})
}

func (s *stage) expectDrop(reason, logged string) {
	s.Helper()
	synctest.Wait()
	if len(s.dropped) == 0 || <-s.dropped != reason || !strings.Contains(s.log.String(), logged) {
		s.Errorf("no drop for %s was counted and logged: %s", reason, &s.log)
	}
}

type fromHost struct {
	net.Conn
	host byte
}

func (f fromHost) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, f.host)} }

type caller struct {
	*stage
	socket net.Conn
	taken  atomic.Int64 // the bytes that the server has read
}

func (s *stage) connect(host byte) *caller {
	near, far := net.Pipe()
	s.accepted <- fromHost{far, host}
	time.Sleep(time.Millisecond)
	return &caller{stage: s, socket: near}
}

// send returns once the server has read all that it will for now.
func (c *caller) send(text string) {
	go func() {
		for len(text) > 0 {
			n, err := io.WriteString(c.socket, text[:min(len(text), 100)])
			if err != nil {
				return
			}
			c.taken.Add(int64(n))
			text = text[n:]
		}
	}()
	time.Sleep(time.Millisecond)
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n" }

const closed = 0

func (c *caller) expect(want int, request string) *caller {
	c.Helper()
	c.send(request)
	got := closed
	if reply, err := http.ReadResponse(bufio.NewReader(c.socket), nil); err == nil {
		_, _ = io.Copy(io.Discard, reply.Body)
		got = reply.StatusCode
	}
	if got != want {
		c.Fatalf("%.60q got %d, not %d", request, got, want)
	}
	return c
}

// sendHTTP2 sends so many requests, with a window in which no reply's body fits.
func (c *caller) sendHTTP2(requests int, fields ...string) {
	out := bytes.NewBufferString(http2.ClientPreface)
	var block bytes.Buffer
	framer, encoder := http2.NewFramer(out, nil), hpack.NewEncoder(&block)
	require.NoError(c, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	fields = append([]string{":method", "GET", ":scheme", "http", ":authority", "localhost", ":path"}, fields...)
	for i := range requests {
		block.Reset()
		for f := 0; f < len(fields); f += 2 {
			require.NoError(c, encoder.WriteField(hpack.HeaderField{Name: fields[f], Value: fields[f+1]}))
		}
		require.NoError(c, framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: uint32(2*i + 1), BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true,
		}))
	}
	go io.Copy(io.Discard, c.socket)
	c.send(out.String())
}

func TestAStrangerGetsOneRequest(t *testing.T) {
	play(t, guarded, Config{}, func(s *stage) {
		s.connect(1).sendHTTP2(1000, "/stranger")
		if asked := s.asked.Load(); asked != 1 {
			s.Errorf("%d of a stranger's requests were read", asked)
		}
		malformed := s.connect(1) // which reaches no handler
		malformed.sendHTTP2(1000, "/", "connection", "close")
		if taken := malformed.taken.Load(); taken > 200 {
			s.Errorf("%d bytes of malformed requests were read", taken)
		}
		s.connect(1).expect(401, get("/stranger")).expect(closed, get("/"))

		s.connect(1).sendHTTP2(1000, "/wait")
		if waiting := s.waiting.Load(); waiting != 1000 {
			s.Errorf("only %d requests with a credential were read", waiting)
		}
		s.connect(1).expect(200, get("/")).expect(401, get("/stranger")).expect(200, get("/"))
	})
}

func TestOnlyAFewStrangersMaySendLongHeaders(t *testing.T) {
	play(t, guarded, Config{MaxConnections: 1000}, func(s *stage) {
		unfinished := "GET / HTTP/1.1\r\nHost: localhost\r\n" + strings.Repeat("Name: "+strings.Repeat("v", 92)+"\r\n", 150)
		var callers []*caller
		for i := range maxLargeStrangers + 1 {
			callers = append(callers, s.connect(1))
			callers[i].send(unfinished)
		}
		last := callers[maxLargeStrangers]
		if taken := last.taken.Load(); taken > smallRequest+100 {
			s.Errorf("%d bytes were read from one too many", taken)
		}
		s.connect(1).expect(200, get("/"))
		callers[0].expect(200, "\r\n")
		synctest.Wait()
		last.expect(200, "\r\n")
		s.connect(1).expect(431, unfinished+strings.Repeat("a:\r\n", 3000))
	})
}

func TestStrangersCrowdOutOnlyEachOther(t *testing.T) {
	play(t, guarded, Config{MaxConnections: 20}, func(s *stage) {
		known, elsewhere, oldest := s.connect(1).expect(200, get("/")), s.connect(2), s.connect(1)
		for range 100 {
			s.connect(1)
		}
		oldest.expect(closed, get("/"))
		known.expect(200, get("/"))
		elsewhere.expect(200, get("/"))
		s.connect(1).expect(200, get("/"))
	})
}

func TestCallersThatConnectTogetherUseTheFreeRoom(t *testing.T) {
	play(t, guarded, Config{MaxConnections: 20}, func(s *stage) {
		var callers []*caller
		for range 16 {
			callers = append(callers, s.connect(1))
		}
		for _, c := range callers {
			c.expect(200, get("/"+strings.Repeat("x", 1000)))
		}
		if len(s.dropped) > 0 {
			s.Errorf("%d were dropped", len(s.dropped))
		}
	})
}

func TestOnlyAFifthOfTheRoomHasStrangersUnfinishedRequests(t *testing.T) {
	play(t, guarded, Config{MaxConnections: 20}, func(s *stage) {
		var callers []*caller
		for i := range 5 {
			callers = append(callers, s.connect(1))
			callers[i].send(strings.TrimSuffix(get("/"+strings.Repeat("x", 1000)), "\r\n"))
		}
		s.expectDrop(crowded, "client=192.0.2.1")
		callers[0].expect(closed, "\r\n")
		callers[1].expect(200, "\r\n")
	})
}

func TestAnIdleConnectionOfTheHostWithMostMakesWay(t *testing.T) {
	play(t, guarded, Config{MaxConnections: 5}, func(s *stage) {
		elsewhere := s.connect(2).expect(200, get("/"))
		s.connect(1).send(get("/wait"))
		leaked, newer := s.connect(1).expect(200, get("/")), s.connect(1).expect(200, get("/"))
		newest := s.connect(3).expect(200, get("/"))
		leaked.expect(closed, get("/"))
		s.expectDrop(crowded, "client=192.0.2.1")

		for _, c := range []*caller{elsewhere, newer, newest} {
			c.send(get("/wait"))
		}
		s.connect(4).expect(200, get("/")).expect(closed, get("/"))
		if waiting := s.waiting.Load(); waiting != 4 {
			s.Errorf("%d of 4 requests are still in progress", waiting)
		}
	})
}

func TestTheConnectionWithTheMostHeadersIsClosed(t *testing.T) {
	play(t, guarded, Config{MaxHeaders: 1 << 20}, func(s *stage) {
		s.connect(1).sendHTTP2(10, "/wait")
		s.connect(1).sendHTTP2(1000, "/wait", "cookie", strings.Repeat("c", 3000))
		s.expectDrop(outOfMemory, "reason=memory")
		if waiting := s.waiting.Load(); waiting != 10 {
			s.Errorf("%d requests are in progress, not the modest caller's 10", waiting)
		}
	})
}

func TestAnOpenLoopbackPortRefusesForeignNames(t *testing.T) {
	as := func(host string) string { return fmt.Sprintf("GET / HTTP/1.1\r\nHost: %s\r\n\r\n", host) }
	play(t, open, Config{Name: "udsf.example"}, func(s *stage) {
		for host, want := range map[string]int{
			"page.example:80": 403, "localhost.example": 403, "LocalHost:80": 200, "127.0.0.1": 200, "[::1]:80": 200, "udsf.example:80": 200,
		} {
			s.connect(1).expect(want, as(host))
		}
	})
	play(t, guarded, Config{}, func(s *stage) { s.connect(1).expect(200, as("page.example")) })
}

func TestAPanicIsLoggedAndGetsNoReply(t *testing.T) {
	play(t, open, Config{}, func(s *stage) {
		s.connect(1).expect(closed, get("/panic"))
		s.expectDrop(panicked, `level=ERROR msg="a request has hit a bug" panic=oops`)
		s.connect(1).expect(200, get("/"))
	})
}
