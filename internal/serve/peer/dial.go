package peer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
)

const (
	// maxAddresses bounds the addresses being dialled or reached by dialling.
	// It allows for both addresses of everything in a voter's directory.
	maxAddresses = 256
	// maxWaiting is the backlog at which a dial stops collecting messages.
	maxWaiting = 1 << 20

	// The pause between dials of one address doubles from the first to the
	// last. It can be that long because a process that comes back dials us.
	firstRedial = 10 * time.Millisecond
	lastRedial  = 500 * time.Millisecond
	// nameLife is how long a name is trusted to lead where it led when it was dialled.
	nameLife = 2 * time.Second
)

// An address is a place where the voter has asked us to look for a process.
type address struct {
	hostPort string // of a peer listener
	named    bool   // it is a process's name, and not only a bound address
	link     *link  // to whoever answered
	// trustedUntil is when to check that a name still leads to link. If it led
	// back to this process, it is when to dial it again.
	trustedUntil time.Duration

	dialing   bool
	notBefore time.Duration
	pause     time.Duration
	waiting   []waiter // for the dial in progress
	backlog   int      // bytes in waiting
}

// An envelope is a message that may go by several ways, but reaches no process twice.
type envelope struct {
	message []byte
	sentTo  []roster.BootKey
}

func (m envelope) encode(buf []byte) []byte { return append(buf, m.message...) }

func (m *envelope) sendOver(l *link) {
	if !slices.Contains(m.sentTo, l.from.Boot) {
		m.sentTo = append(m.sentTo, l.from.Boot)
		l.send(m.encode)
	}
}

// A waiter is an envelope that waits for a link, and the process that it is meant for.
type waiter struct {
	*envelope
	to roster.BootKey
}

// sendByAddress sends to whoever is at to's bound address, and to whoever is at
// its name. The first finds a process whose name has passed to a copy, and the
// second one that is behind a mapped port, or its successor.
func (t *Transport) sendByAddress(to roster.Process, m *envelope) {
	self, name := t.id.Load().self, fleet.PeerAddr(to.Addr)
	if to.BoundFor(self) && to.Bound != self.Bound && to.Bound != name {
		t.sendTo(t.address(to.Bound, false), waiter{m, to.Boot})
	}
	if name != self.Bound {
		t.sendTo(t.address(name, true), waiter{m, to.Boot})
	}
}

func (t *Transport) sendTo(a *address, w waiter) {
	switch {
	case a == nil || a.backlog >= maxWaiting:
		t.stats.Dropped++
	case a.link != nil:
		w.sendOver(a.link)
		t.checkName(a)
	case t.loop.Now() >= a.trustedUntil:
		a.waiting = append(a.waiting, w)
		a.backlog += len(w.message)
		t.dial(a)
	}
}

// address returns the record for hostPort, or nil if there is no room for one.
func (t *Transport) address(hostPort string, named bool) *address {
	if a := t.addresses[hostPort]; a != nil || hostPort == "" {
		return a
	}
	if len(t.addresses) == maxAddresses {
		maps.DeleteFunc(t.addresses, func(_ string, a *address) bool { return a.link == nil && !a.dialing })
	}
	if len(t.addresses) < maxAddresses {
		t.addresses[hostPort] = &address{hostPort: hostPort, named: named, pause: firstRedial}
	}
	return t.addresses[hostPort]
}

// checkName lets a name be dialled again if it has come to mean another IP
// address. The old link stays, since its process may well be alive.
func (t *Transport) checkName(a *address) {
	l := a.link
	if !a.named || a.hostPort == l.remote.String() || t.loop.Now() < a.trustedUntil {
		return
	}
	a.trustedUntil = t.loop.Now() + nameLife
	go func() {
		if found, err := t.resolve(a.hostPort); err != nil || slices.Contains(found, l.remote) {
			return
		}
		t.loop.Post(func() {
			if a.link == l {
				t.makeRoom(l.from.Slot)
				t.detach(l)
			}
		})
	}()
}

// detach parts a link from the address at which it was dialled.
func (t *Transport) detach(l *link) {
	if a := l.dialed; a != nil {
		a.link, a.trustedUntil, l.dialed = nil, 0, nil
	}
}

func (t *Transport) dial(a *address) {
	if a.dialing {
		return
	}
	a.dialing = true
	time.AfterFunc(a.notBefore-t.loop.Now(), func() {
		id := t.id.Load()
		var found proof
		conn, err := t.connect(a.hostPort)
		if err == nil {
			found, err = t.handshake(conn, dialer, id)
			if err != nil {
				conn.Close()
				if a.named || !errors.Is(err, errOtherGroup) { // an old IP address may well have been reused
					t.reject(a.hostPort, err)
				}
			}
		}
		t.loop.Post(func() { t.dialed(a, id, found, err) })
	})
}

// dialed ends a dial. What waited for it is sent or dropped, so no message
// waits longer than one attempt.
func (t *Transport) dialed(a *address, id *identity, found proof, err error) {
	a.dialing = false
	a.notBefore = t.loop.Now() + a.pause
	a.pause = min(2*a.pause, lastRedial)
	if err == nil {
		a.link = t.adopt(id, found, a)
	}
	if err == nil && id == t.id.Load() {
		a.trustedUntil = t.loop.Now() + nameLife
	}
	if id != t.id.Load() && len(a.waiting) > 0 {
		t.dial(a) // these envelopes are the next incarnation's
		return
	}
	if a.link == nil {
		t.stats.Dropped += uint64(len(a.waiting))
	} else {
		a.pause = firstRedial
		for _, w := range a.waiting {
			w.sendOver(a.link)
		}
	}
	a.waiting, a.backlog = nil, 0
}

// forward sends over a new link what was waiting for its process.
func (t *Transport) forward(l *link) {
	for _, a := range t.addresses {
		a.waiting = slices.DeleteFunc(a.waiting, func(w waiter) bool {
			if w.to != l.from.Boot {
				return false
			}
			w.sendOver(l)
			a.backlog -= len(w.message)
			return true
		})
	}
}
