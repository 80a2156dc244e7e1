package flow

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// CatchUp limits the rate at which a leader sends old entries and snapshots.
//
// A voter that has fallen behind needs megabytes, and sending them all at once
// would hold up the leader's clients. So each round grants every such voter a
// budget: the size of the round itself, to keep pace, and a gain. When a machine or
// a zone returns, dozens of voters catch up at once on the same cores, disk and network.
// So the gain is only what it takes to finish in some seconds, given the group's size and load,
// and only as much of that as there is room for (spare.go).
// If the group cannot commit without that voter, rounds stop and the budget is far larger.
type CatchUp struct {
	cfg  *Config
	send func(*pb.Message)
	// granted is the sum of all grants. expired is the sum of those before grantedAt.
	granted, expired                  int64
	grantedAt, roundAt, nextIdleGrant time.Duration
	exhausted                         bool
	laggards                          []*laggard
	spare                             spare
	// oldest is the number of the first round that was in flight at the start of this turn, or 0. It has been that since oldestAt.
	oldest   uint64
	oldestAt time.Duration
}

// An Account is one receiver's use of the budget.
type Account struct {
	used   int64
	usedAt time.Duration
}

// A laggard is a Raft node that is behind, and for which appends are waiting.
type laggard struct {
	id      uint64
	appends []*pb.Message // never empty; each continues the one before
	account Account
}

// idleGrant is granted every millisecond while no rounds begin. It still keeps each
// turn short, since the cause may be a transfer of leadership that must not be delayed.
const idleGrant = 512 << 10

// The gain is gainPerWrite times what is written, and enough to send a snapshot
// in snapshotTime but at least Config.CatchUp a second. The sum is at most mostGain a second.
const gainPerWrite, snapshotTime, mostGain = 2, 16 * time.Second, 128 << 20

// NewCatchUp returns a leader's catch-up budget.
func NewCatchUp(cfg *Config, send func(*pb.Message)) *CatchUp {
	return &CatchUp{cfg: cfg, send: send, spare: newSpare()}
}

// idleAt returns when idleGrant will apply, unless rounds go on. Rounds in flight may only be slow, because the
// link is full, so it takes longer to believe that they wait for the laggard. New ones that pile up behind them say nothing.
func (c *CatchUp) idleAt() time.Duration {
	if c.oldest != 0 {
		return min(c.roundAt, c.oldestAt) + 2*c.cfg.Lag
	}
	return c.roundAt + c.cfg.Lag
}

// grant expires unused grants, except those of this turn, which nobody has had a chance to use.
func (c *CatchUp) grant(now time.Duration, bytes int64) {
	if now > c.grantedAt {
		c.expired, c.grantedAt = c.granted, now
	}
	c.granted += bytes
}

// RoundBegan makes the grant for a round of so many bytes, in a group whose snapshot has snapshotBytes.
func (c *CatchUp) RoundBegan(now time.Duration, bytes int, snapshotBytes int64) {
	since := min(now-c.roundAt, c.cfg.Lag)
	atRate := func(perSecond int64) int64 { return perSecond * int64(since) / int64(time.Second) }
	gain := gainPerWrite*int64(bytes) + atRate(max(snapshotBytes/int64(snapshotTime/time.Second), c.cfg.CatchUp))
	c.roundAt = now
	c.grant(now, int64(bytes)+c.spare.allows(min(gain, atRate(mostGain)), atRate(c.cfg.CatchUp)))
}

// Timed takes the round trip of a prompt follower, or 0.
func (c *CatchUp) Timed(now, took time.Duration) {
	if took > 0 {
		c.spare.add(c.cfg, now, took)
	}
}

// Refill makes the grant of an idle leader, if that is due. Call it at the start of each turn, with the number of the oldest round in flight, or 0.
func (c *CatchUp) Refill(now time.Duration, oldest uint64) {
	c.exhausted = false
	if oldest != c.oldest {
		c.oldest, c.oldestAt = oldest, now
	}
	if now >= c.idleGrantAt() {
		c.nextIdleGrant = now + time.Millisecond
		c.grant(now, idleGrant)
	}
}

func (c *CatchUp) idleGrantAt() time.Duration { return max(c.idleAt(), c.nextIdleGrant) }

// Wake returns when more may be sent though no round begins, or 0 if nobody has used up the budget in this turn.
func (c *CatchUp) Wake() time.Duration {
	if !c.exhausted {
		return 0
	}
	return c.idleGrantAt()
}

// ChunkBytes returns the size for the next pieces of a snapshot. A round waits for the piece
// before it, in the leader and on its link, so those between rounds are small. A nil CatchUp has no rounds.
func (c *CatchUp) ChunkBytes(now time.Duration) int {
	if c != nil && now < c.idleAt() {
		return 32 << 10
	}
	return 256 << 10
}

// Send calls send for as long as there is more and the budget allows. The last message may overdraw the
// account, but no debt keeps a receiver waiting for longer than Config.Retry. A nil CatchUp allows everything.
func (c *CatchUp) Send(now time.Duration, a *Account, more func() bool, send func() (bytes int)) {
	for more() {
		if c == nil {
			send()
			continue
		}
		if a.used >= c.granted && now < a.usedAt+c.cfg.Retry {
			c.exhausted = true
			return
		}
		c.spare.used = true
		a.used, a.usedAt = max(a.used, c.expired)+int64(send()), now
	}
}

// Hold queues an append if its receiver is behind: Raft sends every other voter its
// entries before the leader has applied them. first means that the queue was empty.
func (c *CatchUp) Hold(m *pb.Message, applied uint64) (held, first bool) {
	if m.GetType() != pb.MsgApp {
		return false, false
	}
	at := slices.IndexFunc(c.laggards, func(l *laggard) bool { return l.id == m.GetTo() })
	if at < 0 {
		if len(m.GetEntries()) == 0 || m.GetIndex() >= applied {
			return false, false
		}
		c.laggards = append(c.laggards, &laggard{id: m.GetTo(), appends: []*pb.Message{m}})
		return true, true
	}
	l := c.laggards[at]
	switch last := l.appends[len(l.appends)-1]; {
	case !c.cfg.Continues(last, m):
		l.appends = []*pb.Message{m} // Raft has given up the earlier ones
	case len(m.GetEntries()) == 0:
		c.cfg.Extend(last, m)
	default:
		l.appends = append(l.appends, m)
	}
	return true, false
}

// Dispatch sends what waits for each laggard, as far as the budget allows.
func (c *CatchUp) Dispatch(now time.Duration) {
	c.laggards = slices.DeleteFunc(c.laggards, func(l *laggard) bool {
		c.Send(now, &l.account, func() bool { return len(l.appends) > 0 }, func() int {
			m := l.appends[0]
			l.appends = slices.Delete(l.appends, 0, 1)
			c.send(m)
			return entryBytes(m)
		})
		return len(l.appends) == 0
	})
}
