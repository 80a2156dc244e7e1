package proxy

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/serve/replies"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A group refuses an anchor once it has gained or lost a hash slot. So a listing is complete when it has
// finished every anchor of one map. What it learned under any other anchor is thrown away.

const (
	// All listings together fetch at most pagesPerSecond, and each of them one page at a time from
	// each of groupsAtOnce. A page has a leader look at 1,024 keys at most.
	pagesPerSecond = 2000
	groupsAtOnce   = 8
)

// list answers a listing. No other command of the connection is in progress meanwhile.
func (c *conn) list(cmd *command, args [][]byte) {
	s := c.joinStretch(c.deadlineFrom(time.Now()))
	defer s.leave()
	var reply []byte
	c.endListing = func() {}
	c.holdUpReader(func() {
		c.jobs.awaitAll(s.ctx)
		reply = cmd.local(c, args)
		c.endListing()
	})
	if s.ctx.Err() != nil && c.wanted.Err() == nil {
		c.timedOut.Store(true)
	}
	c.reply(inProtocol(c.resp3 && cmd.isSession(), cmd, reply)) // only descriptions have nulls
}

// A query is a SESSION.SCAN, LIST, FIND or COUNT, whose options confine it to a database's prefix.
type query struct {
	name string
	// anchor, if set, is the only one that it needs.
	anchor  string
	prefix  string
	options [][]byte
}

func (c *conn) query(pattern []byte, options ...[]byte) query {
	prefix := c.prefix()
	if prefix != "" || string(pattern) != "*" {
		options = append(options, []byte("MATCH"), append(escape(prefix), pattern...))
	}
	return query{name: "SESSION.SCAN", prefix: prefix, options: options}
}

// awaitWritesFor waits for the departed writes that a query could see, and no others: theirs may be a group that is down.
func (c *conn) awaitWritesFor(q query) {
	if q.anchor == "" {
		c.awaitToList(anywhere)
	} else {
		c.awaitTurnOf([]byte(q.anchor))
	}
}

// awaitTurnOf begins a listing of one hash slot. If its group answers, it does not pay for its wait (backlog.go).
func (c *conn) awaitTurnOf(key []byte) {
	hashSlot := keyspace.HashSlot(key)
	if ends := c.stretch.ends; !ends.IsZero() && time.Until(ends) < c.server.moment() && !c.isSilent(key) {
		c.timedOut.Store(true)
		c.joinStretch(time.Now().Add(c.server.cfg.Timeout)).leave() // the reader stays in it
		timely, done := c.untilOverdue(c.stretch.ctx, c.dueTime(time.Now()), []int{hashSlot})
		keep := context.AfterFunc(timely, c.stretch.cancel)
		c.endListing = func() { keep(); done() }
		c.jobs.awaitAll(c.stretch.ctx)
	}
	c.awaitToList([]int{hashSlot})
}

