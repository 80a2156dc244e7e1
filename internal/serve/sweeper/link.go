package sweeper

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/muster/internal/serve/replies"
)

// A sweeper sends as many commands as a busy client. With go-redis they made a kilobyte of garbage for each alias, in
// the leader's own heap. So it writes them itself, and leaves the replies as they have come. See journal/sweeper.md.

const (
	timeout = 2 * time.Second
	// maxReplyBytes bounds the replies to one pipeline. The address of a leader is only a hint, so anyone with a voter's certificate may be answering.
	maxReplyBytes = 4 << 20
	// usualReply is the room that is first made for each.
	usualReply = 96
)

var errBadReply = errors.New("what answers at the leader's address sends replies that no voter would")

// A pipeline is commands to be sent together.
type pipeline struct {
	text  []byte
	count int
}

func (p *pipeline) add(name string, arguments ...[]byte) {
	header := func(kind byte, n int) {
		p.text = append(strconv.AppendInt(append(p.text, kind), int64(n), 10), "\r\n"...)
	}
	header('*', 1+len(arguments))
	header('$', len(name))
	p.text = append(append(p.text, name...), "\r\n"...)
	for _, argument := range arguments {
		header('$', len(argument))
		p.text = append(append(p.text, argument...), "\r\n"...)
	}
	p.count++
}

// A reply is whole, and may have any shape.
type reply []byte

// A refusal is a reply that is an error.
type refusal string

func (r refusal) Error() string { return string(r) }

// err returns the reply's refusal, unless there is none or it begins in one of some ways.
func (r reply) err(expected ...string) error {
	isExpected := func(beginning string) bool { return bytes.HasPrefix(r[1:], []byte(beginning)) }
	if r[0] != '-' || slices.ContainsFunc(expected, isExpected) {
		return nil
	}
	return refusal(r[1 : len(r)-len("\r\n")])
}

func (r reply) number() (_ int, ok bool) {
	kind, n, _ := replies.Header(r)
	return int(n), kind == ':'
}

// cutText returns the string with which some whole replies begin, and the rest.
func (r reply) cutText() (text []byte, rest reply, ok bool) {
	kind, n, start := replies.Header(r)
	if kind != '$' || n < 0 {
		return nil, nil, false
	}
	end := start + int(n)
	return r[start:end], r[end+len("\r\n"):], true
}

// pair reads an array of two strings.
func (r reply) pair() (first, second []byte, ok bool) {
	if kind, n, start := replies.Header(r); kind == '*' && n == 2 {
		first, r, _ = r[start:].cutText()
		second, _, ok = r.cutText()
	}
	return first, second, ok
}

// A link leads to one group's leader. It has a connection for each pipeline that has been under way at once.
type link struct {
	addr    string
	connect func(context.Context) (net.Conn, error)

	mu   sync.Mutex
	idle []net.Conn
}

// close may be called only while nothing is being asked.
func (l *link) close() {
	for _, conn := range l.idle {
		conn.Close()
	}
	l.idle = nil
}

// send returns a reply for each command.
func (l *link) send(ctx context.Context, p *pipeline) ([]reply, error) {
	if p.count == 0 || ctx.Err() != nil {
		return nil, ctx.Err()
	}
	conn, err := l.take(ctx)
	if err != nil {
		return nil, err
	}
	all, err := exchange(conn, p)
	if err != nil {
		conn.Close()
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle = append(l.idle, conn)
	return all, nil
}

func (l *link) take(ctx context.Context) (net.Conn, error) {
	l.mu.Lock()
	l.idle = slices.DeleteFunc(l.idle, func(conn net.Conn) bool {
		outworn := isOutworn(conn)
		if outworn {
			conn.Close()
		}
		return outworn
	})
	if last := len(l.idle) - 1; last >= 0 {
		defer l.mu.Unlock()
		conn := l.idle[last]
		l.idle = l.idle[:last]
		return conn, nil
	}
	l.mu.Unlock()
	return l.connect(ctx)
}

func exchange(conn net.Conn, p *pipeline) ([]reply, error) {
	conn.SetDeadline(time.Now().Add(timeout))
	if _, err := conn.Write(p.text); err != nil {
		return nil, err
	}
	var scanner replies.Scanner
	all, in, spent := make([]reply, 0, p.count), make([]byte, 0, p.count*usualReply), 0
	for len(all) < p.count {
		n, err := scanner.Length(in)
		switch {
		case err != nil || spent > maxReplyBytes:
			return nil, errBadReply
		case n > 0:
			all, in = append(all, in[:n]), in[n:]
			continue
		case len(in) == cap(in):
			in = slices.Grow(in, max(len(in), (p.count-len(all))*usualReply))
		}
		n, err = conn.Read(in[len(in):cap(in)])
		if n == 0 && err != nil {
			return nil, err
		}
		in, spent = in[:len(in)+n], spent+n
	}
	if len(in) > 0 {
		return nil, errBadReply
	}
	return all, nil
}
