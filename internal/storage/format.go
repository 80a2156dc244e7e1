package storage

import (
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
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

func appendNumbers(buf []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		buf = binary.AppendUvarint(buf, n)
	}
	return buf
}

func appendBytes(buf, data []byte) []byte {
	return append(appendNumbers(buf, uint64(len(data))), data...)
}

// fields parses a frame's body. After a failure it returns zeros, so callers need check only at the end.
type fields struct {
	rest   []byte
	failed bool
}

func (f *fields) fail()          { f.rest, f.failed = nil, true }
func (f *fields) complete() bool { return !f.failed && len(f.rest) == 0 }

func (f *fields) number() uint64 {
	n, size := binary.Uvarint(f.rest)
	if size <= 0 {
		f.fail()
		return 0
	}
	f.rest = f.rest[size:]
	return n
}

// bytes returns a part of the body, not a copy.
func (f *fields) bytes() []byte {
	size := f.number()
	if size > uint64(len(f.rest)) {
		f.fail()
	}
	if f.failed || size == 0 {
		return nil
	}
	data := f.rest[:size:size]
	f.rest = f.rest[size:]
	return data
}

const malformed = "a record has a good checksum and makes no sense"

type manifestBody struct {
	id    Identity
	value []byte
}

func (n manifestBody) encode() []byte {
	buf := appendBytes(nil, []byte(n.id.Fleet))
	return appendBytes(appendNumbers(buf, uint64(n.id.Group), uint64(n.id.Slot)), n.value)
}

func parseManifest(body []byte) (n manifestBody, ok bool) {
	f := fields{rest: body}
	n.id = Identity{Fleet: string(f.bytes()), Group: int(f.number()), Slot: int(f.number())}
	n.value = slices.Clone(f.bytes())
	return n, f.complete()
}

// snapshotHead ties a snapshot to the log that continues it.
type snapshotHead struct {
	at       Position
	term     uint64    // the highest term so far, kept here because the records that have it may be dropped
	first    uint64    // the oldest segment that may hold an entry after at
	syncedTo logOffset // the log was synced this far, so a bad record before it is damage, not a torn tail
	meta     []byte

	firstReplySegment, replySegments uint64 // the number of the first that it needs, and how many
}

func (h snapshotHead) encode() []byte {
	buf := appendNumbers(nil, h.at.Term, h.at.Index, h.term, h.first, h.syncedTo.segment, uint64(h.syncedTo.offset))
	return appendNumbers(appendBytes(buf, h.meta), h.firstReplySegment, h.replySegments)
}

func parseSnapshotHead(body []byte) (h snapshotHead, ok bool) {
	f := fields{rest: body}
	h.at = Position{Term: f.number(), Index: f.number()}
	h.term, h.first = f.number(), f.number()
	h.syncedTo = logOffset{segment: f.number(), offset: int64(f.number())}
	h.meta = slices.Clone(f.bytes())
	if len(f.rest) > 0 { // version 1 had no reply segments
		h.firstReplySegment, h.replySegments = f.number(), f.number()
	}
	return h, f.complete()
}

func appendRecord(buf []byte, r Record) []byte {
	var first uint64
	if len(r.Entries) > 0 {
		first = r.Entries[0].GetIndex()
	}
	buf = appendNumbers(buf, r.Term, r.Commit, first)
	for _, e := range r.Entries {
		buf = appendBytes(appendNumbers(buf, e.GetTerm(), uint64(e.GetType())), e.GetData())
	}
	return buf
}

// record is a Record whose data still lies in a reader's buffer.
type record struct {
	term, commit uint64
	entries      []entry
}

type entry struct {
	Position
	kind raftpb.EntryType
	data []byte
}

// parse reuses the memory of the record before.
func (r *record) parse(body []byte) bool {
	f := fields{rest: body}
	r.term, r.commit, r.entries = f.number(), f.number(), r.entries[:0]
	for index := f.number(); len(f.rest) > 0; index++ {
		if index == 0 || index == math.MaxUint64 {
			return false
		}
		at := Position{Term: f.number(), Index: index}
		r.entries = append(r.entries, entry{Position: at, kind: raftpb.EntryType(f.number()), data: f.bytes()})
	}
	return f.complete()
}

// keep returns a copy that outlives the reader's buffer.
func (e entry) keep() *raftpb.Entry {
	return &raftpb.Entry{Term: new(e.Term), Index: new(e.Index), Type: new(e.kind), Data: slices.Clone(e.data)}
}
