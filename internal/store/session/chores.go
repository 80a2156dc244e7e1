package session

import "time"

// A chore is work that no request is waiting for. Each is done a little at a time, in steps that are
// measured by weight (weight.go), so that no entry holds up the writes behind it. See journal/bounded-turns.md.
//
// Replicas must agree on how far a chore has come. So its allowance follows from the log alone, and never from a
// clock or from how busy a voter is: it is a share of the log time that the entry adds. More or
// shorter rounds then bring no more work, and a backlog takes that share of a processor on each voter.

// A Chore is a kind of such work.
type Chore uint8

// The chores. The last two change only where bytes lie, so voters need not do them alike.
const (
	Expiring Chore = iota
	FiringTimers
	Moving
	TakingOver
	Compacting
	Reclaiming // what a snapshot had kept

	Chores = iota
)

func (c Chore) String() string {
	return [Chores]string{"expiry", "timers", "moves", "take-over", "compaction", "snapshots"}[c]
}

// Effort returns the weight of the work that each chore has done in this process. It is not replicated.
func (s *Store) Effort() [Chores]int64 { return s.effort }

// AllowancesLevel is the feature level from which chores go by log time, and weigh all that they do.
const AllowancesLevel = SeventhLevel

const (
	// A chore may take one part in choreShare of log time, and as much again for each catchUp by which it is late.
	choreShare, catchUp = 8, 4 * time.Second
	// leastAllowance keeps chores going while log time stands still. mostAllowance is about a millisecond and a half.
	leastAllowance, mostAllowance = 64 << 10, 3 << 19

	// These bound what else one Advance does. Sessions and replies that it leaves for a later call are already invisible.
	forgetsPerAdvance, reclaimsPerAdvance = 4096, 4096
)

// Below AllowancesLevel each entry has fixed amounts, which stored logs need in order to replay as they did.
const (
	expiriesPerAdvance = 1024
	fixedTimerWork     = 1 << 20
	fixedTakeOverWork  = 2 << 20
)

// allowance returns the weight that a chore may do, give or take one step, in an entry that adds so much time.
// The chore's next step is the first of some deadlines, on a clock that shows now.
func (s *Store) allowance(fixed int, elapsed time.Duration, next *deadlines, now time.Duration) int {
	if s.level < AllowancesLevel || !next.anyDue(now) {
		return fixed
	}
	work := min(elapsed/choreShare, mostAllowance)
	late := min(now-next.first().at, time.Minute)
	return int(min(max(work+work*late/catchUp, leastAllowance), mostAllowance))
}

// recordWeight is that of taking a record out of a table or putting one in, apart from its bytes and its tags.
func (s *Store) recordWeight() int {
	if s.level < AllowancesLevel {
		return 512
	}
	return 1024
}

// forgetGrace is how long Advance waits before it drops expired replies. A whole second's
// replies expire at once, and dropping them together would stall a busy group every
// second. During the grace each write drops two, which normally leaves none for Advance.
const forgetGrace = 2 * time.Second

// Advance moves log time forward, never back, and does some of each chore. Call it
// once for each entry, before the entry's writes.
func (s *Store) Advance(to time.Duration) {
	elapsed := max(min(to, endOfTime)-s.now, 0)
	s.now, s.overpaid = s.now+elapsed, 0
	s.horizon.advance(s.now)
	before := s.sessions.bytes
	s.stepMoves()
	s.fireDue(&s.timers.relative, s.now, elapsed)
	s.expireDue(s.allowance(expiriesPerAdvance*KeyWeight, elapsed, &s.deadlines, s.now))
	s.takeCensus(notesPerStep)
	s.endQuarantines(quarantinesPerAdvance)
	s.feed.enforceLimit(s.now)
	s.forgetReplies(s.now-forgetGrace, forgetsPerAdvance)
	s.effort[Reclaiming] += int64(s.sessions.reclaim(reclaimsPerAdvance) + s.reservations.reclaim(reclaimsPerAdvance))
	s.sessions.buildIndex(postingsPerAdvance)
	s.compact(compactionPerAdvance + int(max(before-s.sessions.bytes, 0)))
}

// expireDue expires sessions whose time is over, until it has done work of some weight. It returns by how much it has passed that.
func (s *Store) expireDue(weight int) (excess int) {
	for weight > 0 && s.deadlines.anyDue(s.now) && !s.inTransit(s.deadlines.first().row) {
		p := s.deadlines.first().row
		work := s.expiryWeight(len(s.sessions.at(p))) + s.indexingWork(s.sessions.at(p))
		weight, s.effort[Expiring] = weight-work, s.effort[Expiring]+int64(work)
		s.expire(p)
	}
	return max(-weight, 0)
}

// expiryWeight is for a record of some size. Its memory is compacted and given back, and each kind of feed takes a copy.
func (s *Store) expiryWeight(size int) int {
	if s.level < AllowancesLevel {
		return KeyWeight
	}
	copies := int(bit(len(s.feed.consumers) > 0) + bit(len(s.selective.feeds) > 0))
	return KeyWeight + (1+copies)*size + s.selective.eventWeight()
}

// writesExpireLevel is the feature level from which writes pay for expiries.
const writesExpireLevel = 6

// payForExpiries precedes a write. An entry can set more TTLs than one Advance ends, so each pays for two of its own size.
func (s *Store) payForExpiries(op *Op) {
	switch {
	case s.level < writesExpireLevel || op.TTL <= 0 && op.Kind != Atomic || !s.deadlines.anyDue(s.now):
	case op.Kind == Atomic:
		for _, part := range op.Parts() {
			s.payForExpiries(part)
		}
	case op.Kind.Anchored():
	case s.level < AllowancesLevel:
		s.expireDue(1)
		s.expireDue(1)
	default:
		s.overpaid = s.expireDue(2*(s.expiryWeight(op.size())+valuesWeight(op.Labels)) - s.overpaid)
	}
}

// NextExpiry returns the log time at which Advance next has a session to expire, a timer to fire, or a quarantine to end.
// It is not in the future while Advance has a backlog, whether of sessions to
// expire or of memory to free, so that the leader keeps calling it in an idle group.
func (s *Store) NextExpiry() (time.Duration, bool) {
	at, due := s.nextExpiry()
	if q, found := s.reservations.tally.pools.firstQuarantine(); found && (!due || q.until < at) {
		return q.until, true
	}
	return at, due
}

func (s *Store) nextExpiry() (time.Duration, bool) {
	next := &s.deadlines
	if next.len() == 0 || s.timers.relative.anyDue(next.first().at) {
		next = s.timers.relative.next()
	}
	switch {
	case s.restoration.Closed:
		return 0, false // log time stands still
	case next.anyDue(s.now):
	case s.replies.overdue(s.now-forgetGrace, forgetsPerAdvance), s.sessions.unreclaimed() > reclaimsPerAdvance, s.moves.working():
		return s.now, true
	case next.len() == 0:
		return 0, false
	}
	return next.first().at, true
}
