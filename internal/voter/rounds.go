package voter

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
)

// A round is one exchange with a quorum, for every request that was waiting
// when it began. If any of them writes, the round is one log entry, and its
// reads run at that place in the log. If none does, it is one ReadIndex and
// touches no disk. Either way no read relies on a lease or a clock.
type round struct {
	number   uint64
	term     uint64
	began    time.Duration
	requests []*Request
	isEntry  bool
	hedged   bool
	// index is what must be applied before a round of reads is answered; 0
	// until a quorum has confirmed it.
	index uint64
}

// stampGap is the least time between entries that only move log time, and
// staleLogTime the most by which log time may lag when a read reports a TTL.
const stampGap, staleLogTime = 10 * time.Millisecond, 100 * time.Millisecond

func (n *node) beginRounds() {
	l := n.lead
	n.waiting.refuseWithdrawn()
	if len(n.waiting.requests) > 0 {
		l.busyAt = n.now
	}
	if n.due(l.pacer.next(n.waiting.operations)) {
		for n.mayBeginRound() && n.needsRound() {
			n.beginRound()
		}
	}
	n.out.Paced = !n.due(l.pacer.next(n.waiting.operations))
}

// mayBeginRound holds rounds back while too much is in flight, or leadership is passing.
func (n *node) mayBeginRound() bool {
	if len(n.rounds) >= n.limits.Rounds || n.journal.unsynced() >= n.limits.Unsynced {
		return false
	}
	return n.lead.handOverBy == 0 || n.raft.BasicStatus().LeadTransferee == raft.None
}

func (n *node) needsRound() bool {
	return len(n.waiting.requests) > 0 || len(n.rounds) == 0 && n.due(n.nextStamp())
}

// nextStamp returns when log time must be committed even if nobody writes.
func (n *node) nextStamp() time.Duration {
	l := n.lead
	expiry, expires := n.sessions.NextExpiry()
	if !expires {
		return l.stampedAt + 5*n.timing.LogTime
	}
	expiresAt := l.epoch + min(expiry, n.sessions.Now()+n.timing.LogTime)
	return min(l.stampedAt+n.timing.LogTime, max(l.stampedAt+stampGap, expiresAt))
}

func (n *node) beginRound() {
	l := n.lead
	r := &round{number: n.nextNumber(), term: l.term, began: n.now}
	entry := entryHeader{proposer: n.me.RaftID(), round: r.number, logTime: n.now - l.epoch}.append(l.entry[:0])
	count, operations := 0, 0
	for _, request := range n.waiting.requests {
		if len(entry) >= n.limits.RoundBytes+entryHeaderSize {
			break
		}
		entry = append(entry, request.Writes()...)
		count, operations = count+1, operations+request.Len()
	}
	r.requests, l.entry = n.waiting.pop(count), entry
	_, expires := n.sessions.NextExpiry()
	mustStamp := n.now >= n.nextStamp() || expires && n.now-l.stampedAt > staleLogTime
	r.isEntry = len(entry) > entryHeaderSize || mustStamp
	n.rounds = append(n.rounds, r)
	n.observe(Event{Kind: RoundBegan, Who: n.me, Term: l.term, Operations: operations})
	n.grantRation(len(entry))
	l.pacer.began(n.now, n.timing.Pace)
	if !r.isEntry {
		n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.number))
		return
	}
	l.stampedAt = n.now
	_ = n.raft.Propose(entry) // if Raft drops it, the round ends as any lost one does
}

// nextNumber returns a number that this process has never given to a round or a readyCheck.
func (n *node) nextNumber() uint64 {
	n.lastNumber++
	return n.lastNumber
}

// applyOwnRound applies an entry if it is that of a round in flight here.
func (n *node) applyOwnRound(e *pb.Entry) bool {
	if len(n.rounds) == 0 || e.GetType() != pb.EntryNormal {
		return false
	}
	h, _, ok := n.openEntry(e)
	at := slices.IndexFunc(n.rounds, func(r *round) bool { return r.number == h.round })
	if !ok || h.proposer != n.me.RaftID() || at < 0 {
		return false
	}
	// This entry was proposed after the earlier rounds' reads arrived, so its
	// commit confirms them too. They must not see its writes.
	for range at {
		if n.rounds[0].isEntry {
			n.failRounds(1, "the entry was lost")
		} else {
			n.answerRound()
		}
	}
	n.applied = positionOf(e)
	n.sessions.Advance(h.logTime)
	n.answerRound()
	return true
}

func (n *node) confirmReads(states []raft.ReadState) {
	for _, s := range states {
		if len(s.RequestCtx) != 8 {
			continue
		}
		number := binary.LittleEndian.Uint64(s.RequestCtx)
		for _, r := range n.rounds {
			if r.number == number {
				r.index = s.Index
			}
		}
		for _, c := range n.checks {
			if c.number == number {
				c.index = s.Index
			}
		}
	}
	n.answerReads()
}

// answerReads answers the confirmed rounds of reads that no write is ahead of, and the readiness checks.
func (n *node) answerReads() {
	for len(n.rounds) > 0 && n.confirmed(n.rounds[0].index) {
		n.answerRound()
	}
	n.answerChecks()
}

// confirmed reports whether a read with this index may be answered. Raft
// confirms reads for learners too, so this is the gate for reads.
func (n *node) confirmed(index uint64) bool {
	return index != 0 && n.applied.Index >= index && n.standing() == roster.Seated
}

func (n *node) popRound() *round {
	r := n.rounds[0]
	n.rounds = slices.Delete(n.rounds, 0, 1)
	return r
}

func (n *node) answerRound() {
	for _, request := range n.popRound().requests {
		n.sessions.Run(&request.Batch, request.Client.Answer)
		request.Client.Done(request, nil)
	}
}

// failRounds gives up the oldest rounds. A write that has been proposed is
// never told "no": some other leader may yet commit it.
func (n *node) failRounds(count int, reason string) {
	unknown, tryAgain := &Refusal{Kind: Unknown, Reason: reason}, &Refusal{Kind: TryAgain, Reason: reason}
	for range count {
		for _, request := range n.popRound().requests {
			if len(request.Writes()) > 0 {
				request.Client.Done(request, unknown)
			} else {
				request.Client.Done(request, tryAgain)
			}
		}
	}
}

// roundSlack allows for the sync under way, for a round's own, and for one more.
func (n *node) roundSlack() time.Duration { return 3 * n.gauge.sync }

func (n *node) expireRounds() {
	for len(n.rounds) > 0 && n.due(n.rounds[0].began+n.timing.Round+n.roundSlack()) {
		n.failRounds(1, "no quorum answered in time")
		n.again()
	}
}
