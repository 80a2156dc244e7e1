package frontend

import (
	"bytes"
	"encoding/hex"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/replies"
)

const (
	// relayTimeout ends an uplink whose leader is heard from, and yet does not answer it.
	relayTimeout = 5 * time.Second
	// relayPause is how long reads are redirected after an uplink could not be made.
	relayPause = time.Second
)

// An Uplink is a follower's connection to its leader. It carries the relayed reads (relay.go)
// of all one user's connections that speak one version of the protocol.
type Uplink struct {
	service *Service
	key     uplinkKey
	wire    Wire // nil until it is open
	closed  bool
	scanner replies.Scanner
	// greetings counts the replies that come before those of the bursts.
	greetings int
	accepted  bool
	bursts    []*burst // unanswered, oldest first
}

type uplinkKey struct {
	leader, user string
	// successor, unless it is zero, is a credential of that user which the leader must know too.
	successor users.Hash
	resp3     bool
}

type uplinks struct {
	open        map[uplinkKey]*Uplink
	leader      string // as of the end of the last turn
	pausedUntil time.Duration
}

func (s *Service) canRelay() bool { return s.uplinks.leader != "" && s.clock >= s.uplinks.pausedUntil }

func (s *Service) relay(b *burst) {
	key := uplinkKey{s.uplinks.leader, b.relayedAs.Name, s.users.List().Successor(b.relayedAs), b.pending[0].resp3}
	u := s.uplinks.open[key]
	if u == nil {
		u = &Uplink{service: s, key: key}
		s.uplinks.open[key] = u
		s.cfg.Relays.Dial(key.leader, u)
	}
	b.keep(len(b.relayed))
	u.bursts = append(u.bursts, b)
	if u.wire != nil {
		u.send(b)
	}
}

func (u *Uplink) send(b *burst) {
	u.wire.Reserve(len(b.relayed))
	u.service.codec.Encoder(u.wire.Output(), false).Raw(b.relayed)
}

// followLeader ends the uplinks that lead to a former leader, or are too slow.
func (s *Service) followLeader(now time.Duration) {
	if s.cfg.Relays == nil || s.isPorter() {
		return
	}
	s.uplinks.leader = s.cfg.Relays.Leader()
	for key, u := range s.uplinks.open {
		if key.leader != s.uplinks.leader || len(u.bursts) > 0 && now-u.bursts[0].submitted > relayTimeout {
			u.Closed(nil)
		}
	}
}

// Opened gives u its wire, a login if the leader needs one, and what [Relays.IsSeated] wants.
func (u *Uplink) Opened(wire Wire, login fleet.Login, proof string) {
	u.wire = wire
	if u.closed {
		wire.Close()
		return
	}
	greet := func(words ...string) {
		e := u.service.codec.Encoder(wire.Output(), false)
		e.Array(len(words))
		e.Text(words...)
		u.greetings++
	}
	if login.Password != "" {
		greet("AUTH", login.User, login.Password)
	}
	words := []string{"CLIENT", "RELAY", u.key.user, proof}
	if u.key.successor != (users.Hash{}) {
		words = append(words, hex.EncodeToString(u.key.successor[:]))
	}
	greet(words...)
	if u.key.resp3 {
		greet("HELLO", "3")
	}
	for _, b := range u.bursts {
		u.send(b)
	}
}

// Received takes the whole replies at the start of data, and returns their length.
func (u *Uplink) Received(data []byte) (consumed int) {
	for !u.closed {
		n, err := u.scanner.Length(data[consumed:])
		reply := data[consumed : consumed+n]
		consumed += n
		switch {
		case n == 0 && err == nil:
			return consumed
		case err != nil || u.greetings > 0 && reply[0] == '-' || len(u.bursts) == 0:
			u.Closed(err)
		case u.greetings > 0:
			u.greetings--
		default:
			u.pass(reply)
		}
	}
	return consumed
}

var refusals = [][]byte{[]byte("-MOVED"), []byte("-TRYAGAIN"), []byte("-CLUSTERDOWN")}

// pass gives a reply to the oldest command that has none.
func (u *Uplink) pass(reply []byte) {
	b := u.bursts[0]
	if c := b.conn; !c.closed && !b.withdrawn {
		b.sendReady(int(b.pending[b.replied].after))
		before := len(b.out)
		c.encoder(b.output(len(reply))).Raw(reply)
		b.replied, c.held = b.replied+1, c.held+len(b.out)-before
		if slices.ContainsFunc(refusals, func(word []byte) bool { return bytes.HasPrefix(reply, word) }) {
			c.refuseAfter(b)
		}
		c.service.limitMemory(c) // a follower that lags may have weighed it too lightly
	}
	u.accepted, b.relayedReplies = true, b.relayedReplies+1
	if b.relayedReplies == len(b.pending) {
		u.bursts = slices.Delete(u.bursts, 0, 1)
		b.end(nil)
	}
}

// Drained is never called, since an uplink is never paused.
func (u *Uplink) Drained() {}

// Ended tells u that the leader will send no more.
func (u *Uplink) Ended() { u.Closed(nil) }

// Closed ends u, and redirects the reads that it has not answered.
func (u *Uplink) Closed(error) {
	if u.closed {
		return
	}
	s := u.service
	u.closed = true
	delete(s.uplinks.open, u.key)
	if u.wire != nil {
		u.wire.Abort()
	}
	if !u.accepted && u.key.leader == s.uplinks.leader {
		s.uplinks.pausedUntil = s.cfg.Backend.Now() + relayPause
	}
	for _, b := range u.bursts {
		b.end(&voter.Refusal{Kind: voter.Moved, Leader: s.uplinks.leader, Reason: "the leader has not answered this follower"})
	}
	u.bursts = nil
}
