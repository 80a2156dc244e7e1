package bench

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/lab/bench/report"
)

// eventGrace is how long after the last expiry a part of a run goes on consuming, for the other parts' sake.
const eventGrace = 3 * time.Second

// events consumes expiry events, and checks them. Any event must hold an intact session. One for a key of
// this shard is judged by its oracle too. The methods of a nil *events do nothing.
type events struct {
	bench *Bench
	store Notifier
	name  string
	// groups gives a group for each prefix of keys, and lanes a lane for each group and part.
	groups map[string]int
	lanes  map[[2]int]*lane

	cancel    context.CancelFunc // nil unless it is consuming
	consuming sync.WaitGroup

	mu    sync.Mutex
	check report.Check
}

func newEvents(b *Bench) *events {
	e := &events{
		bench: b, store: b.store.(Notifier), name: "bench-" + b.load.valuesName(),
		groups: map[string]int{}, lanes: map[[2]int]*lane{},
	}
	for group := range b.store.Groups() {
		e.groups[b.keyPrefix(group)] = group
	}
	for _, l := range b.lanes {
		e.lanes[[2]int{l.names.group, l.names.part}] = l
	}
	if b.load.TTL <= sweepDeadline { // or the run would not wait for its sessions to expire
		e.check.Events.Share = float64(len(b.load.Groups)) / float64(b.store.Groups()*b.load.Shard.Of)
	}
	return e
}

// fingerprint stands for one life of one key.
func fingerprint(identity, life uint64) uint32 {
	const odd = 0x9e3779b97f4a7c15
	return uint32((identity*odd + life) * odd >> 32)
}

func (e *events) subscribe(ctx context.Context) error {
	if e == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sweepDeadline)
	defer cancel()
	return e.store.Subscribe(ctx, e.name)
}

func (e *events) unsubscribe(ctx context.Context) error {
	if e == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sweepDeadline)
	defer cancel()
	return e.store.Unsubscribe(ctx, e.name)
}

func (e *events) start() {
	if e == nil || e.cancel != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	e.cancel = cancel
	e.consuming.Go(func() {
		if err := e.store.Consume(ctx, e.name, e.hear); ctx.Err() == nil {
			e.add(wrong("the consumers of expiry events stopped: %v", err))
		}
	})
}

func (e *events) stop() {
	if e != nil && e.cancel != nil {
		e.cancel()
		e.consuming.Wait()
		e.cancel = nil
	}
}

func (e *events) hear(key string, a *oracle.Answer) {
	split := strings.LastIndexByte(key, ':') + 1
	group, ours := e.groups[key[:split]]
	rank, err := strconv.Atoi(key[split:])
	if !ours || err != nil || rank < 0 || rank >= e.bench.load.Sessions {
		return
	}
	identity := keyNames{group: group, parts: 1}.identity(rank)
	if a.Outcome != oracle.Found || !oracle.Intact(a.Value, identity) {
		e.add(wrong("%s: its expiry event is damaged", key))
		return
	}
	e.add(report.Check{Events: report.Events{Heard: []uint32{fingerprint(identity, a.Life)}}})
	parts := e.bench.lanes[0].names.parts
	if l := e.lanes[[2]int{group, rank % parts}]; l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if err := l.oracle.Expired(rank/parts, a, clock()); err != nil {
			l.check.Add(wrong("%s: %v", key, err))
		}
	}
}

func (e *events) add(check report.Check) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.check.Add(check)
}

func (e *events) verdict() (check report.Check) {
	if e != nil {
		e.mu.Lock()
		defer e.mu.Unlock()
		check.Add(e.check)
	}
	return check
}

// await returns when the events that are owed have come, or have had time to.
func (e *events) await(ctx context.Context) error {
	if e.verdict().Events.Share == 0 {
		return nil
	}
	expired := clock() + e.bench.load.TTL
	if !e.bench.verdict().Events.Whole() {
		return sleepUntil(ctx, expired+eventGrace)
	}
	for e.bench.verdict().Events.Missing() > 0 && clock() < expired+sweepDeadline && ctx.Err() == nil {
		time.Sleep(sampleDelay)
	}
	return ctx.Err()
}
