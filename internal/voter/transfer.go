package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/session"
)

// A transfer streams a snapshot over the ordinary link, a few chunks ahead of
// the receipts, so that it never holds up other messages for long.
type transfer struct {
	id   uint64
	to   roster.Incarnation
	view *session.View
	// unacked are the chunks in flight, and next is the sequence after them.
	unacked []*Chunk
	next    int
	ended   bool // the last chunk has been cut
	ration  ration
	room    int // for the next chunk, going by the last

	heardAt, resentAt time.Duration
}

const transferWindow = 4

// beginTransfer sends the state as it is now.
func (n *node) beginTransfer(to roster.Incarnation) {
	n.endTransfers(func(t *transfer) bool { return t.to == to })
	t := &transfer{id: n.dice.Uint64(), to: to, view: n.sessions.View(), heardAt: n.now}
	n.transfers = append(n.transfers, t)
	n.counters.SnapshotsSent++
	n.sendChunk(t, &Chunk{Head: &SnapshotHead{Term: n.term, At: n.applied, Roster: n.roster}})
	n.again()
}

func (n *node) sendChunk(t *transfer, c *Chunk) {
	c.Transfer, c.Sequence = t.id, t.next
	t.unacked, t.next, t.ended = append(t.unacked, c), t.next+1, c.Last
	n.sendTo(t.to, c)
}

func (n *node) driveTransfers() { n.endTransfers(n.driveTransfer) }

// driveTransfer fills a transfer's window, or sends it again if receipts have stopped.
func (n *node) driveTransfer(t *transfer) (over bool) {
	switch {
	case t.ended && len(t.unacked) == 0:
		n.raft.ReportSnapshot(t.to.RaftID(), raft.SnapshotFinish)
		return true
	case n.roster.Judge(t.to).Refused() || n.due(t.heardAt+n.timing.Learner+n.slack()+n.slotSlack(t.to.Slot)):
		n.raft.ReportSnapshot(t.to.RaftID(), raft.SnapshotFailure)
		return true
	}
	for !t.ended && len(t.unacked) < transferWindow && n.mayDraw(&t.ration) {
		data := t.view.Next(make([]byte, 0, t.room))
		t.ration.draw(n.now, len(data))
		t.room = len(data) + len(data)/64
		n.sendChunk(t, &Chunk{Data: data, Last: data == nil})
	}
	if n.due(max(t.heardAt, t.resentAt) + n.timing.Election) {
		t.resentAt = n.now
		n.again()
		for _, c := range t.unacked {
			n.sendTo(t.to, c)
		}
	}
	return false
}

func (n *node) dropTransfers() { n.endTransfers(func(*transfer) bool { return true }) }

func (n *node) endTransfers(over func(*transfer) bool) {
	n.transfers = slices.DeleteFunc(n.transfers, func(t *transfer) bool {
		ended := over(t)
		if ended {
			t.view.Close()
		}
		return ended
	})
}

func (v *Voter) hearReceipt(r *Receipt) {
	if v.node == nil {
		return
	}
	for _, t := range v.node.transfers {
		if t.id == r.Transfer && len(t.unacked) > 0 && r.Sequence >= t.unacked[0].Sequence {
			t.unacked = slices.DeleteFunc(t.unacked, func(c *Chunk) bool { return c.Sequence <= r.Sequence })
			t.heardAt = v.now
		}
	}
}

// inbound is the receiving end of the latest transfer.
type inbound struct {
	id     uint64
	next   int
	head   *SnapshotHead
	loader *session.Loader // nil once it has ended
}

// receiveChunk returns the replica when its last chunk has arrived.
func (v *Voter) receiveChunk(in *inbound, from roster.Process, c *Chunk) (whole *replica) {
	if c.Transfer != in.id && c.Head != nil && c.Head.Roster.Check() == nil {
		*in = inbound{id: c.Transfer, next: 1, head: c.Head, loader: session.NewLoader()}
	}
	if c.Transfer != in.id {
		return nil
	}
	if c.Sequence == in.next && in.loader != nil {
		var err error
		if c.Last {
			whole = &replica{applied: in.head.At, roster: in.head.Roster}
			whole.sessions, err = in.loader.Done()
			in.loader = nil
		} else {
			err = in.loader.Add(c.Data)
		}
		if err != nil {
			v.log.Error("a snapshot from a peer is unusable", "from", from.Addr, "error", err)
			*in = inbound{}
			return nil
		}
		in.next++
	}
	v.tell(from, &Receipt{Transfer: in.id, Sequence: in.next - 1})
	return whole
}

// receiveSnapshot offers Raft a snapshot once it is whole.
func (n *node) receiveSnapshot(m Message, c *Chunk) {
	whole := n.receiveChunk(&n.inbound, m.From, c)
	// A founding that comes again is no leader's word.
	if whole == nil || whole.roster.Era != n.me.Era || n.inbound.head.Term == n.me.Era {
		return
	}
	n.pump()
	if !n.running() {
		return
	}
	n.received = whole
	_ = n.raft.Step(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(m.Sender.RaftID()), To: new(n.me.RaftID()),
		Term: new(n.inbound.head.Term), Snapshot: whole.raftSnapshot(),
	})
	n.pump()
	n.received = nil
}

// adoptSnapshot replaces the replica with the one that Raft has accepted.
func (n *node) adoptSnapshot() {
	n.failRounds(len(n.rounds), "this voter fell behind")
	n.replica, n.retention = n.received, retention{}
	n.counters.SnapshotsReceived++
	n.log.Info("installed a snapshot", "index", n.applied.Index, "sessions", n.sessions.Len())
	n.observe(Event{Kind: Installed, Who: n.me, Term: n.applied.Term, Roster: &n.roster})
	n.rosterChanged()
}
