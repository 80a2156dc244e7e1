package voter

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/store/storage"
)

// A hold keeps clients from being told of a committed write, or shown its effect, until a mark that covers it is
// stored. So a rollback over anything that a client has seen is noticed.
//
// As a rule the write is not applied until then. Only a leader waits for marks, and it tells its followers of no commit
// index beyond a write that it holds. A leader that is deposed holds its entries until its successor tells it.
//
// But entries apply in order, and neither a new leader nor a change of the roster may depend on other groups. So while
// marks are late, those pass the held entries: the group applies them, answers none of their requests, and refuses any read that could show them.
type hold struct {
	// awaitsMarks is whether writes need a mark, as this node finds while it leads. A follower assumes so.
	awaitsMarks bool
	// cleared is an index up to which every write has a stored mark, or needed none. A node that has applied more
	// than that began from a disk or a snapshot, or has passed held entries.
	cleared uint64
	// examined is the last entry that was cleared because it needs no mark.
	examined uint64
	// forced is an index up to which entries are applied without being cleared.
	forced uint64
	// passed describes the entries from After to the last that has been applied, if that is not cleared. Through is unused.
	passed message.Unmarked
	// marksLate means that the group's marks are late, as far as this node knows.
	marksLate bool
	// held has the committed entries that have not been applied, in the messages that will tell Raft that they have.
	held []*pb.Message
	// observed is the index of the last Held event.
	observed uint64
}

func (n *node) holds() bool { return len(n.held) > 0 }

// hasPassed reports whether this node has applied anything that may lack its mark.
func (n *node) hasPassed() bool { return n.Applied.Index > n.cleared }

func (n *node) waitsForMark() bool { return n.holds() || n.hasPassed() }

// stalled reports whether a leader waits for a mark that is late. It then logs no more
// rounds, so it refuses writes, and answers reads from what it has applied.
//
// A ready leader holds only entries of its own term, which nobody else can have cleared, so no client has seen them.
// Its successor cannot know that, and may neither show them nor hide them.
func (l *leader) stalled() bool { return l.marksLate && l.ready && l.waitsForMark() }

// noteUnmarked must be called before an entry that is not cleared is applied.
func (n *node) noteUnmarked(e *pb.Entry) {
	if !n.hasPassed() {
		n.passed = message.Unmarked{After: n.Applied.Index}
	}
	if e.GetType() != pb.EntryNormal {
		return
	}
	if h, writes, ok := n.Open(e); ok {
		n.passed.Footprint = n.passed.Footprint.With(n.Sessions.FootprintOf(h.LogTime, writes))
	}
}

// wouldShowUnmarked reports whether the answer to some reads could depend on an entry that is not cleared.
func (n *node) wouldShowUnmarked(r *Request) bool {
	return n.hasPassed() && (n.passed.After > n.cleared || n.passed.Footprint.ShowsIn(&r.Batch))
}

// describeUnmarked returns what a voter needs to know if it has begun from a disk or a snapshot that has those entries.
func (n *node) describeUnmarked() *message.Unmarked {
	if !n.hasPassed() {
		return nil
	}
	return &message.Unmarked{After: n.passed.After, Through: n.Applied.Index, Footprint: n.passed.Footprint}
}

func (n *node) hearOfUnmarked(u *message.Unmarked) {
	if u != nil && n.hasPassed() && u.After < n.passed.After && n.passed.After <= u.Through {
		n.passed = message.Unmarked{After: u.After, Footprint: n.passed.Footprint.With(u.Footprint)}
	}
}

// keepsSeatUpTo reports whether this node has the log up to a committed index, and what it has yet to apply changes no seat.
// An entry of the present term that is at such an index is the one that was committed. It must have
// applied one of that term too, so that nobody is ready in an era that has yet to apply anything.
func (n *node) keepsSeatUpTo(index uint64) bool {
	if term, err := n.entries.Term(index); err != nil || term != n.term || n.Applied.Term != n.term || index <= n.Applied.Index {
		return false
	}
	entries, err := n.entries.Entries(n.Applied.Index+1, index+1, math.MaxUint64)
	return err == nil && !slices.ContainsFunc(entries, replica.MayChangeASeat)
}

