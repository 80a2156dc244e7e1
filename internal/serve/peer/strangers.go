package peer

import "time"

// A stranger is a process that has a slot's certificate and no part in the group: a claimant, a copy
// or a thief. All the strangers of one slot share an allowance of the loop's time and of memory, since
// a thief can make any number of boot keys. An honest one sends a few small messages a second.
const (
	// A message is charged about ten times what it costs to decode and answer.
	chargePerMessage, chargePerByte = 2 * time.Millisecond, 100 * time.Nanosecond
	// strangersCredit is the charge that they may run up before they are made to wait.
	strangersCredit = 400 * time.Millisecond
	// strangersRecheck is how soon a waiting link is read if its process has become known.
	strangersRecheck = 20 * time.Millisecond
	// strangersBytes bounds their unfinished frames and unsent output together.
	strangersBytes = MaxMessage + 1<<20
)

func (l *link) isStranger() bool { return l.t.cfg.Knows != nil && !l.t.cfg.Knows(l.from.Boot) }

// admit charges a stranger for a message. If it must wait, admit pauses the link and reports false.
//
// Only a member has a loop to protect. To a claimant with an empty disk even the leader is a stranger,
// and its ruling comes behind all that it is still sending to the claimant's predecessor.
func (l *link) admit(size int) bool {
	if !l.isStranger() || l.t.cfg.IsMember != nil && !l.t.cfg.IsMember() {
		return true
	}
	now, paidAt := l.t.loop.Now(), &l.t.strangersPaidAt[l.from.Slot]
	if *paidAt > now+strangersCredit {
		l.conn.Pause()
		time.AfterFunc(strangersRecheck, func() { l.t.loop.Post(l.conn.Resume) })
		return false
	}
	*paidAt = max(*paidAt, now) + chargePerMessage + time.Duration(size)*chargePerByte
	return true
}

// overdrawn reports whether l is a stranger's, and its slot's strangers hold too much memory.
func (l *link) overdrawn() bool {
	if !l.isStranger() {
		return false
	}
	held := 0
	for _, other := range l.t.links {
		if other.from.Slot == l.from.Slot && other.isStranger() {
			held += other.unread + other.conn.Unsent()
		}
	}
	return held > strangersBytes
}
