package voter

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/flow"
)

// This file joins a leader to package flow, which decides when its messages leave.

// route queues a message, or sends it at once.
func (l *leader) route(m *pb.Message) {
	to := l.incarnation(m.GetTo())
	isFollower := to.Slot != l.me.Slot && l.Roster.Judge(to) == roster.Seated
	switch held, first := l.catchUp.Hold(m, l.Applied.Index); {
	case first && isFollower:
		l.dispatcher.Flush(l.now, to.Slot)
	case held, isFollower && l.dispatcher.Hold(l.now, to.Slot, m):
	default:
		l.sendNow(m)
	}
}

func (l *leader) sendNow(m *pb.Message) { l.sendWithTurn(m, 0) }

func (l *leader) sendWithTurn(m *pb.Message, turn int) {
	l.sendRaft(&Raft{Message: m, Idle: l.idle && turn == 0, Turn: turn})
}

// dispatch sends whatever should be queued no longer.
func (l *leader) dispatch() {
	overdue := l.hedge()
	urgent := overdue || !l.ready || l.idle
	delay := l.dispatcher.HedgeDelay()
	l.dispatcher.Dispatch(l.now, flow.Conditions{
		Urgent: urgent, SlowDisk: l.disk.Sync > delay || l.writer.stalled(delay), RoundBegan: l.now == l.pacer.BeganAt(),
	})
	l.catchUp.Dispatch(l.now)
}

// hedgeAt returns when a round will be overdue, or 0 if none awaits that.
func (l *leader) hedgeAt() time.Duration {
	at := slices.IndexFunc(l.rounds.inFlight, func(r *round) bool { return !r.hedged })
	if at < 0 {
		return 0
	}
	return l.rounds.inFlight[at].began + l.dispatcher.HedgeDelay()
}

// hedge reports whether a round has just become overdue, and if so chooses the prompt followers again.
func (l *leader) hedge() bool {
	inFlight := l.rounds.inFlight
	if at := l.hedgeAt(); at == 0 || !l.due(at) {
		return false
	}
	for _, r := range inFlight {
		r.hedged = true
	}
	l.rankFollowers()
	return true
}

func (l *leader) rankFollowers() {
	l.dispatcher.Rank(l.now, func(slot int) bool { return l.keepsUp(l.Roster.Incarnation(l.Roster.Seats[slot].Voter)) })
}
