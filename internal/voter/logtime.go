package voter

import "time"

// unstampedTime is a node's own account of the log time that has passed since the last entry.
// An idle leader commits log time only every Timing.LogTime, since each entry costs five syncs,
// and its successor would otherwise lose the rest.
//
// Sessions never expire early because of it. The account begins when an entry is applied here,
// which is after any write so far was given its log time, and it runs on this process's clock.
type unstampedTime struct {
	// appliedAt is when the last ordinary entry or snapshot was applied, or the node began.
	// ledAt is when the leader of that entry's term was last known to lead.
	appliedAt, ledAt time.Duration
}

// elapsed returns the log time that has passed with a leader and has not been committed.
func (u unstampedTime) elapsed(limit time.Duration) time.Duration {
	return min(max(u.ledAt-u.appliedAt, 0), limit)
}
