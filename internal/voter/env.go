package voter

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/directory"
	"example.com/muster/internal/voter/flow"
)

// An env is what every part of a voter shares: the configuration, the time,
// randomness, the log, and the way out to the network. It decides nothing.
type env struct {
	cfg      Config
	timing   Timing
	limits   Limits
	flow     flow.Config
	log      *slog.Logger
	counters Counters

	now  time.Duration // as of the latest input
	rng  *rand.Rand    // for timers and nonces; keys and seals come from cfg.Random
	disk flow.DiskEstimator

	// self and resignBy are written by the Voter alone.
	self     roster.Process
	resignBy time.Duration // 0 unless the process is shutting down

	known      directory.Directory
	lastNumber uint64
	out        Effects   // gathered since the last Work
	toSelf     []Message // delivered by the next Work
	postponed  bool      // toSelf has waited for a turn already
}

func newEnv(cfg Config, now time.Duration) *env {
	e := &env{cfg: cfg, timing: cfg.Timing, limits: cfg.Limits, log: cfg.Log, counters: newCounters(), now: now}
	e.self = roster.Process{Slot: cfg.Slot, Addr: cfg.Addr, Bound: cfg.Bound}
	e.flow = flow.Config{
		Pace: e.timing.Pace, Lag: e.timing.Lag, Hedge: e.timing.Hedge, Retry: e.timing.Retry,
		Retention: e.timing.Retention, RoundBytes: e.limits.RoundBytes, CatchUp: e.limits.CatchUp, Retained: e.limits.Retained, Spare: e.limits.Spare,
		RetainedForCatchUp: e.limits.RetainedForCatchUp,
	}
	var seed [32]byte
	e.fillRandom(seed[:])
	e.rng = rand.New(rand.NewChaCha8(seed))
	return e
}

// due reports whether t has come. It schedules nothing: see wake.go.
func (e *env) due(t time.Duration) bool { return e.now >= t }

// again asks for another Work at once, after a change of state.
func (e *env) again() { e.out.Wake = e.now }

// block runs a call that waits for the disk, and returns how long it took. It
// brings now up to date, or a timeout that began next would be over already.
func (e *env) block(call func()) time.Duration {
	began := e.cfg.Clock()
	call()
	e.now = e.cfg.Clock()
	return e.now - began
}

// jitter returns a random duration below limit.
func (e *env) jitter(limit time.Duration) time.Duration {
	return time.Duration(e.rng.Int64N(int64(max(limit, 1))))
}

func (e *env) fillRandom(b []byte) {
	_, err := io.ReadFull(e.cfg.Random, b)
	must(err)
}

// nextNumber returns a number that this process has never given to a round or a readiness check.
func (e *env) nextNumber() uint64 {
	e.lastNumber++
	return e.lastNumber
}

func (e *env) resigning() bool { return e.resignBy != 0 }

func (e *env) observe(event Event) {
	if e.cfg.Observe != nil {
		e.cfg.Observe(event)
	}
}

func (e *env) send(to roster.Process, m Message) {
	m.From = e.self
	if to.Boot == e.self.Boot {
		e.toSelf = append(e.toSelf, m)
		return
	}
	e.out.Send = append(e.out.Send, Envelope{To: to, Message: m})
}

// tell sends a message from this process, which need not hold a slot.
func (e *env) tell(to roster.Process, body Body) { e.send(to, Message{Body: body}) }

func (e *env) tellEveryone(body Body) { e.broadcast(e.everyone(), Message{Body: body}) }

// broadcast sends one copy of a message to each other process that the entries lead to.
func (e *env) broadcast(to []roster.Process, m Message) {
	if m.From = e.self; len(to) > 0 {
		e.out.Send = append(e.out.Send, Envelope{ToAll: to, Message: m})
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

var errBuildTooOld = errors.New("run a newer build")

// checkLevel fails if this build could not apply the log that a roster belongs to.
func (e *env) checkLevel(r *roster.Roster) error {
	if r.Level > e.cfg.Level {
		return fmt.Errorf("the group has used feature level %d, and this build has only %d: %w", r.Level, e.cfg.Level, errBuildTooOld)
	}
	return nil
}
