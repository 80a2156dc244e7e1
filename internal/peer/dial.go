package peer

import (
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/fleet"
	"example.com/muster/internal/roster"
)

const (
	// maxAddresses bounds the addresses being dialled or reached by dialling.
	maxAddresses = 64
	// maxWaiting is the backlog at which a dial stops collecting messages.
	maxWaiting = 1 << 20

	// The pause between dials of one address doubles from the first to the
	// last. It can be that long because a process that comes back dials us.
	firstRedial = 10 * time.Millisecond
	lastRedial  = 500 * time.Millisecond
)

// An address is a place where the voter has asked us to look for a process.
type address struct {
	name string // a client address, as in roster.Process.Addr
	link *link  // to whoever answered

	dialing   bool
	notBefore time.Duration
	pause     time.Duration
	waiting   []letter // for the dial in progress
	backlog   int      // bytes in waiting
}

// A letter is a message that waits for a link.
type letter struct {
	to      roster.BootKey
	message []byte
}

func (m letter) encode(buf []byte) []byte { return append(buf, m.message...) }

// sendByAddress sends to whoever is at to.Addr, dialling if need be.
func (t *Transport) sendByAddress(to roster.Process, encode func([]byte) []byte) {
	a := t.address(to.Addr)
	switch {
	case a == nil || a.backlog >= maxWaiting:
		t.stats.Dropped++
	case a.link != nil:
		a.link.send(encode)
	default:
		m := letter{to.Boot, encode(nil)}
		a.waiting = append(a.waiting, m)
		a.backlog += len(m.message)
		t.dial(a)
	}
}

// address returns the record for name, or nil if there is no room for one.
func (t *Transport) address(name string) *address {
	if a := t.addresses[name]; a != nil || name == "" {
		return a
	}
	if len(t.addresses) == maxAddresses {
		maps.DeleteFunc(t.addresses, func(_ string, a *address) bool { return a.link == nil && !a.dialing })
	}
	if len(t.addresses) < maxAddresses {
		t.addresses[name] = &address{name: name, pause: firstRedial}
	}
	return t.addresses[name]
}

func (t *Transport) dial(a *address) {
	if a.dialing {
		return
	}
	a.dialing = true
	time.AfterFunc(a.notBefore-t.loop.Now(), func() {
		id := t.id.Load()
		var found proof
		conn, err := t.connect(fleet.PeerAddr(a.name))
		if err == nil {
			if found, err = t.handshake(conn, dialer, id); err != nil {
				conn.Close()
				t.reject(a.name, err)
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
	if id != t.id.Load() && len(a.waiting) > 0 {
		t.dial(a) // these letters are the next incarnation's
		return
	}
	if a.link == nil {
		t.stats.Dropped += uint64(len(a.waiting))
	} else {
		a.pause = firstRedial
		for _, m := range a.waiting {
			a.link.send(m.encode)
		}
	}
	a.waiting, a.backlog = nil, 0
}

// forward sends over a new link what was waiting for its process.
func (t *Transport) forward(l *link) {
	for _, a := range t.addresses {
		a.waiting = slices.DeleteFunc(a.waiting, func(m letter) bool {
			if m.to != l.from.Boot {
				return false
			}
			l.send(m.encode)
			a.backlog -= len(m.message)
			return true
		})
	}
}
