package voter

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/tuning/flow"
	"example.com/muster/internal/tuning/timers"
)

// transfers holds the snapshots that a member is sending, at most one to each incarnation.
type transfers struct {
	*node
	active []*transfer
	// arrived has the last snapshot that each slot has received whole from this leader.
	arrived [roster.MaxSlots]arrival
	// postponed are the receivers for which Raft takes a snapshot to be on its way, though memory was too short. See relief.go.
	postponed []roster.Incarnation
	// delivered counts the receipts that brought news, and silences the transfers in a row that got none for too long.
	delivered uint64
	silences  int
}

// A transfer streams a snapshot over the ordinary link, a few chunks ahead of
// the receipts, so that it never holds up other messages for long.
type transfer struct {
	id   uint64
	to   roster.Incarnation
	view *session.View
	// index is the view's last entry, and applied the size of all entries until then.
	index   uint64
	applied int64
	// trail, until the first receipt, has the entries that have led to the view, and foundings those of its log.
	// If that receipt names a state on the way, entries are sent from there, and the view is not.
	trail     *replica.Trail
	foundings []roster.Founding
	after     history.Position
	entries   []*pb.Entry
	// founding marks one to a promiser. No later leader could take its place, since a promiser has no Raft node.
	founding bool
	// unacked are the chunks in flight, which have so many bytes, and next is the sequence after them.
	unacked  []*message.Chunk
	bytes    int
	next     int
	received int  // the bytes that have had their receipts
	ended    bool // the last chunk has been made
	account  flow.Account
	// made are the view's next chunks. making is set while a Job makes more, and for good once they include the last.
	made   [][]byte
	making bool

	// probes is the number of the last probe, and probesBefore that of the last one to precede a chunk.
	probes, probesBefore int
	// answered is set once the receiver has sent a receipt.
	answered bool
	timer    timers.Transfer
}

// An arrival is a snapshot that its receiver has in memory. It acknowledges that only once it is on its disk.
type arrival struct {
	to    roster.Incarnation
	index uint64
	// reused is set once it has stood in for another.
	reused bool
}

// unstored returns the index of a snapshot that has arrived, and has yet to be acknowledged.
func (ts *transfers) unstored(to roster.Incarnation) (index uint64, is bool) {
	a := &ts.arrived[to.Slot]
	return a.index, a.to == to && ts.match(to) < a.index
}

// answer is for a snapshot that Raft asks for. A slow disk acknowledges one after the next has arrived, and Raft goes back to there,
// where no entries are left. The receiver needs no third: it refuses Raft's next probe, and so says where its log ends.
func (ts *transfers) answer(to roster.Incarnation) {
	first, _ := ts.entries.FirstIndex()
	if index, is := ts.unstored(to); is && first <= index+1 && !ts.arrived[to.Slot].reused {
		ts.arrived[to.Slot].reused = true
		ts.raft.ReportSnapshot(to.RaftID(), raft.SnapshotFinish)
		return
	}
	ts.arrived[to.Slot] = arrival{}
	ts.begin(to)
}

// begin sends the state as it is now.
func (ts *transfers) begin(to roster.Incarnation) *transfer {
	ts.end(func(t *transfer) bool { return t.to == to })
	t := &transfer{id: ts.rng.Uint64(), to: to, view: ts.Sessions.View(), index: ts.Applied.Index, applied: ts.retention.Applied}
	t.view.Compress(ts.audience(), false)
	t.timer, t.probes = ts.clock.NewTransfer(ts.silences), 1
	if ts.isLarge() && len(ts.Trail.Entries) > 0 {
		t.trail, t.foundings = new(ts.wholeTrail()), ts.Roster.Foundings
	}
	ts.active = append(ts.active, t)
	ts.counters.SnapshotsSent++
	head := &message.SnapshotHead{Term: ts.term, At: ts.Applied, Roster: ts.Roster, TailKey: ts.TailKey}
	ts.sendChunk(t, &message.Chunk{Probe: t.probes, Head: head})
	ts.again()
	return t
}

