package voter

import "example.com/muster/internal/roster"

// A node tidies its directory in the background, one chore at a time. Once it is
// seated it deletes what was there before it; after that it writes checkpoints.

// planTidying picks the next chore, if one is due.
func (n *node) planTidying() {
	switch j := &n.journal; {
	case j.planned:
	case !j.marked && n.standing() == roster.Seated:
		n.planChore(n.markSeated)
	case n.applied.Index > 0 && !j.installing() && n.replayBytes() >= n.checkpointBytes():
		n.planCheckpoint()
	}
}

// A chore runs in the background.
type chore func() error

// planChore calls prepare once all that has been applied is durable here, and
// runs the chore that it returns, if any.
func (n *node) planChore(prepare func() chore) {
	j := &n.journal
	j.planned = true
	j.next.then = append(j.next.then, func() {
		run := prepare()
		if run == nil {
			j.planned = false
			return
		}
		j.tidying = true
		n.out.Jobs = append(n.out.Jobs, &Job{node: n, Background: true, Run: run, then: func() {
			j.planned, j.tidying = false, false
			j.damaged = j.damaged && !j.marked
		}})
	})
}

// markSeated marks the storage, and then deletes what was there before this
// node began: it is seated, and holds its own copy.
func (n *node) markSeated() chore {
	if err := n.amend(func(note *note) { note.Seated = true }); err != nil {
		n.diskFailed(err)
		return nil
	}
	n.journal.marked, n.diskWasFull = true, false
	n.log.Info("seated", "incarnation", n.me)
	own, setAside := n.journal.own, n.journal.setAside
	return func() error { return own.Prune(setAside) }
}

// replayBytes measures what a restart would replay, in bytes of an ordinary log.
// A write of forty bytes can rewrite a record of a megabyte, so length is not enough.
func (n *node) replayBytes() int64 {
	const workPerByte = 16
	return n.journal.own.LogBytes() + (n.sessions.HiddenWork()-n.savedWork)/workPerByte
}

// checkpointBytes is how far the log may grow past a snapshot. It grows with
// the sessions, so that snapshots are a bounded share of what is written, and
// differs by slot, so that a group's voters do not all write one at once.
func (n *node) checkpointBytes() int64 {
	rewritten := n.sessions.Bytes() - n.sessions.ReplyBytes() // replies go in annexes
	return max(n.limits.Checkpoint, 3*rewritten) * int64(10+n.me.Slot) / 10
}

func (n *node) planCheckpoint() {
	of, own := n.replica, n.journal.own
	snapshot, view := of.snapshot(n.limits)
	of.savedWork = of.sessions.HiddenWork()
	n.planChore(func() chore {
		if n.replica != of {
			return nil // a later snapshot has arrived
		}
		n.counters.Checkpoints++
		return func() error {
			defer view.Close()
			return own.Checkpoint(snapshot)
		}
	})
}
