package frontend

import (
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

const doubtfulDate = resp.Failure("ERR the clocks of this group's running voters are over 5 s apart, so EXAT, PXAT, and EXPIRE with GT or LT are refused: " +
	"correct the clock that `muster status` names, or start the other voters")

// judgeDate returns the refusal of a command that has just been parsed, if its date may have
// given too long a TTL. That error would outlast the correction of the clock.
func (s *Service) judgeDate(call *resp.Call) resp.Failure {
	if call.ByDate && call.Failure == "" && s.doubtsDate() {
		return doubtfulDate
	}
	return ""
}

// addDate gives an op that is about to be submitted the date, if it compares a TTL with one. A store of a lower level would remember that as an argument.
// It returns a refusal if that date is in doubt, since the outcome would outlast the correction too.
func (s *Service) addDate(op *session.Op) resp.Failure {
	if !op.ComparesExpiry() || !s.hasLevel(session.DatedTTLsLevel) {
		return ""
	}
	op.Cursor = uint64(max(s.expiryDate().UnixNano(), 0))
	if s.doubtsDate() {
		return doubtfulDate
	}
	return ""
}

// addDates is addDate for a transaction, whose commands all run at its EXEC.
func (s *Service) addDates(t *transaction) resp.Failure {
	for _, q := range t.queue {
		if q.call != nil {
			if refusal := s.addDate(&q.call.Op); refusal != "" {
				return refusal
			}
		}
	}
	return ""
}

func (s *Service) doubtsDate() bool { return s.cfg.DoubtsDate != nil && s.cfg.DoubtsDate() }
