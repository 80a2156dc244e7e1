package frontend

import (
	"fmt"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A new pool must not give out addresses that another has left reserved (session/strays.go), and those may be in any group.
// So its command waits for the connection's earlier ones, which may delete a pool, and then until every group has been asked.

// A rangeCheck lasts until its command has been dealt with.
type rangeCheck struct {
	asked, answered bool
	refusal         resp.Failure
}

func (c *Conn) awaitsRanges() bool {
	check := c.wait.forRanges
	return check != nil && !check.answered && (check.asked || len(c.bursts) > 0)
}

// holdForRanges reports whether a command that has some CreatePool ops must be postponed.
func (c *Conn) holdForRanges(ops ...*session.Op) bool {
	s := c.service
	if check := c.wait.forRanges; check != nil && check.asked {
		return !check.answered
	}
	var ranges []session.PoolRange
	for _, op := range ops {
		if r, isOfAddresses := op.PoolRange(); isOfAddresses {
			ranges = append(ranges, r)
		}
	}
	if len(ranges) == 0 || s.cfg.CountStrays == nil || !s.hasLevel(session.CheckedValuesLevel) || !s.cfg.Backend.Leads() {
		return false
	}
	check := new(rangeCheck)
	c.wait.forRanges = check
	if len(c.bursts) > 0 {
		return true
	}
	if c.transaction == nil && s.cfg.Backend.Sessions().Peek(&session.Op{Kind: session.ReadPool, Key: ops[0].Key}).Status == session.OK {
		return false // it creates nothing
	}
	check.asked = true
	isIndependent := c.order.unordered && c.transaction == nil
	s.cfg.CountStrays(ranges, func(strays int, err error) {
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

func (t *transaction) newPools() (ops []*session.Op) {
	for _, q := range t.queue {
		if q.call != nil && q.call.Op.Kind == session.CreatePool {
			ops = append(ops, &q.call.Op)
		}
	}
	return ops
}
