package outbox

import (
	"context"
	"errors"
	"slices"
	"strings"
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
		return err
	}
	turn, _, err := sessions.Put(ctx, lane+"turn", nil, client.IfAbsent(), client.TTL(retryTime+retryEvery))
	if err == nil {
		defer sessions.Remove(ctx, lane+"turn", client.IfVersion(turn))
	} else if !errors.Is(err, client.ErrFull) { // deliveries make room
		return err
	}
	parked, err := withoutGaps(func() ([]client.Info, error) { return o.find(ctx, lane, client.Condition{}, 0) })
	if err != nil {
		return err
	}
	whole := map[string]bool{} // the chains that cannot be split into strands, as when an earlier release parked some of one
	for _, info := range parked {
		if info.Tags[strandTag] == "" {
			whole[info.Tags[chainTag]] = true
		}
	}
	chains, hosts := map[string][]string{}, map[string]map[string]bool{}
	for _, info := range parked { // in order of serial
		chain, host := info.Tags[chainTag], info.Tags[hostTag]
		if !whole[chain] {
			chain += info.Tags[strandTag]
		}
		if hosts[host] == nil {
			hosts[host] = map[string]bool{}
		}
		if chains[chain] == nil {
			hosts[host][chain] = true
		}
		chains[chain] = append(chains[chain], info.Key)
	}
	posting, cancel := context.WithTimeout(ctx, retryTime)
	defer cancel()
	return each(hosts, chainsAtOnce, func(_ string, ofHost map[string]bool) error {
		var failures atomic.Int64
		return each(ofHost, retriesAtOnce, func(chain string, _ bool) error { // in random order, so none starves
			for _, key := range chains[chain] {
				if failures.Load() >= retriesAtOnce || posting.Err() != nil {
					break
				}
				if settled, err := o.retryOne(ctx, posting, key); !settled {
					failures.Add(1)
					return err
				}
				failures.Add(-1)
			}
			return nil
		})
	})
}

// withoutGaps returns a beginning of each chain in a lane. One listing is no snapshot: it may miss a notice that is parked
// meanwhile, and yet have the next. But all that precede a listed notice were parked before it, so a second listing has them.
func withoutGaps(list func() ([]client.Info, error)) ([]client.Info, error) {
	first, err := list()
	if err != nil {
		return nil, err
	}
	last := map[string]string{}
	for _, info := range first {
		last[info.Tags[chainTag]] = info.Key
	}
	second, err := list()
	return slices.DeleteFunc(second, func(info client.Info) bool { return info.Key > last[info.Tags[chainTag]] }), err
}

// retryOne reports whether a parked notice is gone.
func (o *Outbox) retryOne(ctx, posting context.Context, key string) (bool, error) {
	sessions := client.Bytes(o.Fleet)
	stored, err := call(ctx, func() (client.Session[[]byte], error) { return sessions.Get(ctx, key) })
	n := decode(stored.Value)
	if err == nil && n.Subscriber != "" {
		n.URI, err = call(ctx, func() (string, error) { return o.CallbackOf(ctx, n) })
	}
	if err != nil {
		return errors.Is(err, client.ErrNotFound), err
	}
	began, unwanted := time.Now(), n.Subscriber != "" && n.URI == ""
	if !unwanted && !o.try(posting, n) {
		return false, nil
	}
	if time.Since(began) < sendTime/10 {
		o.shunned.Delete(n.host())
	}
	_, err = call(ctx, func() (int64, error) { return sessions.Remove(ctx, key) })
	return err == nil || errors.Is(err, client.ErrNotFound), err
}
