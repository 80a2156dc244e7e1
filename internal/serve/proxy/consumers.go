package proxy

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/muster/client"
)

// The Go client consumes, and its handler waits while a program has the page: a READ borrows one, and an ACK lets the handler return.
// Consumers belong to the proxy and not to a connection, since a library may send those two on different connections of its pool.

const (
	// defaultBlock is how long a READ waits for a page.
	defaultBlock = time.Second
	// loanTime is how long a page is kept from other readers, as a leader keeps it from other processes.
	loanTime = 5 * time.Second
	// idleTime is how long a consumer outlasts its last READ, and the last connection that has yet to acknowledge a page.
	idleTime = time.Minute
	// maxConsumers is more than a group can have. It matters in an outage, when a name that does not exist is not found out.
	maxConsumers = 256
)

// A family is EVENTS or EXPIRED.
type family struct{ expiries bool }

// A consumerName includes its database's prefix, so that databases do not take each other's events.
type consumerName struct {
	family
	name string
}

func (f family) named(c *conn, name []byte) consumerName {
	return consumerName{f, string(c.inDatabase(name))}
}

// consumers are those that programs are reading.
type consumers struct {
	mu     sync.Mutex
	byName map[consumerName]*consumer
	// pages has each that is waiting for its ACK, by its cursor.
	pages sync.Map
	// room has the bytes that their pages share.
	room *semaphore.Weighted
}

type consumer struct {
	offers chan *page
	stop   context.CancelFunc
	ended  chan struct{}
	err    error  // is set before it has ended. A consumer that has failed stays, since no read may be waiting
	losses uint64 // how many had been found when it began
	idle   *time.Timer
}

type page struct {
	of           consumerName
	reply        []byte
	borrower     chan *conn
	acknowledged context.CancelFunc
}

// consumer returns the one with a name, which it starts if need be, or nil if there are too many.
func (s *Server) consumer(name consumerName, prefix string) *consumer {
	all := &s.consumers
	all.mu.Lock()
	defer all.mu.Unlock()
	losses := s.cfg.Fleet.Losses()
	if len(all.byName) >= maxConsumers {
		maps.DeleteFunc(all.byName, func(_ consumerName, k *consumer) bool { return isClosed(k.ended) })
	}
	if k := all.byName[name]; k != nil && k.losses == losses && !isClosed(k.ended) && k.idle.Reset(idleTime) {
		return k
	} else if k != nil {
		k.stop()
	} else if len(all.byName) >= maxConsumers {
		return nil
	}
	ctx, stop := context.WithCancel(context.Background())
	k := &consumer{offers: make(chan *page), stop: stop, ended: make(chan struct{}), losses: losses, idle: time.AfterFunc(idleTime, stop)}
	all.byName[name] = k
	go func() {
		k.err = s.cfg.Client.Raw().Consume(ctx, client.RawConsumer{
			Name: name.name, Expiries: name.expiries, Room: all.room,
			Handle: func(ctx context.Context, missed int64, events [][]byte) error {
				return all.lend(ctx, k, name, missed, name.inDatabase(events, prefix))
			},
		})
		if errors.Is(k.err, client.ErrLost) { // no program may be reading
			s.reportLoss(k.err)
			k.err = errAbandoned
		}
		stop()
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.byName[name] == k && (k.err == errAbandoned || errors.Is(k.err, context.Canceled)) {
			delete(all.byName, name)
		}
		close(k.ended)
	}()
	return k
}

// inDatabase returns the events of the keys that have a prefix, without that.
func (f family) inDatabase(events [][]byte, prefix string) (kept [][]byte) {
	if f.expiries {
		return withoutPrefix(events, prefix)
	}
	for _, event := range events {
		fields := elements(event)
		last := len(fields) - 1
		if description := withoutPrefix(fields[last:], prefix); len(description) > 0 {
			kept = append(kept, array(append(fields[:last], description[0])...))
		}
	}
	return kept
}

// lend offers a page to one reader after another, until it is acknowledged.
func (all *consumers) lend(ctx context.Context, k *consumer, name consumerName, missed int64, events [][]byte) error {
	if missed == 0 && len(events) == 0 {
		return nil
	}
	open, acknowledged := context.WithCancel(ctx)
	defer acknowledged()
	cursor := rand.Text()
	p := &page{name, array(bulk(cursor), integer(missed), array(events...)), make(chan *conn, 1), acknowledged}
	all.pages.Store(cursor, p)
	defer all.pages.Delete(cursor)

	offers := k.offers
	var hungUp <-chan struct{}
	for open.Err() == nil {
		select {
		case offers <- p:
			offers, hungUp = nil, (<-p.borrower).wanted.Done()
		case <-hungUp:
			offers, hungUp = k.offers, nil
		case <-time.After(loanTime):
			offers = k.offers
			if hungUp != nil {
				k.idle.Reset(idleTime)
			}
		case <-open.Done():
		}
	}
	return ctx.Err()
}

