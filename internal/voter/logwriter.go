package voter

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/replica"
	"example.com/muster/internal/session"
	"example.com/muster/internal/storage"
)

// A Job is disk work that the voter does not wait for.
type Job struct {
	// Run does the work, on any goroutine.
	Run func() error
	// Background marks long work, such as writing a snapshot, as opposed to one append.
	Background bool

	node *node
	then func()
}

// A logWriter makes a node's log durable, one write at a time. Whatever arrives
// during a write goes into the next.
//
// Raft is told at once that entries are stored, in memory, so a leader can apply
// what three others have synced. But every acknowledgement, the node's own
// included, waits until the write that holds its entries has been synced.
type logWriter struct {
	*node
	own  *storage.Writer
	send func(*pb.Message) // for acknowledgements to peers
	// hardTerm and commit go in every record, so that a log never disagrees with them.
	hardTerm, commit uint64

	next    write
	writing *write // nil unless a Job is under way
	// durable is the position of the last entry written, and found is that of the member's start.
	durable, found storage.Position
	// savedWork is the sessions' HiddenWork when a snapshot was last taken for the disk.
	savedWork int64
	// checkedAt is when the data path was last seen to lead to own.
	checkedAt time.Duration
	// syncedAt is when the last append ended.
	syncedAt time.Duration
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

	// outrunAt is when the other voters committed something that waits for this write, or 0.
	beganAt, outrunAt time.Duration
}

// newLogWriter makes a copy of the node's replica and tail its first write.
func newLogWriter(n *node, own *storage.Writer, found storage.Position, tail []*pb.Entry, send func(*pb.Message)) *logWriter {
	w := &logWriter{node: n, own: own, found: found, send: send, hardTerm: n.term, commit: n.Applied.Index}
	w.next.dirty = true
	if n.Applied.Index > 0 {
		w.reset()
		w.add(tail)
	}
	return w
}

// snapshot captures the replica for the disk.
func (w *logWriter) snapshot() (storage.Snapshot, *session.View) {
	w.savedWork = w.Sessions.HiddenWork()
	return w.Snapshot(w.limits.SegmentReplies)
}

// replayBytes measures what a restart would replay, in bytes of an ordinary log.
// A write of forty bytes can rewrite a record of a megabyte, so length is not enough.
func (w *logWriter) replayBytes() int64 {
	const workPerByte = 16
	return w.own.LogBytes() + (w.Sessions.HiddenWork()-w.savedWork)/workPerByte
}

// reset makes the next write start the log afresh, from a snapshot of the replica. That is one file,
// with no reply segments, until the next checkpoint. Each segment costs syncs, and nothing is acknowledged meanwhile.
func (w *logWriter) reset() {
	w.savedWork = w.Sessions.HiddenWork()
	snapshot, view := w.WholeSnapshot()
	w.next.snapshot, w.next.release = &snapshot, view.Close
	w.next.dirty, w.next.entries = true, nil
}

func (w *logWriter) add(entries []*pb.Entry) {
	w.next.entries = replica.Overwrite(w.next.entries, entries)
	for _, e := range entries {
		w.next.dirty = true
		w.next.bytes += len(e.GetData())
	}
}

// store takes the entries and hard state that Raft wants stored.
func (w *logWriter) store(m *pb.Message) {
	must(w.entries.Append(m.GetEntries()))
	w.add(m.GetEntries())
	if m.Term != nil {
		// A vote needs no record: no process ever resumes this Raft id.
		w.next.dirty = w.next.dirty || m.GetTerm() != w.hardTerm
		w.hardTerm, w.commit = m.GetTerm(), m.GetCommit()
	}
	for _, response := range m.GetResponses() {
		switch {
		case response.GetFrom() == raft.LocalAppendThread:
			must(w.raft.Step(response))
		case response.GetType() == pb.MsgAppResp && response.GetReject():
			// It acknowledges nothing. A learner that is still writing its copy must say where
			// its log ends before the leader has dropped the entries that follow.
			w.send(response)
		default:
			w.next.acks = append(w.next.acks, response)
		}
	}
}

