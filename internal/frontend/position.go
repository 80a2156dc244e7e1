package frontend

import (
	"strconv"
	"strings"

	"example.com/muster/internal/frontend/resp"
	"example.com/muster/internal/marks"
	"example.com/muster/internal/voter"
)

// A client can find out whether its acknowledged writes have survived a recovery or a
// restore. After CLIENT POSITIONS it is told where in the log its writes are, and with
// SESSION.POSITION it has the latest of those judged on each new connection. That is
// enough because a connection never outlives an era, and no era loses its own entries.

// Positions is the part of the voter that this needs. See [voter.Voter.Judge].
type Positions interface {
	Position() marks.Position
	Judge(marks.Position, func(marks.Verdict, *voter.Refusal))
}

// tellPosition begins the reply to a write with its position, unless the client has that
// already. The two are one reply, so that it cannot get the acknowledgement alone.
func (c *Conn) tellPosition(e resp.Encoder) {
	if p := c.service.cfg.Positions.Position(); p != c.toldPosition {
		c.toldPosition = p
		var text [96]byte
		e.Raw([]byte("*3\r\n+POSITION\r\n"))
		e.Bulk(p.Append(append(strconv.AppendInt(text[:0], int64(c.service.cfg.Group), 10), ':')))
	}
}

// judgePosition answers SESSION.POSITION. The connection is not read until it has, which bounds the verdicts awaited.
func (c *Conn) judgePosition(call *resp.Call) {
	s := c.service
	// A position names its group, since any key that it might be routed by can move to another.
	group, text, _ := strings.Cut(string(call.Word()), ":")
	position, ok := marks.ParsePosition(text)
	if !ok || group != strconv.Itoa(s.cfg.Group) || s.cfg.Positions == nil {
		call.Misuse("that is not a position that this group has given")
		return
	}
	reply, inCall := c.replyLater(), true
	c.awaitsVerdict = true
	s.cfg.Positions.Judge(position, func(verdict marks.Verdict, refusal *voter.Refusal) {
		if refusal == nil {
			reply.Text(string(verdict))
		} else {
			askToResend(reply.Encoder, s.ownHashSlot(), refusal)
		}
		c.awaitsVerdict = false
		if reply.finish(); !inCall {
			c.settle()
		}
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
		for c := range s.conns {
			for _, b := range c.bursts {
				b.request.Withdrawn = true
			}
			c.Ended()
		}
	}
	s.era = now
}
