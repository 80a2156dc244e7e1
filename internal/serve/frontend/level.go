package frontend

import (
	"cmp"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

const (
	needsUpgrade = " needs feature level 7: upgrade the fleet, and run `muster upgrade --finish`"

	ifOwnerTooEarly  = resp.Failure("ERR IFOWNER" + needsUpgrade)
	poolsTooEarly    = resp.Failure("ERR a pool" + needsUpgrade)
	countersTooEarly = resp.Failure("ERR a counter in SESSION.ATOMIC" + needsUpgrade)
)

// judgeLevel returns the refusal of a write that needs feature level 7, if the group is below it. The voter would
// instead refuse all that came with it, or raise the level and so close the way back from an upgrade.
func (s *Service) judgeLevel(call *resp.Call) resp.Failure {
	switch {
	case call.After != nil && !s.hasLevel(session.AfterLevel):
		return resp.AfterTooEarly
	case call.Op.HasIfOwner() && !s.hasLevel(session.IfOwnerLevel):
		return ifOwnerTooEarly
	case (call.Op.Kind == session.CreatePool || call.Op.Kind == session.TakeFromPool) && !s.hasLevel(session.PoolsLevel):
		return poolsTooEarly
	case call.Op.HasCounters() && !s.hasLevel(session.CountersLevel):
		return countersTooEarly
	}
	return ""
}

// judgeLevels returns the first such refusal in a transaction.
func (s *Service) judgeLevels(t *transaction) (first resp.Failure) {
	for _, q := range t.queue {
		if q.call != nil {
			first = cmp.Or(first, s.judgeLevel(q.call))
		}
	}
	return first
}
