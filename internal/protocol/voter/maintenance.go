package voter

import (
	"example.com/muster/internal/protocol/datadir"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
)

// maintenance runs a member's background disk work, one task at a time. Once the member
// is seated it deletes the subdirectories that were there before. After that it writes checkpoints.
type maintenance struct {
	*node
	shared
	writer   *logWriter
	receipts *receipts
	// planned is set from when a task is chosen until it ends, and running while its Job is under way.
	planned, running bool
	// view is that of the checkpoint that is running, if any.
	view *session.View
	// sawSeat is set once this member has applied its seat, and markedSeated once the manifest says so.
	sawSeat, markedSeated bool
	// reclaimed is set once it has freed the room in older subdirectories, which keeping a log does not wait for.
	reclaimed bool
	// pruned is set once the older subdirectories are being deleted.
	pruned bool
	// damaged is that of the member's start, and is cleared when those files are gone.
	damaged bool
}

// A task runs in the background.
type task func() error

// plan chooses the next task, if one is due.
func (m *maintenance) plan() {
	if !m.sawSeat && m.standing() == roster.Seated {
		m.sawSeat = true
		m.writer.whenDurable(m.markSeated)
	}
	switch {
	case m.planned || m.sawSeat && !m.markedSeated:
	case m.markedSeated && !m.pruned && m.seatIsKept():
		m.schedule(m.prune)
	case m.writer.kept && !m.reclaimed && !m.pruned:
		m.schedule(m.reclaim)
	case m.pruned && m.dir.HasSetAside(): // a successor must not do it again
		if err := m.dir.Amend(func(own *datadir.Manifest) { own.SetAside, own.UnlessContinued = false, false }); err != nil {
			m.voter.diskFailed(err)
		}
	case m.Applied.Index > 0 && !m.writer.installing():
		m.considerCheckpoint()
	}
}

// schedule calls prepare once all that has been applied is durable here, and
// runs the task that it returns, if any.
func (m *maintenance) schedule(prepare func() task) {
	m.planned = true
	m.writer.whenDurable(func() {
		run := prepare()
		if run == nil {
			m.planned = false
			return
		}
		m.running = true
		m.out.Jobs = append(m.out.Jobs, &Job{node: m.node, Background: true, Run: run, then: func() {
			m.planned, m.running, m.view = false, false, nil
			m.damaged = m.damaged && !m.pruned
		}})
	})
}

// progress returns how much of the running checkpoint's snapshot has been written, and 1 if there is none.
func (m *maintenance) progress() float64 {
	if m.view == nil {
		return 1
	}
	return m.view.Progress()
}

// markSeated marks the storage. The older subdirectories can then go: this
// member is seated, and its own has all that it needs from them.
func (m *maintenance) markSeated() {
	if err := m.dir.Amend(func(own *datadir.Manifest) { own.Seated = true }); err != nil {
		m.voter.diskFailed(err)
		return
	}
	m.markedSeated, m.dir.WasFull = true, false
	m.log.Info("seated", "incarnation", m.me)
	m.again()
}

// seatIsKept reports whether every later era will know of this member's seat. With witnesses, that takes a receipt for
// one of its notes. Until then a roll call that this slot misses may keep an earlier seal, whose subdirectory must stay.
func (m *maintenance) seatIsKept() bool { return m.receipts.lastKept().Index > 0 }

func (m *maintenance) reclaim() task {
	m.reclaimed = true
	return func() error {
		m.writer.freeRoom()
		return nil
	}
}

func (m *maintenance) prune() task {
	m.pruned = true
	own, prune, log := m.writer.own, m.dir.Pruner(m.Roster, m.Applied), m.log
	return func() error {
		err := prune()
		if left := own.Undeleted(); left != nil {
			log.Warn("some old files cannot be deleted, and take room; delete them by hand", "error", left)
		}
		return err
	}
}

func (m *maintenance) considerCheckpoint() {
	due := m.writer.reviewLog(m.pruned)
	if !due {
		return
	}
	of, own := m.Replica, m.writer.own
	snapshot, view := m.writer.snapshot()
	m.schedule(func() task {
		if m.Replica != of {
			return nil // a later snapshot has arrived
		}
		m.counters.Checkpoints++
		m.view = view
		return func() error {
			defer view.Close()
			return own.Checkpoint(snapshot)
		}
	})
}
