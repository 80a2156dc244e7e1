package server

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

const patience = 30 * time.Second

// A group is five voters that run inside the test's own process. Whatever
// takes a real process, such as a crash or a pause, is tested under test/.
type group struct {
	*testing.T
	number   int
	fleet    *fleet.Config
	tls      *tls.Config
	web      *http.Client
	password string
	logs     lockedBuffer
	stops    [fleet.Slots]func()
}

type lockedBuffer struct {
	sync.Mutex
	text []byte
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	b.text = append(b.text, p...)
	return len(p), nil
}

func (b *lockedBuffer) String() string {
	b.Lock()
	defer b.Unlock()
	return string(b.text)
}

// newGroup returns a group with nothing started yet.
func newGroup(t *testing.T, settings fleet.Settings) *group {
	t.Parallel()
	g := &group{T: t}
	var err error
	g.fleet, err = fleet.Init(t.TempDir(), fleet.Options{Groups: 1, BasePort: rigtest.BasePort(t, 1), Settings: settings})
	g.must(err)
	g.tls, err = g.fleet.DialTLS()
	g.must(err)
	g.password, err = g.fleet.Password()
	g.must(err)
	g.web = &http.Client{Transport: &http.Transport{TLSClientConfig: g.tls}, Timeout: patience}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(g.logs.String())
		}
	})
	return g
}

func (g *group) must(err error) {
	g.Helper()
	require.NoError(g, err)
}

func (g *group) await(what string, ok func() bool) {
	g.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.Fatal("gave up waiting for " + what)
		}
	}
}

func (g *group) config(slot int) Config {
	return Config{Fleet: g.fleet, Group: g.number, Slot: slot, Log: slog.New(slog.NewTextHandler(&g.logs, &slog.HandlerOptions{Level: slog.LevelDebug}))}
}

func (g *group) start(cfg Config) {
	g.stops[cfg.Slot] = g.run(cfg)
	g.await("the HTTP port", func() bool { return g.get(cfg.Slot, "/livez").code == http.StatusOK })
}

func (g *group) run(cfg Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, cfg) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			g.Error(err)
		}
	})
	g.Cleanup(stop)
	return stop
}

// formWitness starts and forms the group's witness, which it returns.
func (g *group) formWitness() *group {
	w := &group{T: g.T, number: witness.Group(0), fleet: g.fleet, tls: g.tls, web: g.web, password: g.password}
	w.formAlone()
	return w
}

// form starts all five and their witness, and does what `muster form` does.
func (g *group) form() {
	g.formWitness()
	g.formAlone()
}

func (g *group) formAlone() {
	for slot := range fleet.Slots {
		g.start(g.config(slot))
	}
	key, err := g.fleet.OperatorKey()
	g.must(err)
	g.await("the group to form", func() bool {
		var plan orders.Plan
		json.Unmarshal([]byte(g.survey(0).body), &plan)
		if order, err := plan.Order(orders.Form, time.Now()); err == nil {
			order.Sign(key)
			g.post(0, "/v1/order", order)
		}
		return plan.Formed
	})
	for slot := range fleet.Slots {
		g.awaitReady(slot)
	}
}

func (g *group) awaitReady(slot int) {
	g.Helper()
	g.await(fmt.Sprint("slot ", slot, " to be ready"), func() bool { return g.get(slot, "/readyz").code == http.StatusOK })
}

// A page is an HTTP response, or has code 0 if there was none.
type page struct {
	code   int
	header http.Header
	body   string
}

func (g *group) get(slot int, path string) page {
	return g.fetch("GET", "https://default:"+g.password+"@", slot, path, nil)
}

func (g *group) post(slot int, path string, value any) page {
	body, _ := json.Marshal(value)
	return g.fetch("POST", "https://default:"+g.password+"@", slot, path, body)
}

