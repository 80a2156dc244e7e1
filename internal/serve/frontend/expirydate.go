package frontend

import (
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

const doubtfulDate = resp.Failure("ERR the clocks of this group's running voters are over 5 s apart, so EXAT and PXAT are refused: " +
	"correct the clock that `muster status` names, or start the other voters")

// judgeDate returns the refusal of a command that has just been parsed, if its date may have
// given too long a TTL. That error would outlast the correction of the clock.
func (s *Service) judgeDate(call *resp.Call) resp.Failure {
	if call.ByDate && call.Failure == "" && s.cfg.DoubtsDate != nil && s.cfg.DoubtsDate() {
		return doubtfulDate
	}
	return ""
}

// addDate gives an op that has just been parsed the date, if it compares a TTL with one. A store of a lower level would remember that as an argument.
func (s *Service) addDate(op *session.Op) {
	if op.ComparesExpiry() && s.hasLevel(session.DatedTTLsLevel) {
		op.Cursor = uint64(max(s.expiryDate().UnixNano(), 0))
	}
}
