package frontend

import (
	"cmp"
	"log/slog"
	"maps"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// Backend is the voter, as connections see it.
type Backend interface {
	Submit(*voter.Request)
	// Leads reports whether the voter would try to serve a request.
	Leads() bool
	// Sessions is [voter.Voter.Sessions]. What it holds may be out of date, and so is only a hint.
	Sessions() *session.Store
	StoreBytes() int64
	// ReplyBytes is the part of StoreBytes that is remembered replies.
	ReplyBytes() int64
	// Now is a monotonic clock.
	Now() time.Duration
}

// Wire is a client's socket. No method blocks, and only Resume calls back into the Conn.
type Wire interface {
	// Output returns the buffer to append replies to, for immediate use.
	Output() *[]byte
	// Reserve makes room for n more bytes of output. It may begin a new buffer, so it
	// must not be called in the middle of a reply.
	Reserve(n int)
	// Unsent returns how much output has yet to leave.
	Unsent() int
	// Slack returns how much more memory than that the output holds.
	Slack() int
	// Pause stops input. Resume restarts it, and at once offers what was left unconsumed and what has arrived.
	Pause()
	Resume()
	// ReadAhead says whether the wire goes on collecting input while it is paused. Ahead returns how much it has.
	ReadAhead(on bool)
	Ahead() int
	// Unread returns how much input has arrived and has not been consumed. It takes a system call.
	Unread() int
	// ReadOn asks for any input that waits behind that being offered in this turn, rather than the next.
	ReadOn()
	// Close ends the connection after its output has left; Abort, at once.
	Close()
	Abort()
	// Splice is like Close, but then joins the raw connection to another address, for at most so long.
	Splice(addr string, lifetime time.Duration)
	// Trust says that the client has given its password, or needs none.
	Trust()
	RemoteAddr() net.Addr
}

// Config describes one voter's service to its clients.
type Config struct {
	Backend Backend
	// Positions may be nil, and then no connection is told of positions.
	Positions Positions
	// Relays may be nil, and then a follower redirects every read.
	Relays Relays
	// Routes returns the current routing map, which has a route for every group.
	Routes      func() *routes.Map
	Group, Slot int
	// Preference, if set, gives a group's slots in the order in which they campaign.
	Preference func(group int) []int
	// Fleet, if set, is the fleet's name, by which a client knows that an address still leads to its own.
	Fleet string
	// Addr is this voter's client address, as advertised.
	Addr string
	// Hears, if set, reports whether the voter in a slot has been heard from as lately as a live leader would be.
	Hears func(slot int) bool
	// HasLeader, if set, reports whether the voter leads or follows.
	HasLeader func() bool
	// InTouch, if set, is [routes.Gossip.InTouch].
	InTouch func() bool
	// Unseen, if set, is [voter.Voter.Unseen].
	Unseen func() [roster.MaxSlots]string
	// UnaccountedEra, if set, is [voter.Voter.UnaccountedEra].
	UnaccountedEra func() uint64
	// MaxBytes is the size of store at which writes that grow it get OOM.
	// Zero means no limit.
	MaxBytes int64
	// GroupMaxBytes, if set, returns a size that is less while another voter of the group has less memory.
	GroupMaxBytes func() int64
	// IDWindow is the voter's, for telling clients.
	IDWindow time.Duration
	// Wall is the clock by which the births of IDs are judged. If it is nil, that is the machine's.
	Wall func() time.Time
	// ExpiryWall is the one by which sessions end, and so by which dates become TTLs and time is left. If it is nil, that is Wall.
	ExpiryWall func() time.Time
	// DoubtsDate, if set, reports whether ExpiryWall may be far behind.
	DoubtsDate func() bool
	// MaxBuffered bounds the unread output and unfinished input of all connections
	// together, and MaxClients their number. See reclaim.go. Zero means the default.
	MaxBuffered, MaxClients int
	// MemoryShort, if set, reports whether the process is near its memory limit.
	MemoryShort func() bool
	// Users returns the latest users. If it is nil, there is only the default user.
	Users func() *users.Table
	// DoubtsUsers, if set, reports whether those may have been changed elsewhere. Only Muster's own parts may then log in.
	DoubtsUsers func() bool
	// GroupOfProof returns the group that has signed a sweeper's proof.
	GroupOfProof func(proof string) (group int, _ error)
	// CountStrays, if set, asks every group for the strays in the ranges of some new pools. It later calls done on the voter's thread.
	CountStrays func(ranges []session.PoolRange, done func(strays int, err error))
	// NeedTLS says that clients connect with TLS.
	NeedTLS bool
	// NeedPassword says that a client must log in. Otherwise it begins as the default user.
	NeedPassword bool
	// Observe, if set, is told of each request that the voter answered.
	Observe func(took time.Duration, reads, writes int)
	Log     *slog.Logger
	// Audit defaults to one that writes to Log.
	Audit *audit.Log
}

// Stats counts what a Service has done since it was made.
type Stats struct {
	// Reads and Writes are the commands that the voter answered, whether or
	// not their conditions held.
	Reads, Writes uint64
	// Errors counts error replies by their first word.
	Errors map[string]uint64
	// Evictions counts the connections dropped to keep within Config.MaxBuffered and Config.MaxClients.
	Evictions uint64
	// Moves counts the times that a connection has gone to another thread.
	Moves uint64
	// Splices counts the connections that this follower has joined to its leader.
	Splices     uint64
	Connections int // open now
	// Overloaded says that the voter does not keep up with its clients now.
	Overloaded bool
	// ToleratedIDs are, by user, the writes that would have been refused for their IDs if the upgrade had been finished.
	ToleratedIDs map[string]writeid.Tally
}

// Service holds what the connections of one thread share. That is the voter's, unless the Service is a porter (porter.go).
type Service struct {
	*common
	porter         // zero at home
	loop      Loop // nil until there are porters
	mailbox   *mailbox
	collected mail       // the memory of the last that was
	others    []*Service // the other threads'
	leaving   []*Conn    // that are to go to a porter
	// credentials are those that apply here.
	credentials *credentials

	cfg           Config
	commands      map[string]*command
	spellings     map[string]*command // see usualSpellings
	topology      topology
	mapTrust      mapTrust
	leaderWaits   leaderWaits
	moveWaits     moveWaits
	lastPlacement placement // redirected.go
	spent         []*Conn   // redirected.go
	feedWaits     []*feedWait
	era           history.Position // any of the era that the voter was last in
	codec         *resp.Codec
	stats         Stats
	shed          uint64 // TRYAGAINs not yet in stats

	// users is what Config.Users last returned. Unless usersChanged, every connection has its limits from there.
	users        *users.Table
	usersChanged bool

	conns   map[*Conn]struct{}
	all     map[*Conn]struct{} // of every thread
	lastID  int64
	refused map[*Conn]struct{} // see order.go
	absence absence            // see absence.go
	dating  dating             // see dating.go
	spliced []*Conn            // see splice.go
	uplinks uplinks            // see uplink.go

	// See deadlock.go.
	deadlocked map[*Conn]struct{}
	turnEnded  time.Duration

	// See account.go.
	accounts         map[string]*account
	tally            // the sum of theirs
	unpublished      []*tally
	claimed          map[place]int // by subscriptions in flight; see places.go
	evictionWarnings rate.Sometimes

	// See share.go and queue.go.
	turn       uint64
	timeBudget int           // for this half of the turn
	spenders   []*Conn       // that have been charged for time
	clock      time.Duration // up to which the connection being read has been charged
	reading    bool          // within Conn.read
	backlog    []*account    // that have a queue
	exception  exception
	firstClaim atomic.Pointer[claim]
	load       load  // see overload.go
	speed      speed // speed.go

	// Only one command is parsed at a time, so its memory can be shared.
	words   [][]byte
	call    *resp.Call
	trimmed session.Result // see trim
}

// NewService returns a service with no connections.
func NewService(cfg Config) *Service {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	cfg.Audit = cmp.Or(cfg.Audit, audit.New(cfg.Log))
	cfg.MaxBuffered = cmp.Or(cfg.MaxBuffered, maxBuffered)
	cfg.MaxClients = cmp.Or(cfg.MaxClients, DefaultMaxClients)
	cfg.IDWindow = cmp.Or(cfg.IDWindow, session.DefaultIDWindow)
	if cfg.Wall == nil {
		cfg.Wall = time.Now
	}
	if cfg.Users == nil {
		onlyDefault := users.NewTable(users.List{})
		cfg.Users = func() *users.Table { return onlyDefault }
	}
	if cfg.ExpiryWall == nil {
		cfg.ExpiryWall = cfg.Wall
	}
	s := new(Service)
	s.init(cfg, &common{home: s, maxRows: session.MaxSessions}, commandsByName())
	s.all, s.ledger, s.users = map[*Conn]struct{}{}, new(ledger), cfg.Users()
	return s
}

func (s *Service) init(cfg Config, shared *common, commands map[string]*command) {
	codec := resp.NewCodec()
	codec.Wall, codec.Alone = cfg.ExpiryWall, cfg.Group == 0 && cfg.Routes().Keyspace.FirstGroups() == 1
	codec.Date = s.expiryDate
	most := min(2*inFlightBudget, cfg.MaxBuffered/4*3) // a small voter must have room for the replies
	budget := min(inFlightBudget, most)
	*s = Service{
		common: shared, mailbox: new(mailbox), credentials: &credentials{ticketKeys: [][]byte{nil}},
		load:  load{budget: budget, full: budget},
		speed: speed{most: most},
		codec: codec, call: codec.NewCall(),
		cfg: cfg, commands: commands, spellings: usualSpellings(commands),
		conns: map[*Conn]struct{}{}, accounts: map[string]*account{},
		claimed:    map[place]int{},
		timeBudget: timeBudget, evictionWarnings: rate.Sometimes{Interval: time.Second},
		mapTrust:    mapTrust{known: cfg.Routes().OwnersAreThoseThatRun()},
		uplinks:     uplinks{open: map[uplinkKey]*Uplink{}},
		leaderWaits: leaderWaits{conns: map[*Conn]bool{}},
		refused:     map[*Conn]struct{}{}, deadlocked: map[*Conn]struct{}{},
	}
}

// Accept starts serving a client.
func (s *Service) Accept(wire Wire) *Conn { return s.accept(wire, s.cfg.NeedPassword) }

// AcceptStranger is Accept for a client that must log in, whatever Config.NeedPassword says.
func (s *Service) AcceptStranger(wire Wire) *Conn { return s.accept(wire, true) }

func (s *Service) accept(wire Wire, mustLogIn bool) *Conn {
	s.lastID++
	c := &Conn{service: s, wire: wire, line: &line{service: s}, login: login{mustLogIn: mustLogIn}}
	c.id, c.opened = s.lastID, s.cfg.Backend.Now()
	s.conns[c], s.all[c] = struct{}{}, struct{}{}
	s.carried.Add(1)
	c.join(s.accountOf(nobody))
	c.logInAtOnce()
	s.limitUnauthenticated(c.opened, 0)
	return c
}

// EndTurn must be called at the end of each turn of the loop, after the voter has worked.
// It returns when the next turn is needed, which is no later than wake.
func (s *Service) EndTurn(now, wake time.Duration) time.Duration {
	s.reviewSpeed(now)
	s.load.review(now, s.cfg.Backend.Leads(), s.allUnreadInput)
	s.endOldEra()
	s.endAfterAbsence()
	wake = s.endOwnTurn(now, s.reviewMap(now, wake))
	wake = s.limitUnauthenticated(now, s.wakeConsumers(now, wake))
	s.publishView()
	s.handOut()
	return s.wakeForWaiting(now, wake)
}

// endOwnTurn is the part of that which every thread does for its own connections.
func (s *Service) endOwnTurn(now, wake time.Duration) time.Duration {
	s.turn, s.turnEnded = s.turn+1, now
	s.refundTime()
	if s.usersChanged {
		s.applyUsers()
	}
	s.followLeader(now)
	s.endRefused()
	s.endRedirected()
	wake = s.payOwedErrors(now, s.endOutlived(now, wake))
	s.publishUse()
	return wake
}

// endAll ends every connection once it has its replies, and withdraws all their requests.
func (s *Service) endAll() {
	for c := range s.all {
		c.line.ordered.Cut()
		c.line.unordered.Cut()
		s.tell(c, func() {
			for _, b := range c.bursts {
				b.withdrawn = true
			}
			c.Ended()
		})
	}
}

// Stats returns a copy of the counters.
func (s *Service) Stats() Stats {
	s.collect()
	s.countShed()
	stats := s.stats
	stats.Errors, stats.Connections = maps.Clone(s.codec.Errors), s.Len()
	stats.Overloaded = s.load.overloaded
	stats.ToleratedIDs = maps.Clone(s.dating.tolerated)
	return stats
}

// Len returns the number of open connections.
func (s *Service) Len() int { return len(s.visit().all) }

func (s *Service) countShed() {
	if s.shed > 0 {
		s.codec.Errors["TRYAGAIN"] += s.shed
		s.shed = 0
	}
}