// committed returns the last entry that this node knows to be committed.
func (n *node) committed() storage.EntryID {
	if !n.holds() {
		return n.Applied
	}
	status := n.raft.BasicStatus()
	term, _ := n.entries.Term(status.GetCommit())
	return storage.EntryID{Term: term, Index: status.GetCommit()}
}

// committedHistory is History with the entries that are held.
func (n *node) committedHistory() history.History {
	return history.History{Foundings: n.Roster.Foundings, End: n.committed()}
}

// observeHeld tells a checker of the last committed entry, if that is held and may be about to be marked.
func (n *node) observeHeld() {
	if last := n.committed(); n.holds() && last.Index > n.observed {
		n.observed = last.Index
		entries, err := n.entries.Entries(last.Index, last.Index+1, 0)
		must(err)
		n.observe(Event{Kind: Held, Who: n.me, Term: last.Term, Entry: entries[0], Roster: &n.Roster})
	}
}

// needsMark reports whether the entry after the cleared ones has writes, or lets a session expire.
func (n *node) needsMark(e *pb.Entry) bool {
	if e.GetType() != pb.EntryNormal {
		return false
	}
	if n.Sessions.Restoration().Closed && e.GetIndex() == n.Applied.Index+1 {
		return false // it is part of a restore, which an operator may run without the holders
	}
	h, writes, ok := n.Open(e)
	return ok && (len(writes) > 0 || n.Sessions.ExpiresBy(h.LogTime))
}

// clearUpTo clears the committed entries that need no mark, as far as an index. It returns how far that has got.
// It does not look past a marked entry that is unapplied, since only the sessions after that show what would expire.
func (n *node) clearUpTo(index uint64) uint64 {
	if !n.awaitsMarks {
		n.cleared = max(n.cleared, index)
	}
	for n.cleared < index && n.cleared >= n.Applied.Index {
		if n.cleared > max(n.Applied.Index, n.examined) {
			break
		}
		next, err := n.entries.Entries(n.cleared+1, n.cleared+2, 0)
		if err != nil || len(next) == 0 || n.needsMark(next[0]) {
			break
		}
		n.cleared++
		n.examined = n.cleared
	}
	return min(n.cleared, index)
}

// hearCommit takes a leader's commit index as its word that the entries up to there are cleared, unless it names a lower one.
func (n *node) hearCommit(body *message.Raft) {
	msg, commit := body.Message, body.Message.GetCommit()
	switch msg.GetType() {
	case pb.MsgApp:
		commit = min(commit, msg.GetIndex()+uint64(len(msg.GetEntries())))
	case pb.MsgHeartbeat:
	default:
		return
	}
	n.cleared, n.forced = max(n.cleared, min(commit, body.Cleared())), max(n.forced, commit)
}

// forgetBeyondLog keeps an append that Raft has refused from clearing or passing entries that are yet to be
// written. An honest leader says it again with those entries.
func (n *node) forgetBeyondLog() {
	last, _ := n.entries.LastIndex()
	n.cleared, n.forced = min(n.cleared, last), min(n.forced, last)
}

// hideCommit lowers the commit index in a message to what is cleared or passed. A lower one is always safe for Raft.
func (n *node) hideCommit(body *message.Raft) {
	msg := body.Message
	if kind := msg.GetType(); n.awaitsMarks && (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && msg.GetCommit() > n.cleared {
		cleared := n.clearUpTo(msg.GetCommit())
		msg.Commit = new(max(cleared, min(msg.GetCommit(), n.forced)))
		if cleared < msg.GetCommit() {
			body.SetCleared(cleared)
		}
	}
}
