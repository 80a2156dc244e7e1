package sweeper

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
)

// If the network keeps a sweeper from a leader, it goes through one of that leader's followers, as a client does
// (frontend/splice.go). It needs no CLIENT SPLICED, since its commands are safe however late they arrive.
const (
	// A follower ends a splice after twelve seconds. No exchange begins on one that is older than splicedUse.
	splicedUse = 8 * time.Second
	// detourTime is for how long a link goes on that way before it tries the leader again.
	detourTime = time.Minute
)

// A spliced connection goes through a follower.
type spliced struct {
	net.Conn
	until time.Time
}

func isOutworn(conn net.Conn) bool {
	s, ok := conn.(spliced)
	return ok && time.Now().After(s.until)
}

type detour struct {
	follower string
	until    time.Time
}

// dial makes a link to a group's leader, which connects at its first command.
func (s *sweeper) dial(group int) *link {
	route := s.Routes().Route(group)
	leader := route.LeaderAddr()
	followers := slices.DeleteFunc(slices.Clone(route.Members[:]), func(addr string) bool { return addr == "" || addr == leader })
	var last atomic.Pointer[detour]
	return &link{addr: leader, connect: func(ctx context.Context) (net.Conn, error) {
		if d := last.Load(); d != nil && time.Now().Before(d.until) {
			return s.connect(ctx, group, leader, d.follower)
		}
		conn, err := s.connect(ctx, group, leader, "")
		if _, answered := errors.AsType[refusal](err); err == nil || answered || len(followers) == 0 {
			return conn, err
		}
		follower := followers[rand.N(len(followers))] // just one, so that a group which is down holds a sweep up only briefly
		conn, detourErr := s.connect(ctx, group, leader, follower)
		if detourErr != nil {
			return nil, err
		}
		last.Store(&detour{follower, time.Now().Add(detourTime)})
		return conn, nil
	}}
}

// connect returns a connection that has logged in at a leader. It goes through a follower, if one is given.
// Where no password is needed it sends none, unless the default user's connections have filled a voter.
func (s *sweeper) connect(ctx context.Context, group int, leader, follower string) (net.Conn, error) {
	conn, err := s.connectAs(ctx, group, leader, follower, fleet.Login{})
	if isFull(err) && s.OwnLogin != nil {
		return s.connectAs(ctx, group, leader, follower, s.OwnLogin(group))
	}
	return conn, err
}

func isFull(err error) bool {
	r, refused := errors.AsType[refusal](err)
	return refused && strings.HasPrefix(string(r), "ERR max number of clients")
}

// connectAs uses a login where the sweeper's credentials have none.
func (s *sweeper) connectAs(ctx context.Context, group int, leader, follower string, login fleet.Login) (_ net.Conn, err error) {
	began := time.Now()
	raw, err := cmp.Or(s.Names, resolver.Default).Dial(ctx, net.Dialer{Timeout: timeout}, cmp.Or(follower, leader))
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			raw.Close()
		}
	}()
	if follower == "" {
		return s.greet(raw, group, leader, login)
	}
	conn, err := s.greet(raw, group, follower, login)
	if err == nil {
		var p pipeline
		p.add("CLIENT", []byte("SPLICE"))
		err = firstRefusal(exchange(conn, &p))
	}
	if err == nil {
		conn, err = s.greet(raw, group, leader, login)
	}
	return spliced{conn, began.Add(splicedUse)}, err
}

// greet begins TLS with a voter, if that needs it, and logs in.
func (s *sweeper) greet(conn net.Conn, group int, addr string, otherwise fleet.Login) (net.Conn, error) {
	config, login, err := s.Credentials(group, fleet.HostOf(addr))
	if err != nil {
		return nil, err
	}
	if config != nil {
		config = config.Clone()
		config.ServerName = cmp.Or(config.ServerName, fleet.HostOf(addr))
		conn = tls.Client(conn, config) // the exchange below has the handshake
	}
	var p pipeline
	login = cmp.Or(login, otherwise)
	if login.User != "" {
		p.add("AUTH", []byte(login.User), []byte(login.Password))
	} else {
		p.add("PING") // which a voter that is full refuses
	}
	if err := firstRefusal(exchange(conn, &p)); err != nil || s.Proof == nil {
		return conn, err
	}
	p = pipeline{}
	p.add("CLIENT", []byte("SWEEPER"), []byte(s.Proof(group))) // if that is refused, so are the revocations, but the checks need no proof
	_, err = exchange(conn, &p)
	return conn, err
}

func firstRefusal(all []reply, err error) error {
	if err != nil {
		return err
	}
	return all[0].err()
}
