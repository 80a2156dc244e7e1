// Package replica is a group's replicated state: the roster and the sessions
// at one position of the log. It defines the log's entries and how they apply.
// Replicas that apply the same entries are equal.
package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

// A Replica is the replicated state after the entry at Applied.
type Replica struct {
	Applied  storage.EntryID
	Roster   roster.Roster
	Sessions *session.Store
	TailKey  roster.TailKey
	// Tail is the log after Applied. It is empty once a Raft node has taken it over.
	Tail []*pb.Entry
	// Trail ends with the last entry that was applied before a Raft node took the replica over.
	Trail Trail
	// Void is the index of the last entry that this process has found void, or zero. See [session.Store.ApplyEntry].
	Void uint64

	source   source
	expected expected
}

// New returns a replica that has applied nothing.
func New(era uint64) *Replica {
	return &Replica{Roster: roster.Roster{Era: era}, Sessions: session.New()}
}

// Apply applies the next entry, and returns the change to Raft's configuration, if any.
func (r *Replica) Apply(e *pb.Entry) *pb.ConfChange {
	r.Applied = IDOf(e)
	if e.GetType() == foundingType {
		r.applyFounding(e)
		return nil
	}
	if e.GetType() != pb.EntryNormal {
		hadRecords := len(r.Roster.Records) > 0
		cc := applyChange(&r.Roster, e)
		if !hadRecords && len(r.Roster.Records) > 0 {
			enrolment, _ := changeIn(e)
			r.TailKey = enrolment.TailKey
		}
		return cc
	}
	if h, writes, ok := r.Open(e); ok {
		if r.Sessions.ApplyDecoded(writes, r.expected.take(e), func() { r.Enter(h) }) {
			r.Void = r.Applied.Index
		}
	}
	return nil
}

// RecordLevel must follow every rise of the sessions' feature level. It copies that to the roster.
func (r *Replica) RecordLevel() {
	if level := r.Sessions.Level(); level > max(r.Roster.Level, session.FirstLevel) {
		r.Roster.Level = level
	}
}

// Last returns the last entry of the log, applied or not.
func (r *Replica) Last() storage.EntryID {
	if n := len(r.Tail); n > 0 {
		return IDOf(r.Tail[n-1])
	}
	return r.Applied
}

// applyTail applies the tail up to an index.
func (r *Replica) applyTail(index uint64) {
	for len(r.Tail) > 0 && r.Tail[0].GetIndex() <= index {
		r.Trail.Extend(r.Applied, r.Tail[0])
		r.Apply(r.Tail[0])
		r.Tail[0], r.Tail = nil, r.Tail[1:]
	}
}

// Found begins an era. It applies the whole log, committed or not, and then
// the founding entry, which seats the five voters.
func (r *Replica) Found(
	id roster.FoundingID, term uint64, byOperator bool, voters roster.BySlot[roster.Occupant], wall time.Time,
) {
	r.applyTail(^uint64(0))
	f := roster.Founding{Era: term, Index: r.Applied.Index + 1, LastTerm: r.Applied.Term}
	f.ByOperator, f.ID = byOperator, id
	r.Roster.Found(f, voters)
	r.Applied = storage.EntryID{Term: term, Index: f.Index}
	r.Sessions.SetEntry(f.Index)
	// After a recover, a lost log may have issued any version so far.
	r.Sessions.RaiseCounter(uint64(max(wall.UnixMicro(), 0)))
}

// LeapIfAhead follows the founding of a recover or a restore. A counter that was ahead of the clock has not been raised by it,
// and would give out a lost log's numbers again.
func (r *Replica) LeapIfAhead(wall time.Time) {
	if counter := r.Sessions.Counter(); counter > uint64(max(wall.UnixMicro(), 0)) {
		r.Sessions.RaiseCounter(session.Leap(counter, wall))
	}
}

// MayHideLoss is [roster.Roster.MayHideLoss] at the end of the log. Like Found, it applies all of that.
func (r *Replica) MayHideLoss() bool {
	r.applyTail(^uint64(0))
	return r.Roster.MayHideLoss(r.Sessions.RepairedEra())
}

