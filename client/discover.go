package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/muster/internal/store/keyspace"
)

const (
	// nextAddrAfter is how long the first address has before the next is tried as well. Each further one has longer.
	nextAddrAfter = 200 * time.Millisecond
	// dialPatience is how long Dial goes on trying voters that are too busy to take it.
	dialPatience = 8 * time.Second
)

// A layout is what one voter says of its fleet.
type layout struct {
	anchors    []anchor
	voters     map[int][]string // by group, if it owns anything: the leader, and in a small fleet its followers
	owners     []int            // a group for each hash slot
	serverName string           // from its certificate, if it showed one
}

// firstLayout is discover for Dial. When many clients start together a
// voter may reset some of them, or be slow to answer, so it tries again after that.
func (c *Client) firstLayout(ctx context.Context) (*layout, error) {
	defer awaitTurnToStart(ctx)()
	for began, pause := clock(), nextAddrAfter; ; pause = min(2*pause, 2*time.Second) {
		l, err := c.discover(ctx, c.options.Addrs)
		if err == nil {
			return l, nil
		}
		if _, bad := badLogin(err); bad {
			return nil, fmt.Errorf("%w: check the user and the password: %w", ErrRejected, err)
		}
		if !isBusy(err) || clock()-began > dialPatience || sleep(ctx, rand.N(pause)) != nil {
			err = fmt.Errorf("cannot reach the fleet through %v (is it running, and is TLS right?): %w",
				c.options.Addrs, err)
			return nil, errors.Join(fmt.Errorf("%w: %w", ErrUnavailable, err), ctx.Err())
		}
	}
}

func isBusy(err error) bool {
	signs := []error{syscall.ECONNRESET, syscall.EPIPE, io.EOF, context.DeadlineExceeded}
	return slices.ContainsFunc(signs, func(sign error) bool { return errors.Is(err, sign) })
}

// discover returns the layout from whichever address gives it first. It lets the other attempts
// finish, since a voter counts a connection that never logs in toward a flood.
func (c *Client) discover(ctx context.Context, addrs []string) (*layout, error) {
	type result struct {
		layout *layout
		err    error
	}
	results := make(chan result, len(addrs))
	var errs []error
	for tried, failed := 0, true; len(errs) < len(addrs); {
		// If the others are only slow, the cause may be a crowd of handshakes from this very process.
		another := tried < len(addrs) && (failed || allSearchDials.spend())
		if another {
			go func(addr string) {
				l, err := c.askLayout(ctx, addr)
				results <- result{l, err}
			}(addrs[tried])
			tried++
		}
		var next <-chan time.Time
		if tried < len(addrs) {
			next = time.After(time.Duration(tried-len(errs)) * nextAddrAfter)
		}
		select {
		case <-next:
			failed = false
		case <-ctx.Done():
			return nil, errors.Join(append(errs, ctx.Err())...)
		case r := <-results:
			if r.err == nil {
				return r.layout, nil
			}
			errs, failed = append(errs, r.err), true
		}
	}
	return nil, errors.Join(errs...)
}

// askLayout takes only the values of ctx, and runs until the client is closed or its own time is over.
func (c *Client) askLayout(ctx context.Context, addr string) (*layout, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.dialTimeout())
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	s, err := c.open(ctx, addr, nil)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	l, err := readLayout(func(words ...any) ([]byte, error) { return s.exchange(ctx, words...) })
	if err == nil {
		l.serverName = fleetName(s.Conn)
	}
	return l, err
}

// readLayout gets a layout by asking two questions of one voter.
func readLayout(ask func(words ...any) ([]byte, error)) (*layout, error) {
	l := &layout{voters: map[int][]string{}, owners: slices.Repeat([]int{-1}, keyspace.HashSlots)}
	reply, err := ask("SESSION.GROUPS")
	for anchors := fieldsOf(reply, &err); anchors.more(); {
		l.anchors = append(l.anchors, anchor{key: anchors.text()})
	}
	if err != nil {
		return nil, err
	}
	reply, err = ask("CLUSTER", "SLOTS")
	if err != nil {
		return nil, err
	}
	return l, l.readRanges(reply)
}

// readRanges takes the reply to CLUSTER SLOTS.
func (l *layout) readRanges(reply []byte) (err error) {
	for ranges := fieldsOf(reply, &err); ranges.more(); {
		r := ranges.array()
		first, last := r.number(), r.number()
		var voters []string
		group := -1
		for r.more() {
			node := r.array()
			voters = append(voters, net.JoinHostPort(node.text(), strconv.FormatInt(node.number(), 10)))
			group = groupOfNode(node.text())
		}
		l.voters[group] = voters
		for hashSlot := max(first, 0); hashSlot <= min(last, keyspace.HashSlots-1); hashSlot++ {
			l.owners[hashSlot] = group
		}
	}
	if err != nil || len(l.anchors) == 0 || slices.Contains(l.owners, -1) {
		return fmt.Errorf("CLUSTER SLOTS: %w", errBadReply)
	}
	for i, a := range l.anchors {
		l.anchors[i].group = l.owners[keyspace.HashSlot([]byte(a.key))]
	}
	return nil
}

// groupOfNode reads a node's ID: its group and then four digits for its slot, in hexadecimal. A bad one gives -1.
func groupOfNode(id string) int {
	group, err := strconv.ParseUint(id[:max(len(id)-4, 0)], 16, 16)
	if err != nil {
		return -1
	}
	return int(group)
}

// fleetName returns the name that all of a fleet's certificates share, if conn's has it.
func fleetName(conn net.Conn) string {
	if secure, ok := conn.(*tls.Conn); ok {
		for _, name := range secure.ConnectionState().PeerCertificates[0].DNSNames {
			if strings.HasSuffix(name, ".muster.internal") {
				return name
			}
		}
	}
	return ""
}
