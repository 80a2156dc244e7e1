package server

import (
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/history"
)

// A voter leaves two notes of having been in service, since the command that started its group may be killed at any moment.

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

// noteAgainAfter is the wait after a note could not be written.
const noteAgainAfter = time.Second

// An admission is what the data directory says of the grow that added the group. It belongs to the loop.
type admission struct {
	noted         string // the grow's name
	read, writing bool
}

// isUnadmitted reports whether this storage was last in use under another grow than the fleet's files name.
// That holds for an empty directory too, from which a process could call the roll of four old ones,
// and for as long as the note cannot be read.
func (s *server) isUnadmitted() bool {
	if a := &s.admission; !a.read {
		noted, err := fleet.AdmittedBy(s.cfg.Data)
		a.noted, a.read = noted, err == nil
	}
	return !s.admission.read || s.credentials.Layout().GrowOf(s.cfg.Group) != s.admission.noted
}

// noteAdmitted lets storage that is in use restart its group from now on.
func (s *server) noteAdmitted() {
	if s.admission.writing || s.admission.read && !s.isUnadmitted() || s.voter.Position() == (history.Position{}) {
		return
	}
	s.admission.writing = true
	after, grow := admission{noted: s.admission.noted, read: s.admission.read}, s.credentials.Layout().GrowOf(s.cfg.Group)
	go func() {
		if err := fleet.RecordAdmitted(s.cfg.Data, grow); err != nil {
			s.log.Warn("cannot note in the data directory that the group has been admitted", "error", err)
			time.Sleep(noteAgainAfter)
		} else {
			after = admission{noted: grow, read: true}
		}
		s.loop.Post(func() { s.admission = after })
	}()
}
