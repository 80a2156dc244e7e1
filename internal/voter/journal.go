package voter

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A Job is disk work that the voter does not wait for.
type Job struct {
	// Run does the work, on any goroutine.
	Run func() error
	// Background marks long work, such as writing a snapshot, as against one append.
	Background bool

	node *node
	then func()
}

// Finished hands back a Job that has been run.
func (v *Voter) Finished(now time.Duration, job *Job, err error) {
	v.now = now
	switch {
	case job.node != v.node: // whatever it stored will never be acknowledged
	case err != nil:
		v.diskFailed(err)
	default:
		job.then()
	}
}

// A journal makes a node's log durable, one write at a time: whatever arrives
// meanwhile goes together in the next.
//
// Raft is told at once that entries are stored, in memory, so a leader can
// apply what three others have synced. What waits for the disk is every
// acknowledgement, the node's own included.
type journal struct {
	own *storage.Own
	// term and commit go in every record, so that a log never disagrees with them.
	term, commit uint64

	next      write
	writing   *write
	writingAt time.Duration
	// outrunAt is when the other voters committed, without it, what is being
	// written or waits behind that. Zero if they have not.
	outrunAt time.Duration
	// durable is the index of the last entry written.
	durable uint64
	// tidying is set while a checkpoint or a prune is running, and planned
	// from when it is decided on.
	planned, tidying bool

	marked, setAside bool
	// damaged is set until the damaged files that the claimant found are pruned.
	damaged   bool
	checkedAt time.Duration
}

// A write is one record, or a snapshot and one record, and what waits for it.
type write struct {
	dirty    bool
	snapshot *storage.Snapshot
	release  func() // of the snapshot
	entries  []*pb.Entry
	bytes    int
	acks     []*pb.Message
	then     []func()
}

func (j *journal) add(entries []*pb.Entry) {
	j.next.entries = overwrite(j.next.entries, entries)
	for _, e := range entries {
		j.next.dirty, j.next.bytes = true, j.next.bytes+len(e.GetData())
	}
}

// reset makes the next write start the log afresh from a replica.
func (j *journal) reset(r *replica) {
	snapshot, view := r.snapshot()
	j.next.dirty, j.next.snapshot, j.next.release, j.next.entries = true, &snapshot, view.Close, nil
}

// installing reports whether the log on disk has yet to be replaced by a snapshot.
func (j *journal) installing() bool {
	return j.next.snapshot != nil || j.writing != nil && j.writing.snapshot != nil
}

func (j *journal) unsynced() int {
	if j.writing == nil {
		return j.next.bytes
	}
	return j.next.bytes + j.writing.bytes
}

// stalled reports whether one append has taken longer than limit.
func (j *journal) stalled(now, limit time.Duration) bool {
	return j.writing != nil && now-j.writingAt > limit
}

// lagsBadly reports whether one append has taken long, and far longer than the
// other voters needed. If they are as slow, as when they share a disk, a new
// leader would be no better, and electing it would cost everyone more syncs.
func (n *node) lagsBadly() bool {
	const farLonger = 4
	j := &n.journal
	if j.writing == nil || n.applied.Index <= j.durable {
		return false
	}
	if j.outrunAt == 0 {
		j.outrunAt = n.now
	}
	return j.stalled(n.now, max(n.timing.Election, farLonger*(j.outrunAt-j.writingAt)))
}

// store takes what Raft wants stored.
func (n *node) store(m *pb.Message) {
	j := &n.journal
	if snapshot := m.GetSnapshot(); snapshot != nil {
		must(n.entries.ApplySnapshot(snapshot))
		if n.adoptSnapshot(); !n.running() {
			return
		}
		j.reset(n.replica)
	}
	must(n.entries.Append(m.GetEntries()))
	j.add(m.GetEntries())
	if m.Term != nil {
		// A vote needs no record: no process ever resumes this Raft id.
		j.next.dirty = j.next.dirty || m.GetTerm() != j.term
		j.term, j.commit = m.GetTerm(), m.GetCommit()
	}
	for _, response := range m.GetResponses() {
		if response.GetFrom() == raft.LocalAppendThread {
			must(n.raft.Step(response))
		} else {
			j.next.acks = append(j.next.acks, response)
		}
	}
}

