package frontend

import (
	"cmp"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"example.com/muster/internal/frontend/resp"
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/marks"
	"example.com/muster/internal/routes"
	"example.com/muster/internal/session"
	"example.com/muster/internal/users"
	"example.com/muster/internal/voter"
)

// Backend is the voter, as connections see it.
type Backend interface {
	Submit(*voter.Request)
	// Leads reports whether the voter would try to serve a request.
	Leads() bool
	// RecordBytes is [session.Store.RecordBytes].
	RecordBytes(key []byte) int
	// ReservedFor is [session.Store.ReservedFor].
	ReservedFor(alias []byte) []byte
	// Ownership is [session.Store.Ownership].
	Ownership() *keyspace.Ownership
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
	// Reserve makes room for n more bytes of output. It may begin a new buffer, so it
	// must not be called in the middle of a reply.
	Reserve(n int)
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
	// MakeUrgent has input offered as soon as it arrives, even between rounds.
	MakeUrgent()
	RemoteAddr() net.Addr
}

// Config describes one voter's service to its clients.
type Config struct {
	Backend Backend
	// Positions may be nil, and then no connection is told of positions.
	Positions Positions
	// Routes returns the current routing map, which has a route for every group.
	Routes      func() *routes.Map
	Group, Slot int
	// Addr is this voter's client address, as advertised.
	Addr string
	// MaxBytes is the size of store at which writes that grow it get OOM.
	// Zero means no limit.
	MaxBytes int64
	// IDWindow is the voter's, for telling clients.
	IDWindow time.Duration
	// BatchInterval is [voter.Voter.BatchInterval]. If it is nil, no client sets the pace.
	BatchInterval func() time.Duration
	// MaxBuffered bounds the unread output and unfinished input of all connections
	// together. Beyond it the one that holds most is dropped. Zero means 256 MiB.
	MaxBuffered int
	// MemoryShort, if set, reports whether the process is near its memory limit.
	MemoryShort func() bool
	// TicketKey is the secret that authenticates alias tokens. All of a fleet's voters need the same one.
	TicketKey []byte
	// Users returns the latest users. If it is nil, there is only the default user.
	Users func() *users.Table
	// NeedPassword says that a client must log in. Otherwise it begins as the default user.
	NeedPassword bool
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
	cfg         Config
	commands    map[string]*command
	spellings   map[string]*command // see usualSpellings
	topology    topology
	leaderWaits leaderWaits
	moveWaits   moveWaits
	era         marks.Position // any of the era that the voter was last in
	codec       *resp.Codec
	stats       Stats
	operations  int    // that the voter has been given
	shed        uint64 // TRYAGAINs not yet in stats

	// users is what Config.Users last returned. Unless usersChanged, every connection has its limits from there.
	users        *users.Table
	usersChanged bool

	conns           map[*Conn]struct{}
	unauthenticated []*Conn // that had given no password when last counted, oldest first
	lastID          int64
	buffered        int // the sum of every connection's buffered

	// inFlight is the weight of all that the voter has, and spent that of the
	// commands answered without it in this turn. See share.go.
	inFlight, spent int
	clock           time.Duration // when the latest of those commands ended, or Received began
	turn            uint64
	growth          growth
	paused          []*Conn // in the order in which they began to wait
	exception       exception
	refused         map[*Conn]struct{} // see order.go

	// Only one command is parsed at a time, so its memory can be shared.
	words [][]byte
	call  *resp.Call
}

// NewService returns a service with no connections.
func NewService(cfg Config) *Service {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	cfg.MaxBuffered = cmp.Or(cfg.MaxBuffered, maxBuffered)
	cfg.IDWindow = cmp.Or(cfg.IDWindow, session.DefaultIDWindow)
	if cfg.Users == nil {
		onlyDefault := users.NewTable(users.List{})
		cfg.Users = func() *users.Table { return onlyDefault }
	}
	codec := resp.NewCodec(cfg.TicketKey)
	commands := commandsByName()
	return &Service{
		codec: codec, call: codec.NewCall(),
		cfg: cfg, commands: commands, spellings: usualSpellings(commands), users: cfg.Users(),
		conns:  map[*Conn]struct{}{},
		growth: growth{}, refused: map[*Conn]struct{}{},
	}
}

// Accept starts serving a client.
func (s *Service) Accept(wire Wire) *Conn {
	s.lastID++
	c := &Conn{service: s, wire: wire, id: s.lastID, pacing: s.newPacing()}
	s.conns[c] = struct{}{}
	if !s.cfg.NeedPassword {
		c.become(s.users.Find(users.Default))
		wire.Trust()
	} else {
		if s.countUnauthenticated() == maxUnauthenticated {
			s.DropUnauthenticated()
		}
		s.unauthenticated = append(s.unauthenticated, c)
	}
	return c
}

// EndTurn must be called at the end of each turn of the loop, after the voter has worked.
func (s *Service) EndTurn() {
	s.turn++
	s.spent = 0
	s.endOldEra()
	if s.usersChanged {
		s.applyUsers()
	}
	s.endRefused()
	s.resumePaused()
}

// Stats returns a copy of the counters.
func (s *Service) Stats() Stats {
	if s.shed > 0 {
		s.codec.Errors["TRYAGAIN"] += s.shed
		s.shed = 0
	}
	stats := s.stats
	stats.Errors, stats.Connections = maps.Clone(s.codec.Errors), len(s.conns)
	return stats
}

// Len returns the number of open connections.
func (s *Service) Len() int { return len(s.conns) }

// DropUnauthenticated makes room for a client by dropping the oldest that has given
// no password, and reports whether there was one.
func (s *Service) DropUnauthenticated() bool {
	if s.countUnauthenticated() == 0 {
		return false
	}
	oldest := s.unauthenticated[0]
	s.unauthenticated = slices.Delete(s.unauthenticated, 0, 1)
	oldest.abort()
	return true
}

func (s *Service) countUnauthenticated() int {
	s.unauthenticated = slices.DeleteFunc(s.unauthenticated, func(c *Conn) bool { return c.authenticated() || c.closed })
	return len(s.unauthenticated)
}
