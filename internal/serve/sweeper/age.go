package sweeper

import (
	"slices"
	"time"
)

// grace is the time that a writer is given to use its reservation.
const grace = 2 * time.Second

// ages tells which reservations are older than the grace, without waiting for it.
//
// A group's tokens begin with a number that only rises, in digits of fixed width. So once
// a token has been seen, every reservation with that token or a lesser one already existed.
// A mistake here, as after a recovery, only makes a writer reserve again.
type ages struct {
	settled string     // the greatest token that was seen at least a grace ago
	recent  []sighting // later sightings, oldest first
}

type sighting struct {
	token string
	at    time.Time
}

// saw records the greatest token of a batch that has just been listed.
func (a *ages) saw(batch []*reservation, now time.Time) {
	for len(a.recent) > 0 && now.Sub(a.recent[0].at) >= grace {
		a.settled, a.recent = max(a.settled, a.recent[0].token), a.recent[1:]
	}
	greatest := ""
	for _, r := range batch {
		greatest = max(greatest, r.token)
	}
	a.recent = append(a.recent, sighting{greatest, now})
}

// old removes from a batch the reservations that may still be in their grace.
func (a *ages) old(batch []*reservation) []*reservation {
	return slices.DeleteFunc(batch, func(r *reservation) bool { return r.token > a.settled })
}
