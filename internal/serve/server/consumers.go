package server

import (
	"net/http"
	"time"

	"example.com/muster/internal/store/session"
)

// drops counts the events that the group has dropped while this process led it. Any other role may be replaying old ones.
type drops struct {
	total, logged uint64
	nextLine      time.Duration
}

// countDrops runs in each turn.
func (s *server) countDrops(now time.Duration) {
	d := &s.drops
	if n := s.voter.Sessions().TakeDropped(); n > 0 && s.voter.Leads() {
		d.total += n
	}
	if d.total > d.logged && now >= d.nextLine {
		s.log.Warn("dropped events that a consumer had not read: see `muster consumers`", "events", d.total-d.logged)
		d.logged, d.nextLine = d.total, now+10*time.Second
	}
}

func (s *server) consumers(_ http.ResponseWriter, r *http.Request) (any, error) {
	if err := s.checkMayReadNames(r); err != nil {
		return nil, err
	}
	return ask(r.Context(), s, commandTimeout, func(answer func([]session.Lag, error)) { answer(s.voter.Sessions().LagsWithGaps(), nil) })
}
