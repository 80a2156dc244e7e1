package frontend

import (
	"cmp"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

const ifOwnerTooEarly = resp.Failure("ERR IFOWNER needs feature level 7: upgrade the fleet, and run `muster upgrade --finish`")

// judgeLevel returns the refusal of a write that has IFOWNER or AFTER, if the group is below that level. The voter would
// instead refuse all that came with it, or raise the level and so close the way back from an upgrade.
func (s *Service) judgeLevel(call *resp.Call) resp.Failure {
	switch level := s.cfg.Backend.Sessions().Level(); {
	case level < session.AfterLevel && call.After != nil:
		return resp.AfterTooEarly
	case level < session.IfOwnerLevel && call.Op.HasIfOwner():
		return ifOwnerTooEarly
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
