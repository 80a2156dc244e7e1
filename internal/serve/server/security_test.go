package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"example.com/muster/internal/config/fleet"
)

func TestASurveyNeedsTheOperatorsPermitForThatVoter(t *testing.T) {
	g := newGroup(t, secured)
	g.start(g.config(0))
	other, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1})
	g.must(err)
	other.Name = g.fleet.Name
	forged, err := other.Permit(fleet.Voter{})
	g.must(err)
	misplaced, err := g.fleet.Permit(fleet.Voter{Slot: 1})
	g.must(err)
	for name, permit := range map[string]fleet.Permit{"no permit": nil, "another operator's": forged, "another voter's": misplaced} {
		if got := g.post(0, "/v1/survey", permit); got.code != http.StatusForbidden {
			t.Errorf("%s got %d %q", name, got.code, got.body)
		}
	}
}

func TestUnauthenticatedConnectionsCannotCrowdOutAnOperatorsSurvey(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.start(g.config(0))
	g.logs.Lock() // the loop stops at its next log line, so that a survey lasts
	defer g.logs.Unlock()
	go g.stops[0]()
	g.await("the stall to show", func() bool { return g.status(0).Stalled })

	permit, err := g.fleet.Permit(fleet.Voter{})
	g.must(err)
	body, _ := json.Marshal(permit)
	g.await("a survey to outlast the crowd", func() bool {
		conns := make([]net.Conn, 2+maxHTTPConns)
		for i := range conns {
			conns[i], err = net.Dial("tcp", fleet.HTTPAddr(g.fleet.Addr(0, 0)))
			g.must(err)
			defer conns[i].Close()
			if i == 0 {
				fmt.Fprintf(conns[0], "POST /v1/survey HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			}
		}
		operator, oldestAnonymous := conns[0], conns[1]
		io.Copy(io.Discard, oldestAnonymous) // until it is cut off
		operator.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		_, err := operator.Read(make([]byte, 1))
		return errors.Is(err, os.ErrDeadlineExceeded)
	})
}

func TestOnlyThoseWhoMayReadTheStatusLearnWhyAVoterIsNotReady(t *testing.T) {
	g := newGroup(t, secured)
	cfg := g.config(0)
	cfg.Data = filepath.Join(g.fleet.TrustPath(), "not a directory")
	g.start(cfg)
	g.await("the reason", func() bool { return strings.Contains(g.get(0, "/readyz").body, g.fleet.Dir) })
	if got := g.fetch("GET", "https://", 0, "/readyz", nil); got.code != http.StatusServiceUnavailable || strings.Contains(got.body, g.fleet.Dir) {
		t.Errorf("an unauthenticated client got %d %q", got.code, got.body)
	}
}

func TestAVoterThatIsKnownOffLoopbackDemandsTLSAndAPasswordByDefault(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	cfg := g.config(0)
	cfg.Host, cfg.Bind = "192.0.2.1", netip.MustParseAddr(fleet.DefaultHost)
	g.start(cfg)
	g.expect(g.dial(0, false), "PING", "-ERR this voter needs TLS")
	g.expect(g.dial(0, true), "PING", "-NOAUTH")
	for prefix, want := range map[string]int{"http://": http.StatusForbidden, "https://": http.StatusUnauthorized} {
		if got := g.fetch("GET", prefix, 0, "/metrics", nil); got.code != want {
			t.Errorf("%s got %d %q", prefix, got.code, got.body)
		}
	}
}

func TestAFloodOfHandshakesIsTurnedAwayAndAProbeIsNot(t *testing.T) {
	g := newGroup(t, secured)
	g.start(g.config(0))
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: "flood"}).Handshake()
	hello := make([]byte, 16<<10)
	size, err := far.Read(hello)
	g.must(err)

	addr, flooder := g.fleet.Addr(0, 0), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, 1)}}
	isAnswered := func(to string) bool {
		conn, err := flooder.Dial("tcp", to)
		if err == nil {
			conn.Write(hello[:size])
			_, err = conn.Read(make([]byte, 1))
			conn.Close()
		}
		return err == nil
	}
	var floods sync.WaitGroup
	defer floods.Wait()
	for _, to := range []string{addr, fleet.PeerAddr(addr), fleet.HTTPAddr(addr)} {
		// On a busy machine, one connection at a time would stay below the limit for ever.
		const flooders = 32
		var answered atomic.Int64
		flood, end := context.WithCancel(t.Context())
		defer end()
		began := time.Now()
		for range flooders {
			floods.Go(func() {
				defer end()
				for flood.Err() == nil && isAnswered(to) {
					n := answered.Add(1)
					if most := 2*maxHandshakes + 100 + 55*time.Since(began).Seconds(); float64(n) > most {
						t.Errorf("%s has answered %d handshakes that came to nothing", to, n)
						return
					}
				}
			})
		}
		<-flood.Done()
		if got := g.fetch("GET", "https://", 0, "/livez", nil); got.code != http.StatusOK {
			t.Errorf("a probe got %d %q", got.code, got.body)
		}
		g.expect(g.dial(0, true), "AUTH "+g.password, "+OK")
	}
}

