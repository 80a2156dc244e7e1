package client

import (
	"strings"
	"time"
)

// A write that arrives after its ID has been forgotten is applied twice. Looking at the clock before sending is
// not enough, since this process can freeze just after it has looked, and a relay can hold the bytes. So the
// voter is told, by its own clock, when the commands that follow become too old, and it refuses them from then on.
// One deadline serves all the calls that may go on for longer, so it is seldom sent.

// A deadline is a connection's part in this. The group's mutex guards it, once the connection is in use.
type deadline struct {
	known bool // the voter has given its time
	// The voter's clock read at least voterTime when ours read heardAt.
	voterTime, heardAt time.Duration
	// logAhead is how far log time was ahead of the voter's clock. See suspend.go.
	logAhead logLead
	// givesLogTime is set once the voter has answered CLIENT LOGTIME. It was last asked at askedAt.
	givesLogTime bool
	askedAt      time.Duration
	// at is the one in force, as a reading of clock, or zero if it must be sent again.
	at time.Duration

	told told // terms.go
}

// Two clocks that NTP steers differ in rate by at most one part in clockDrift.
const clockDrift = 1000

// learn takes the voter's answer to CLIENT DEADLINE.
func (d *deadline) learn(reply []byte, err error) error {
	milliseconds, err := numberOf(reply, err)
	if err == nil {
		d.known, d.voterTime, d.heardAt = true, time.Duration(milliseconds)*time.Millisecond, clock()
	}
	return err
}

// precede appends a new deadline, unless the one in force suits a call that is about to be sent.
// It asks for log time with each, and before a write also if the last answer is no longer fresh.
func (d *deadline) precede(batch []byte, call *call, now time.Duration) []byte {
	latest := call.expires + lastAttemptTime
	stale := d.givesLogTime && call.effect == lasting && now-d.askedAt > logTimeFreshness
	call.followsDeadline = d.known && (d.at > latest || d.at < now+lastAttemptTime/2 || stale)
	call.followsLogTime = call.followsDeadline && d.givesLogTime
	batch = d.tellTerms(batch, call.terms, now, d.at == 0)
	if !call.followsDeadline {
		return batch
	}
	d.at = latest - time.Second // which also suits the calls that began just before this one
	since := d.at - d.heardAt
	var c command
	c.add("CLIENT", "DEADLINE", (d.voterTime + since - since/clockDrift).Milliseconds())
	batch = c.appendTo(batch)
	if call.followsLogTime {
		d.askedAt = now
		batch = append(batch, askLogTime...)
	}
	return batch
}

// isLate reports whether a voter has refused a call because of the deadline.
func isLate(failure error) bool {
	reply, _ := failure.(errorReply)
	return strings.HasPrefix(string(reply), "TRYAGAIN late")
}
