// Package bench offers a store an open-loop load, and checks every answer.
//
// Operations fall due at random moments that do not depend on the answers, and are timed from
// those moments, so a store that stalls is charged for all that should have been sent meanwhile.
//
// Each group's keys are divided among a few lanes. A lane has its own schedule, oracle and
// Client. A few pacer goroutines visit all the lanes once a tick, and send what is due; answers
// are checked by the goroutine that gets them. Read lane.go first, then package oracle.
//
// Rates count commands, so a look-up counts as two operations and a create with three aliases
// as four. What consumers send in order to get expiry events comes on top of the rate.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/lab/bench/report"
)

// processors is how many threads this process was given.
var processors = runtime.GOMAXPROCS(0)

// LimitThreads leaves this process a thread for each pacer, and some for reading replies and for the collector. More only spin.
func LimitThreads(pacers int) { runtime.GOMAXPROCS(min(processors, pacers+4)) }

// epoch is the zero of clock.
var epoch = time.Now()

func clock() time.Duration { return time.Since(epoch) }

func sleepUntil(ctx context.Context, t time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(t - clock()):
	}
	return ctx.Err()
}

// Bench is a load connected to a store. Call Preload, Measure any number of times, Verify, Remove
// and Close. After any error, only the last two.
type Bench struct {
	store    Store
	load     Load
	progress io.Writer
	lanes    []*lane
	events   *events // nil if the load is plain
	share    float64 // this shard's, of the whole rate
	stop     chan struct{}
	pacers   sync.WaitGroup
}

// New begins to connect to the store. Lines of progress go to progress.
func New(store Store, load Load, progress io.Writer) (*Bench, error) {
	if err := load.check(store.Groups()); err != nil {
		return nil, err
	}
	if len(load.Groups) == 0 {
		for g := range store.Groups() {
			load.Groups = append(load.Groups, g)
		}
	}
	b := &Bench{store: store, load: load, progress: progress, stop: make(chan struct{})}
	lanes, clients := (load.Pacers+len(load.Groups)-1)/len(load.Groups), load.ClientCount()
	sharing := load.Plain && load.Clients == 0
	if !sharing {
		lanes = min(lanes, clients)
	}
	// The division into shards must not depend on the number of lanes, which shards need not share.
	shards := load.Shard.Of
	hands := deal(&load, shards*lanes)
	for i, group := range load.Groups {
		first := 0
		for n := range lanes {
			part := (load.Shard.Index+group)%shards + n*shards
			b.addLane(i, part, hands, first, max((clients+n)/lanes, 1))
			if !sharing {
				first += (clients + n) / lanes
			}
		}
	}
	if !load.Plain {
		b.events = newEvents(b)
	}
	for first := range min(load.Pacers, len(b.lanes)) {
		b.pacers.Go(func() { b.pace(first) })
	}
	return b, nil
}

func (b *Bench) addLane(index, part int, hands []popularity, firstConnection, connections int) {
	group, keys := b.load.Groups[index], len(hands[part].cells)
	l := &lane{load: &b.load, samples: samples{group: index}, names: keyNames{
		prefix: b.keyPrefix(group),
		group:  group, part: part, parts: len(hands),
	}}
	l.oracle = oracle.New(oracle.Config{
		Keys: keys, Identity: l.names.identity, FirstStamp: uint64(time.Now().UnixNano()), TTL: b.load.TTL,
		Aliases: !b.load.Plain, Empty: b.load.NewFleet,
	})
	l.mix = mix{load: &b.load, readShare: b.load.readShare(), oracle: l.oracle, popular: &draws{popularity: hands[part]}, keys: make([]keyUse, keys)}
	l.mix.anyKey() // whose first is not drawn
	l.client = b.store.Open(ClientConfig{
		Group: group, Connections: connections, FirstConnection: firstConnection,
		Pipeline: b.load.Pipeline, Deadline: b.load.Deadline, Deliver: l.deliver,
	})
	b.lanes = append(b.lanes, l)
	b.share += b.shareOf(l)
}

// keyPrefix keeps apart the sessions of loads that could not use each other's.
func (b *Bench) keyPrefix(group int) string {
	if b.load.Plain {
		return b.store.KeyPrefix(group) + b.load.valuesName() + ":"
	}
	return b.store.KeyPrefix(group) + b.load.valuesName() + "a:"
}

func (b *Bench) shareOf(l *lane) float64 { return l.mix.popular.share / float64(len(b.load.Groups)) }

func (b *Bench) pace(first int) {
	ticker := time.NewTicker(b.load.Tick)
	defer ticker.Stop()
	for {
		select {
		case <-b.stop:
			return
		case <-ticker.C:
		}
		for i := first; i < len(b.lanes); i += b.load.Pacers {
			b.lanes[i].tick()
		}
	}
}

// Close stops the load and drops the connections.
func (b *Bench) Close() {
	b.events.stop()
	close(b.stop)
	b.pacers.Wait()
	for _, l := range b.lanes {
		l.client.Close()
	}
}

