package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// The two families of consumers' commands, which are also the names of their notices.
const allExpiries, selectedEvents = "EXPIRED", "EVENTS"

func (c *Client) unsubscribe(ctx context.Context, family, name string) error {
	var w fleetWrite
	return w.outcome(c.inAllGroups(ctx, groupsAtOnce, func(ctx context.Context, a anchor) error {
		version, err := numberOf(c.doAnchored(ctx, harmless, family+".VERSION", a.key, name))
		if err == nil {
			err = w.step(c.doAnchored(ctx, lasting, family+".UNSUBSCRIBE", a.key, name, "IFVERSION", version))
		}
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) {
			return nil // there was no such consumer, or a concurrent Subscribe came after this call
		}
		return err
	}))
}

// A reader is a consumer of either family, whatever the type of its values.
type reader struct {
	family, name string
	handle       func(ctx context.Context, events *fields) error // it takes one or more
	missed       func(ctx context.Context, group int, count int64) error
	inGroup      func(group int) bool
	concurrent   bool
	subscribes   bool         // where a group lacks the consumer
	room         *pageRoom    // nil if there is no bound
	progressed   atomic.Int64 // the reading of clock when one of its functions last began
	turn         sync.Mutex   // held while one of its functions runs, unless it is concurrent
}

// consume follows one feed in each group.
func (c *Client) consume(ctx context.Context, r *reader) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	type end struct {
		group int
		err   error
	}
	running, ends := map[int]bool{}, make(chan end)
	covered := &coverage{outdated: make(chan struct{}, 1)}
	for {
		anchors := c.fleet.anchors.Load()
		covered.anchors.Store(anchors)
		for _, a := range *anchors {
			if ctx.Err() == nil && !running[a.group] {
				running[a.group] = true
				f := feed{reader: r, client: c, group: a.group, covered: covered, pageSize: smallPage}
				go func() { ends <- end{a.group, f.follow(ctx)} }()
			}
		}
		if len(running) == 0 {
			return c.losses.report(ctx, context.Cause(ctx))
		}
		select {
		case <-covered.outdated:
		case e := <-ends:
			delete(running, e.group)
			if e.err != errRetired {
				stop(e.err)
			}
		}
	}
}

// A feed is a consumer at work in one group.
type feed struct {
	*reader
	client  *Client
	group   int
	covered *coverage // feedanchor.go

	listener     *listener
	failed       bool   // a function of the consumer has, so its error is none of the fleet's
	acknowledged string // the last cursor
	pageSize     int
	ownProgress  atomic.Int64
}

// progress is the clock of whatever this feed's page waits for. A concurrent reader's other groups say nothing of that.
func (f *feed) progress() *atomic.Int64 {
	if f.concurrent {
		return &f.ownProgress
	}
	return &f.progressed
}

// A page that takes too long goes to another process as well. So pages begin small, and grow only while they are handled quickly.
const (
	smallPage, largePage = 100, 1024
	quickPage            = 500 * time.Millisecond
)

// awaitMove stands in for the feed of a group that another process reads. A move from there may bring a new group for this one.
func (f *feed) awaitMove(ctx context.Context) error {
	const checkEvery = 2 * time.Second
	for {
		if err := sleep(ctx, checkEvery); err != nil {
			return err
		}
		if _, err := f.command(ctx, harmless, ".VERSION"); err != nil {
			return err
		}
	}
}

func (f *feed) follow(ctx context.Context) error {
	if f.inGroup != nil && !f.inGroup(f.group) {
		return f.awaitMove(ctx)
	}
	listeners := &f.client.knownGroup(f.group).listeners
	f.listener = listeners.add(f.family, f.name)
	defer listeners.remove(f.listener)
	for {
		err := f.awaitTurn(ctx)
		if err == nil {
			err = f.handlePage(ctx)
		}
		if errors.Is(err, ErrNotFound) && !f.failed && f.subscribes {
			_, err = f.command(ctx, minor, ".SUBSCRIBE")
		}
		if err != nil {
			return err
		}
	}
}

// awaitTurn returns when there may be events for this process.
func (f *feed) awaitTurn(ctx context.Context) error {
	for {
		ms, err := numberOf(f.command(ctx, harmless, ".NOTIFY"))
		if err != nil {
			return err
		}
		select {
		case <-f.listener.readNow:
			return nil
		case <-f.listener.askAgain:
		case <-time.After(time.Duration(ms) * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// handlePage reads a page, delivers it and acknowledges it.
func (f *feed) handlePage(ctx context.Context) error {
	var from origin
	read := func() (reply []byte, err error) {
		reply, from, err = f.send(ctx, nil, harmless, ".READ", "COUNT", f.pageSize)
		return reply, err
	}
	reply, release, err := f.room.read(ctx, read, func() func() {
		f.progress().Store(int64(clock()))
		return f.giveSignsOfLife(ctx)
	})
	defer release()
	page := fieldsOf(reply, &err)
	cursor, missed := page.text(), page.number()
	count, events := new(*page).take('*'), page.array()
	// A page may be empty because its events are other users'.
	// The cursor has then moved, and the next page comes only after that is acknowledged.
	if err != nil || missed == 0 && !events.more() && cursor == f.acknowledged {
		return err
	}
	began := clock()
	stopSigns := f.giveSignsOfLife(ctx)
	err = f.deliver(ctx, missed, events)
	stopSigns()
	release() // the acknowledgement may have to outlast an outage
	if err != nil {
		f.failed = true
		return err
	}
	f.pageSize = smallPage
	if clock()-began < quickPage && f.family == selectedEvents {
		f.pageSize = min(max(2*int(count), smallPage), largePage)
	}
	_, _, err = f.send(ctx, &from, minor, ".ACK", cursor)
	f.acknowledged = cursor
	return err
}

const (
	signEvery = 2 * time.Second
	// A take-over waits for a consumer of selected events, whose handler may in turn be waiting for the take-over.
	// So such a consumer counts as stopped once one call of its handler has lasted for longestHandling.
	longestHandling = 15 * time.Second
)

// giveSignsOfLife keeps the consumer active in its group while a page waits for its turn or is handled, by acknowledging nothing.
func (f *feed) giveSignsOfLife(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	first := time.AfterFunc(signEvery, func() {
		for ctx.Err() == nil {
			if f.family == allExpiries || clock()-time.Duration(f.progress().Load()) < longestHandling {
				_, _ = f.command(ctx, minor, ".ACK", "0") // the page's own acknowledgement will meet any error again
			}
			_ = sleep(ctx, signEvery)
		}
	})
	return func() {
		first.Stop()
		cancel()
	}
}

func (f *feed) deliver(ctx context.Context, missed int64, events *fields) error {
	if !f.concurrent {
		f.turn.Lock()
		defer f.turn.Unlock()
	}
	if missed > 0 {
		f.progress().Store(int64(clock()))
		if f.missed == nil {
			return fmt.Errorf("%w: %d in group %d; set the consumer's Missed to repair that and go on",
				ErrMissed, missed, f.group)
		}
		if err := f.missed(ctx, f.group, missed); err != nil {
			return err
		}
	}
	for events.more() && ctx.Err() == nil {
		f.progress().Store(int64(clock()))
		if err := f.handle(ctx, events); err != nil {
			return err
		}
	}
	return ctx.Err()
}