// keepJournal starts whatever disk work is due.
func (n *node) keepJournal() {
	j := &n.journal
	if n.now-j.checkedAt >= n.timing.Idle {
		j.checkedAt = n.now
		if err := j.own.Check(); err != nil {
			n.diskFailed(err)
			return
		}
	}
	switch {
	case j.planned:
	case !j.marked && n.standing() == roster.Seated:
		n.planTidying(n.markSeated)
	case n.applied.Index > 0 && !j.installing() && j.own.LogBytes() >= n.checkpointBytes():
		n.planCheckpoint()
	}
	if j.writing != nil || j.tidying && j.next.snapshot != nil {
		return
	}
	w := j.next
	if j.next = (write{}); !w.dirty {
		n.written(&w)
		return
	}
	j.writing, j.writingAt, j.outrunAt = &w, n.now, 0
	own, record := j.own, storage.Record{Term: j.term, Commit: j.commit, Entries: w.entries}
	job := &Job{node: n, Run: func() error { return own.Append(record) }, then: func() {
		if j.writing = nil; w.snapshot == nil {
			n.gauge.took(n.now - j.writingAt)
		}
		n.written(&w)
	}}
	if w.snapshot != nil {
		job.Background, job.Run = true, func() error {
			defer w.release()
			return own.Reset(*w.snapshot, record)
		}
	}
	n.out.Jobs = append(n.out.Jobs, job)
}

// written releases what was waiting for a write to be durable.
func (n *node) written(w *write) {
	if len(w.entries) > 0 {
		n.journal.durable = w.entries[len(w.entries)-1].GetIndex()
	} else if w.snapshot != nil {
		n.journal.durable = w.snapshot.At.Index
	}
	for _, ack := range w.acks {
		if ack.GetTo() == n.me.RaftID() {
			_ = n.raft.Step(ack) // it is dropped if this node has since been removed
			n.again()
		} else {
			n.sendRaft(ack)
		}
	}
	for _, then := range w.then {
		if n.running() {
			then()
		}
	}
}

// planTidying calls begin once all that has been applied is durable here, and
// runs the work that it returns, if any.
func (n *node) planTidying(begin func() (work func() error)) {
	j := &n.journal
	j.planned = true
	j.next.then = append(j.next.then, func() {
		work := begin()
		if j.planned, j.tidying = work != nil, work != nil; work != nil {
			n.out.Jobs = append(n.out.Jobs, &Job{node: n, Background: true, Run: work, then: func() {
				j.planned, j.tidying, j.damaged = false, false, j.damaged && !j.marked
			}})
		}
	})
}

// markSeated marks the storage, and then deletes what was there before this
// node began: it is seated, and holds its own copy.
func (n *node) markSeated() func() error {
	if err := n.amend(func(note *note) { note.Seated = true }); err != nil {
		n.diskFailed(err)
		return nil
	}
	n.journal.marked = true
	n.log.Info("seated", "incarnation", n.me)
	own, setAside := n.journal.own, n.journal.setAside
	return func() error { return own.Prune(setAside) }
}

// checkpointBytes is how far the log may grow past a snapshot. It grows with
// the sessions, so that snapshots are a bounded share of what is written, and
// differs by slot, so that a group's voters do not all write one at once.
func (n *node) checkpointBytes() int64 {
	return max(n.limits.Checkpoint, 3*n.sessions.Bytes()) * int64(10+n.me.Slot) / 10
}

func (n *node) planCheckpoint() {
	of, own := n.replica, n.journal.own
	snapshot, view := of.snapshot()
	n.planTidying(func() func() error {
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

// A salvage is what a node knew when its disk failed it. If the directory was
// deleted or swapped for an old one, this may be the only good copy.
type salvage struct {
	*replica
	note note
}

// diskFailed ends the incarnation. Local checks may take authority away, and never grant it.
func (v *Voter) diskFailed(err error) {
	v.log.Error("giving up this incarnation: its storage cannot be trusted", "error", err)
	v.counters.DiskFailures++
	if n := v.node; n != nil {
		if n.pump(); n.running() {
			v.claimant.salvage = n.salvage()
		}
	}
	v.becomeClaimant()
	v.claimant.trouble, v.claimant.nextAsk = err, v.now+v.timing.Retry
}

func (n *node) salvage() *salvage {
	s := &salvage{replica: n.replica, note: n.note}
	s.note.Term = max(s.note.Term, n.term)
	if last, _ := n.entries.LastIndex(); last > n.applied.Index {
		var err error
		s.tail, err = n.entries.Entries(n.applied.Index+1, last+1, math.MaxUint64)
		must(err)
	}
	return s
}

// writeSalvage writes the log first and the seals last, so that a salvage cut
// short never passes for the whole.
func (v *Voter) writeSalvage(s *salvage) error {
	if err := v.begin(note{Term: s.note.Term, Seals: []roster.Seal{v.newSeal()}}); err != nil {
		return err
	}
	if s.applied.Index > 0 {
		snapshot, view := s.snapshot()
		defer view.Close()
		if err := v.own.Reset(snapshot, storage.Record{Term: s.note.Term, Commit: s.applied.Index, Entries: s.tail}); err != nil {
			return err
		}
	}
	return v.amend(func(n *note) { *n = s.note })
}
