package voter

import (
	"time"

	"example.com/muster/internal/replica"
)

// stampGap is the least time between entries that only move log time, and
// staleLogTime the most by which log time may lag when a read reports a TTL.
const stampGap, staleLogTime = 10 * time.Millisecond, 100 * time.Millisecond

// beginRounds turns the waiting requests into rounds, when the pacer says so.
func (l *leader) beginRounds() {
	l.pacer.Running(l.now)
	l.queue.refuse(l.refusal)
	if l.Sessions.Restoration().Closed {
		l.epoch = l.now - l.Sessions.Now() // no session may run out of time while nobody can touch it
	}
	if len(l.queue.requests) > 0 {
		l.busyAt = l.now
	}
	if l.due(l.nextRound()) {
		for l.mayBeginRound() && l.needsRound() {
			l.beginRound()
		}
	}
	l.out.Paced = !l.pacer.SetByClient(l.now) && !l.due(l.nextRound()) && !l.pacer.Doubtful()
}

// nextRound returns the earliest time for a round. Urgent requests can make rounds at most urgentRounds times as frequent.
func (l *leader) nextRound() time.Duration {
	const urgentRounds = 4
	next := l.pacer.Next(l.queue.operations)
	if next > l.now && l.queue.urgent() {
		return min(next, l.pacer.BeganAt()+l.timing.Pace/urgentRounds)
	}
	return next
}

// mayBeginRound holds rounds back while too much is in flight, or leadership is passing.
func (l *leader) mayBeginRound() bool {
	return len(l.rounds.inFlight) < l.limits.Rounds && l.writer.unsyncedBytes() < l.limits.Unsynced && !l.transferring()
}

func (l *leader) needsRound() bool {
	return len(l.queue.requests) > 0 || len(l.rounds.inFlight) == 0 && l.due(l.nextStamp())
}

// nextStamp returns when log time must be committed even if nobody writes.
func (l *leader) nextStamp() time.Duration {
	expiry, expires := l.Sessions.NextExpiry()
	if !expires {
		return l.stampedAt + l.timing.LogTime
	}
	expiresAt := l.epoch + min(expiry, l.Sessions.Now()+l.timing.LogTime)
	return min(l.stampedAt+l.timing.LogTime, max(l.stampedAt+stampGap, expiresAt))
}

func (l *leader) beginRound() {
	r := &round{number: l.nextNumber(), term: l.term, began: l.now}
	size, count, operations := 0, 0, 0
	for _, request := range l.queue.requests {
		if size >= l.limits.RoundBytes {
			break
		}
		l.proposedLevel = max(l.proposedLevel, request.Level())
		if request.Heavy { // the round itself tells the followers to wait longer
			l.dispatcher.Busy, l.heavyUntil = false, l.now+l.timing.Idle
		}
		size, count, operations = size+len(request.Writes()), count+1, operations+request.Len()
	}
	r.requests = l.queue.pop(count)
	header := replica.Header{Proposer: l.me.RaftID(), Round: r.number, LogTime: l.now - l.epoch, IDWindow: l.idWindow()}
	header.Level = l.levelToState() // which depends on the window
	entry := header.Append(l.entry[:0])
	for _, request := range r.requests {
		entry = append(entry, request.Writes()...)
	}
	l.entry = entry
	_, expires := l.Sessions.NextExpiry()
	mustStamp := l.now >= l.nextStamp() || expires && l.now-l.stampedAt > staleLogTime
	r.isEntry = size > 0 || header.Level != 0 || mustStamp
	l.rounds.inFlight = append(l.rounds.inFlight, r)
	l.observe(Event{Kind: RoundBegan, Who: l.me, Term: l.term, Operations: operations})
	l.catchUp.RoundBegan(l.now, len(entry), l.Sessions.Bytes())
	l.recentRounds++
	l.pacer.Began(l.now, l.timing.Pace)
	if !r.isEntry {
		l.readIndex(r.number)
		return
	}
	l.stampedAt = l.now
	_ = l.raft.Propose(entry) // if Raft drops it, the round ends as any lost one does
}