func (ts *transfers) sendChunk(t *transfer, c *message.Chunk) {
	c.Transfer, c.Sequence = t.id, t.next
	t.unacked, t.next, t.ended = append(t.unacked, c), t.next+1, c.Last
	t.bytes, t.probesBefore = t.bytes+len(c.Data), t.probes
	ts.sendTo(t.to, c)
}

// work drives every transfer. A founding is offered for as long as the era has no leader, since its receiver may wait that long.
func (ts *transfers) work(budget *flow.CatchUp, slack func(roster.BootKey) time.Duration, hasLeader bool) {
	ts.end(func(t *transfer) bool { return ts.drive(t, budget, slack, t.founding && !hasLeader) })
	ts.resumeOne()
}

// drive fills a transfer's window, or probes its receiver if receipts have stopped.
func (ts *transfers) drive(t *transfer, budget *flow.CatchUp, slack func(roster.BootKey) time.Duration, needed bool) (over bool) {
	receiver, _ := ts.locate(t.to)
	switch {
	case t.ended && len(t.unacked) == 0:
		ts.raft.ReportSnapshot(t.to.RaftID(), raft.SnapshotFinish)
		ts.silences = 0
		if t.isLeaders() {
			ts.arrived[t.to.Slot] = arrival{to: t.to, index: t.index}
		}
		return true
	case !needed && t.timer.ReceiverIsSilent(slack(receiver.Boot)):
		ts.silences++
		fallthrough
	case ts.Roster.Judge(t.to).Refused():
		ts.raft.ReportSnapshot(t.to.RaftID(), raft.SnapshotFailure)
		return true
	}
	size := budget.ChunkBytes(ts.clock.Now)
	ts.makeChunks(t, size)
	hasRoom := func() bool { return len(t.entries)+len(t.made) > 0 && t.bytes < ts.cfg.Limits.Transfer }
	budget.Send(ts.clock.Now, &t.account, hasRoom, func() int {
		c := t.nextChunk(size)
		ts.sendChunk(t, c)
		return len(c.Data)
	})
	if len(t.unacked) > 0 {
		t.timer.Probe(func() {
			t.probes++
			ts.sendTo(t.to, &message.Chunk{Transfer: t.id, Probe: t.probes, Head: t.unacked[0].Head})
		})
	}
	return false
}

func (t *transfer) nextChunk(size int) *message.Chunk {
	var data []byte
	if len(t.entries) > 0 {
		data, t.entries = replica.NextEntries(t.entries, size)
		return &message.Chunk{After: t.after, Data: data, Last: len(t.entries) == 0}
	}
	data, t.made[0], t.made = t.made[0], nil, t.made[1:]
	return &message.Chunk{Data: data, Last: data == nil}
}

// makeChunks has more of the view encoded, before the last have been sent. For a large state that takes seconds, so it is not done on the loop.
func (ts *transfers) makeChunks(t *transfer, size int) {
	window := ts.cfg.Limits.Transfer
	if t.making || t.trail != nil || len(t.entries) > 0 || t.ended || len(t.made)*size >= window {
		return
	}
	var chunks [][]byte
	job := &Job{node: ts.node, Background: true}
	job.Run = func() error {
		chunks = t.view.NextChunks(size, window/2)
		return nil
	}
	job.then = func() {
		t.made = append(t.made, chunks...)
		t.making = len(chunks) == 0 || chunks[len(chunks)-1] == nil
	}
	t.making = true
	if ts.isLarge() {
		ts.out.Jobs = append(ts.out.Jobs, job)
		return
	}
	must(job.Run())
	job.then()
}

// acknowledge takes a receipt only from the transfer's receiver. A promiser has no incarnation yet,
// so it cannot tell whether a chunk was meant for another process of its slot.
func (ts *transfers) acknowledge(from roster.Process, r *message.Receipt) {
	for _, t := range ts.active {
		if receiver, _ := ts.locate(t.to); receiver.Boot != from.Boot {
			continue
		}
		if t.id == r.Transfer && len(t.unacked) > 0 && r.Sequence >= t.unacked[0].Sequence-1 {
			ts.takeReceipt(t, r)
		}
	}
}

