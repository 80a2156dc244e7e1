package proxy

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/store/session"
)

// Through the proxy the fleet is one group. So these commands ignore their anchor, and the Go client takes each to every group.

var syntaxError = failure("ERR syntax error: see docs/reference/proxy-commands.md")

// A fleetWrite checks a command's arguments, and returns the call that performs it, or nil if they are bad.
type fleetWrite func(c *conn, args [][]byte) func(context.Context) ([]byte, error)

// alone performs a write after all the connection's earlier commands, and before it reads another. A hang-up does not stop it.
func (parse fleetWrite) alone(cmd *command) func(*conn, [][]byte) []byte {
	return func(c *conn, args [][]byte) (reply []byte) {
		write := parse(c, args)
		if write == nil {
			return syntaxError
		}
		reach := c.server.reachOf(cmd, c.own(cmd, append([][]byte{nil}, args...)))
		if reach.everywhere {
			defer c.beginTour(cmd, args)()
		}
		r := &request{writes: true, arrived: c.in.arrived, priority: c.priority}
		c.holdUpReader(func() {
			c.jobs.awaitAll(c.whole)
			if c.isBehindFailure(r) {
				reply = c.conclude(nil, errBehindFailure)
				return
			}
			r.ctx, r.done = context.WithTimeout(c.owed, c.server.cfg.Timeout)
			err := c.awaitDeparted(r.ctx, c.precedenceIn(reach.hashSlots()), true)
			c.makeUpForWait(r)
			defer r.done()
			if err != nil {
				reply = c.conclude(nil, err)
			} else if c.maySend() {
				ctx, done := c.callContext(r)
				defer done()
				reply = c.conclude(asReply(c.sendWrite(ctx, write)))
			}
			c.noteIfTimedOut(r)
		})
		return reply
	}
}

// eachOption calls the function of each option with so many words as it takes, and reports whether all were known and whole.
func eachOption(args [][]byte, options map[string]option) (understood bool) {
	for len(args) > 0 {
		o, known := options[strings.ToUpper(string(args[0]))]
		if !known || o.words >= len(args) {
			return false
		}
		o.take(args[1:])
		args = args[1+o.words:]
	}
	return true
}

type option struct {
	words int
	take  func(args [][]byte)
}

// prefixOption sets a prefix to that of the database, which the option makes longer.
func (c *conn) prefixOption(prefix *string) option {
	*prefix = c.prefix()
	return option{1, func(args [][]byte) { *prefix = string(c.inDatabase(args[0])) }}
}

// millisecondsOption gives a negative duration for anything but a number from 1 to a hundred years.
func millisecondsOption(d *time.Duration) option {
	return option{1, func(args [][]byte) {
		ms, err := strconv.ParseInt(string(args[0]), 10, 64)
		*d = time.Duration(ms) * time.Millisecond
		if err != nil || ms < 1 || ms > session.MaxTTL.Milliseconds() {
			*d = -1
		}
	}}
}

func (c *conn) listSessions(args [][]byte) []byte {
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	if err != nil {
		return failure("ERR invalid cursor")
	}
	return c.nextPage(cursor, query{name: "SESSION.LIST", prefix: c.prefix(), options: args[2:]})
}

func (c *conn) fenceOwner(args [][]byte) func(context.Context) ([]byte, error) {
	var how client.Fencing
	if !eachOption(args[2:], map[string]option{
		"PREFIX": c.prefixOption(&how.Prefix),
		"TTL":    millisecondsOption(&how.TTL),
		"HEIR":   {1, func(args [][]byte) { how.Heirs = append(how.Heirs, string(args[0])) }},
	}) || how.TTL < 0 {
		return nil
	}
	return func(ctx context.Context) ([]byte, error) {
		b := &bequest{string(args[1]), argumentsOf(args)}
		defer c.departure.bequest.Store(nil)
		ctx, shutOut := c.lettingPass(ctx, b, how.TTL)
		handedOver, err := c.server.cfg.Client.Raw().FenceOwner(ctx, b.owner, how, shutOut)
		return array(bulk("0"), integer(int64(handedOver))), err
	}
}

// lettingPass returns the context and the callback by which a fence's progress lets other commands pass it.
// None may pass one that could expire meanwhile: its repeat would take the sessions that the owner had then made.
func (c *conn) lettingPass(ctx context.Context, b *bequest, ttl time.Duration) (_ context.Context, shutOut func()) {
	if ttl != 0 && ttl <= 3*c.server.cfg.Timeout {
		return ctx, func() {}
	}
	return c.reportingProgress(ctx), func() { c.departure.bequest.Store(b) }
}

