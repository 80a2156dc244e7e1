package outbox

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
)

const (
	retryEvery = time.Second
	// retryTime bounds one turn at a lane, and so the time that a callback has to answer.
	retryTime = 5 * time.Second
	// A turn retries retriesAtOnce chains of one host at a time, and leaves the host once that many more have failed than succeeded.
	retriesAtOnce = 8
)

// Handle acts on an event of one of the outbox's own keys. It does not block.
func (o *Outbox) Handle(ctx context.Context, e client.Event[[]byte]) {
	lane := e.Key[:strings.Index(e.Key, "}/")+len("}/")]
	if e.Kind == client.TimerFired {
		o.retries.Go(func() { _ = o.retry(ctx, lane) }) // the next tick tries again
	} else if strings.HasPrefix(e.Key, o.noticesOf(lane)) {
		o.Lost(Loss{Expired, decode(e.Value).host(), 1})
	}
}

// Wait returns once the retries have ended, as they do with their contexts.
func (o *Outbox) Wait() { o.retries.Wait() }

// retry takes a turn at a lane, unless another process is doing so. Turns only spare the callbacks some repeats.
func (o *Outbox) retry(ctx context.Context, lane string) error {
	sessions := client.Bytes(o.Fleet)
	if some, err := o.find(ctx, lane, client.Condition{}, 1); len(some) == 0 {
		o.backlogs.Delete(lane)
		return err
	}
	turn, _, err := sessions.Put(ctx, lane+"turn", nil, client.IfAbsent(), client.TTL(retryTime+retryEvery))
	if err == nil {
		defer sessions.Remove(ctx, lane+"turn", client.IfVersion(turn))
	} else if !errors.Is(err, client.ErrFull) { // deliveries make room
		return err
	}
	b, err := o.backlogOf(ctx, lane)
	if err != nil {
		return err
	}
	hosts := map[string]map[string][]client.Info{}
	for name, line := range linesOf(b.parked) {
		host := line[0].Tags[hostTag]
		if hosts[host] == nil {
			hosts[host] = map[string][]client.Info{}
		}
		hosts[host][name] = line
	}
	posting, cancel := context.WithTimeout(ctx, retryTime)
	defer cancel()
	var gone sync.Map
	err = each(hosts, chainsAtOnce, func(_ string, lines map[string][]client.Info) error {
		v := visit{Outbox: o, lane: lane, posting: posting, gone: &gone}
		return each(lines, retriesAtOnce, func(name string, line []client.Info) error { return v.drain(ctx, name, line) }) // in random order, so none starves
	})
	b.parked = slices.DeleteFunc(b.parked, func(info client.Info) bool {
		_, is := gone.Load(info.Key)
		return is
	})
	if len(b.parked) >= longLane {
		o.backlogs.Store(lane, b)
	}
	return err
}

// A visit is one host's part of a turn.
type visit struct {
	*Outbox
	lane     string
	posting  context.Context
	gone     *sync.Map // of keys
	failures atomic.Int64
}

func (v *visit) isOver() bool { return v.failures.Load() >= retriesAtOnce || v.posting.Err() != nil }

// drain retries a line in runs that double, so a dead callback costs one read, and a sound one two rounds for many notices.
// It goes on with what has been parked behind a busy line, since the feed posts a chain's notices only once none is left.
func (v *visit) drain(ctx context.Context, name string, line []client.Info) error {
	var to callback
	for most, busy := 1, len(line) > 1; len(line) > 0 && !v.isOver(); {
		run := line[:fitting(line[:min(most, len(line))], sizeOf)]
		settled, err := v.retryRun(ctx, &to, run)
		for _, info := range run[:settled] {
			v.gone.Store(info.Key, true)
		}
		if settled < len(run) {
			v.failures.Add(1)
			return err
		}
		line, most = line[settled:], 2*settled
		if len(line) == 0 && busy {
			behind, err := v.listInOrder(ctx, v.lane, inChains(run[0].Tags[chainTag]))
			if err != nil {
				return err
			}
			line = linesOf(behind)[name]
		}
	}
	return nil
}

// retryRun posts consecutive notices until one fails, and returns how many are gone.
func (v *visit) retryRun(ctx context.Context, to *callback, run []client.Info) (settled int, err error) {
	var posted []string
	values, err := v.load(ctx, run)
	for _, value := range values {
		if value != nil {
			var done bool
			done, err = v.retryOne(ctx, to, decode(value))
			if !done {
				break
			}
			posted = append(posted, run[settled].Key)
		}
		settled++
		v.failures.Add(-1)
	}
	if err := v.remove(ctx, posted); err != nil {
		return 0, err
	}
	return settled, err
}

// retryOne reports whether a parked notice needs no further attempt.
func (v *visit) retryOne(ctx context.Context, to *callback, n Notice) (settled bool, err error) {
	n.URI, err = v.uriOf(ctx, to, n)
	if err != nil || v.posting.Err() != nil {
		return false, err
	}
	began, unwanted := time.Now(), n.Subscriber != "" && n.URI == ""
	if !unwanted && !v.try(v.posting, n) {
		return false, nil
	}
	if time.Since(began) < sendTime/10 {
		v.shunned.Delete(n.host())
	}
	return true, nil
}
