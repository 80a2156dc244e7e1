package resolver

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// dialMaxAge lets dials in quick succession share a query.
	dialMaxAge = 100 * time.Millisecond
	// answerPatience is how long a dial waits for DNS that has been working, before it tries the last known address.
	// That comes second because it may have passed to another process.
	answerPatience = 250 * time.Millisecond
	// nextAddressAfter is how long one of a name's addresses has to itself.
	nextAddressAfter = 150 * time.Millisecond
)

// DialContext is Dial with a default dialer, in the form that HTTP and Redis clients take.
func (r *Resolver) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	return r.Dial(ctx, net.Dialer{}, addr)
}

// DialTLS is Dial and then a handshake, both within the dialer's timeout. The server's name defaults to addr's host.
func (r *Resolver) DialTLS(ctx context.Context, d net.Dialer, addr string, config *tls.Config) (*tls.Conn, error) {
	ctx, cancel := bounded(ctx, d.Timeout)
	defer cancel()
	plain, err := r.Dial(ctx, d, addr)
	if err != nil {
		return nil, err
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	conn := tls.Client(plain, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		plain.Close()
		return nil, err
	}
	return conn, nil
}

func bounded(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

// Dial returns a [*net.TCPConn] to whichever of a host's addresses accepts one first. It tries those that DNS
// gives, and if DNS fails or is late, the last known ones. If it had only those or none to try, the error matches an [*Error].
func (r *Resolver) Dial(ctx context.Context, d net.Dialer, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || host == "" {
		return d.DialContext(ctx, "tcp", addr)
	}
	if ip := literal(host); ip != nil {
		return r.connect(ctx, d, ip[0], port)
	}
	ctx, cancel := bounded(ctx, d.Timeout)
	defer cancel()
	race := race{ctx: ctx, results: make(chan attempt)}
	race.connect = func(ip netip.Addr) (net.Conn, error) { return r.connect(ctx, d, ip, port) }

	q := r.ask(host, dialMaxAge)
	answered, late := q.done, time.After(answerPatience)
	if r.Trouble() != nil {
		race.add(r.Known(host))
	}
	for answered != nil || race.running > 0 {
		select {
		case <-answered:
			answered, late = nil, nil
			race.add(q.addrs)
			if q.err != nil && !IsNotFound(q.err) {
				race.add(r.Known(host))
			}
		case <-late:
			race.add(r.Known(host))
		case <-race.next:
			race.begin()
		case a := <-race.results:
			if a.err == nil {
				return a.conn, nil
			}
			race.running, race.err = race.running-1, cmp.Or(race.err, a.err)
			race.begin()
		case <-ctx.Done():
			if race.begun == 0 {
				return nil, &Error{host, ctx.Err()}
			}
			return nil, cmp.Or[error](race.err, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()})
		}
		switch {
		case race.begun == 0 || race.running > 0:
		case answered != nil: // the caller will try again, and a late answer will be there by then
			return nil, fmt.Errorf("%w, and %w", race.err, &Error{host, &net.DNSError{Err: "no answer yet", Name: host, IsTimeout: true}})
		case q.err != nil:
			return nil, fmt.Errorf("%w, and %w", race.err, q.err)
		default:
			return nil, race.err
		}
	}
	return nil, q.err
}

// A race is the attempts of one dial.
type race struct {
	ctx     context.Context // ends with the dial
	connect func(netip.Addr) (net.Conn, error)
	results chan attempt

	addrs          []netip.Addr
	begun, running int
	next           <-chan time.Time // when to begin another
	err            error            // the first
}

type attempt struct {
	conn net.Conn
	err  error
}

func (r *race) add(addrs []netip.Addr) {
	before := len(r.addrs)
	for _, ip := range addrs {
		if !slices.Contains(r.addrs, ip) {
			r.addrs = append(r.addrs, ip)
		}
	}
	if len(r.addrs) > before {
		r.begin()
	}
}

// begin tries the next address, if there is one.
func (r *race) begin() {
	if r.begun == len(r.addrs) {
		return
	}
	ip := r.addrs[r.begun]
	r.begun, r.running, r.next = r.begun+1, r.running+1, time.After(nextAddressAfter)
	go func() {
		conn, err := r.connect(ip)
		select {
		case r.results <- attempt{conn, err}:
		case <-r.ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}()
}

func (r *Resolver) connect(ctx context.Context, d net.Dialer, ip netip.Addr, port string) (net.Conn, error) {
	if from := r.Source; from.IsValid() && !from.IsUnspecified() && from.Is4() == ip.Is4() && from.IsLoopback() == ip.IsLoopback() {
		d.LocalAddr, d.Control = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0)), choosePortLate
	}
	return d.DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port))
}
