// Package resp speaks the Redis protocol, versions 2 and 3, to clients.
//
// A connection here is a state machine from bytes to bytes, with no goroutine
// or socket of its own. The commands that arrive together become one burst
// (burst.go): a single request to the voter, however many they are. What can
// be answered without the voter, such as a redirect or an error, waits its
// turn inside that burst, so replies keep the order of their commands.
//
// table.go lists every command. Nothing is allocated for a command that
// succeeds, and limits.go names the bound on all that a client can make a
// voter hold. share.go divides the voter among connections, and order.go keeps
// each one's commands in order. Everything runs on one goroutine, the voter's.
package resp

import (
	"cmp"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"example.com/muster/internal/routes"
	"example.com/muster/internal/voter"
)

// Backend is the voter, as connections see it.
type Backend interface {
	Submit(*voter.Request)
	// Leads reports whether the voter would try to serve a request.
	Leads() bool
	// RecordBytes is [session.Store.RecordBytes].
	RecordBytes(key []byte) int
	StoreBytes() int64
	// ReplyBytes is the part of StoreBytes that is remembered replies.
	ReplyBytes() int64
	// Now is a monotonic clock.
	Now() time.Duration
}

// Wire is a client's socket. No method blocks or calls back into the Conn.
type Wire interface {
	// Output returns the buffer to append replies to, for immediate use.
	Output() *[]byte
	// Unsent returns how much output has yet to leave.
	Unsent() int
	// Pause stops input. Resume restarts it with what was left unconsumed.
	Pause()
	Resume()
	// Behind reports whether more input was waiting after that being offered.
	// ReadOn asks for it in this turn rather than the next.
	Behind() bool
	ReadOn()
	// Close ends the connection after its output has left; Abort, at once.
	Close()
	Abort()
	// Trust says that the client has given its password, or needs none.
	Trust()
	RemoteAddr() net.Addr
}

// Config describes one voter's service to its clients.
type Config struct {
	Backend Backend
	// Routes returns the current routing map, which has a route for every group.
	Routes      func() *routes.Map
	Group, Slot int
	// Addr is this voter's client address, as advertised.
	Addr string
	// MaxBytes is the size of store at which writes that grow it get OOM.
	// Zero means no limit.
	MaxBytes int64
	// MaxBuffered bounds the unread output and unfinished input of all connections
	// together. Beyond it the one that holds most is dropped. Zero means 256 MiB.
	MaxBuffered int
	// MemoryShort, if set, reports whether the process is near its memory limit.
	MemoryShort func() bool
	// TicketKey is the secret that authenticates alias tokens. All of a fleet's voters need the same one.
	TicketKey []byte
	// Accepts judges a password. If it is nil, clients need none.
	Accepts func(password string) bool
	// Observe, if set, is told of each request that the voter answered.
	Observe func(took time.Duration, reads, writes int)
	Log     *slog.Logger
}

// Stats counts what a Service has done since it was made.
type Stats struct {
	// Reads and Writes are the commands that the voter answered, whether or
	// not their conditions held.
	Reads, Writes uint64
	// Errors counts error replies by their first word.
	Errors map[string]uint64
	// Evictions counts the connections dropped to keep within maxBuffered.
	Evictions   uint64
	Connections int // open now
}

// Service holds what the connections of one voter share.
type Service struct {
	cfg       Config
	groups    int
	commands  map[string]*command
	topology  topology
	questions questions
	tickets   *tickets
	stats     Stats
	shed      uint64 // TRYAGAINs not yet in stats

	conns     map[*Conn]struct{}
	strangers []*Conn // that had given no password when last counted, oldest first
	lastID    int64
	buffered  int // the sum of every connection's buffered

	// awaited is the weight of all that the voter has, and spent that of the
	// commands answered without it in this turn. See share.go.
	awaited, spent int
	clock          time.Duration // when the offer of input began, or its last such command ended
	turn           uint64
	growth         growth
	paused         []*Conn // in the order in which they began to wait
	exception      exception
	refused        map[*Conn]struct{} // see order.go

	// Only one command is parsed at a time, so its memory can be shared.
	words [][]byte
	call  call
}

// NewService returns a service with no connections.
func NewService(cfg Config) *Service {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	cfg.MaxBuffered = cmp.Or(cfg.MaxBuffered, maxBuffered)
	tickets := newTickets(cfg.TicketKey)
	return &Service{
		tickets: tickets, call: call{tickets: tickets},
		cfg: cfg, groups: len(cfg.Routes().Routes), commands: commandsByName(),
		stats: Stats{Errors: map[string]uint64{}}, conns: map[*Conn]struct{}{},
		growth: growth{}, refused: map[*Conn]struct{}{},
	}
}

// Accept starts serving a client.
func (s *Service) Accept(wire Wire) *Conn {
	s.lastID++
	c := &Conn{service: s, wire: wire, id: s.lastID, authenticated: s.cfg.Accepts == nil}
	s.conns[c] = struct{}{}
	if c.authenticated {
		wire.Trust()
	} else {
		if s.countStrangers() == maxStrangers {
			s.DropStranger()
		}
		s.strangers = append(s.strangers, c)
	}
	return c
}

// EndTurn must be called at the end of each turn of the loop, after the voter has worked.
func (s *Service) EndTurn() {
	s.turn++
	s.spent = 0
	s.endRefused()
	s.resumePaused()
}

// Stats returns a copy of the counters.
func (s *Service) Stats() Stats {
	if s.shed > 0 {
		s.stats.Errors["TRYAGAIN"] += s.shed
		s.shed = 0
	}
	stats := s.stats
	stats.Errors, stats.Connections = maps.Clone(stats.Errors), len(s.conns)
	return stats
}

// Len returns the number of open connections.
func (s *Service) Len() int { return len(s.conns) }

// DropStranger makes room for a client by dropping the oldest that has given
// no password, and reports whether there was one.
func (s *Service) DropStranger() bool {
	if s.countStrangers() == 0 {
		return false
	}
	oldest := s.strangers[0]
	s.strangers = slices.Delete(s.strangers, 0, 1)
	oldest.wire.Abort()
	oldest.Closed(nil)
	return true
}

func (s *Service) countStrangers() int {
	s.strangers = slices.DeleteFunc(s.strangers, func(c *Conn) bool { return c.authenticated || c.closed })
	return len(s.strangers)
}
