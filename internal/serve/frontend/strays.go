package frontend

import (
	"fmt"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A new pool must not give out addresses that another has left reserved (session/strays.go), and those may be in any group.
// So its command waits for the connection's earlier ones, which may delete a pool, and then until every group has been asked.
// A transaction cannot wait so between its commands, and may not create one.

// A rangeCheck lasts until its command has been dealt with.
type rangeCheck struct {
	asked, answered bool
	refusal         resp.Failure
}

func (c *Conn) awaitsRanges() bool {
	check := c.wait.forRanges
	return check != nil && !check.answered && (check.asked || len(c.bursts) > 0)
}

// holdForRanges reports whether a CreatePool op must be postponed.
func (c *Conn) holdForRanges(op *session.Op) bool {
	s := c.service
	if check := c.wait.forRanges; check != nil && check.asked {
		return !check.answered
	}
	if !s.needsRangeCheck(op) || s.cfg.CountStrays == nil || !s.cfg.Backend.Leads() {
		return false
	}
	check := new(rangeCheck)
	c.wait.forRanges = check
	if len(c.bursts) > 0 {
		return true
	}
	if s.cfg.Backend.Sessions().Peek(&session.Op{Kind: session.ReadPool, Key: op.Key}).Status == session.OK {
		op.Flags |= session.IfPresent // so that it creates nothing even if a DEL is ahead of it in the log
		return false
	}
	check.asked = true
	isIndependent := c.order.unordered
	r, _ := op.PoolRange()
	s.cfg.CountStrays([]session.PoolRange{r}, func(strays int, err error) {
		s.home.tell(c, func() { check.answered, check.refusal = true, refusalOfRanges(strays, err, isIndependent) })
	})
	return true
}

func refusalOfRanges(strays int, err error, isIndependent bool) resp.Failure {
	switch {
	case strays > 0:
		return resp.Failure(fmt.Sprintf("ERR %d addresses of this range are still reserved under a pool that has been changed or deleted: "+
			"end their sessions, and try again a minute later", strays))
	case err != nil:
		return passingFailure(isIndependent, "a new pool of addresses needs every group, and one has not answered: try again when `muster status` passes")
	}
	return ""
}

func (c *Conn) judgeRanges() resp.Failure {
	if c.wait.forRanges == nil {
		return ""
	}
	return c.wait.forRanges.refusal
}

func (s *Service) needsRangeCheck(op *session.Op) bool {
	if op.Kind != session.CreatePool {
		return false
	}
	_, isOfAddresses := op.PoolRange()
	return isOfAddresses && s.hasLevel(session.CheckedValuesLevel)
}
