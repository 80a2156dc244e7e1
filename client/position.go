package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A recovery or a restore can lose writes that were acknowledged. So the client keeps the
// position in each group's log of its latest write there, and has it judged before it uses
// a new connection. Voters close their connections when the group's era changes, so every
// loss is found before a call can see the older state.

// positions is what a group remembers for that. The group's mutex guards it.
type positions struct {
	latest []byte // empty if no write has been acknowledged since the last loss
	// from numbers the connection that gave latest or had it judged, and conns the newest connection.
	from, conns uint64
	// unreported is a loss of which no call has been told yet.
	unreported error
}

// firstError chooses among the errors of a call's steps. A loss is reported
// only once, so it comes before any other. A write that may have been applied comes next.
func firstError(errs ...error) error {
	for _, important := range [...]error{ErrLost, ErrUnknown} {
		if i := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, important) }); i >= 0 {
			return errs[i]
		}
	}
	return cmp.Or(errs...)
}

// positionPrefix begins a reply that is a position followed by the real reply.
var positionPrefix = []byte("*3\r\n+POSITION\r\n")

// cutPosition takes a whole reply apart. The position is nil if it has none.
func cutPosition(whole []byte) (position, reply []byte) {
	rest, found := bytes.CutPrefix(whole, positionPrefix)
	if !found {
		return nil, whole
	}
	var err error
	f := fields{rest, &err}
	if position = f.bytes(); err != nil {
		return nil, whole
	}
	return position, f.rest
}

// note records a position from a connection, unless a newer one has taken over meanwhile.
func (p *positions) note(conn uint64, position []byte) {
	if position != nil && conn >= p.from {
		p.latest, p.from = append(p.latest[:0], position...), conn
	}
}

// checkPosition has the latest position judged on a new connection.
// A voter that answers ERR is used unchecked: it is of a build that has no positions,
// or of another group, and then it will redirect the calls.
func (g *group) checkPosition(ctx context.Context, c *conn, s *socket) error {
	g.mu.Lock()
	p := &g.positions
	p.conns++
	c.number = p.conns
	latest := string(p.latest)
	g.mu.Unlock()
	if latest == "" {
		return nil
	}
	verdict, err := textOf(s.exchange(ctx, "SESSION.POSITION", latest))

	g.mu.Lock()
	defer g.mu.Unlock()
	reply, isReply := errors.AsType[errorReply](err)
	switch words := strings.Fields(string(reply)); {
	case isReply && firstWord(reply) == "ERR":
		return nil
	case len(words) == 3 && words[0] == "MOVED" && words[2] != c.addr && g.conn == c:
		c.reset(err)
		g.turnTo(words[2])
	case err == nil && verdict != "held":
		kind := ErrLost
		if verdict != "lost" {
			kind = ErrMaybeLost
		}
		p.unreported = fmt.Errorf("%w (in the group that %s serves)", kind, c.addr)
		p.latest, p.from = nil, c.number
		g.client.losses.Add(1)
	}
	return err
}
