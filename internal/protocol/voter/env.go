package voter

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/directory"
	"example.com/muster/internal/tuning/flow"
	"example.com/muster/internal/tuning/timers"
)

// An env is what every part of a voter shares: the configuration, the timers,
// randomness, the log, and the way out to the network. It decides nothing.
type env struct {
	cfg      Config
	flow     flow.Config
	log      *slog.Logger
	counters Counters

	clock  *timers.Clock
	outage *timers.Outage
	rng    *rand.Rand // for nonces; keys and seals come from cfg.Random

	// bucketSeed is a secret for hashing clients' keys.
	bucketSeed uint64

	// self and resigning are written by the Voter alone.
	self      roster.Process
	resigning bool

	preferred  []int // the order of leaders, as it was given; see takeShape
	known      directory.Directory
	lastNumber uint64
	turnAgain  bool
	out        Effects           // gathered since the last Work
	toSelf     []message.Message // delivered by the next Work
	relayed    []relayedBy       // since the last turn; see relay.go

	suspected []roster.Process // with no boot keys; see noteNewcomer
	foundDark []roster.Process // likewise; see darkfounder.go

	outdated outdatedPeer
	// outdatedKeys are the boot keys of the latest such processes.
	outdatedKeys []roster.BootKey
	clocks       clocks

	leftovers []witness.Ref // see [evidence.Takeover.Leftovers]
	salvaged  salvaged

	crowded bool // see SetCrowded
}

func newEnv(cfg Config, now time.Duration) *env {
	e := &env{cfg: cfg, log: cfg.Log}
	e.counters.RosterChanges = map[roster.Step]uint64{}
	e.counters.ClaimsRefused = map[evidence.Grounds]uint64{}
	e.counters.GateRefusals = map[roster.Standing]uint64{}
	e.self = roster.Process{Slot: cfg.Slot, Addr: cfg.Addr, Bound: cfg.Bound}
	e.flow = flow.Config{Timing: cfg.Timing, Limits: cfg.Limits, Continues: replica.Continues, Extend: replica.Extend}
	var seed [32]byte
	e.fillRandom(seed[:])
	e.rng = rand.New(rand.NewChaCha8(seed))
	digest := sha256.Sum256(seed[:])
	e.bucketSeed = binary.LittleEndian.Uint64(digest[:])
	e.clock = &timers.Clock{Timing: cfg.Timing, Now: now, Read: cfg.Clock, Random: e.rng}
	e.outage = e.clock.NewOutage()
	return e
}

// again asks for another Work at once, after a change of state.
func (e *env) again() { e.turnAgain = true }

func (e *env) fillRandom(b []byte) {
	_, err := io.ReadFull(e.cfg.Random, b)
	must(err)
}

// nextNumber returns a number that this process has never given to a round, a readiness check or a query.
func (e *env) nextNumber() uint64 {
	e.lastNumber++
	return e.lastNumber
}

func (e *env) observe(event Event) {
	if e.cfg.Observe != nil {
		e.cfg.Observe(event)
	}
}

func (e *env) send(to roster.Process, m message.Message) {
	m.From = e.self
	if to.Boot == e.self.Boot {
		e.toSelf = append(e.toSelf, m)
		return
	}
	e.out.Send = append(e.out.Send, message.Envelope{To: to, Message: m})
}

// tell sends a message from this process, which need not hold a slot.
func (e *env) tell(to roster.Process, body message.Body) { e.send(to, message.Message{Body: body}) }

func (e *env) tellEveryone(body message.Body) { e.broadcast(e.everyone(), message.Message{Body: body}) }

// broadcast sends one copy of a message to each other process that the entries lead to.
func (e *env) broadcast(to []roster.Process, m message.Message) {
	m.From = e.self
	if len(to) > 0 {
		e.out.Send = append(e.out.Send, message.Envelope{ToAll: to, Message: m})
	}
}

// everyone returns every place where another process might be running. That
// includes this process's own name, which may lead to its original.
func (e *env) everyone() []roster.Process {
	all := e.known.All()
	for slot, addr := range e.cfg.Peers {
		all = append(all, roster.Process{Slot: slot, Addr: addr})
	}
	return all
}

func (e *env) heardDisk(p roster.Process, storage *evidence.Summary, whole, write time.Duration) {
	if storage.Barred {
		e.outage.HeardRefusedDisk(p, whole, write)
	} else {
		e.outage.HeardDisk(p, whole, write)
	}
}

// take empties a slice and returns what it held.
func take[T any](s *[]T) []T {
	held := *s
	*s = nil
	return held
}

// must panics on an error that only a bug of ours can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

// verify checks that an order is signed by an operator, and is for this group. The signature does
// not vouch for its term, which the command takes from whichever process answers it.
func (e *env) verify(o *orders.Order) error {
	err := o.Verify(e.cfg.Fleet, e.cfg.Group, e.cfg.Operators())
	if term := o.Ballot.Term; err == nil && e.isAboveEveryOrder(term) {
		return fmt.Errorf("the order has term %d, which no honest voter has reported: "+
			"a process with stolen credentials may have answered the command, so revoke its host", term)
	}
	return err
}

// isAboveEveryOrder reports whether not even an operator may use a term yet.
func (e *env) isAboveEveryOrder(term uint64) bool {
	return term > evidence.LowestCeiling && term > evidence.TermCeiling(e.cfg.Wall())+evidence.OrderMargin
}

type relayedBy struct {
	sender roster.Incarnation
	*message.Relay
}
