package storage

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/store/binfmt"
)

// The bodies of frames. Numbers are unsigned varints, and bytes follow their length.
//
//	manifest  | fleet | group | slot | value |
//
//	segment   | end of the records in the segment before |  record  record ...
//	record    | term | commit | first index | entry entry ... |
//	entry     | term | type | data |
//
//	snapshot  | at term | at index | highest term | first segment | synced segment | synced offset | meta |
//	          | first reply segment | reply segments |  chunk  chunk ...  empty frame
//	reply segment
//	          empty frame  chunk  chunk ...  empty frame
//
// Zeros, or the stale bytes of a reused file, may follow the last frame of any but a manifest.
// The salt of a manifest is its subdirectory's secret, from which the other files' salts derive.

// bytesOrNil gives nil for an empty field, since Raft's messages tell the two apart.
func bytesOrNil(f *binfmt.Reader) []byte {
	if data := f.Bytes(); len(data) > 0 {
		return data
	}
	return nil
}

const malformed = "a record has a good checksum and makes no sense"

type manifestBody struct {
	id    Identity
	value []byte
}

func (n manifestBody) encode() []byte {
	buf := binfmt.AppendBytes(nil, []byte(n.id.Fleet))
	return binfmt.AppendBytes(binfmt.AppendNumbers(buf, uint64(n.id.Group), uint64(n.id.Slot)), n.value)
}

func parseManifest(body []byte) (n manifestBody, ok bool) {
	f := binfmt.NewReader(body)
	n.id = Identity{Fleet: string(f.Bytes()), Group: int(f.Number()), Slot: int(f.Number())}
	n.value = slices.Clone(bytesOrNil(&f))
	return n, f.Complete()
}

// snapshotHead ties a snapshot to the log that continues it.
type snapshotHead struct {
	at       EntryID
	term     uint64    // the highest term so far, kept here because the records that have it may be dropped
	first    uint64    // the oldest segment that may hold an entry after at
	syncedTo logOffset // the log was synced this far, so a bad record before it is damage, not a torn tail
	meta     []byte

	firstReplySegment, replySegments uint64 // the number of the first that it needs, and how many
}

func (h snapshotHead) encode() []byte {
	buf := binfmt.AppendNumbers(nil, h.at.Term, h.at.Index, h.term, h.first, h.syncedTo.segment, uint64(h.syncedTo.offset))
	return binfmt.AppendNumbers(binfmt.AppendBytes(buf, h.meta), h.firstReplySegment, h.replySegments)
}

func parseSnapshotHead(body []byte) (h snapshotHead, ok bool) {
	f := binfmt.NewReader(body)
	h.at = EntryID{Term: f.Number(), Index: f.Number()}
	h.term, h.first = f.Number(), f.Number()
	h.syncedTo = logOffset{segment: f.Number(), offset: int64(f.Number())}
	h.meta = slices.Clone(bytesOrNil(&f))
	if f.More() { // version 1 had no reply segments
		h.firstReplySegment, h.replySegments = f.Number(), f.Number()
	}
	return h, f.Complete()
}

func appendRecord(buf []byte, r Record) []byte {
	var first uint64
	if len(r.Entries) > 0 {
		first = r.Entries[0].GetIndex()
	}
	buf = binfmt.AppendNumbers(buf, r.Term, r.Commit, first)
	for _, e := range r.Entries {
		buf = binfmt.AppendBytes(binfmt.AppendNumbers(buf, e.GetTerm(), uint64(e.GetType())), e.GetData())
	}
	return buf
}

// record is a Record whose data still lies in a reader's buffer.
type record struct {
	term, commit uint64
	entries      []entry
}

type entry struct {
	EntryID
	kind raftpb.EntryType
	data []byte
}

// parse reuses the memory of the record before.
func (r *record) parse(body []byte) bool {
	f := binfmt.NewReader(body)
	r.term, r.commit, r.entries = f.Number(), f.Number(), r.entries[:0]
	for index := f.Number(); f.More(); index++ {
		if index == 0 || index == math.MaxUint64 {
			return false
		}
		at := EntryID{Term: f.Number(), Index: index}
		r.entries = append(r.entries, entry{EntryID: at, kind: raftpb.EntryType(f.Number()), data: bytesOrNil(&f)})
	}
	return f.Complete()
}

// keep returns a copy that outlives the reader's buffer.
func (e entry) keep() *raftpb.Entry {
	return &raftpb.Entry{Term: new(e.Term), Index: new(e.Index), Type: new(e.kind), Data: slices.Clone(e.data)}
}
