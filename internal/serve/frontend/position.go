package frontend

import (
	"fmt"
	"strconv"
	"strings"
	"unsafe"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
)

// A client can find out whether its acknowledged writes have survived a recovery or a
// restore. After CLIENT POSITIONS it is told where in the log its writes are, and with
// SESSION.POSITION it has one judged by whichever group serves that hash slot now. A verdict lasts
// as long as the [voter.Continuity] does, and such a connection is answered in only one.

// Positions is the part of the voter that this needs. See [voter.Voter.Judge].
type Positions interface {
	Position() history.Position
	Continuity() voter.Continuity
	Judge(w voter.Write, withPosition bool, done func(voter.Judgement, *voter.Refusal))
}

// positions is what a connection has been told of them.
type positions struct {
	wanted     bool             // it has sent CLIENT POSITIONS
	continuity voter.Continuity // at that time
	told       history.Position
	awaited    int // verdicts
}

// maxAwaitedVerdicts may share a round. After a new era or a move, the Go client needs one for each of thousands of hash slots.
const maxAwaitedVerdicts = 256

// awaitsVerdicts reports whether the connection must not be read until one has come.
func (c *Conn) awaitsVerdicts() bool {
	return c.positions.awaited >= maxAwaitedVerdicts || c.positions.awaited > 0 && !c.order.unordered
}

// tellContinuity answers CLIENT POSITIONS.
func (c *Conn) tellContinuity(call *resp.Call) {
	switch s := c.service; {
	case !call.Ended():
	case s.cfg.Positions == nil:
		call.Misuse("this voter gives no positions")
	default:
		now := s.cfg.Positions.Continuity()
		c.positions.wanted, c.positions.continuity = true, now
		c.reply().Text(fmt.Sprintf("%d:%d-%x-%d", s.cfg.Group, now.Era, now.Founding[:], now.Setbacks))
	}
}

// outlived reports whether the connection must be closed rather than given answers from a continuity.
func (c *Conn) outlived(answeredIn voter.Continuity) bool {
	return c.positions.wanted && c.positions.continuity != answeredIn
}

// tellPosition begins the reply to a write with its position, unless the client has that
// already. The two are one reply, so that it cannot get the acknowledgement alone.
func (c *Conn) tellPosition(e resp.Encoder, p history.Position) {
	if p != c.positions.told {
		c.positions.told = p
		e.Raw([]byte("*3\r\n+POSITION\r\n"))
		c.service.encodePosition(e, p)
	}
}

func (s *Service) encodePosition(e resp.Encoder, p history.Position) {
	var text [96]byte
	e.Bulk(p.Append(append(strconv.AppendInt(text[:0], int64(s.cfg.Group), 10), ':')))
}

// judgePosition answers SESSION.POSITION.
func (c *Conn) judgePosition(call *resp.Call) {
	s := c.service
	number, text, _ := strings.Cut(string(call.Word()), ":")
	hashSlot := int(call.Integer("a hash slot", 0, keyspace.HashSlots-1))
	withPosition := call.Option("WITHPOSITION")
	group, err := strconv.ParseUint(number, 10, 16)
	position, ok := history.ParsePosition(text)
	if !ok || err != nil || s.cfg.Positions == nil {
		call.Misuse("that is not a position that a group has given")
	}
	if !call.Ended() {
		return
	}
	if s.isElsewhere(hashSlot) { // a store that has never heard of a move cannot tell that itself
		c.redirect(c.reply(), hashSlot)
		return
	}
	reply, inCall := c.replyLater(), true
	reply.burst.keep(int(unsafe.Sizeof(*reply.burst)))
	c.positions.awaited++
	write := voter.Write{HashSlot: hashSlot, Group: int(group), Position: position}
	answer := func(j voter.Judgement, judgedIn voter.Continuity, refusal *voter.Refusal) {
		switch {
		case refusal != nil:
			askToResend(reply.Encoder, hashSlot, refusal)
		case j.Verdict == voter.NotServed:
			c.redirect(reply.Encoder, hashSlot)
		case !c.closed && c.outlived(judgedIn):
			c.abort() // any answer tells the client that its earlier verdicts still hold
		case withPosition:
			reply.Array(2)
			reply.Text(string(j.Verdict))
			s.encodePosition(reply.Encoder, j.Present)
		default:
			reply.Text(string(j.Verdict))
		}
		c.positions.awaited--
		reply.finish()
	}
	s.cfg.Positions.Judge(write, withPosition, func(j voter.Judgement, refusal *voter.Refusal) {
		judgedIn := s.home.cfg.Positions.Continuity() // this runs under the voter's lock, which a porter's own would take again
		if inCall {
			answer(j, judgedIn, refusal)
			return
		}
		s.home.tell(c, func() {
			answer(j, judgedIn, refusal)
			c.settle()
		})
	})
	inCall = false
}

// endOldEra ends every connection when the voter has entered another era. Their waiting
// requests are withdrawn, and none has been served yet, since an election comes first.
func (s *Service) endOldEra() {
	if s.cfg.Positions == nil {
		return
	}
	now := s.cfg.Positions.Position()
	if now.Era == 0 || now.Era == s.era.Era && now.Founding == s.era.Founding {
		return
	}
	if s.era.Era != 0 {
		s.endAll()
	}
	s.era = now
}
