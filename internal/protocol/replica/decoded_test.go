package replica

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/store/session"
)

// compressedEntry sets a key to a run of one letter.
func compressedEntry(t *testing.T, index uint64, letter byte, length int) (*pb.Entry, []Decoded) {
	var batch session.Batch
	batch.Add(&session.Op{Kind: session.Set, Key: []byte("key"), Value: bytes.Repeat([]byte{letter}, length)})
	s := session.New()
	s.RaiseLevel(session.CompressionLevel)
	writes, _ := new(session.Compressor).Compress(s, batch.Writes(), &session.Proposal{Round: 1})
	e := &pb.Entry{Term: new(uint64(1)), Index: &index, Data: append(Header{}.Append(nil), writes...)}
	decoded, err := Decode([]*pb.Entry{e})
	if err != nil || len(decoded) != 1 {
		t.Fatalf("%d entries were decoded: %v", len(decoded), err)
	}
	return e, decoded
}

func TestAnOutlineIsUsedOnlyForTheEntryThatItCameFrom(t *testing.T) {
	r := New(1)
	stored, first := compressedEntry(t, 1, 'a', 1000)
	_, twin := compressedEntry(t, 1, 'b', 1000) // which Raft would ignore, since it has that index and term
	next, second := compressedEntry(t, 2, 'c', 1000)
	r.Expect(first)
	r.Expect(twin)
	r.Expect(second)
	if r.expected.take(stored) != nil {
		t.Error("[outline] an entry was given another's writes")
	}
	if r.expected.take(next) != second[0].outline || r.expected.size != 0 || len(r.expected.queue) != 0 {
		t.Errorf("an outline was not found, or %d bytes are left", r.expected.size)
	}
}

func TestOutlinesThatAreNeverAppliedTakeBoundedMemory(t *testing.T) {
	r, entries := New(1), []*pb.Entry(nil)
	for index := range uint64(3 * mostDecoded / session.MaxValue) {
		e, decoded := compressedEntry(t, index, 'a', session.MaxValue)
		r.Expect(decoded)
		entries = append(entries, e)
	}
	together, _ := Decode(entries)
	if most := max(len(r.expected.queue), len(together)); most == 0 || most*session.MaxValue > mostDecoded {
		t.Errorf("%d outlines are kept, and %d were returned at once", len(r.expected.queue), len(together))
	}
}
