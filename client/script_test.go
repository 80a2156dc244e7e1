//go:build full

package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A mishap takes the place of one attempt at a command. send makes the real one,
// and returns an errorReply if the voter gives one.
// If the mishap returns nil, the client gets the real reply; if an errorReply, that;
// and if any other error, it loses the connection.
type mishap func(send func() error) error

type errorReply string

func (e errorReply) Error() string { return string(e) }

// A wholeReply is like an errorReply, for a reply of any type.
type wholeReply string

func (r wholeReply) Error() string { return string(r) }

func lostReply(send func() error) error { send(); return io.EOF }

func says(reply string) mishap { return func(func() error) error { return errorReply(reply) } }

// A hold stops attempts until it is let go. The client repeats a call whenever its connection
// is silent or the leader changes, so a script that is to hold a call must be endless.
type hold struct {
	reached, letGo chan struct{}
	once           sync.Once
}

func newHold() *hold { return &hold{reached: make(chan struct{}), letGo: make(chan struct{})} }

func (h *hold) wait() {
	h.once.Do(func() { close(h.reached) })
	<-h.letGo
}

// command is a mishap that holds an attempt on its way to the voter.
func (h *hold) command(send func() error) error {
	h.wait()
	return send()
}

// reply is a mishap that holds the reply to an attempt that has succeeded.
func (h *hold) reply(send func() error) error {
	err := send()
	if err == nil {
		h.wait()
	}
	return err
}

// script stands between a client and the calm fleet, and plays its mishaps on the
// attempts at one command, in turn. If it is endless, the last one repeats.
type script struct {
	command string // in lower case
	with    string // if set, only commands that contain this text count
	mishaps []mishap
	endless bool
}

// A stage plays a script on all of a client's connections.
type stage struct {
	mu sync.Mutex
	*script
	dials atomic.Int64
	// passesTerms lets the voter hear when callers give up. Otherwise it cannot drop an attempt for that reason.
	passesTerms bool
}

// play replaces the script.
func (s *stage) play(command string, mishaps ...mishap) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.script = &script{command: command, mishaps: mishaps}
}

// patient keeps a client from making attempts that only a slow machine calls for, which would use up mishaps.
var patient = client.Options{AttemptTimeout: time.Hour}

func scripted(t *testing.T, s *script) *client.Store[[]byte] {
	return client.Bytes((&stage{script: s}).connect(t, client.Options{}))
}

func (s *stage) connect(t *testing.T, o client.Options) *client.Client {
	o.Addrs, o.Dialer = []string{voterAddr()}, s.dial
	c := rigtest.Dial(t, o)
	return c
}

func (s *stage) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	s.dials.Add(1)
	voter, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe() // which has no buffer, but the relay reads a whole batch at once
	go s.relay(&framed{Conn: far}, &framed{Conn: voter})
	return near, nil
}

func (s *stage) relay(caller, voter *framed) {
	defer caller.Close()
	defer voter.Close()
	for {
		command, err := caller.next()
		if err != nil {
			return
		}
		if bytes.HasPrefix(command, []byte("*4\r\n$6\r\nCLIENT\r\n$5\r\nTERMS\r\n")) { // it has no reply
			if s.passesTerms {
				voter.Write(command)
			}
			continue
		}
		var reply []byte
		err = s.mishapFor(command)(func() (err error) {
			if _, err = voter.Write(command); err == nil {
				reply, err = voter.next()
			}
			if bytes.HasPrefix(reply, []byte("*3\r\n+GUESS\r\n")) { // it is no reply
				caller.Write(reply)
				reply, err = voter.next()
			}
			if text, failed := bytes.CutPrefix(reply, []byte("-")); failed {
				return errorReply(bytes.TrimSpace(text))
			}
			return err
		})
		if text, ok := err.(errorReply); ok {
			reply = []byte("-" + text + "\r\n")
		} else if whole, ok := err.(wholeReply); ok {
			reply = []byte(whole)
		} else if err != nil {
			return
		}
		caller.Write(reply)
	}
}

func (s *stage) mishapFor(command []byte) mishap {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := bytes.SplitN(command, []byte("\r\n"), 4)[2]
	if !strings.EqualFold(string(name), s.command) || !bytes.Contains(command, []byte(s.with)) || len(s.mishaps) == 0 {
		return func(send func() error) error { return send() }
	}
	next := s.mishaps[0]
	if len(s.mishaps) > 1 || !s.endless {
		s.mishaps = s.mishaps[1:]
	}
	return next
}

// framed reads whole commands or replies.
type framed struct {
	net.Conn
	in []byte
}

func (f *framed) next() ([]byte, error) {
	for buf := make([]byte, 64<<10); ; {
		n, err := client.ReplyLength(f.in)
		if n > 0 || err != nil {
			whole := f.in[:n]
			f.in = f.in[n:]
			return whole, err
		}
		if n, err = f.Read(buf); err != nil {
			return nil, err
		}
		f.in = append(f.in, buf[:n]...)
	}
}