func (g *group) survey(slot int) page {
	permit, err := g.fleet.Permit(fleet.Voter{Group: g.number, Slot: slot})
	if err != nil {
		return page{body: err.Error()}
	}
	return g.post(slot, "/v1/survey", permit)
}

func (g *group) fetch(method, prefix string, slot int, path string, body []byte) page {
	request, err := http.NewRequest(method, prefix+fleet.HTTPAddr(g.fleet.Addr(g.number, slot))+path, bytes.NewReader(body))
	g.must(err)
	response, err := g.web.Do(request)
	if err != nil {
		return page{body: err.Error()}
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return page{response.StatusCode, response.Header, string(text)}
}

func (g *group) status(slot int) (s adminapi.Status) {
	g.must(json.Unmarshal([]byte(g.get(slot, "/v1/status").body), &s))
	return s
}

// freshStatus waits out a voter that is too busy to answer, and so repeats an earlier status.
func (g *group) freshStatus(slot int) (s adminapi.Status) {
	g.await("a fresh status", func() bool {
		s = g.status(slot)
		return !s.Stalled
	})
	return s
}

func (g *group) leader() (slot int) {
	g.await("a leader", func() bool {
		for slot = range fleet.Slots {
			// A server that has just stopped may still repeat its last status, marked as stalled.
			status := g.get(slot, "/v1/status").body
			if strings.Contains(status, `"role":"leader"`) && !strings.Contains(status, `"stalled":true`) {
				return true
			}
		}
		return false
	})
	return slot
}

// A client sends inline commands, and reads replies that fit on a line.
type client struct {
	net.Conn
	replies *bufio.Reader
}

func (g *group) dial(slot int, secure bool) client {
	conn, err := net.Dial("tcp", g.fleet.Addr(0, slot))
	g.must(err)
	conn.SetDeadline(time.Now().Add(patience))
	if secure {
		conn = tls.Client(conn, g.tls)
	}
	g.Cleanup(func() { conn.Close() })
	return client{conn, bufio.NewReader(conn)}
}

func (g *group) expect(c client, command, prefix string) {
	g.Helper()
	g.must(c.check(command, prefix))
}

var (
	// errRepeat is a reply that tells a client to send its command again.
	errRepeat = errors.New("told to repeat")
	// errWrong is a result other than the one that was due.
	errWrong = errors.New("wrong answer")
	// errNotice is a notice that the voter no longer leads, which only an election excuses.
	errNotice = errors.New("told to wait for events elsewhere")
)

func (c client) check(command, prefix string) error {
	fmt.Fprintf(c, "%s\r\n", command)
	reply, err := c.replies.ReadString('\n')
	if strings.HasPrefix(reply, prefix) {
		return nil
	}
	switch {
	case strings.HasPrefix(reply, "-TRYAGAIN") || strings.HasPrefix(reply, "-UNKNOWN"):
		err = errRepeat
	case err == nil && !strings.HasPrefix(reply, "-") && !strings.HasPrefix(prefix, "-"):
		err = errWrong
	}
	return errors.Join(fmt.Errorf("%s: got %q, want %q", command, reply, prefix), err)
}

// withLeader runs try until it succeeds, and returns the slot that led. A slow
// disk may unseat a leader at any time, so a failure is excused if that has
// happened, or if the voter said to repeat. Any other fails the test at once,
// and so does a wrong answer, which no election excuses.
func (g *group) withLeader(try func(leader int) error) (leader int) {
	g.Helper()
	g.await("an undisturbed try", func() bool {
		leader = g.leader()
		term := g.freshStatus(leader).Term
		err := try(leader)
		if err == nil {
			return true
		}
		now := g.freshStatus(leader)
		undisturbed := now.Role == voter.Leader && now.Term == term
		if errors.Is(err, errWrong) || undisturbed && (errors.Is(err, errNotice) || !errors.Is(err, errRepeat)) {
			g.Fatal(err)
		}
		g.Log(err)
		return false
	})
	return leader
}
