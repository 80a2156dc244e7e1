package frontend

import "sync/atomic"

// Work in flight and memory have one limit for all threads, but change with each command. So each thread counts for itself,
// and adds its changes to a common ledger when they come to publishStep, and at the end of its turn.

const publishStep = 64 << 10

// A ledger is what all threads know of one user, or of all together.
type ledger struct {
	used [resources]atomic.Int64
	// lastException is a ticket from when the user last had the exception.
	lastException atomic.Int64
}

var sharedResources = [...]resource{inFlight, memory, waitingInput}

// A tally is what one thread knows of the use by a user, or by all of them.
type tally struct {
	// used includes what other threads had published when it last looked.
	used usage
	// own is the part of it that this thread has yet to publish.
	own    usage
	ledger *ledger
	listed bool // in Service.unpublished
}

func (t *tally) add(r resource, amount int) {
	t.used[r] += amount
	t.own[r] += amount
}

func (t *tally) share() { t.exchange(publishStep) }

func (t *tally) exchange(least int) {
	for _, r := range sharedResources {
		if own := t.own[r]; max(own, -own) >= least {
			t.ledger.used[r].Add(int64(own))
			t.own[r] = 0
		}
		t.used[r] = int(t.ledger.used[r].Load()) + t.own[r]
	}
}

// share brings up to date the totals by which c is judged.
func (c *Conn) share() {
	if s := c.service; s.loop != nil {
		s.tally.share()
		c.account.share()
	}
}

// publishUse tells the other threads of all that has changed here.
func (s *Service) publishUse() {
	if s.loop == nil {
		return
	}
	s.exchange(1)
	for _, t := range s.unpublished {
		t.exchange(1)
		t.listed = false
	}
	s.unpublished = s.unpublished[:0]
}
