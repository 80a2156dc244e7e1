package session

import "math"

// A write can name an earlier one that it must not overtake. Its client can then send both at once,
// and their order holds however each is refused, redirected or repeated.

// AfterLevel is the feature level of a write that has After.
const AfterLevel = SeventhLevel

// Early is the status of a write whose After has not been performed in this group. That is remembered,
// so no attempt with the write's ID is ever applied, and the client can make it anew.
const Early Status = 239

// earlyVersion, in a remembered Conflict, stands for Early. So snapshots, parcels and backups hold no new status.
const earlyVersion = math.MaxUint64

func (r *reply) isEarly() bool { return r.status() == Conflict && r.version == earlyVersion }

// SetAfter makes a write with an ID fail with Early, unless the write with this key and ID has been performed, whatever its outcome.
func (op *Op) SetAfter(key, id []byte) { op.After = secureReplyID(&Op{Key: key, ID: id}) }

func (op *Op) hasAfter() bool { return op.After != replyID{} }

// runInTurn is run for a write with an ID.
func (s *Store) runInTurn(op *Op, res *Result) Status {
	if op.hasAfter() {
		if earlier := s.replies.recall(op.After, s.now); earlier == nil || earlier.isEarly() {
			return Early
		}
	}
	return s.run(op, res)
}
