package timers

import "time"

// OutlastsPause reports whether voters that may be alive have had no receipt for so long that a roll call may fence them.
func (o *Outage) OutlastsPause(sinceReceipt time.Duration) bool {
	return max(sinceReceipt, o.lull.after(o.Clock, sinceReceipt).length) >= o.Timing.Pause
}

// ReadWitnesses records a survey in which all have said how long ago the last receipt may have been.
func (o *Outage) ReadWitnesses(sinceReceipt time.Duration) {
	o.lull = o.lull.after(o.Clock, sinceReceipt)
}

// A lull is how long surveys have found no era serving. A witness counts each of its own elections as a receipt, so it takes a
// new receipt in two surveys running to end one. An era that serves gets one every second.
type lull struct {
	length, readAt   time.Duration
	began, wasRecent bool
}

func (l lull) after(c *Clock, sinceReceipt time.Duration) lull {
	gap := c.Now - l.readAt
	next := lull{readAt: c.Now, began: true, wasRecent: sinceReceipt < gap}
	if l.began && !(l.wasRecent && next.wasRecent) {
		next.length = l.length + min(gap, c.Timing.Pause/6) // a longer gap could hide too much
	}
	return next
}
