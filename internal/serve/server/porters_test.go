package server

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend"
	"example.com/muster/internal/serve/loop"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/session"
)

// Every group of these tests passes its clients to porters and back.
func init() { restless = "yes" }

// asides need a porter to visit the voter.
var asides = []string{"CLUSTER SLOTS", "INFO", "CLIENT LOGTIME", "SESSION.GROUPS", "SET big " + strings.Repeat("v", 9000), "NONSENSE", "EXPIRED.SUBSCRIBE b billing", "EXPIRED.NOTIFY b billing"}

func TestPipelinesKeepTheirOrderAsTheyPassBetweenThreads(t *testing.T) {
	g := newGroup(t, secured)
	g.form()
	attempt := 0
	g.withLeader(func(leader int) error {
		attempt++
		var clients sync.WaitGroup
		errs, began := make([]error, 8), time.Now()
		for i := range errs {
			c, key := g.dial(leader, true), fmt.Sprint("n", attempt, "-", i)
			clients.Go(func() {
				errs[i] = c.check("AUTH "+g.password, "+OK")
				for n := 0; errs[i] == nil && (n < 20*len(asides) || time.Since(began) < 9*restlessEvery); n += 20 {
					errs[i] = c.count(key, n, 20, asides[n/20%len(asides)])
				}
			})
		}
		clients.Wait()
		return errors.Join(errs...)
	})
}

// count sends so many increments, each in a packet of its own, and then another command whose reply it skips.
func (c client) count(key string, from, times int, aside string) error {
	for range times {
		io.WriteString(c, "INCR "+key+"\r\n")
	}
	io.WriteString(c, aside+"\r\nECHO end\r\n")
	var notice error
	for n := from + 1; n <= from+times; n++ {
		if notice == nil && from >= times*len(asides) { // the last aside has asked for one notice
			notice = c.takeNotice()
		}
		if err := c.check("", fmt.Sprint(":", n, "\r")); err != nil {
			return errors.Join(notice, err)
		}
	}
	for {
		if line, err := c.replies.ReadString('\n'); err != nil || line == "end\r\n" {
			return errors.Join(notice, err)
		}
	}
}

// takeNotice reads what a voter that stops leading sends after EXPIRED.NOTIFY, if an array comes next. Any other array is a wrong answer.
func (c client) takeNotice() error {
	const want = "*2\r\n+RENOTIFY\r\n$7\r\nbilling\r\n"
	if next, _ := c.replies.Peek(1); string(next) != "*" {
		return nil
	}
	got := make([]byte, len(want))
	if n, _ := io.ReadFull(c.replies, got); string(got) != want {
		return fmt.Errorf("%w: got %q, want %q", errWrong, got[:n], want)
	}
	return errNotice
}

func TestPortersStopThoughEachStillHasAConnection(t *testing.T) {
	home, err := loop.New()
	require.NoError(t, err)
	known := routes.NewMap(make([]routes.Route, 1))
	s := &server{loop: home, clients: frontend.NewService(frontend.Config{Backend: eager{session.New()}, Routes: func() *routes.Map { return known }})}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer ln.Close()
	go loop.Accept(ln, 8, slog.Default(), func(nc *loop.Socket) { home.Post(func() { s.admit(nc, false) }) })
	s.startPorters()
	s.clients.Spread(len(s.porters.loops))
	go home.Run(func() loop.Sleep {
		s.clients.ResumeWaiting()
		return loop.Sleep{Until: s.clients.EndTurn(0, time.Hour)}
	})
	var clients []client
	for range 2 * len(s.porters.loops) {
		conn, err := net.Dial("tcp", ln.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		c := client{conn, bufio.NewReader(conn)}
		require.NoError(t, errors.Join(c.check("EXISTS k", ":0"), c.check("PING", "+PONG")))
		clients = append(clients, c)
	}
	home.Post(home.Stop)
	<-home.Done()
	s.stopPorters()
	for _, c := range clients {
		if _, err := c.replies.ReadByte(); err == nil {
			t.Error("a connection is still open")
		}
	}
}

// eager is a leader that needs no round.
type eager struct{ store *session.Store }

func (e eager) Submit(r *voter.Request) {
	e.store.Run(&r.Batch, r.Client.Answer)
	r.Client.Done(r, nil)
}

func (e eager) Leads() bool              { return true }
func (e eager) Sessions() *session.Store { return e.store }
func (e eager) StoreBytes() int64        { return 0 }
func (e eager) ReplyBytes() int64        { return 0 }
func (e eager) Now() time.Duration       { return 0 }