// whenDurable calls then once all that has been stored so far is durable.
func (w *logWriter) whenDurable(then func()) { w.next.then = append(w.next.then, then) }

// checkPath verifies now and then that the data path still leads to this node's
// files. Every write checks that too, but an idle node makes none.
func (w *logWriter) checkPath() error {
	if w.now-w.checkedAt < w.timing.Idle {
		return nil
	}
	w.checkedAt = w.now
	return w.own.Check()
}

// flush hands all that has gathered to a Job, unless one is under way. A reset
// also waits for background maintenance, which it must not overlap.
func (w *logWriter) flush(maintaining bool) {
	if w.writing != nil || maintaining && w.next.snapshot != nil {
		return
	}
	if w.leaderID == raft.None && w.disk.Sync > w.timing.Election && w.due(w.syncedAt+farLonger*w.disk.Sync) {
		w.next.dirty = true // see synced; the second append may have stalled too
	}
	batch := w.next
	w.next = write{}
	if !batch.dirty {
		w.written(&batch)
		return
	}
	w.writing, batch.beganAt = &batch, w.now
	own, record := w.own, storage.Record{Term: w.hardTerm, Commit: w.commit, Entries: batch.entries}
	job := &Job{node: w.node, Background: batch.snapshot != nil}
	job.Run = func() error {
		if batch.snapshot == nil {
			return own.Append(record)
		}
		defer batch.release()
		return own.Reset(*batch.snapshot, record)
	}
	job.then = func() {
		w.writing = nil
		if batch.snapshot == nil {
			w.synced(w.now - batch.beganAt)
		} else if w.disk.Sync > w.timing.Election {
			w.next.dirty = true // see synced; the time of this write says nothing of one sync
		}
		w.written(&batch)
	}
	w.out.Jobs = append(w.out.Jobs, job)
}

// farLonger is the factor by which a write must exceed another to show that something is wrong with its disk.
const farLonger = 4

// synced records how long an append took. One that was suddenly slow is followed by another, with no entries
// if need be. A node without a leader may never write again, and one stall would then lengthen its timeouts for good.
func (w *logWriter) synced(took time.Duration) {
	if took > max(w.timing.Election, farLonger*w.disk.Sync) {
		w.next.dirty = true
	}
	w.disk.Synced(took)
	w.syncedAt = w.now
}

// written releases what was waiting for a write to be durable.
func (w *logWriter) written(batch *write) {
	if len(batch.entries) > 0 {
		w.durable = replica.PositionOf(batch.entries[len(batch.entries)-1])
	} else if batch.snapshot != nil {
		w.durable = batch.snapshot.At
	}
	for _, ack := range batch.acks {
		if ack.GetTo() == w.me.RaftID() {
			_ = w.raft.Step(ack) // it is dropped if this node has since been removed
			w.again()
		} else {
			w.send(ack)
		}
	}
	for _, then := range batch.then {
		if !w.stopped {
			then()
		}
	}
}

// installing reports whether the log on disk has yet to be replaced by a snapshot.
func (w *logWriter) installing() bool {
	return w.next.snapshot != nil || w.writing != nil && w.writing.snapshot != nil
}

func (w *logWriter) unsyncedBytes() int {
	if w.writing == nil {
		return w.next.bytes
	}
	return w.next.bytes + w.writing.bytes
}

// stalled reports whether the write under way has taken longer than limit.
func (w *logWriter) stalled(limit time.Duration) bool {
	return w.writing != nil && w.now-w.writing.beganAt > limit
}

// fallsBehind reports whether one write has taken long, and far longer than the
// other voters needed. If they are as slow, as when they share a disk, a new
// leader would be no better, and electing it would cost everyone more syncs.
func (w *logWriter) fallsBehind() bool {
	batch := w.writing
	if batch == nil || w.Applied.Index <= w.durable.Index {
		return false
	}
	if batch.outrunAt == 0 {
		batch.outrunAt = w.now
	}
	return w.stalled(max(w.timing.Election, farLonger*(batch.outrunAt-batch.beganAt)))
}