func (c *conn) unfenceOwner(args [][]byte) func(context.Context) ([]byte, error) {
	var prefix string
	if !eachOption(args[2:], map[string]option{"PREFIX": c.prefixOption(&prefix)}) {
		return nil
	}
	return func(ctx context.Context) ([]byte, error) {
		return ok, c.server.cfg.Client.UnfenceOwner(c.reportingProgress(ctx), string(args[1]), prefix)
	}
}

// ownerFences gives those that cover any of the database's keys.
func (c *conn) ownerFences(args [][]byte) []byte {
	var after string
	if !eachOption(args[1:], map[string]option{"AFTER": {1, func(args [][]byte) { after = string(args[0]) }}}) {
		return syntaxError
	}
	ctx, database := c.stretch.ctx, c.prefix()
	c.awaitToList(fleetWide)
	return c.conclude(asReply(c.sendRead(ctx, func() ([]byte, error) {
		fences, err := c.server.cfg.Client.OwnerFences(ctx)
		var each [][]byte
		for _, f := range fences {
			if f.Owner > after && (strings.HasPrefix(f.Prefix, database) || strings.HasPrefix(database, f.Prefix)) {
				ttl := f.TTL.Milliseconds()
				if f.TTL == client.Forever {
					ttl = -1
				}
				each = append(each, array(bulk(f.Owner), bulk(f.Prefix[min(len(database), len(f.Prefix)):]), integer(ttl)))
			}
		}
		return array(each...), err
	})))
}

var heirIsFenced = failure("FENCED the heir has itself been fenced")

func (c *conn) takeOver(args [][]byte) func(context.Context) ([]byte, error) {
	filter, heir, database := client.Filter{Owner: string(args[0])}, string(args[1]), c.prefix()
	var tags []client.Condition
	if !eachOption(args[2:], map[string]option{
		"PREFIX": c.prefixOption(&filter.Prefix),
		"TAG":    {2, func(args [][]byte) { tags = append(tags, client.Equal(string(args[0]), string(args[1]))) }},
	}) || filter.Owner == "" || heir == "" {
		return nil
	}
	if tags != nil {
		filter.Where = client.And(tags...)
	}
	return c.listTaken(database, func(ctx context.Context, took func(client.Info)) error {
		return c.server.cfg.Client.Raw().TakeOver(ctx, filter, heir, took)
	})
}

var errManyTakeOvers = errors.New("other take-overs are in progress")

// listTaken returns the call of a take-over. An overload may end that half way, so its reply covers all the calls so far.
// The rows count as the connection's buffers. If that gets it closed, the take-over goes on without them.
func (c *conn) listTaken(database string, takeOver func(context.Context, func(client.Info)) error) func(context.Context) ([]byte, error) {
	type row struct {
		key            string
		version, fence int64
	}
	var rows []row
	var held int64
	tookSome := false
	took := func(info client.Info) {
		tookSome = true
		if c.broken() {
			rows = nil
			return
		}
		rows = append(rows, row{strings.Clone(info.Key[len(database):]), info.Version, info.Fence})
		size := int64(2 * (len(info.Key) + wordCost)) // here, and in the reply
		held += size
		c.out.hold(size)
	}
	return func(ctx context.Context) ([]byte, error) {
		c.out.hold(held)
		defer func() { c.out.hold(-held) }()
		err := errManyTakeOvers
		if c.server.takeOvers.Acquire(ctx, 1) == nil {
			err = takeOver(ctx, took)
			c.server.takeOvers.Release(1)
		}
		switch {
		case err != nil && tookSome:
			return nil, errors.Join(errHalfDone, err)
		case errors.Is(err, client.ErrFenced):
			return heirIsFenced, nil
		case tookSome && c.broken():
			return nil, errAbandoned
		}
		slices.SortFunc(rows, func(a, b row) int { return strings.Compare(a.key, b.key) })
		reply := appendLine(make([]byte, 0, held/2), '*', int64(len(rows)))
		for _, r := range rows {
			reply = appendLine(appendLine(appendBulk(appendLine(reply, '*', 3), r.key), ':', r.version), ':', r.fence)
		}
		return reply, err
	}
}
