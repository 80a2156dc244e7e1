package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/keyspace"
)

// nextAddrAfter is how long Dial waits for one of Options.Addrs before it tries the next as well.
const nextAddrAfter = 200 * time.Millisecond

// A layout is what one voter says of its fleet.
type layout struct {
	anchors    []anchor
	voters     map[int][]string // by group, if it owns anything: the leader, and in a small fleet its followers
	owners     []int            // a group for each hash slot
	serverName string           // from its certificate, if it showed one
}

// discover returns the layout from whichever of Options.Addrs gives it first.
func discover(ctx context.Context, o Options) (*layout, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		layout *layout
		err    error
	}
	results := make(chan result, len(o.Addrs))
	var errs []error
	for untried := o.Addrs; len(errs) < len(o.Addrs); {
		var next <-chan time.Time
		if len(untried) > 0 {
			addr := untried[0]
			untried, next = untried[1:], time.After(nextAddrAfter)
			go func() {
				l, err := askLayout(ctx, &o, addr)
				results <- result{l, err}
			}()
		}
		select {
		case <-next:
		case r := <-results:
			if r.err == nil {
				return r.layout, nil
			}
			errs = append(errs, r.err)
		}
	}
	return nil, errors.Join(errs...)
}

func askLayout(ctx context.Context, o *Options, addr string) (*layout, error) {
	ctx, cancel := context.WithTimeout(ctx, o.dialTimeout())
	defer cancel()
	s, err := o.open(ctx, addr, nil)
	if err != nil {
		return nil, err
	}
	defer s.Close()

	l := &layout{voters: map[int][]string{}, owners: slices.Repeat([]int{-1}, keyspace.HashSlots), serverName: fleetName(s.Conn)}
	reply, err := s.exchange(ctx, "SESSION.GROUPS")
	for anchors := fieldsOf(reply, &err); anchors.more(); {
		l.anchors = append(l.anchors, anchor{key: anchors.text()})
	}
	if err != nil {
		return nil, err
	}
	if reply, err = s.exchange(ctx, "CLUSTER", "SLOTS"); err != nil {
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

// groupOfNode reads a node's ID, which is its group and then four digits for its slot, in hexadecimal. A bad one gives -1.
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
