package timers

import (
	"time"

	"example.com/muster/internal/protocol/roster"
)

// A Contest times a claim that waits for the incumbent's answer.
//
// A claimant with the current seal is the incumbent's restart or its copy. If the incumbent's port is still open it is most
// likely a copy, so it waits for longer than a pause lasts. It does not wait for ever, since a process can hang for good.
type Contest struct {
	*Handoffs
	claimant         roster.Process
	basis            roster.Basis
	since, claimedAt time.Duration
	port             port
}

// A port is what is known of the incumbent's.
type port int

const (
	untried port = iota
	// mute means that it has accepted a connection, and that no probe has since found who is there.
	mute
	// settled means that it shows no pause, or that a pause would not count.
	settled
)

// NewContest begins one.
func (h *Handoffs) NewContest(claimant roster.Process, basis roster.Basis) Contest {
	c := Contest{Handoffs: h, claimant: claimant, basis: basis, since: h.Now}
	if basis != roster.Restart || h.Timing.Pause == 0 {
		c.port = settled
	}
	return c
}

// Claimed records that the claimant has asked, or asked again.
func (c *Contest) Claimed() { c.claimedAt = c.Now }

// ClaimantLeft reports whether the claimant has stopped asking.
func (c *Contest) ClaimantLeft() bool {
	return c.Now >= c.claimedAt+c.Timing.Refused+c.disks.slack(c.claimant.Boot)
}

// NeedsKnock reports whether to try the incumbent's port. One that answers at once is spared that.
func (c *Contest) NeedsKnock() bool { return c.port == untried && c.Now >= c.since+c.Timing.Retry/2 }

// Knocked records whether the port has accepted a connection.
func (c *Contest) Knocked(accepted bool) {
	switch {
	case c.port != untried:
	case accepted:
		c.port = mute
	default:
		c.port = settled
	}
}

// Probed records what a probe has found there. An incumbent that has just woken gets its whole time to answer.
func (c *Contest) Probed(found roster.Presence) {
	if c.port != mute || found == roster.Unknown {
		return
	}
	c.port = settled
	if found == roster.Alive {
		c.since = c.Now
	}
}

// SeemsPaused reports whether the port is open, and nothing answers there.
func (c *Contest) SeemsPaused() bool { return c.port == mute }

// IsProlonged reports whether the incumbent has had longer than it usually gets.
func (c *Contest) IsProlonged() bool { return c.Now >= c.since+c.Timing.Silent }

// IncumbentIsSilent reports whether the incumbent has had its time to answer.
func (c *Contest) IncumbentIsSilent(resealing bool) bool {
	timeout := c.Timing.Silent
	if resealing {
		timeout = c.Timing.Learner + c.Disk.slack()
	} else if c.basis == roster.Rebuild {
		timeout = c.Timing.SilentForRebuild
	}
	if c.Contested[c.claimant.Slot] {
		timeout += c.disks.writeSlack(c.claimant.Boot) // the incumbent may be writing a seal for another copy
	}
	if c.port != settled {
		timeout = max(timeout, c.Timing.Pause)
	}
	return c.Now >= c.since+timeout
}
