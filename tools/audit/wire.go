package main

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// A refusal is an error reply.
type refusal string

// These stand for the replies that a client does not get.
const (
	neverSent refusal = "TRYAGAIN no connection"
	lost      refusal = "UNKNOWN the connection was lost"
	// lateInDoubt is a call of the Go client that met TOOLATE after an attempt of its own that may have been applied.
	lateInDoubt refusal = "UNKNOWN the ID became too old"
)

// shed is what an overloaded leader tells an unordered connection.
const shed refusal = "TRYAGAIN overloaded: back off"

// A reply is nil, or holds an int64, a string, a refusal or a []reply. Asking for another
// shape gives a zero, which no check accepts.
type reply struct{ value any }

func (r reply) number() int64  { n, _ := r.value.(int64); return n }
func (r reply) text() string   { s, _ := r.value.(string); return s }
func (r reply) items() []reply { items, _ := r.value.([]reply); return items }

func (r reply) at(i int) reply {
	if items := r.items(); i < len(items) {
		return items[i]
	}
	return reply{}
}

// word returns the first word of an error, and "" for any other reply.
func (r reply) word() string {
	text, _ := r.value.(refusal)
	word, _, _ := strings.Cut(string(text), " ")
	return word
}

// movedTo returns the address in a redirect, and "" for any other reply.
func (r reply) movedTo() string {
	if r.word() != "MOVED" {
		return ""
	}
	return strings.Fields(string(r.value.(refusal)))[2] // a group's number may follow
}

// turnedAway reports whether the reply says "not applied, for certain; ask again".
func (r reply) turnedAway() bool {
	text, _ := r.value.(refusal)
	awaitsRepair := r.word() == "ERR" && strings.Contains(string(text), "aliases await")
	return awaitsRepair || slices.Contains([]string{"MOVED", "TRYAGAIN", "CLUSTERDOWN"}, r.word())
}

func (r reply) final() bool { return !r.turnedAway() && r.word() != "UNKNOWN" && !r.tooLate() }

// ofAnotherKey reports whether a token was refused because hints.key has changed. To repeat that token may never help.
func (r reply) ofAnotherKey() bool {
	text, _ := r.value.(refusal)
	return strings.HasPrefix(string(text), "TRYAGAIN that token")
}

func readReply(in *bufio.Reader) (reply, error) {
	line, err := in.ReadString('\n')
	if err != nil || len(line) < 3 {
		return reply{}, io.ErrUnexpectedEOF
	}
	kind, rest := line[0], line[1:len(line)-2]
	n, _ := strconv.ParseInt(rest, 10, 64)
	switch {
	case kind == '-':
		return reply{refusal(rest)}, nil
	case kind == ':':
		return reply{n}, nil
	case kind == '%': // a map of RESP3 is read as its keys and values in turn
		n *= 2
	case kind != '$' && kind != '*' && kind != '_':
		return reply{rest}, nil
	case n < 0 || kind == '_':
		return reply{}, nil
	case kind == '$':
		body := make([]byte, n+2)
		_, err = io.ReadFull(in, body)
		return reply{string(body[:n])}, err
	}
	items := make([]reply, n)
	for i := 0; i < len(items) && err == nil; i++ {
		items[i], err = readReply(in)
	}
	return reply{items}, err
}

// An attempt is one command sent once.
type attempt struct {
	reply
	span
	host int
	// place is the connection's number, then the command's on that connection.
	// It is zero where no order is promised.
	place place
}

// A link is one client's connection to a group. It follows the leader, unless it is pinned.
type link struct {
	*group
	to     *host
	pinned bool
	// unordered makes it send CLIENT UNORDERED on connecting.
	unordered bool
	conn      net.Conn
	in        *bufio.Reader
	next      place
}

var connections atomic.Uint32

func (g *group) newLink() *link { return &link{group: g, to: g.home[0]} }

func (l *link) connect() bool {
	if !l.pinned && l.to.shunned.Load() {
		return false
	}
	if l.conn == nil && l.open() {
		if l.Secured && l.logIn(auditUser, l.password.Load().(string)).word() != "" ||
			l.unordered && l.greet("CLIENT UNORDERED\r\n").value == lost {
			l.close()
		}
	}
	return l.conn != nil
}

func (l *link) open() bool {
	l.conn, _ = net.DialTimeout("tcp", l.to.addr(), time.Second)
	l.in, l.next = bufio.NewReaderSize(l.conn, 16<<10), place{conn: connections.Add(1)}
	return l.conn != nil
}

// greet sends a line that is no part of the record.
func (l *link) greet(line string) reply {
	_ = l.conn.SetDeadline(time.Now().Add(time.Second))
	fmt.Fprint(l.conn, line)
	if r, err := readReply(l.in); err == nil {
		return r
	}
	return reply{lost}
}

func (l *link) close() {
	if l.conn != nil {
		l.conn.Close()
		l.conn = nil
	}
}

// exchange sends commands as one pipeline, in pieces so that it spans several of the leader's
// rounds. It is sometimes patient enough to outlast a pause.
func (l *link) exchange(commands ...[]string) []attempt {
	const piece = 48
	attempts := make([]attempt, len(commands))
	if !l.connect() {
		for i := range attempts {
			attempts[i].value = neverSent
		}
		l.follow(reply{neverSent})
		return attempts
	}
	err := l.conn.SetDeadline(time.Now().Add(time.Second + rand.N(4*time.Second)))
	var out []byte
	for i, words := range commands {
		attempts[i] = attempt{span: span{from: now()}, host: l.to.number, place: l.next}
		if l.next.command++; l.unordered {
			attempts[i].place = place{}
		}
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, word := range words {
			out = append(append(append(strconv.AppendInt(append(out, '$'), int64(len(word)), 10), "\r\n"...), word...), "\r\n"...)
		}
		if last := i == len(commands)-1; err == nil && (last || i%piece == piece-1) {
			if _, err = l.conn.Write(out); !last {
				time.Sleep(time.Millisecond)
			}
			out = out[:0]
		}
	}
	for i := range attempts {
		if err == nil {
			attempts[i].reply, err = readReply(l.in)
		}
		if attempts[i].to = now(); err != nil {
			attempts[i].value = lost
		} else if attempts[i].tooLate() {
			l.judgeLateID(birthIn(commands[i]), fmt.Sprintf("%.40s", commands[i]))
		}
	}
	l.follow(attempts[len(attempts)-1].reply)
	return attempts
}

// follow chooses where the next exchange goes.
func (l *link) follow(last reply) {
	if last.final() || last.tooLate() || l.pinned && last.value != lost {
		return
	}
	l.close()
	if leader := l.resolve(last.movedTo()); leader != nil {
		l.to = leader
	} else if !l.pinned {
		l.to = l.anyHost()
	}
	time.Sleep(5 * time.Millisecond)
}

func (g *group) anyHost() *host {
	if g.Hosted {
		return g.byAddr[g.addresses()[g.number][rand.N(slots)]]
	}
	return g.hosts()[rand.N(2*slots)]
}

// call repeats a command, which must bear repeating, until its outcome is known or its ID is too old.
func (l *link) call(words ...string) reply {
	for {
		if a := l.exchange(words)[0]; a.final() || a.tooLate() || a.ofAnotherKey() || l.abandoned.Err() != nil {
			return a.reply
		}
	}
}