// end stops the proxy's reading of a consumer, and drops the pages that it has fetched.
func (all *consumers) end(name consumerName) {
	all.mu.Lock()
	k := all.byName[name]
	all.mu.Unlock()
	if k != nil {
		k.stop()
		<-k.ended
	}
}

// takeFailure returns the error with which a consumer has ended, once. ErrNotFound stays until the consumer is begun again.
func (all *consumers) takeFailure(name consumerName) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	k := all.byName[name]
	if k == nil || !isClosed(k.ended) {
		return nil
	}
	if !errors.Is(k.err, client.ErrNotFound) {
		delete(all.byName, name)
	}
	return k.err
}

// isLacking asks whether some group still lacks a consumer, since a program may have subscribed it again, through any proxy.
func (c *conn) isLacking(name consumerName, longest time.Duration) (lacking, known bool) {
	ctx, cancel := context.WithTimeout(c.stretch.ctx, longest)
	defer cancel()
	fleet, command := c.server.cfg.Fleet, []byte("EVENTS.VERSION")
	if name.expiries {
		command = []byte("EXPIRED.VERSION")
	}
	asking, ctx := errgroup.WithContext(ctx)
	for _, anchor := range fleet.Anchors() {
		asking.Go(func() error {
			version, err := c.sendRead(ctx, func() ([]byte, error) {
				return fleet.ReadGroup(ctx, [][]byte{command, []byte(anchor), []byte(name.name)})
			})
			if bytes.Equal(version, null) {
				return client.ErrNotFound
			}
			return err
		})
	}
	err := asking.Wait()
	return err == client.ErrNotFound, err == nil
}

var noEvents = array(bulk("0"), integer(0), array())

func (f family) read(c *conn, args [][]byte) []byte {
	block := defaultBlock
	if !eachOption(args[2:], map[string]option{"BLOCK": millisecondsOption(&block)}) || block < 0 {
		return syntaxError
	}
	c.awaitToList(subscriptions)
	if c.stretch.ctx.Err() != nil { // the commands before it may not have ended
		return c.conclude(nil, c.unlessAbandoned(client.ErrUnavailable))
	}
	name, longest := f.named(c, args[1]), min(c.server.cfg.Timeout/2, idleTime/2)
	if err := c.server.consumers.takeFailure(name); errors.Is(err, client.ErrNotFound) {
		if lacking, known := c.isLacking(name, longest); lacking {
			return c.conclude(asReply(nil, err))
		} else if !known {
			return c.conclude(noEvents, nil)
		}
	} else if err != nil {
		return c.conclude(asReply(nil, err))
	}
	k := c.server.consumer(name, c.prefix())
	if k == nil {
		return failure("ERR this proxy is reading too many consumers")
	}
	select {
	case p := <-k.offers:
		p.borrower <- c
		return c.conclude(p.reply, nil)
	case <-k.ended:
		if !errors.Is(k.err, context.Canceled) {
			_ = c.server.consumers.takeFailure(name)
			return c.conclude(asReply(nil, k.err))
		}
	case <-time.After(min(block, longest)):
	case <-c.stretch.ctx.Done():
	}
	return noEvents
}

// acknowledge does nothing with a cursor that this process does not know. Its events then come again, unless it was a repeat.
func (f family) acknowledge(c *conn, args [][]byte) func(context.Context) ([]byte, error) {
	return func(context.Context) ([]byte, error) {
		if p, lent := c.server.consumers.pages.Load(string(args[2])); lent && p.(*page).of == f.named(c, args[1]) {
			p.(*page).acknowledged()
		}
		return ok, nil
	}
}

var eventKinds = []client.EventKind{client.Created, client.Updated, client.HandedOver, client.Deleted, client.Expired, client.TimerFired}

func (f family) subscribe(c *conn, args [][]byte) func(context.Context) ([]byte, error) {
	var s client.Selection
	options := map[string]option{"PREFIX": c.prefixOption(&s.Prefix), "NOVALUES": {0, func([][]byte) { s.NoValues = true }}}
	for _, kind := range eventKinds {
		options[strings.ToUpper(string(kind))] = option{0, func([][]byte) { s.Kinds = append(s.Kinds, kind) }}
	}
	if !eachOption(args[2:], options) {
		return nil
	}
	return func(ctx context.Context) ([]byte, error) {
		ctx = c.reportingProgress(ctx)
		if f.expiries {
			return ok, c.server.cfg.Client.Subscribe(ctx, f.named(c, args[1]).name)
		}
		return ok, c.server.cfg.Client.SubscribeEvents(ctx, f.named(c, args[1]).name, s)
	}
}

func (f family) unsubscribe(c *conn, args [][]byte) func(context.Context) ([]byte, error) {
	return func(ctx context.Context) ([]byte, error) {
		ctx, name := c.reportingProgress(ctx), f.named(c, args[1])
		defer c.server.consumers.end(name)
		if f.expiries {
			return ok, c.server.cfg.Client.Unsubscribe(ctx, name.name)
		}
		return ok, c.server.cfg.Client.UnsubscribeEvents(ctx, name.name)
	}
}
