// Package inputage bounds how long ago a client can have sent what a server is reading from its connection.
//
// A write with an ID must not be applied once that ID may have been forgotten, and nothing in the command shows its
// age. It may have waited behind a long pipeline, in a relay, or on a link that was cut. But a client that has such a
// backlog keeps the server busy. So once the server has waited for input for a while, in all, it has read
// whatever had been sent before that waiting began. Only waits between two commands count, and not those that follow
// full packets (see Packets). None counts for the age of the input that ends it, since a cut looks like a wait.
package inputage

import "time"

// A backlog comes with short pauses, for a round trip or a retransmission. So the waiting must add
// up to one part in idleShare of the age that it would rule out, or else to enoughWait.
const (
	idleShare  = 100
	enoughWait = time.Second
)

// The packets of a backlog are not full if a relay passes it on, or if the path is narrower than the server knows.
// Such a backlog on a slow link keeps the server waiting nearly all the time, and a few of its packets happen to end
// with a command: by chance at most one in 14, which is the length of a PING. So one part in chanceShare of each
// wait inside a command is taken from the waiting between commands. If the commands all have one length, it can be
// one packet in three. So a wait of slowLink or more is taken in full: with shorter
// ones, the 4 MiB that Linux buffers for a sender are gone before an ID is forgotten.
const (
	chanceShare = 12
	slowLink    = 50 * time.Millisecond
)

// A Tracker follows one connection. Its times are readings of any one clock.
type Tracker struct {
	// earliest becomes next once the server has waited for long enough since next.
	earliest, next time.Duration
	waited         time.Duration

	waiting, insideCommand bool
	waitBegan              time.Duration
}

// Earliest returns when the input that is being read may first have been sent.
func (t *Tracker) Earliest() time.Duration { return t.earliest }

// Reset states that no unread input was sent before earliest.
func (t *Tracker) Reset(earliest, now time.Duration) { *t = Tracker{earliest: earliest, next: now} }

// Wait notes that the server has handled all the input that it can, and whether more must be on its way:
// it has part of a command, or the last packets were full. Such a wait counts as one inside a command.
func (t *Tracker) Wait(now time.Duration, insideCommand bool) {
	if !t.waiting {
		t.waiting, t.insideCommand, t.waitBegan = true, insideCommand, now
	}
}

// Arrived notes that there is input. It returns how long the server had been waiting for it between two commands.
func (t *Tracker) Arrived(now time.Duration) (wait time.Duration) {
	if !t.waiting {
		return 0
	}
	t.waiting, wait = false, now-t.waitBegan
	if t.insideCommand {
		if wait < slowLink {
			wait /= chanceShare
		}
		t.waited = max(t.waited-wait, -enoughWait)
		return 0
	}
	t.waited += wait
	if t.waited >= min((now-t.earliest)/idleShare, enoughWait) {
		t.Reset(t.next, now)
	}
	return wait
}