// WholeLog returns the store that a founding from this log would begin with. The replica is of no further use.
func (r *Replica) WholeLog() *session.Store {
	r.applyTail(^uint64(0))
	r.Sessions.FinishPacking()
	return r.Sessions
}

// Empty prepares a restore's founding. It gives up the sessions, and the descent by
// which a client would be told that its writes were kept. The rest of the roster stays,
// so that the new era goes on fencing the members of the old one.
func (r *Replica) Empty(restoreID string, isLate func(*roster.Roster, session.Restoration) bool) error {
	r.applyTail(^uint64(0))
	if isLate(&r.Roster, r.Sessions.Restoration()) {
		return errors.New("the group has been restored or recovered since that restore was confirmed")
	}
	r.Sessions = r.Sessions.Emptied(restoreID)
	r.RecordLevel()
	r.Roster.Foundings, r.Roster.Earlier = nil, nil
	return nil
}

// Snapshot captures the state at Applied, with remembered replies in segments
// of the given length. Whoever reads the snapshot closes the view.
func (r *Replica) Snapshot(segmentReplies uint64, audience session.Audience) (storage.Snapshot, *session.View) {
	s, view := r.WholeSnapshot(audience)
	view.Compress(audience, true)
	s.FirstReplySegment, s.ReplySegments = view.SplitReplies(segmentReplies)
	return s, view
}

// WholeSnapshot is Snapshot for a voter that is waiting for it. It has no reply segments, and is compressed in haste.
func (r *Replica) WholeSnapshot(audience session.Audience) (storage.Snapshot, *session.View) {
	view := r.Sessions.View()
	view.Compress(audience, false)
	return storage.Snapshot{At: r.Applied, Meta: binfmt.JSON(meta{&r.Roster, r.TailKey}), Next: view.Next}, view
}

// RaftSnapshot describes the replica to Raft. The sessions travel separately.
func (r *Replica) RaftSnapshot() *pb.Snapshot {
	voters, learners := r.Roster.Members()
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Term: new(r.Applied.Term), Index: new(r.Applied.Index),
		ConfState: &pb.ConfState{Voters: voters, Learners: learners},
	}}
}

// RosterAtEnd returns the roster after the whole of a log, without loading its sessions.
func RosterAtEnd(log *storage.LogInfo) (*roster.Roster, error) {
	r := &roster.Roster{}
	if _, err := decodeMeta(log.Meta, r); err != nil {
		return nil, err
	}
	for _, e := range log.Changes {
		if e.GetType() != foundingType {
			applyChange(r, e)
			continue
		}
		founding, err := foundingIn(e)
		if err != nil {
			return nil, fmt.Errorf("entry %d is unusable: %w", e.GetIndex(), err)
		}
		*r = founding.Roster
	}
	return r, nil
}

// PassOf returns the pass in a log up to an index, without loading its sessions. It is zero if there is no log, or that has no records.
func PassOf(log *storage.LogInfo, upTo uint64) witness.Pass {
	if log == nil {
		return witness.Pass{}
	}
	r := &Replica{}
	r.TailKey, _ = decodeMeta(log.Meta, &r.Roster) // the scan has reported any damage
	if !slices.ContainsFunc(log.Changes, func(e *pb.Entry) bool { return bytes.Contains(e.GetData(), []byte(`"tail_key"`)) }) {
		return r.TailKey.Pass() // every scan asks, and a log may have many changes
	}
	for _, e := range log.Changes {
		if e.GetIndex() <= upTo {
			r.Apply(e) // which may be an enrolment
		}
	}
	return r.TailKey.Pass()
}

// meta is all that a stored snapshot holds besides the sessions.
type meta struct {
	*roster.Roster
	TailKey roster.TailKey `json:"tail_key,omitzero"`
}

func decodeMeta(encoded []byte, r *roster.Roster) (roster.TailKey, error) {
	m := meta{Roster: r}
	err := json.Unmarshal(encoded, &m)
	if err == nil {
		err = r.Check()
	}
	if err != nil {
		return m.TailKey, fmt.Errorf("the snapshot's roster is unusable: %w", err)
	}
	return m.TailKey, nil
}
