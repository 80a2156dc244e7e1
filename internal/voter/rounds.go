package voter

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/replica"
	"example.com/muster/internal/voter/flow"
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
	// index is what must be applied before a round of reads is answered. It is
	// 0 until a quorum has confirmed it.
	index uint64
	// keepUntil is the earliest time at which it may be given up.
	keepUntil time.Duration
}

// rounds holds the rounds that a member has begun and not yet answered. They
// outlive its leadership, since the next leader may still commit their entries.
type rounds struct {
	*node
	inFlight []*round // in order of number; at most Limits.Rounds
	// lateness is the total time by which answered rounds have exceeded Timing.Slow.
	lateness time.Duration
	// entryTook is how long the last round that was an entry took, until it was answered or given up.
	entryTook time.Duration
	// quorum has how long the last entry took to commit, as if that were one sync. A leader
	// whose own disk is quick has no other way to know that its quorum's is slow.
	quorum flow.DiskEstimator
	// overdue is a round that was given up and whose entry is still awaited for that purpose, or nil.
	overdue *round
}

// apply applies an entry and answers its requests, if it is that of a round in flight.
func (rs *rounds) apply(e *pb.Entry) bool {
	if len(rs.inFlight) == 0 && rs.overdue == nil || e.GetType() != pb.EntryNormal {
		return false
	}
	h, _, ok := rs.Open(e)
	if r := rs.overdue; r != nil && h.Proposer == rs.me.RaftID() && h.Round >= r.number {
		rs.quorum.Synced(rs.now - r.began)
		rs.overdue = nil
	}
	at := slices.IndexFunc(rs.inFlight, func(r *round) bool { return r.number == h.Round })
	if !ok || h.Proposer != rs.me.RaftID() || at < 0 {
		return false
	}
	// This entry was proposed after the earlier rounds' reads arrived, so its
	// commit confirms them too. They must not see its writes.
	for range at {
		if rs.inFlight[0].isEntry {
			rs.failOldest("the entry was lost")
		} else {
			rs.answerOldest()
		}
	}
	rs.quorum.Synced(rs.now - rs.inFlight[0].began)
	rs.Applied = replica.PositionOf(e)
	rs.Enter(h)
	rs.answerOldest()
	return true
}

func (rs *rounds) confirm(number, index uint64) {
	for _, r := range rs.inFlight {
		if r.number == number {
			r.index = index
		}
	}
}

// answerReads answers the confirmed rounds of reads that no write is ahead of.
func (rs *rounds) answerReads() {
	for len(rs.inFlight) > 0 && rs.confirmed(rs.inFlight[0].index) {
		rs.answerOldest()
	}
}

func (rs *rounds) pop() *round {
	r := rs.inFlight[0]
	if r.isEntry {
		rs.entryTook = rs.now - r.began
	}
	rs.inFlight = slices.Delete(rs.inFlight, 0, 1)
	return r
}

func (rs *rounds) answerOldest() {
	rs.lateness += max(rs.now-rs.inFlight[0].began-rs.timing.Slow, 0)
	for _, request := range rs.pop().requests {
		rs.Sessions.Run(&request.Batch, request.Client.Answer)
		request.Client.Done(request, nil)
	}
}

// failOldest gives up a round whose outcome is not known. Its writes are not told
// "not applied", since some other leader may yet commit it.
func (rs *rounds) failOldest(reason string) {
	unknown, tryAgain := &Refusal{Kind: Unknown, Reason: reason}, &Refusal{Kind: TryAgain, Reason: reason}
	for _, request := range rs.pop().requests {
		if len(request.Writes()) > 0 {
			request.Client.Done(request, unknown)
		} else {
			request.Client.Done(request, tryAgain)
		}
	}
}

func (rs *rounds) failAll(reason string) {
	for len(rs.inFlight) > 0 {
		rs.failOldest(reason)
	}
}

// loseBefore ends the rounds of earlier terms, when the first entry of a term is applied, and
// returns their requests. None of those will ever be applied: terms never fall along
// the log, and this member has applied every earlier entry since they were proposed.
// (A snapshot skips entries, and so gives up all rounds first.)
func (rs *rounds) loseBefore(term uint64) (lost []*Request) {
	rs.overdue = nil
	for len(rs.inFlight) > 0 && rs.inFlight[0].term < term {
		lost = append(lost, rs.pop().requests...)
	}
	return lost
}

// awaitSuccessor gives the rounds of a term in which this member no longer leads some time to
// learn their outcome from the next leader. After a long pause they would have none left.
func (rs *rounds) awaitSuccessor(term uint64) {
	for _, r := range rs.inFlight {
		if r.term == term {
			r.keepUntil = rs.now + rs.timing.Hold
		}
	}
}

// expire gives up the rounds that have timed out. The timeout allows for the
// sync under way, for a round's own, and for one more, here or on the followers.
func (rs *rounds) expire() {
	timeout := rs.timing.Round + 3*max(rs.disk.Sync, rs.quorum.Sync)
	for len(rs.inFlight) > 0 && rs.due(max(rs.inFlight[0].began+timeout, rs.inFlight[0].keepUntil)) {
		if r := rs.inFlight[0]; r.isEntry && rs.overdue == nil {
			rs.overdue = &round{number: r.number, began: r.began}
		}
		rs.failOldest("no quorum answered in time")
		rs.again()
	}
}
