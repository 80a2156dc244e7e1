package message

import (
	"bytes"
	"encoding/binary"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// This file writes and reads Raft's messages in their own protobuf, as the library would, but with two allocations
// in place of a dozen, and no reflection. A test holds it to the library. See journal/raft-codec.md.

// The numbers of the fields. No peer sends a snapshot or responses.
const (
	fieldType, fieldTo, fieldFrom, fieldTerm, fieldLogTerm, fieldIndex, fieldEntries = 1, 2, 3, 4, 5, 6, 7
	fieldCommit, fieldSnapshot, fieldReject, fieldRejectHint, fieldContext           = 8, 9, 10, 11, 12
	fieldVote, fieldResponses                                                        = 13, 14

	entryType, entryTerm, entryIndex, entryData = 1, 2, 3, 4
)

func appendRaft(buf []byte, m *pb.Message) []byte {
	buf = appendNumber(buf, fieldType, m.Type)
	for i, n := range [...]*uint64{m.To, m.From, m.Term, m.LogTerm, m.Index} {
		buf = appendNumber(buf, fieldTo+byte(i), n)
	}
	for _, e := range m.Entries {
		if e == nil { // the library takes that for an empty one
			e = &pb.Entry{}
		}
		var room [4 * (1 + binary.MaxVarintLen64)]byte
		head := appendNumber(appendNumber(appendNumber(room[:0], entryType, e.Type), entryTerm, e.Term), entryIndex, e.Index)
		if e.Data != nil {
			head = appendLength(head, entryData, len(e.Data))
		}
		buf = append(append(appendLength(buf, fieldEntries, len(head)+len(e.Data)), head...), e.Data...)
	}
	buf = appendNumber(buf, fieldCommit, m.Commit)
	if m.Reject != nil {
		buf = append(buf, fieldReject<<3, byte(protowire.EncodeBool(*m.Reject)))
	}
	buf = appendNumber(buf, fieldRejectHint, m.RejectHint)
	if m.Context != nil {
		buf = append(appendLength(buf, fieldContext, len(m.Context)), m.Context...)
	}
	buf = appendNumber(buf, fieldVote, m.Vote)
	if m.Snapshot != nil { // only a test sends these, and the receiver refuses them
		buf = appendLength(buf, fieldSnapshot, 0)
	}
	if len(m.Responses) > 0 {
		buf = appendLength(buf, fieldResponses, 0)
	}
	return buf
}

func appendNumber[T ~int32 | ~uint64](buf []byte, field byte, n *T) []byte {
	if n == nil {
		return buf
	}
	return binary.AppendUvarint(append(buf, field<<3), uint64(*n))
}

func appendLength(buf []byte, field byte, length int) []byte {
	return binary.AppendUvarint(append(buf, field<<3|byte(protowire.BytesType)), uint64(length))
}

// A field is a number, or some bytes, or of another type, which no message has.
type field struct {
	number protowire.Number
	kind   protowire.Type
	value  uint64
	bytes  []byte
}

// cut reads the next field, and reports whether it is well formed.
func (f *field) cut(b []byte) (rest []byte, ok bool) {
	var n int
	f.number, f.kind, n = protowire.ConsumeTag(b)
	if n < 0 || f.number > protowire.MaxValidNumber {
		return nil, false
	}
	b = b[n:]
	switch f.kind {
	case protowire.VarintType:
		f.value, n = protowire.ConsumeVarint(b)
	case protowire.BytesType:
		f.bytes, n = protowire.ConsumeBytes(b)
	default:
		n = protowire.ConsumeFieldValue(f.number, f.kind, b)
	}
	return b[max(n, 0):], n >= 0
}

// maxRaftFields is three times the entries of the longest append, if none of them has a write. It bounds the cost of decoding.
const maxRaftFields = 1 << 17

var errRaft = errors.New("a message of Raft's is malformed or too long")

// parseRaft keeps no part of b. It passes over fields that it does not know.
func parseRaft(b []byte) (*pb.Message, error) {
	m := &struct { // with the memory to which its fields point
		pb.Message
		kind    pb.MessageType
		reject  bool
		numbers [fieldVote + 1]uint64
	}{}
	numbers := [len(m.numbers)]**uint64{
		fieldTo: &m.To, fieldFrom: &m.From, fieldTerm: &m.Term, fieldLogTerm: &m.LogTerm, fieldIndex: &m.Index,
		fieldCommit: &m.Commit, fieldRejectHint: &m.RejectHint, fieldVote: &m.Vote,
	}
	var f field
	for count, ok := 0, true; len(b) > 0; count++ {
		b, ok = f.cut(b)
		switch {
		case !ok || count == maxRaftFields || f.number == fieldSnapshot || f.number == fieldResponses:
			return nil, errRaft
		case f.kind == protowire.BytesType && f.number == fieldEntries:
			e, ok := parseEntry(f.bytes)
			if !ok {
				return nil, errRaft
			}
			m.Entries = append(m.Entries, e)
		case f.kind == protowire.BytesType && f.number == fieldContext:
			m.Context = bytes.Clone(f.bytes)
		case f.kind != protowire.VarintType || f.number > fieldVote:
		case f.number == fieldType:
			m.kind, m.Type = pb.MessageType(f.value), &m.kind
		case f.number == fieldReject:
			m.reject, m.Reject = f.value != 0, &m.reject
		case numbers[f.number] != nil:
			m.numbers[f.number], *numbers[f.number] = f.value, &m.numbers[f.number]
		}
	}
	return &m.Message, nil
}

func parseEntry(b []byte) (_ *pb.Entry, ok bool) {
	e := &struct {
		pb.Entry
		kind        pb.EntryType
		term, index uint64
	}{}
	var f field
	for ok = true; ok && len(b) > 0; {
		b, ok = f.cut(b)
		switch {
		case f.kind == protowire.BytesType && f.number == entryData:
			e.Data = f.bytes
		case f.kind != protowire.VarintType:
		case f.number == entryType:
			e.kind, e.Type = pb.EntryType(f.value), &e.kind
		case f.number == entryTerm:
			e.term, e.Term = f.value, &e.term
		case f.number == entryIndex:
			e.index, e.Index = f.value, &e.index
		}
	}
	e.Data = bytes.Clone(e.Data)
	return &e.Entry, ok
}
