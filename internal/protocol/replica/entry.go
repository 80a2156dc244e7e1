package replica

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// A Header begins an ordinary entry, which holds one round's writes. Integers are little-endian:
//
//	+--------------------+--------------+--------------+--------
//	| proposer's Raft id | round number | log time, ns | writes
//	|         8          |      8       |      8       |
//	+--------------------+--------------+--------------+--------
//
// A configuration entry holds a [roster.Change] in JSON. Raft's own entries are empty.
type Header struct {
	Proposer, Round uint64
	LogTime         time.Duration
	// These two are encoded as ops, ahead of the writes, unless they are zero.
	Level int // the feature level to which the entry raises the sessions
	session.Terms
}

// HeaderSize is the length of an encoded Header that has no Level and the default Terms.
const HeaderSize = 3 * 8

// Append appends the encoded header to buf.
func (h Header) Append(buf []byte) []byte {
	buf = binary.LittleEndian.AppendUint64(buf, h.Proposer)
	buf = binary.LittleEndian.AppendUint64(buf, h.Round)
	buf = binary.LittleEndian.AppendUint64(buf, uint64(h.LogTime))
	return session.AppendTerms(session.AppendLevel(buf, h.Level), h.Terms)
}

// Open decodes an ordinary entry, and reports whether it is to take effect. This
// is the gate at apply: an entry whose proposer was retired earlier in the log does nothing.
func (r *Replica) Open(e *pb.Entry) (h Header, writes []byte, ok bool) {
	data := e.GetData()
	if len(data) < HeaderSize {
		return h, nil, false
	}
	h.Proposer = binary.LittleEndian.Uint64(data)
	h.Round = binary.LittleEndian.Uint64(data[8:])
	h.LogTime = time.Duration(binary.LittleEndian.Uint64(data[16:]))
	h.Level, data = session.CutLevel(data[HeaderSize:])
	h.Terms, writes = session.CutTerms(data)
	return h, writes, !r.Roster.Judge(roster.FromRaftID(r.Roster.Era, h.Proposer)).Refused()
}

// Enter readies the sessions for the writes that follow a header.
func (r *Replica) Enter(h Header) {
	r.Sessions.RaiseLevel(h.Level)
	r.RecordLevel()
	r.Sessions.SetEntry(r.Applied.Index)
	r.Sessions.SetTerms(h.Terms)
	r.Sessions.Advance(h.LogTime)
}

// These are several times the length of any configuration entry, and of any basis. The roster keeps that, and must fit in a message.
const maxChange, maxBasis = 8 << 10, 64

// CheckEntries verifies that any replica can apply some entries. Those from a peer or a disk must pass it first.
func CheckEntries(entries []*pb.Entry) error {
	decoded, err := Decode(entries)
	for _, d := range decoded {
		d.outline.Free()
	}
	return err
}

// checkChange verifies an entry that is not an ordinary one.
func checkChange(e *pb.Entry) error {
	if e.GetType() == pb.EntryConfChange && len(e.GetData()) <= maxChange {
		if change, ok := changeIn(e); ok && len(change.Basis) <= maxBasis {
			return change.Subject.Check()
		}
	}
	return errors.New("it is no change to the roster")
}

func changeIn(e *pb.Entry) (change roster.Change, ok bool) {
	cc := &pb.ConfChange{}
	ok = proto.Unmarshal(e.GetData(), cc) == nil && json.Unmarshal(cc.GetContext(), &change) == nil
	return change, ok
}

// applyChange applies a configuration entry, and returns nil if it had no effect. Raft is told what has
// happened to the roster, whatever the entry says that it should be told, so the two cannot come to differ.
func applyChange(r *roster.Roster, e *pb.Entry) *pb.ConfChange {
	change, ok := changeIn(e)
	before := r.Seats
	applied := ok && r.Apply(e.GetIndex(), change)
	if !applied {
		return nil
	}
	switch seat := before[change.Subject.Slot]; change.Step {
	case roster.Widen:
		change.Subject = r.Seats[roster.SixthSlot].Voter
	case roster.Retire:
		change.Subject = seat.Voter
	case roster.Promote, roster.Abandon:
		change.Subject = seat.Learner
	}
	return ConfChange(r, change)
}

// IDOf returns an entry's term and index.
func IDOf(e *pb.Entry) storage.EntryID {
	return storage.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}
}

// Overwrite appends entries to a log, in place of any at the same or a later index.
func Overwrite(log, entries []*pb.Entry) []*pb.Entry {
	if len(entries) == 0 {
		return log
	}
	first := entries[0].GetIndex()
	return append(slices.DeleteFunc(log, func(e *pb.Entry) bool { return e.GetIndex() >= first }), entries...)
}

// Continues reports whether the append next begins where the append m ends.
func Continues(m, next *pb.Message) bool {
	return next.GetTo() == m.GetTo() && next.GetIndex() == m.GetIndex()+uint64(len(m.GetEntries()))
}

// Extend merges the append next into m, if it continues m. Safety depends on
// its taking the later commit index, as Raft would have: a voter that stores a
// configuration entry must learn with it that the previous one is committed.
func Extend(m, next *pb.Message) bool {
	if !Continues(m, next) {
		return false
	}
	m.Entries, m.Commit = append(slices.Clip(m.Entries), next.Entries...), next.Commit // the old slice is Raft's
	return true
}

// ConfChange returns the configuration entry that proposes a change to a roster.
func ConfChange(r *roster.Roster, c roster.Change) *pb.ConfChange {
	id := r.Incarnation(c.Subject).RaftID()
	return &pb.ConfChange{Type: raftChanges[c.Step].Enum(), NodeId: &id, Context: binfmt.JSON(c)}
}

// raftChanges is what each step means to Raft. No step uses joint consensus,
// and none lets one slot have two voters.
var raftChanges = map[roster.Step]pb.ConfChangeType{
	roster.Widen:    pb.ConfChangeAddNode, // and then the ballast
	roster.Admit:    pb.ConfChangeAddLearnerNode,
	roster.Retire:   pb.ConfChangeRemoveNode,
	roster.Promote:  pb.ConfChangeAddNode,
	roster.Abandon:  pb.ConfChangeRemoveNode,
	roster.Reseal:   pb.ConfChangeUpdateNode,
	roster.Replace:  pb.ConfChangeUpdateNode,
	roster.Progress: pb.ConfChangeUpdateNode,
}
