// Package audit logs failed logins and handshakes, refusals of permission and operators' orders, at a rate that no caller can raise.
// See journal/audit-lines.md.
package audit

import (
	"crypto/ed25519"
	"encoding/base64"
	"log/slog"
	"net"
	"sync"
	"time"
)

// In each period, each kind of event has so many different lines, and one that counts the rest.
const period, maxLines = 10 * time.Second, 200

// longestWhat cuts short a move of many ranges.
const longestWhat = 200

// A Kind is one of the things that are logged. Each has its own bound, so failed logins cannot crowd out an order.
type Kind string

// The kinds.
const (
	LoginFailed     Kind = "login-failed"
	HandshakeFailed Kind = "handshake-failed"
	Refused         Kind = "refused"
	Order           Kind = "order"
)

// An Event holds no secret, and no key or value of a session. Nor may it hold text that a
// stranger has chosen, such as the name of a user that does not exist, since that may be a password.
type Event struct {
	Kind Kind
	// Who is empty if that is not known.
	Who string
	// From is the caller's address. Its port is dropped, so that a new connection repeats the line.
	From string
	What string
}

// Operator names the holder of a key, as the end of its line in operators.pem does.
func Operator(key ed25519.PublicKey) string {
	return "operator " + base64.StdEncoding.EncodeToString(key)
}

// A Log is safe for concurrent use.
type Log struct {
	to *slog.Logger

	mu      sync.Mutex
	periods map[Kind]*lines // those that are running
}

type lines struct {
	logged          map[Event]bool
	repeats, others int
}

// New returns a Log that writes to a logger.
func New(to *slog.Logger) *Log { return &Log{to: to, periods: map[Kind]*lines{}} }

// Add logs an event, or counts it.
func (l *Log) Add(e Event) {
	if host, _, err := net.SplitHostPort(e.From); err == nil {
		e.From = host
	}
	e.What = e.What[:min(len(e.What), longestWhat)]
	admitted := l.admit(e)
	if admitted {
		l.to.Info("audit", "event", e.Kind, "who", e.Who, "from", e.From, "what", e.What)
	}
}

func (l *Log) admit(e Event) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.periods[e.Kind]
	if p == nil {
		p = &lines{logged: map[Event]bool{}}
		l.periods[e.Kind] = p
		time.AfterFunc(period, func() { l.endPeriod(e.Kind) })
	}
	switch {
	case p.logged[e]:
		p.repeats++
	case len(p.logged) == maxLines:
		p.others++
	default:
		p.logged[e] = true
		return true
	}
	return false
}

func (l *Log) endPeriod(kind Kind) {
	l.mu.Lock()
	p := l.periods[kind]
	delete(l.periods, kind)
	l.mu.Unlock()
	if p.repeats+p.others > 0 {
		l.to.Info("audit lines were left out", "event", kind, "repeats", p.repeats, "others", p.others)
	}
}
