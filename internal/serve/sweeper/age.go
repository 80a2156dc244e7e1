package sweeper

import (
	"strconv"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// grace is the time that a writer is given to use its reservation.
const grace = 2 * time.Second

// ages tells which reservations are older than the grace, without waiting for it. Tokens come from the
// group's counter, which only rises. A mistake here, as after a recovery, only makes a writer reserve again.
type ages struct {
	settled uint64        // the counter as it was at least a grace ago
	recent  []sighting    // later sightings, oldest first
	longer  time.Duration // is added to the grace

	// owners, unless nil, returns the fleet's map, and settledOwners is that as it was when the counter was settled.
	owners        func() keyspace.Map
	settledOwners keyspace.Map
}

type sighting struct {
	counter uint64
	owners  keyspace.Map
	at      time.Time
}

func (a *ages) saw(counter uint64, now time.Time) {
	for len(a.recent) > 0 && now.Sub(a.recent[0].at) >= grace+a.longer {
		a.settled, a.settledOwners, a.recent = a.recent[0].counter, a.recent[0].owners, a.recent[1:]
	}
	seen := sighting{counter: counter, at: now}
	if a.owners != nil {
		seen.owners = a.owners()
	}
	a.recent = append(a.recent, seen)
}

// old reports whether a token's grace is over. A token begins with its number, in 16 hexadecimal digits.
func (a *ages) old(token string) bool {
	number, err := strconv.ParseUint(token[:min(16, len(token))], 16, 64)
	return err == nil && number <= a.settled
}

// hasJustArrived reports whether an alias's hash slot has come to a group within the grace. Its tokens are then of another counter, and show no age.
func (a *ages) hasJustArrived(alias []byte, group int) bool {
	then, hashSlot := a.settledOwners, keyspace.HashSlot(alias)
	return then.Groups() > 0 && (then.Owner(hashSlot) != group || !then.Agrees(a.owners(), hashSlot))
}
