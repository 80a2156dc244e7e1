package outbox

import (
	"context"
	"sync"
	"time"

	"example.com/muster/client"
)

const (
	// Send tries callbacks for sendTime, and for timePerNotice more with each notice that the process has in hand, so that
	// no host is blamed for the process's own load. After five seconds, the store gives a page of events to another process too.
	sendTime, timePerNotice = 2 * time.Second, 250 * time.Microsecond
	// shunTime is how long Send parks, untried, the notices to a host that has kept it waiting.
	shunTime = 30 * time.Second
	// chainsAtOnce bounds the concurrent posts to one host, for one page of events or one lane. A page's hosts share postsAtOnce.
	chainsAtOnce, postsAtOnce = 64, 1024
	// TrustTime is how long Send goes by one answer of CallbackOf.
	TrustTime = 100 * time.Millisecond
)

// A page is one call of Send.
type page struct {
	*Outbox
	// inUse tells, by lane, whether any notice is parked there. It asks once.
	inUse     map[string]func() (bool, error)
	callbacks map[string]*callback // by subscriber

	mu          sync.Mutex
	undelivered map[string][]Notice // by lane
}

type callback struct {
	sync.Mutex
	uri   string
	asked time.Time
}

// Send returns nil once each notice has been delivered, parked, found unwanted or reported as lost.
func (o *Outbox) Send(ctx context.Context, notices []Notice) error {
	p := page{Outbox: o, inUse: map[string]func() (bool, error){}, callbacks: map[string]*callback{}, undelivered: map[string][]Notice{}}
	chains := map[string][]Notice{}
	for _, n := range notices {
		chain := n.chain()
		chains[chain] = append(chains[chain], n)
	}
	hosts := map[string]map[string]string{} // the lane of each chain, which stays together even if its URI changes
	for chain, notices := range chains {
		host, lane := notices[0].host(), o.laneOf(chain)
		if hosts[host] == nil {
			hosts[host] = map[string]string{}
		}
		hosts[host][chain], p.callbacks[notices[0].Subscriber] = lane, new(callback)
		if p.inUse[lane] == nil {
			p.inUse[lane] = sync.OnceValues(func() (bool, error) { return o.has(ctx, lane, client.Condition{}) })
		}
	}
	inHand := o.sending.Add(int64(len(notices)))
	defer o.sending.Add(-int64(len(notices)))
	posting, cancel := context.WithTimeout(ctx, sendTime+time.Duration(inHand)*timePerNotice)
	defer cancel()
	err := each(hosts, len(hosts), func(_ string, lanes map[string]string) error {
		return each(lanes, min(postsAtOnce/len(hosts)+1, chainsAtOnce), func(chain, lane string) error {
			return p.send(ctx, posting, lane, chains[chain])
		})
	})
	if err != nil {
		return err
	}
	return each(p.undelivered, chainsAtOnce, func(lane string, notices []Notice) error { return o.park(ctx, lane, notices) })
}

func (o *Outbox) has(ctx context.Context, lane string, where client.Condition) (bool, error) {
	found, err := o.find(ctx, lane, where, 1)
	return len(found) > 0, err
}

// send posts a chain's notices until one fails, unless earlier ones are parked. It leaves the rest to be parked.
func (p *page) send(ctx, posting context.Context, lane string, notices []Notice) error {
	waits, err := p.inUse[lane]()
	if waits {
		waits, err = p.has(ctx, lane, client.Equal(chainTag, notices[0].chain()))
	}
	for ; err == nil && !waits && len(notices) > 0; notices = notices[1:] {
		n := notices[0]
		n.URI, err = p.uriOf(ctx, n)
		if n.URI == "" {
			return err
		} else if !p.tryPromptly(posting, n) {
			break
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(notices) > 0 {
		p.undelivered[lane] = append(p.undelivered[lane], notices...)
	}
	return err
}

// uriOf returns where a notice goes, or "" if its subscription has ended.
func (p *page) uriOf(ctx context.Context, n Notice) (string, error) {
	if n.Subscriber == "" {
		return n.URI, nil
	}
	needed, c := time.Now(), p.callbacks[n.Subscriber]
	c.Lock()
	defer c.Unlock()
	if needed.Sub(c.asked) >= TrustTime {
		asked := time.Now()
		uri, err := call(ctx, func() (string, error) { return p.CallbackOf(ctx, n) })
		if err != nil {
			return "", err
		}
		c.uri, c.asked = uri, asked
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
	if !settled && ctx.Err() != nil {
		if _, already := o.shunned.Swap(host, true); !already {
			time.AfterFunc(shunTime, func() { o.shunned.Delete(host) })
		}
	}
	return settled
}
