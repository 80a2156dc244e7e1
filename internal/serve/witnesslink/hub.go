package witnesslink

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
)

const (
	// The pause between two dials of one address doubles from firstPause to longestPause,
	// or only to urgentPause while requests are waiting for a leader.
	firstPause, urgentPause, longestPause = 20 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second
	// maxLinks bounds the links with holders of one slot's certificate.
	maxLinks = 8
)

// Config is what both sides need.
type Config struct {
	// Self is this process's slot, and Addr its client address.
	Self fleet.Voter
	Addr string
	// Fleet returns the latest fleet.toml, and Home the client address at which that has a voter.
	Fleet func() *fleet.Config
	Home  func(fleet.Voter) string
	// Dial is peer.Transport's DialAcross. It is called off the loop.
	Dial func(hostPort string) (*tls.Conn, fleet.Voter, error)
	// Check, if set, returns an error if a client must take no word from a witness with these members.
	// It is asked at every reply, since its answer may change while a link is open.
	Check func(members []roster.Process) error
	// Lost, if set, is called now and then while a client has no link to a witness's leader. See [Client.Suggest].
	Lost func(w int)
	// Seen, if set, is told the client addresses of a witness's members whenever those change. A later process can suggest them.
	Seen func(w int, addrs []string)
	// Found, if set, is told the client address of each stray of a client's own group.
	Found func(addr string)
	Log   *slog.Logger
}

// A side is a Client or a Server, as its hub sees it.
type side interface {
	// opened returns false to refuse a new link.
	opened(*link) bool
	received(l *link, kind byte, payload []byte) error
	closed(*link)
	// wanted names each peer listener that it should have a link to, and has not.
	wanted(want func(hostPort string, urgent bool))
}

// A hub keeps one process's links, and dials those that it lacks. Its methods belong to the loop.
type hub struct {
	cfg   Config
	loop  *loop.Loop
	side  side
	links []*link // oldest first
	dials map[string]*dial

	timer      *time.Timer
	tendAt     time.Duration // zero unless the timer is set
	revoked    func(*x509.Certificate) bool
	complaints rate.Sometimes
}

// A dial is the history of the attempts at one address.
type dial struct {
	running      bool
	ended, pause time.Duration
}

func newHub(l *loop.Loop, cfg Config, s side) *hub {
	h := &hub{cfg: cfg, loop: l, side: s, dials: map[string]*dial{}, complaints: rate.Sometimes{Interval: time.Minute}}
	h.timer = time.AfterFunc(0, func() { l.Post(h.tend) })
	return h
}

// Accept takes a connection that the other side has dialled. Any goroutine may call it.
func (h *hub) Accept(conn *tls.Conn, who fleet.Voter) {
	h.loop.Post(func() { h.adopt(conn, who, "") })
}

// Revoke drops the links whose certificates have been revoked since their handshakes.
func (h *hub) Revoke(revoked func(*x509.Certificate) bool) {
	h.revoked = revoked
	for _, l := range h.links {
		if revoked(l.cert) {
			l.drop()
		}
	}
}

// FleetChanged has it act on a new answer of Config.Fleet.
func (h *hub) FleetChanged() { h.tendBy(0) }

// Links returns how many are open.
func (h *hub) Links() int { return len(h.links) }

func (h *hub) adopt(conn *tls.Conn, who fleet.Voter, dialed string) {
	l := &link{hub: h, who: who, cert: conn.ConnectionState().PeerCertificates[0], dialed: dialed}
	h.loop.Adopt(conn, h.urgency(), func(c *loop.Conn) loop.Handler {
		l.conn = c
		return l
	})
	h.links = append(h.links, l)
	admitted := (h.revoked == nil || !h.revoked(l.cert)) && h.side.opened(l)
	if !admitted {
		l.drop()
	}
	if same := h.linksWhere(func(other *link) bool { return other.who == who }); len(same) > maxLinks {
		same[0].drop()
	}
}

// urgency has a reply wake a data voter at once. A request waits for the witness's next round, as a client's does.
func (h *hub) urgency() loop.Urgency {
	_, isClient := h.side.(*Client)
	return loop.Urgency(isClient)
}

func (h *hub) linksWhere(test func(*link) bool) []*link {
	return slices.DeleteFunc(slices.Clone(h.links), func(l *link) bool { return !test(l) })
}

// tendBy has tend called after some time, or sooner. While no link is lacking, nothing wakes the process.
func (h *hub) tendBy(wait time.Duration) {
	if at := h.loop.Now() + wait; h.tendAt == 0 || at < h.tendAt {
		h.tendAt = at
		h.timer.Reset(wait)
	}
}

// tend dials whichever of the lacking links are due.
func (h *hub) tend() {
	now, wanted := h.loop.Now(), map[string]bool{}
	h.tendAt = 0
	h.side.wanted(func(hostPort string, urgent bool) { wanted[hostPort] = wanted[hostPort] || urgent })
	delete(wanted, "")
	for _, l := range h.links {
		if !l.isWorn() {
			delete(wanted, l.dialed)
		}
	}
	maps.DeleteFunc(h.dials, func(_ string, d *dial) bool { return !d.running && now > d.ended+2*longestPause })
	for hostPort, urgent := range wanted {
		if h.dials[hostPort] == nil {
			h.dials[hostPort] = &dial{}
		}
		d := h.dials[hostPort]
		if urgent {
			d.pause = min(d.pause, urgentPause)
		}
		if wait := d.ended + d.pause - now; wait > 0 {
			h.tendBy(wait)
		} else if !d.running {
			d.running = true
			go h.dial(hostPort, d)
		}
	}
}

func (h *hub) dial(hostPort string, d *dial) {
	conn, who, err := h.cfg.Dial(hostPort)
	h.loop.Post(func() {
		*d = dial{ended: h.loop.Now(), pause: min(max(2*d.pause, firstPause), longestPause)}
		if err == nil {
			h.adopt(conn, who, hostPort)
		} else if errors.Is(err, fleet.ErrWithdrawn) {
			h.complaints.Do(func() { h.cfg.Log.Warn("refused a link between a group and a witness", "with", hostPort, "error", err) })
		}
		h.tendBy(firstPause)
	})
}
