package outbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// Send tries callbacks for sendTime, and for timePerNotice more with each notice that the process has in hand, so that
	// no host is blamed for the process's own load. After five seconds, the store gives a page of events to another process too.
	sendTime, timePerNotice = 2 * time.Second, 250 * time.Microsecond
	// shunTime is how long Send parks, untried, the notices to a host that has kept it waiting.
	shunTime = 30 * time.Second
	// chainsAtOnce bounds the concurrent posts to one host, for one page of events or one lane. A page's hosts share postsAtOnce.
	chainsAtOnce, postsAtOnce = 64, 1024
	// TrustTime is how long one answer of CallbackOf is used.
	TrustTime = 100 * time.Millisecond
)

// A page is one call of Send.
type page struct {
	*Outbox
	callbacks map[string]*callback // by subscriber

	mu          sync.Mutex
	undelivered map[string][]Notice // by lane
}

type callback struct {
	sync.Mutex
	uri, nonce string
	asked      time.Time
}

// Send returns nil once each notice has been delivered, parked, found unwanted or reported as lost.
func (o *Outbox) Send(ctx context.Context, notices []Notice) error {
	p := page{Outbox: o, callbacks: map[string]*callback{}, undelivered: map[string][]Notice{}}
	chains := map[string][]Notice{}
	for _, n := range notices {
		chain := n.chain()
		chains[chain] = append(chains[chain], n)
	}
	lanes := map[string][]string{}
	for chain := range chains {
		lane := o.laneOf(chain)
		lanes[lane] = append(lanes[lane], chain)
	}
	hosts := map[string]map[string]string{} // the lane of each chain to be posted, which stays together even if its URI changes
	behind := map[string][]Notice{}         // by lane: those of the other chains
	err := each(lanes, chainsAtOnce, func(lane string, inLane []string) error {
		var waiting sync.Map
		err := o.parkedAmong(ctx, lane, inLane, chainsInSearch, &waiting)
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, chain := range inLane {
			if _, waits := waiting.Load(chain); waits {
				behind[lane] = append(behind[lane], chains[chain]...)
				continue
			}
			first := chains[chain][0]
			host := first.host()
			if hosts[host] == nil {
				hosts[host] = map[string]string{}
			}
			hosts[host][chain], p.callbacks[first.Subscriber] = lane, new(callback)
		}
		return err
	})
	if err != nil {
		return err
	}
	var parking errgroup.Group // beside the posts, so that the page takes no longer than without it
	parking.Go(func() error { return o.parkAll(ctx, behind, true) })
	inHand := o.sending.Add(int64(len(notices)))
	defer o.sending.Add(-int64(len(notices)))
	posting, cancel := context.WithTimeout(ctx, sendTime+time.Duration(inHand)*timePerNotice)
	defer cancel()
	err = each(hosts, len(hosts), func(_ string, lanes map[string]string) error {
		return each(lanes, min(postsAtOnce/len(hosts)+1, chainsAtOnce), func(chain, lane string) error {
			return p.send(ctx, posting, lane, chains[chain])
		})
	})
	if err := cmp.Or(err, parking.Wait()); err != nil {
		return err
	}
	return o.parkAll(ctx, p.undelivered, false)
}

func (o *Outbox) parkAll(ctx context.Context, lanes map[string][]Notice, inUse bool) error {
	if len(lanes) == 0 {
		return nil
	} else if err := o.knowRoom(ctx, lanes); err != nil {
		return err
	}
	return each(lanes, chainsAtOnce, func(lane string, notices []Notice) error { return o.park(ctx, lane, notices, inUse) })
}

// parkedAmong notes those of a lane's chains that have a parked notice. A dead host keeps every lane in use, so each search
// is for several chains. If long ones fill its reply, the rest are sought in smaller sets. That takes three rounds at most.
func (o *Outbox) parkedAmong(ctx context.Context, lane string, chains []string, inSearch int, parked *sync.Map) error {
	var searches errgroup.Group
	for some := range slices.Chunk(chains, inSearch) {
		searches.Go(func() error {
			found, err := o.find(ctx, lane, inChains(some...), len(some))
			rest := slices.Clone(some)
			for _, info := range found {
				parked.Store(info.Tags[chainTag], true)
				rest = slices.DeleteFunc(rest, func(chain string) bool { return chain == info.Tags[chainTag] })
			}
			if len(found) < len(some) { // so there are no more
				return err
			}
			return o.parkedAmong(ctx, lane, rest, max(inSearch/4, 1), parked)
		})
	}
	return searches.Wait()
}

// send posts a chain's notices until one fails, and leaves the rest to be parked.
func (p *page) send(ctx, posting context.Context, lane string, notices []Notice) (err error) {
	for i, n := range notices {
		n.URI, err = p.uriOf(ctx, p.callbacks[n.Subscriber], n)
		if n.URI == "" {
			return err
		} else if !p.tryPromptly(posting, n) {
			p.mu.Lock()
			p.undelivered[lane] = append(p.undelivered[lane], notices[i:]...)
			p.mu.Unlock()
			break
		}
	}
	return nil
}

// uriOf returns where a notice goes, or "" if its subscription has ended.
func (o *Outbox) uriOf(ctx context.Context, c *callback, n Notice) (string, error) {
	if n.Subscriber == "" {
		return n.URI, nil
	}
	needed := time.Now()
	c.Lock()
	defer c.Unlock()
	if needed.Sub(c.asked) >= TrustTime || c.nonce != n.Nonce {
		asked := time.Now()
		uri, err := Call(ctx, func() (string, error) { return o.CallbackOf(ctx, n) })
		if err != nil {
			return "", err
		}
		c.uri, c.nonce, c.asked = uri, n.Nonce, asked
	}
	return c.uri, nil
}

// tryPromptly is try for a notice behind which events are waiting.
func (o *Outbox) tryPromptly(ctx context.Context, n Notice) bool {
	host := n.host()
	if _, shunned := o.shunned.Load(host); shunned || ctx.Err() != nil {
		return false
	}
	settled := o.try(ctx, n)
	if !settled && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		if _, already := o.shunned.Swap(host, true); !already {
			time.AfterFunc(shunTime, func() { o.shunned.Delete(host) })
		}
	}
	return settled
}