// Preload reads every key, takes over the sessions that an earlier run left, and creates the rest.
func (b *Bench) Preload(ctx context.Context) error {
	began := clock()
	fmt.Fprintf(b.progress, "loading %d groups\n", len(b.load.Groups))
	var created int64
	kinds := []oracle.Kind{oracle.Read, oracle.Create}
	if b.load.NewFleet {
		kinds = kinds[1:]
	}
	for _, kind := range kinds {
		sweeps, err := b.sweep(ctx, kind)
		if err != nil {
			return err
		}
		created = 0
		for i, s := range sweeps {
			if s.err != nil {
				return fmt.Errorf("loading group %d: %w", b.lanes[i].names.group, s.err)
			}
			created += s.answered
		}
	}
	fmt.Fprintf(b.progress, "created %d sessions in %.1fs\n", created, (clock() - began).Seconds())
	settleHeap()
	return b.events.subscribe(ctx)
}

// Measure offers the steps from start on, after an untimed warm-up at the first step's rate, and
// returns once every operation has ended. The result lacks its Check, which Verify gives.
func (b *Bench) Measure(ctx context.Context, start time.Time, warmup time.Duration, steps []Step) (*report.Result, error) {
	valid := func(s Step) bool { return s.Rate >= 0 && !math.IsInf(s.Rate, 0) && s.Length > 0 }
	if len(steps) == 0 || warmup < 0 || slices.ContainsFunc(steps, func(s Step) bool { return !valid(s) }) {
		return nil, errors.New("rates and the warm-up cannot be negative, and durations must be positive")
	}
	b.events.start()
	t := newTally(&b.load, steps, b.share, clock()+time.Until(start))
	warmup = max(0, min(warmup, time.Until(start)))
	offered := append([]Step{{steps[0].Rate, warmup}}, withBursts(steps, b.load.Bursts)...)
	b.eachLane(func(l *lane) {
		l.schedule, l.samples.tally = newSchedule(offered, b.shareOf(l), t.start-warmup), t
	})

	var narrator sync.WaitGroup
	narrator.Go(func() { b.narrate(ctx, t) })
	used := watch(ctx, b.store, b.metered(), t.start, t.end)
	narrator.Wait()
	if err := b.awaitIdle(ctx); err != nil {
		return nil, err
	}
	b.eachLane(func(l *lane) {
		l.samples.handOver()
		l.samples.tally = nil
	})
	r := t.finish()
	r.Load, r.Began, r.Clients = b.load.describe(), start.UTC(), b.load.ClientCount()
	r.Voters, r.GeneratorCores, r.StolenCores, r.Packets = used.voters, used.ownCores, used.stolenCores, used.packets
	groups, shard := b.load.Groups, b.load.Shard
	r.Shards = []string{fmt.Sprintf("shard %d/%d of %d groups from %d", shard.Index, shard.Of, len(groups), groups[0])}
	return r, nil
}

// narrate prints each second once all its operations have ended. In an outage that takes until their deadline.
func (b *Bench) narrate(ctx context.Context, t *tally) {
	for second := range t.result.Timeline {
		end := min(t.start+time.Duration(second+1)*time.Second, t.end)
		sleepUntil(ctx, end+sampleDelay)
		for _, l := range b.lanes {
			for !l.settle(end) && ctx.Err() == nil {
				time.Sleep(sampleDelay)
			}
		}
		if ctx.Err() != nil {
			return
		}
		fmt.Fprintf(b.progress, "%4ds %s\n", second, t.describe(second))
	}
}

// metered returns the groups whose meters this shard reads. No other shard does.
func (b *Bench) metered() []int {
	shard := b.load.Shard
	return slices.DeleteFunc(slices.Clone(b.load.Groups), func(g int) bool { return g%shard.Of != shard.Index })
}

// Verify reads every key back, and returns the verdict on all the answers so far.
func (b *Bench) Verify(ctx context.Context) (report.Check, error) {
	var check report.Check
	sweeps, err := b.sweep(ctx, oracle.Read)
	for _, s := range sweeps {
		check.Add(report.Check{ReadBack: s.answered, Live: s.found, Unread: int64(s.keys) - s.answered})
	}
	if err == nil {
		err = b.events.await(ctx)
	}
	check.Add(b.verdict())
	return check, err
}

// verdict is that on the answers and events so far.
func (b *Bench) verdict() report.Check {
	check := b.events.verdict()
	b.eachLane(func(l *lane) { check.Add(l.check) })
	return check
}

// Remove stops any load, and deletes the sessions.
func (b *Bench) Remove(ctx context.Context) error {
	b.events.stop()
	b.eachLane(func(l *lane) {
		l.schedule, l.samples.tally = schedule{}, nil
		if l.sweep != nil {
			l.sweep.next = l.sweep.keys
		}
	})
	if err := b.awaitIdle(ctx); err != nil {
		return err
	}
	for _, kind := range []oracle.Kind{oracle.Read, oracle.Delete} {
		sweeps, err := b.sweep(ctx, kind)
		if err != nil {
			return err
		}
		for i, s := range sweeps {
			if s.err != nil {
				return fmt.Errorf("group %d: %w", b.lanes[i].names.group, s.err)
			}
		}
	}
	return b.events.unsubscribe(ctx)
}

func (b *Bench) eachLane(do func(*lane)) {
	for _, l := range b.lanes {
		l.mu.Lock()
		do(l)
		l.mu.Unlock()
	}
}

func (b *Bench) awaitIdle(ctx context.Context) error {
	for _, l := range b.lanes {
		for !l.idle() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	return ctx.Err()
}