func TestTLSRecordsAreLimitedOnlyBeforeAuthentication(t *testing.T) {
	g := newGroup(t, secured)
	g.start(g.config(0))
	for _, greeting := range []string{"", "AUTH " + g.password + "\r\n"} {
		c := g.dial(0, true)
		io.WriteString(c, greeting)
		for _, b := range []byte("PING " + strings.Repeat("x", 100) + "\r\nQUIT\r\n") {
			c.Write([]byte{b})
		}
		if replies, _ := io.ReadAll(c.replies); (len(replies) > 0) != (greeting != "") || strings.Contains(string(replies), "xxx") != (greeting != "") {
			t.Errorf("after %d bytes of greeting, got %q", len(greeting), replies)
		}
	}
}

// The crowd comes from the address that has just used up the shared tokens.
func TestACrowdThatStartsTogetherConnectsAfterManyFailedLogins(t *testing.T) {
	g := newGroup(t, fleet.Settings{ClientPassword: "required"})
	g.start(g.config(0))
	logIn := func(password string, open func()) string {
		conn, err := net.Dial("tcp", g.fleet.Addr(0, 0))
		open()
		if err != nil {
			return err.Error()
		}
		defer conn.Close()
		fmt.Fprintf(conn, "AUTH %s\r\nQUIT\r\n", password)
		reply, err := io.ReadAll(conn)
		return fmt.Sprint(string(reply), err)
	}
	for i := range 2*maxHandshakes + 200 {
		if got := logIn("removed", func() {}); !strings.HasPrefix(got, "-WRONGPASS") {
			t.Fatalf("wrong password %d got %q", i, got)
		}
	}
	const crowd = 500
	var open sync.WaitGroup
	open.Add(crowd)
	replies := make(chan string, crowd)
	for range crowd {
		go func() { replies <- logIn(g.password, func() { open.Done(); open.Wait() }) }()
	}
	for range crowd {
		if got := <-replies; !strings.HasPrefix(got, "+OK") {
			t.Fatalf("an honest client got %q", got)
		}
	}
}

func TestAnHTTPConnectionWithoutALoginGetsOneRequestAndFewBytes(t *testing.T) {
	g := newGroup(t, secured)
	g.start(g.config(0))
	exchange := func(requests string) string {
		conn, err := net.Dial("tcp", fleet.HTTPAddr(g.fleet.Addr(0, 0)))
		g.must(err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(conn, requests)
		conn.(*net.TCPConn).CloseWrite()
		got, _ := io.ReadAll(conn)
		return string(got)
	}
	for _, line := range []string{"GET /livez", "OPTIONS *"} {
		answers := exchange(strings.Repeat(line+" HTTP/1.1\r\nHost: x\r\n\r\n", 20))
		if n := strings.Count(answers, "HTTP/1.1 "); n > 1 {
			t.Errorf("%s was answered %d times", line, n)
		}
	}
	long := "GET /livez HTTP/1.1\r\nHost: x\r\nPadding: " + strings.Repeat("x", 15<<10) + "\r\n\r\n"
	if answers := exchange(long); strings.Contains(answers, "200 OK") {
		t.Error("a plain connection was read beyond the limit that TLS has")
	}
}

func TestAnotherVotersLoginCannotFloodTheHTTPPort(t *testing.T) {
	g := newGroup(t, secured)
	g.start(g.config(0))
	stolen, err := g.fleet.Credentials(0, 1)
	g.must(err)
	conn, err := net.Dial("tcp", fleet.HTTPAddr(g.fleet.Addr(0, 0)))
	g.must(err)
	defer conn.Close()
	request, err := http.NewRequest(http.MethodGet, "http://x/livez", nil)
	g.must(err)
	request.SetBasicAuth(stolen.VoterLogin().User, stolen.VoterLogin().Password)
	began, replies := time.Now(), bufio.NewReader(conn)
	for range 2 * requestsPerSecond {
		g.must(request.Write(conn))
		response, err := http.ReadResponse(replies, request)
		g.must(err)
		io.Copy(io.Discard, response.Body)
	}
	if took := time.Since(began); took < 990*time.Millisecond {
		t.Errorf("%d requests were answered in %v", 2*requestsPerSecond, took)
	}
}

// A thief can send each request on a new connection, and leave without waiting.
func TestOneLoginsWaitingRequestsAreBounded(t *testing.T) {
	pace := rate.NewLimiter(requestsPerSecond, requestsPerSecond)
	if !awaitTurn(pace) {
		t.Error("the first request is refused")
	}
	for range 60 { // a minute's worth
		pace.ReserveN(time.Now(), requestsPerSecond)
	}
	if awaitTurn(pace) {
		t.Error("a request has joined a queue of a minute")
	}
}
