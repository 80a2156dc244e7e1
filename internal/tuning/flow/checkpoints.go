package flow

import "math"

// A voter writes a snapshot once in each interval, so that it can drop its old log. The interval is measured by the
// log's growth, and grows with the state, so that snapshots are a bounded share of what is written. See journal/checkpoint-turns.md.

// replayPerByte is the trade-off between restarts and the disk: so much work of replaying the log, in the units of
// session.Store.ReplayWork, counts as one byte of it. Doubling it halves the snapshots that small or
// well compressed writes cause, and doubles the time that a restart spends on their log.
const replayPerByte = 20

const (
	// entryFraming is more than the log adds to an entry, even to one that has a record to itself.
	entryFraming = 64
	// A voter misses its turn if its log is under 1/leeway of an interval, and goes out of turn if it is that much over one.
	leeway = 4
	// A restart parses each configuration entry at each of its steps. These allow it 0.2 s, and 0.8 s a GiB.
	leastChanges, bytesPerChange = 2048, 128 << 10
)

// Checkpoints decides when a voter writes a snapshot.
//
// A group's voters log the same entries, and groups tend to grow alike. So each voter has its turn at another
// point of the interval. Turns follow only the entries, and not the voter's own checkpoints, so they stay apart.
type Checkpoints struct {
	limits *Limits
	// untilTurn is in intervals, and counted is the growth since the last snapshot that it allows for.
	untilTurn float64
	counted   int64

	// These are since the last snapshot was taken, which may be long before it is begun.
	bytes   int64
	changes int
	// savedWork is the store's work at that snapshot. keptWork and keptChanges are those of a log from before a restart.
	savedWork, keptWork int64
	keptChanges         int
	// room and state are those of the last Load. The disk goes on holding the state as it was, whatever is deleted meanwhile.
	room, roomWhenTaken   int64
	state, stateWhenTaken int64
}

// NewCheckpoints spaces the turns of a group's slots evenly, and puts those of other groups between them.
func NewCheckpoints(l *Limits, group, slot, slots int) Checkpoints {
	_, offset := math.Modf(math.Abs(float64(group)) * math.Phi) // which is even for any number of groups
	return Checkpoints{limits: l, untilTurn: 1 - (float64(slot)+offset)/float64(max(slots, slot+1))}
}

// A Load is what a voter's log and state have come to.
type Load struct {
	// Work is the store's ReplayWork. State is its size before compression, without the replies, which are written only once.
	Work, State int64
	// Room is what the log's files take, as far as a checkpoint would free them.
	Room int64
	// Settled means that the files from before a restart are gone. A checkpoint would only delay their removal.
	Settled bool
}

// Taken records a snapshot for the disk, given the store's ReplayWork.
func (c *Checkpoints) Taken(work int64) {
	*c = Checkpoints{limits: c.limits, untilTurn: c.untilTurn, savedWork: work, roomWhenTaken: c.room, stateWhenTaken: c.state}
}

// MayKeep reports whether a start may go on with an earlier snapshot and log, whose files take so much room. Each start that does
// can add the least room of [Checkpoints.Overruns] to them, so kills in checkpoints would fill the disk. A start that
// keeps nothing logs nothing until its own snapshot is written, so no number of kills can add to that.
func (c *Checkpoints) MayKeep(files, state int64) bool {
	return files <= 2*state-state*3/10+c.limits.Checkpoint+3*c.limits.Overrun
}

// Kept records that an earlier log, which has some configuration entries, stands for the last snapshot.
func (c *Checkpoints) Kept(changes int) { c.keptWork, c.keptChanges = c.savedWork, changes }

// Logged records an entry.
func (c *Checkpoints) Logged(bytes int, isChange bool) {
	c.bytes += int64(bytes + entryFraming)
	if isChange {
		c.changes++
	}
}

// interval leaves room for values that do not compress, whatever those of the last snapshot did.
func (c *Checkpoints) interval(l Load) int64 { return max(c.limits.Checkpoint+l.State/2, 1) }

// growth is the log's length, or what it costs a restart if that is more. A write of forty bytes can rewrite
// a record of a megabyte. And a leader logs a configuration entry in each second that has a write.
func (c *Checkpoints) growth(l Load, work int64, changes int) int64 {
	ofChanges := float64(changes) / float64(leastChanges+l.State/bytesPerChange)
	return max(c.bytes, work/replayPerByte, int64(ofChanges*float64(c.interval(l))))
}

// Review reports whether a snapshot is due. If so, the caller takes one.
func (c *Checkpoints) Review(l Load) (due bool) {
	interval, grown := c.interval(l), c.growth(l, l.Work-c.savedWork, c.changes)
	c.room, c.state = l.Room, l.State
	if grown > c.counted {
		c.untilTurn, c.counted = c.untilTurn-float64(grown-c.counted)/float64(interval), grown
	}
	if l.Settled {
		grown = max(l.Room, c.growth(l, l.Work-c.savedWork+c.keptWork, c.changes+c.keptChanges))
	}
	if c.untilTurn > 0 {
		return grown >= interval+interval/leeway
	}
	c.untilTurn = 1 + math.Mod(c.untilTurn, 1)
	return grown >= interval/leeway
}

// Overruns reports whether the log has grown so much during a checkpoint that it must wait for that to get further.
// A log that had filled the disk could never be shortened, since that takes room for a snapshot.
//
// The log may take as much room as the state, beyond a constant, and so the disk three times that. What is left of that room is given
// out as the checkpoint's progress goes from 0 to 1, so that writes which outrun it slow down from the start, and never stop for long.
func (c *Checkpoints) Overruns(grown, state int64, progress float64) bool {
	state = max(state, c.stateWhenTaken)
	room := c.limits.Overrun + min(max(c.limits.Checkpoint+state-c.roomWhenTaken, state*3/10), state/2)
	if progress < 1 {
		atOnce, forDeleting := c.limits.Overrun/2, c.limits.Overrun/4
		room = atOnce + int64(progress*float64(room-atOnce-forDeleting))
	}
	return grown > room
}
