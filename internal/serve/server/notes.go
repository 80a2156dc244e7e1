package server

import (
	"example.com/muster/internal/protocol/history"
)

// A voter leaves a note of having been in service, since the command that started its group may be killed at any moment.

// noteServed has the host remember that the group has been formed, so that `muster form` never starts it afresh.
func (s *server) noteServed() {
	if s.hasServed || s.voter.Position() == (history.Position{}) {
		return
	}
	s.hasServed = true
	go func() {
		if err := s.cfg.Fleet.RecordServed(s.cfg.Group); err != nil {
			s.log.Warn("cannot note in the host's folder that the group has been formed", "error", err)
		}
	}()
}
