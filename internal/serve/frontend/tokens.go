package frontend

import (
	"slices"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A token that does not verify is forged, or of a key that this voter lacks. REVOKED suits both, since the client then reserves
// again. But it promises that no other attempt at the write will succeed, so it must be logged and remembered under the write's ID.

// logsRefusalOf reports whether a write is to be refused in that way. Below that feature level
// it gets ERR instead, since a client's mistake must not close the way back from an upgrade.
func (s *Service) logsRefusalOf(call *resp.Call) bool {
	return call.Unverified && s.cfg.Backend.Sessions().Level() >= session.UnverifiedLevel
}

// judgeTickets sees to it that no write of a transaction is made if one has a bad token or receipt.
// It returns their refusal, unless there is none or it comes through the log.
func (s *Service) judgeTickets(t *transaction) resp.Failure {
	first := slices.IndexFunc(t.queue, func(q queued) bool { return q.call != nil && q.call.BadTicket != "" })
	if first < 0 {
		return ""
	}
	if bad := t.queue[first].call; !s.logsRefusalOf(bad) {
		return bad.BadTicket
	}
	for _, q := range t.queue {
		if q.call != nil && q.call.Op.Kind.Writes() {
			q.call.Revoke()
		}
	}
	return ""
}
