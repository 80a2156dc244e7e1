package fleet

import (
	"errors"
	"fmt"
	"math"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A Demand is what a whole fleet must hold and serve in its busiest hour.
type Demand struct {
	// SessionBytes is the mean size of a session's key, owner and value, and Labels the mean number of its aliases and tags.
	Sessions, SessionBytes, Labels int64
	// Writes and Reads are commands a second.
	Writes, Reads int64
}

// One group is planned to carry no more than this, which is about half of what a leader can. Fewer groups are cheaper,
// but a larger one has less room for a storm, and takes longer to restart or rebuild. See journal/eight-groups.md.
const (
	groupCommands     = 110_000  // a second
	groupWrittenBytes = 34 << 20 // a second
	groupStoredBytes  = 3 << 30
	groupRecords      = 4_500_000 // sessions and labels, which a restart indexes one by one
)

// pairWrittenBytes is what the groups of one pair of witnesses may write in a second, since their notes carry all of it.
const pairWrittenBytes = 140_000_000

const (
	// storeHeadroom allows for growth and uneven keys. An alert fires when a store is four fifths full.
	storeHeadroom = 1.5
	// leastStoreMiB leaves room for clients' buffers, whose budget follows from the store's.
	leastStoreMiB = 128
	// labelBytes is a label of a usual length, with an alias's reservation or a tag's entry in the index.
	labelBytes = 160
	// stormReplies is how many times the usual number of replies are remembered after a minute of a fivefold storm.
	stormReplies = 2
)

// Check refuses figures that no fleet can have.
func (d Demand) Check() error {
	const most = 1 << 40
	return errors.Join(
		between("the number of sessions", d.Sessions, 1, most), between("a session's size", d.SessionBytes, 1, session.MaxValue),
		between("the number of labels", d.Labels, 0, 1<<10),
		between("the rate of writes", d.Writes, 0, most), between("the rate of reads", d.Reads, 0, most),
	)
}

// storedBytes is what all the groups together count toward max_store_mib.
func (d Demand) storedBytes() float64 {
	empty, reply := session.Item{TTL: 1}, session.Item{Kind: session.ReplyItem}
	replies := stormReplies * float64(d.Writes) * session.IDMemory(0).Seconds()
	return float64(d.Sessions)*float64(empty.Memory()+d.SessionBytes+d.Labels*labelBytes) + replies*float64(reply.Memory())
}

// writtenBytes is for one second.
func (d Demand) writtenBytes() float64 { return float64(d.Writes) * float64(d.SessionBytes) }

// Groups returns how many groups the demand calls for, which may be more than [MaxGroups].
func (d Demand) Groups() int {
	return int(math.Ceil(max(
		float64(d.Writes+d.Reads)/groupCommands,
		d.writtenBytes()/groupWrittenBytes,
		d.storedBytes()/groupStoredBytes,
		float64(d.Sessions*(1+d.Labels))/groupRecords,
	)))
}

// WitnessPairs returns how many pairs of witnesses a fleet of so many groups calls for.
func (d Demand) WitnessPairs(groups int) int {
	return int(math.Ceil(max(float64(groups)/groupsPerPair, d.writtenBytes()/pairWrittenBytes)))
}

// StoreMiB returns the max_store_mib for a fleet of so many groups, which must have passed [CheckGroups].
func (d Demand) StoreMiB(groups int) (int64, error) {
	largestShare := math.Ceil(keyspace.HashSlots/float64(groups)) / keyspace.HashSlots
	mib := math.Ceil(storeHeadroom * largestShare * d.storedBytes() / (1 << 20))
	if mib > largestStoreMiB || storeHeadroom*largestShare*float64(d.Sessions) > session.MaxSessions {
		return 0, fmt.Errorf("groups is %d, which is too few to hold those sessions: they call for %d", groups, d.Groups())
	}
	return max(int64(mib), leastStoreMiB), nil
}
