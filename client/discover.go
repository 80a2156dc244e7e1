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
	anchors    []string   // by group
	voters     [][]string // by group: the leader, and in a small fleet its followers
	owners     []uint16   // a group for each hash slot
	serverName string     // from its certificate, if it showed one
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

	l := &layout{owners: make([]uint16, keyspace.HashSlots), serverName: fleetName(s.Conn)}
	reply, err := s.exchange(ctx, "SESSION.GROUPS")
	for anchors := fieldsOf(reply, &err); anchors.more(); {
		l.anchors = append(l.anchors, anchors.text())
	}
	if err != nil {
		return nil, err
	}
	if reply, err = s.exchange(ctx, "CLUSTER", "SLOTS"); err != nil {
		return nil, err
	}
	return l, l.readRanges(reply)
}

// readRanges takes the reply to CLUSTER SLOTS. That names no groups, so each range of
// hash slots goes to the group whose anchor is served by the same leader.
func (l *layout) readRanges(reply []byte) (err error) {
	served := make([][]string, keyspace.HashSlots) // each hash slot's voters
	for ranges := fieldsOf(reply, &err); ranges.more(); {
		r := ranges.array()
		first, last := r.number(), r.number()
		var voters []string
		for r.more() {
			node := r.array()
			voters = append(voters, net.JoinHostPort(node.text(), strconv.FormatInt(node.number(), 10)))
		}
		for hashSlot := max(first, 0); hashSlot <= min(last, keyspace.HashSlots-1); hashSlot++ {
			served[hashSlot] = voters
		}
	}
	if err != nil || len(l.anchors) == 0 || slices.ContainsFunc(served, func(voters []string) bool { return voters == nil }) {
		return fmt.Errorf("CLUSTER SLOTS: %w", errBadReply)
	}
	// Two groups' routes can name one address, if a pod has taken another's. So a range
	// with an anchor in it belongs to that anchor's group, and only others go by address.
	byRange, byLeader := map[*string]int{}, map[string]int{}
	for group, anchor := range l.anchors {
		voters := served[keyspace.HashSlot([]byte(anchor))]
		l.voters = append(l.voters, voters)
		byRange[&voters[0]], byLeader[voters[0]] = group, group
	}
	for hashSlot, voters := range served {
		group, found := byRange[&voters[0]]
		if !found {
			group, found = byLeader[voters[0]]
		}
		if !found {
			return fmt.Errorf("CLUSTER SLOTS: %w", errBadReply)
		}
		l.owners[hashSlot] = uint16(group)
	}
	return nil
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
