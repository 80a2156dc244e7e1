package message

import (
	"bytes"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fill sets some of all the fields that the library's message has, so one that a later Raft adds is noticed.
func fill(r *rand.Rand, m protoreflect.Message) {
	for i := range m.Descriptor().Fields().Len() {
		f, n := m.Descriptor().Fields().Get(i), r.Uint64()>>r.IntN(65)
		switch {
		case r.IntN(4) == 0 || f.Name() == "snapshot" || f.Name() == "responses":
		case f.IsList():
			for range n % 4 {
				fill(r, m.Mutable(f).List().AppendMutable().Message())
			}
		case f.Kind() == protoreflect.BytesKind:
			m.Set(f, protoreflect.ValueOfBytes(bytes.Repeat([]byte{byte(n)}, int(n%300))))
		case f.Kind() == protoreflect.BoolKind:
			m.Set(f, protoreflect.ValueOfBool(n%2 == 0))
		case f.Kind() == protoreflect.EnumKind:
			m.Set(f, protoreflect.ValueOfEnum(protoreflect.EnumNumber(n)))
		default:
			m.Set(f, protoreflect.ValueOfUint64(n))
		}
	}
}

func randomRaft(seed uint64) *pb.Message {
	m := &pb.Message{}
	fill(rand.New(rand.NewPCG(seed, 0)), m.ProtoReflect())
	return m
}

func TestRaftsMessagesAreWrittenAndReadAsTheLibraryWould(t *testing.T) {
	for seed := range uint64(2000) {
		m := randomRaft(seed)
		want, _ := proto.Marshal(m)
		if got := appendRaft(nil, m); !bytes.Equal(got, want) {
			t.Fatalf("%v is written as %x, not %x", m, got, want)
		}
		got, err := parseRaft(want)
		clear(want)
		if err != nil || !proto.Equal(got, m) {
			t.Fatalf("%v is read as %v: %v", m, got, err)
		}
	}
}

func FuzzRaftsMessagesAreReadAsTheLibraryWould(f *testing.F) {
	for seed := range uint64(20) {
		wire := appendRaft(nil, randomRaft(seed))
		f.Add(wire)
		f.Add(wire[:len(wire)/2])
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		want := &pb.Message{}
		wantErr := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(wire, want)
		if got, err := parseRaft(wire); err == nil && (wantErr != nil || !proto.Equal(got, want)) {
			t.Fatalf("got %v, and the library %v, %v", got, want, wantErr)
		}
	})
}

func BenchmarkRaftsMessages(b *testing.B) {
	n := new(uint64(1893456001021))
	m := &pb.Message{Type: pb.MsgApp.Enum(), To: n, From: n, Term: n, LogTerm: n, Index: n, Commit: n, RejectHint: n}
	m.Entries = []*pb.Entry{{Term: n, Index: n, Data: make([]byte, 500)}}
	var buf []byte
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			buf, _ = proto.MarshalOptions{}.MarshalAppend(buf[:0], m)
			_ = proto.Unmarshal(buf, &pb.Message{})
		}
	})
	b.Run("by hand", func(b *testing.B) {
		for b.Loop() {
			buf = appendRaft(buf[:0], m)
			_, _ = parseRaft(buf)
		}
	})
}
