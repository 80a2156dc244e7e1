package sweeper

import (
	"strconv"
	"time"
)

// grace is the time that a writer is given to use its reservation.
const grace = 2 * time.Second

// ages tells which reservations are older than the grace, without waiting for it. Tokens come from the
// group's counter, which only rises. A mistake here, as after a recovery, only makes a writer reserve again.
type ages struct {
	settled uint64        // the counter as it was at least a grace ago
	recent  []sighting    // later sightings, oldest first
	longer  time.Duration // is added to the grace
}

type sighting struct {
	counter uint64
	at      time.Time
}

func (a *ages) saw(counter uint64, now time.Time) {
	for len(a.recent) > 0 && now.Sub(a.recent[0].at) >= grace+a.longer {
		a.settled, a.recent = a.recent[0].counter, a.recent[1:]
	}
	a.recent = append(a.recent, sighting{counter, now})
}

// old reports whether a token's grace is over. A token begins with its number, in 16 hexadecimal digits.
func (a *ages) old(token string) bool {
	number, err := strconv.ParseUint(token[:min(16, len(token))], 16, 64)
	return err == nil && number <= a.settled
}
