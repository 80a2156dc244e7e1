package voter

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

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
	// durable is the position of the last entry written, and found is where the
	// log ended that the data directory held when this node began.
	durable, found storage.Position
	// tidying is set while a checkpoint or a prune is running, and planned
	// from when it is decided on.
	planned, tidying bool

	// marked is set once the note says that this node is seated.
	marked bool
	// setAside keeps the older subdirectories out of sight, instead of deleting them.
	setAside bool
	// damaged is set until the damaged files that the claimant found are pruned.
	damaged bool

	checkedAt time.Duration // when own last passed a Check
}

// A write is one record, or a snapshot and one record, and what waits for it.
type write struct {
	dirty    bool // there is something to write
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
		j.next.dirty = true
		j.next.bytes += len(e.GetData())
	}
}

// reset makes the next write start the log afresh from a replica.
func (j *journal) reset(r *replica, limits Limits) {
	snapshot, view := r.snapshot(limits)
	r.savedWork = r.sessions.HiddenWork()
	j.next.snapshot, j.next.release = &snapshot, view.Close
	j.next.dirty, j.next.entries = true, nil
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

// store takes what Raft wants stored.
func (n *node) store(m *pb.Message) {
	j := &n.journal
	if snapshot := m.GetSnapshot(); snapshot != nil {
		must(n.entries.ApplySnapshot(snapshot))
		n.adoptSnapshot()
		if !n.running() {
			return
		}
		j.reset(n.replica, n.limits)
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
	n.planTidying()
	mustWait := j.writing != nil || j.tidying && j.next.snapshot != nil // a Reset never overlaps a chore
	if !mustWait {
		n.beginWrite()
	}
}

// beginWrite hands all that has gathered to a Job.
func (n *node) beginWrite() {
	j := &n.journal
	w := j.next
	j.next = write{}
	if !w.dirty {
		n.written(&w)
		return
	}
	j.writing, j.writingAt, j.outrunAt = &w, n.now, 0
	own, record := j.own, storage.Record{Term: j.term, Commit: j.commit, Entries: w.entries}
	job := &Job{node: n, Background: w.snapshot != nil}
	job.Run = func() error {
		if w.snapshot == nil {
			return own.Append(record)
		}
		defer w.release()
		return own.Reset(*w.snapshot, record)
	}
	job.then = func() {
		j.writing = nil
		if w.snapshot == nil {
			n.gauge.took(n.now - j.writingAt)
		}
		n.written(&w)
	}
	n.out.Jobs = append(n.out.Jobs, job)
}

// written releases what was waiting for a write to be durable.
func (n *node) written(w *write) {
	if len(w.entries) > 0 {
		n.journal.durable = positionOf(w.entries[len(w.entries)-1])
	} else if w.snapshot != nil {
		n.journal.durable = w.snapshot.At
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
