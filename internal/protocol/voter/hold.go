package voter

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/store/storage"
)

// A hold keeps a committed write from being applied until a mark that covers it is stored. Nobody can be
// told of a write that has not been applied, so a rollback over anything that a client has seen is noticed.
//
// Only a leader waits for marks. It tells its followers of no commit index beyond a write that it holds, so
// they apply whatever they are told to. A leader that is deposed holds its entries until its successor tells it.
type hold struct {
	// awaitsMarks is whether writes need a mark, as this node last found when it led.
	awaitsMarks bool
	// cleared is an index up to which every write has a stored mark, or needed none. A node that has applied more
	// than that began from a disk or a snapshot, or has called stopHolding. If it leads, it needs a mark to be ready.
	cleared uint64
	// examined is the last entry that was cleared because it needs no mark.
	examined uint64
	// forced is an index up to which entries are applied without being cleared.
	forced uint64
	// held has the committed entries that have not been applied, in the messages that will tell Raft that they have.
	held []*pb.Message
	// observed is the index of the last Held event.
	observed uint64
}

func (n *node) holds() bool { return len(n.held) > 0 }

// readsPastHeld reports whether a leader answers reads from what it has applied, while later writes are held.
//
// A ready leader holds only entries of its own term, which nobody else can have cleared, so no client has seen them.
// Its successor cannot know that. It does so only while it refuses writes, so that no read overtakes one that is still awaited.
func (l *leader) readsPastHeld() bool { return l.ready && l.unmarked && l.holds() }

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
func (n *node) committedHistory() marks.History {
	return marks.History{Foundings: n.Roster.Foundings, End: n.committed()}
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

// hearCommit takes a leader's commit index as its word that the entries up to there are cleared.
func (n *node) hearCommit(msg *pb.Message) {
	switch msg.GetType() {
	case pb.MsgApp:
		n.cleared = max(n.cleared, min(msg.GetCommit(), msg.GetIndex()+uint64(len(msg.GetEntries()))))
	case pb.MsgHeartbeat:
		n.cleared = max(n.cleared, msg.GetCommit())
	}
}

// hideCommit lowers the commit index in a message to what is cleared. A lower one is always safe for Raft.
func (n *node) hideCommit(msg *pb.Message) {
	if kind := msg.GetType(); n.awaitsMarks && (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && msg.GetCommit() > n.cleared {
		msg.Commit = new(n.clearUpTo(msg.GetCommit()))
	}
}