// escape returns the pattern that matches only a text.
func escape(text string) (pattern []byte) {
	for _, b := range []byte(text) {
		if bytes.IndexByte([]byte(`*?[]\`), b) >= 0 {
			pattern = append(pattern, '\\')
		}
		pattern = append(pattern, b)
	}
	return pattern
}

// A refusal is an error reply that ends a listing.
type refusal []byte

func (r refusal) Error() string { return string(r) }

// page returns some of a group's keys or descriptions, without the prefix, or else their count; and the next cursor.
func (c *conn) page(anchor string, cursor uint64, q query) (f found, next uint64, err error) {
	read, cursorBits := c.server.cfg.Fleet.ReadGroup, rowBits+session.CursorTagBits
	if q.anchor != "" {
		read, cursorBits = c.server.cfg.Fleet.Read, 63
	}
	words := append([][]byte{[]byte(q.name), []byte(anchor), strconv.AppendUint(nil, cursor, 10)}, q.options...)
	reply, err := c.fetch(read, words)
	if err != nil {
		return f, 0, err
	}
	both := elements(reply)
	_, f.count, _ = replies.Header(both[1])
	if both[1][0] == '*' {
		f.keys = withoutPrefix(elements(both[1]), q.prefix)
	}
	next, err = strconv.ParseUint(string(textOf(both[0])), 10, cursorBits)
	return f, next, err
}

// withoutPrefix takes a prefix off each of some keys or descriptions, and drops the descriptions that lack it.
func withoutPrefix(items [][]byte, prefix string) [][]byte {
	if prefix == "" {
		return items
	}
	items = slices.DeleteFunc(items, func(item []byte) bool { return item[0] == '*' && !bytes.HasPrefix(keyOf(item), []byte(prefix)) })
	for i, item := range items {
		if item[0] == '$' {
			items[i] = bulk(textOf(item)[len(prefix):])
			continue
		}
		fields := elements(item)
		withoutPrefix(fields[:1], prefix)
		items[i] = array(fields...)
	}
	return items
}

// fetch sends one of a listing's reads.
func (c *conn) fetch(read func(context.Context, [][]byte) ([]byte, error), words [][]byte) ([]byte, error) {
	s, ctx := c.server, c.stretch.ctx
	if err := s.pages.Wait(ctx); c.broken() {
		return nil, errAbandoned
	} else if err != nil {
		return nil, c.unlessAbandoned(client.ErrUnavailable)
	}
	if c.priority != 0 {
		ctx = client.WithPriority(ctx, c.priority)
	}
	cost := int64(pageCost)
	if is(words[0], "SESSION.FIND") || is(words[0], "SESSION.LIST") || is(words[0], "SESSION.DESCRIBE") {
		cost += session.MaxRecord
	}
	hashSlots := hashSlotsOf(words[1:2])
	held, err := s.takeRoom(ctx, hashSlots, cost)
	if err != nil {
		return nil, c.unlessAbandoned(errNoRoom)
	}
	defer c.keepWhileTimely(held, hashSlots, false)()
	reply, err := c.sendRead(ctx, func() ([]byte, error) { return read(ctx, words) })
	if err == nil && isError(reply) {
		return nil, refusal(reply)
	}
	return reply, err
}

// failedListing is conclude for a listing.
func (c *conn) failedListing(err error) []byte {
	if r, refused := errors.AsType[refusal](err); refused {
		return c.conclude(r, nil)
	}
	return c.conclude(nil, err)
}

// found is what a whole listing of one anchor gave.
type found struct {
	count int64
	keys  [][]byte // if they are kept
	bytes int64    // that the outbox counts for those
}

// everyKey is the query for all keys that match a pattern.
func (c *conn) everyKey(pattern []byte) query {
	return c.query(pattern, []byte("COUNT"), strconv.AppendInt(nil, session.MaxPage, 10))
}

// walk lists every group to its end, and calls use with the result.
func (c *conn) walk(q query, keepKeys bool, use func([]found) []byte) []byte {
	c.awaitWritesFor(q)
	w := walk{conn: c, query: q, keepKeys: keepKeys, done: map[string]found{}}
	defer func() { c.out.hold(-w.bytes.Load()) }()
	for {
		anchors := c.server.cfg.Fleet.Anchors()
		if q.anchor != "" {
			anchors = []string{q.anchor}
		}
		switch err := w.finish(anchors); {
		case err == nil:
			all := make([]found, len(anchors))
			for i, anchor := range anchors {
				all[i] = w.done[anchor]
			}
			return c.conclude(use(all), nil)
		case !errors.Is(err, client.ErrStaleAnchor):
			return c.failedListing(err)
		}
	}
}

type walk struct {
	conn     *conn
	query    query
	keepKeys bool
	bytes    atomic.Int64 // that the outbox counts

	mu   sync.Mutex
	done map[string]found // by anchor
}

// finish lists the anchors that are not done yet, and forgets all others.
func (w *walk) finish(anchors []string) error {
	kept := map[string]found{}
	var todo []string
	for _, anchor := range anchors {
		if f, done := w.done[anchor]; done {
			kept[anchor] = f
			delete(w.done, anchor)
		} else {
			todo = append(todo, anchor)
		}
	}
	for _, f := range w.done {
		w.hold(-f.bytes)
	}
	w.done = kept

	var groups errgroup.Group
	groups.SetLimit(groupsAtOnce)
	var errs []error
	for _, anchor := range todo {
		groups.Go(func() error {
			f, err := w.group(anchor)
			w.mu.Lock()
			defer w.mu.Unlock()
			if err == nil {
				w.done[anchor] = f
			} else if !errors.Is(err, client.ErrStaleAnchor) {
				errs = append(errs, err)
			}
			return err
		})
	}
	stale := groups.Wait()
	return gravest(append(errs, stale))
}

var errTooManyKeys = refusal(failure("ERR the keys would take too much of the proxy's memory: use SCAN"))

func (w *walk) group(anchor string) (f found, err error) {
	for cursor, more := uint64(0), true; more && err == nil; more = cursor != 0 {
		var page found
		page, cursor, err = w.conn.page(anchor, cursor, w.query)
		f.count += page.count
		if w.keepKeys {
			size := sizeOf(page.keys)
			f.keys, f.bytes = append(f.keys, page.keys...), f.bytes+size
			if w.hold(size) > w.conn.server.connectionShare() && err == nil {
				err = errTooManyKeys
			}
		}
	}
	if err != nil {
		w.hold(-f.bytes)
	}
	return f, err
}

func (w *walk) hold(bytes int64) (total int64) {
	w.conn.out.hold(bytes)
	return w.bytes.Add(bytes)
}

func (c *conn) keys(args [][]byte) []byte {
	return c.walk(c.everyKey(args[0]), true, func(all []found) []byte {
		var keys [][]byte
		for _, f := range all {
			keys = append(keys, f.keys...)
		}
		slices.SortFunc(keys, bytes.Compare) // a key that was deleted and made again may have been met twice
		return array(slices.CompactFunc(keys, bytes.Equal)...)
	})
}

func (c *conn) dbsize([][]byte) []byte {
	return c.walk(c.everyKey([]byte("*")), false, total)
}

func total(all []found) []byte {
	var count int64
	for _, f := range all {
		count += f.count
	}
	return integer(count)
}

func (c *conn) scan(args [][]byte) []byte {
	cursor, err := strconv.ParseUint(string(args[0]), 10, 64)
	if err != nil {
		return failure("ERR invalid cursor")
	}
	pattern, options := []byte("*"), [][]byte(nil)
	for option := range slices.Chunk(args[1:], 2) {
		if len(option) == 2 && is(option[0], "MATCH") {
			pattern = option[1]
		} else {
			options = append(options, option...) // which the voter checks
		}
	}
	if len(options)%2 != 0 {
		return failure("ERR syntax error")
	}
	return c.nextPage(cursor, c.query(pattern, options...))
}

func (c *conn) nextPage(cursor uint64, q query) []byte {
	c.awaitWritesFor(q)
	for {
		reply, err := c.scanFrom(cursor, q)
		if err == nil {
			return c.conclude(reply, nil)
		}
		if !errors.Is(err, client.ErrStaleAnchor) {
			return c.failedListing(err)
		}
	}
}

func (c *conn) scanFrom(cursor uint64, q query) ([]byte, error) {
	if q.anchor != "" {
		return c.findInHashSlot(cursor, q)
	}
	anchors := c.server.cfg.Fleet.Anchors()
	index, tag, row, whole := unpackCursor(cursor, anchors)
	if !whole {
		return nil, errRoundedCursor
	}
	page, next, err := c.page(anchors[index], tag<<rowBits|row, q)
	if r, _ := errors.AsType[refusal](err); row != 0 && strings.Contains(string(r), string(resp.OldCursor)) {
		return c.scanFrom(0, q)
	}
	if err != nil {
		return nil, err
	}
	if next == 0 {
		index++
	}
	cursor = 0
	if index < uint64(len(anchors)) {
		cursor = packCursor(index, next>>rowBits, next%(1<<rowBits), anchors)
	}
	return page.withCursor(cursor), nil
}

func (f found) withCursor(cursor uint64) []byte {
	return array(bulk(strconv.FormatUint(cursor, 10)), array(f.keys...))
}
