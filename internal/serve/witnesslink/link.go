// Package witnesslink carries requests from a data group's voters to the leader of a witness, and the replies back.
//
// Every data voter keeps a mutual TLS connection to every process of its witnesses, on the event loop. A witness's process says
// on each whether it leads, and where its members are. So the moment that a witness has a new leader, its clients
// send that one whatever is unanswered, with no timeout, lookup or handshake.
//
// The certificate alone decides what a connection may do: a data voter's touches only its own group's
// records, and a witness's speaks only for that witness. All else here can only cost time.
// Requests and replies may be lost, repeated or reordered.
package witnesslink

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/tlswear"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
	"example.com/muster/internal/serve/peer"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/witness"
)

// A link has the frames of package peer. The first byte of each says what follows, and an unknown one is ignored.
const (
	requestFrame     = iota + 1 // a witness.Request
	replyFrame                  // a witness.Reply
	whereaboutsFrame            // Whereabouts, in JSON
	straysFrame                 // the same, of a data group's processes. See strays.go
)

const (
	// maxOutbox is the backlog at which a link drops what it is given.
	maxOutbox = 1 << 20
	// maxFrame bounds the input that a link holds.
	maxFrame = max(witness.MaxRequest, witness.MaxReply)
	// maxMembers allows for a learner in every slot, and maxWhereabouts is more than so many take.
	maxMembers, maxWhereabouts = 2 * roster.MaxSlots, 16 << 10
)

// Whereabouts say where a witness's processes are. They are hints. A data voter fills in only Members.
type Whereabouts struct {
	Self roster.Process `json:"self"`
	// Era and Term are zero unless it leads.
	Era     uint64           `json:"era,omitzero"`
	Term    uint64           `json:"term,omitzero"`
	Members []roster.Process `json:"members,omitempty"`
}

func (w *Whereabouts) leads() bool { return w.Term != 0 }

func (w *Whereabouts) append(buf []byte) []byte { return append(buf, binfmt.JSON(w)...) }

var errMalformed = errors.New("it sent a malformed frame")

func parseWhereabouts(text []byte) (w Whereabouts, err error) {
	malformed := func(p roster.Process) bool { return p.Check() != nil }
	if len(text) > maxWhereabouts {
		return w, errMalformed
	}
	err = json.Unmarshal(text, &w)
	if err != nil || len(w.Members) > maxMembers || malformed(w.Self) || slices.ContainsFunc(w.Members, malformed) {
		return w, errMalformed
	}
	return w, nil
}

// A link is one connection. Either side may have dialled it.
type link struct {
	hub    *hub
	conn   *loop.Conn
	who    fleet.Voter // as its certificate says
	cert   *x509.Certificate
	dialed string // empty if the other side dialled
	dead   bool
	bytes  int64 // sent and received

	said       Whereabouts   // by a witness's process, or a stray
	unanswered int           // of a data voter's requests
	receiptAt  time.Duration // of the last that it was given, or zero
}

// send reports whether there was room for the frame.
func (l *link) send(kind byte, encode func([]byte) []byte) bool {
	if l.dead || l.conn.Unsent() >= maxOutbox {
		return false
	}
	out := l.conn.Output()
	before := len(*out)
	*out = peer.AppendFrame(*out, func(buf []byte) []byte { return encode(append(buf, kind)) })
	l.wear(len(*out) - before)
	return true
}

// isWorn has a data voter dial another link to the same process, which then takes this one's place.
func (l *link) isWorn() bool { return l.bytes >= tlswear.Limit }

func (l *link) wear(bytes int) {
	was := l.isWorn()
	l.bytes += int64(bytes)
	if l.isWorn() != was {
		l.hub.tendBy(0)
	}
}

// Received implements loop.Handler.
func (l *link) Received(data []byte) (consumed int) {
	for !l.dead {
		frame, rest, err := peer.CutFrame(data[consumed:])
		switch {
		case len(frame) > 0:
			l.wear(len(data) - consumed - len(rest))
			err = l.hub.side.received(l, frame[0], frame[1:])
		case err == nil && frame == nil && len(rest) <= maxFrame:
			return consumed
		default:
			err = errMalformed
		}
		if err != nil {
			l.hub.complaints.Do(func() {
				l.hub.cfg.Log.Warn("dropped a link between a group and a witness", "with", l.who, "error", err)
			})
			l.drop()
		}
		consumed = len(data) - len(rest)
	}
	return consumed
}

// Drained implements loop.Handler.
func (l *link) Drained() {}

// Ended implements loop.Handler.
func (l *link) Ended() { l.drop() }

// Closed implements loop.Handler.
func (l *link) Closed(error) { l.drop() }

func (l *link) drop() {
	if l.dead {
		return
	}
	l.dead = true
	l.conn.Abort()
	l.hub.links = slices.DeleteFunc(slices.Clone(l.hub.links), func(other *link) bool { return other == l }) // a caller may be ranging over them
	l.hub.side.closed(l)
	l.hub.tendBy(0)
}