// takeReceipt sends the window again if a probe has overtaken it. A link keeps its order, so those chunks were lost.
func (ts *transfers) takeReceipt(t *transfer, r *message.Receipt) {
	if r.Sequence >= t.unacked[0].Sequence {
		ts.delivered++
	}
	for len(t.unacked) > 0 && t.unacked[0].Sequence <= r.Sequence {
		t.bytes, t.received = t.bytes-len(t.unacked[0].Data), t.received+len(t.unacked[0].Data)
		t.unacked[0], t.unacked = nil, t.unacked[1:]
	}
	t.answered = true
	if t.trail != nil {
		t.entries, _ = t.trail.EntriesSince(r.Holds, t.foundings)
		t.trail, t.after = nil, r.Holds
	}
	t.timer.Heard()
	if r.Probe > t.probesBefore {
		t.probesBefore = t.probes
		for _, c := range t.unacked {
			ts.sendTo(t.to, c)
		}
	}
}

// vouchForReceivers keeps Raft from missing a voter whose heartbeats wait behind its chunks. A leader that needs it for a
// quorum would step down, and so end the transfer, every time. A response that has no context confirms no read.
func (ts *transfers) vouchForReceivers() {
	for _, t := range ts.active {
		if t.isLeaders() && t.answered {
			_ = ts.raft.Step(&pb.Message{ // it is dropped if the receiver has been removed
				Type: pb.MsgHeartbeatResp.Enum(), From: new(t.to.RaftID()), To: new(ts.me.RaftID()), Term: new(ts.term),
			})
		}
	}
}

// postponeOne ends a transfer that writes have made costly, since its view keeps every record that they have replaced.
func (ts *transfers) postponeOne() bool {
	costly := slices.DeleteFunc(slices.Clone(ts.active), func(t *transfer) bool {
		return t.founding || ts.retention.Applied-t.applied < ts.cfg.Limits.Spare
	})
	if len(costly) == 0 {
		return false
	}
	least := slices.MinFunc(costly, func(a, b *transfer) int { return cmp.Compare(a.received, b.received) })
	ts.log.Warn("memory is short: putting off a snapshot for a voter that is behind", "to", least.to)
	ts.end(func(t *transfer) bool { return t == least })
	ts.postponed = append(ts.postponed, least.to)
	return true
}

// resumeOne has Raft ask for a postponed snapshot again once no other is being sent. So two that do not fit together each get their turn.
func (ts *transfers) resumeOne() {
	ts.postponed = slices.DeleteFunc(ts.postponed, func(i roster.Incarnation) bool { return ts.Roster.Judge(i).Refused() })
	if len(ts.postponed) > 0 && !ts.needThisLeader() {
		ts.raft.ReportSnapshot(ts.postponed[0].RaftID(), raft.SnapshotFailure)
		ts.postponed = ts.postponed[1:]
	}
}

func (ts *transfers) isDueTo(i roster.Incarnation) bool {
	return slices.Contains(ts.postponed, i) || slices.ContainsFunc(ts.active, func(t *transfer) bool { return t.to == i })
}

// needThisLeader reports whether a change of leader would end a transfer.
func (ts *transfers) needThisLeader() bool {
	return slices.ContainsFunc(ts.active, (*transfer).isLeaders)
}

// leaveToSuccessor ends the transfers that a leader began as a leader.
func (ts *transfers) leaveToSuccessor() {
	ts.end((*transfer).isLeaders)
	ts.postponed, ts.arrived = nil, [roster.MaxSlots]arrival{}
}

func (t *transfer) isLeaders() bool { return !t.founding }

func (ts *transfers) end(over func(*transfer) bool) {
	ts.active = slices.DeleteFunc(ts.active, func(t *transfer) bool {
		ended := over(t)
		if ended {
			t.view.Close()
		}
		return ended
	})
}

// receiveChunk acknowledges a chunk of a snapshot, and returns the replica if that was the last.
func (e *env) receiveChunk(in *replica.Inbound, from roster.Process, c *message.Chunk) *replica.Replica {
	whole, receipt, err := in.Receive(c, e.cfg.Level)
	if err != nil {
		e.log.Error("a snapshot from a peer is unusable", "from", from.Addr, "error", err)
	} else if receipt != nil {
		e.tell(from, receipt)
	}
	return whole
}
