package message

import (
	"bytes"
	"reflect"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/roster"
)

func sampleMessages() (all []Message) {
	sender := roster.Incarnation{Era: 7, Generation: 2, Slot: 4}
	receiver := roster.Incarnation{Era: 7, Generation: 9, Slot: 1}
	for _, kind := range kinds[1:] {
		if kind == nil {
			continue
		}
		all = append(all, Message{Body: reflect.New(kind.Elem()).Interface()})
	}
	return append(all,
		Message{Sender: sender, Receiver: receiver, Body: &Chunk{Transfer: 1, Sequence: 2, Data: []byte("two\nlines")}},
		Message{Sender: sender, Receiver: receiver, Body: &Raft{Idle: true, Message: &pb.Message{
			Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Index: new(uint64(3)), Data: []byte("writes")}},
		}}},
	)
}

func TestEveryKindOfMessageSurvivesTheWire(t *testing.T) {
	for _, m := range sampleMessages() {
		wire := Append(nil, m)
		want := bytes.Clone(wire)
		got, err := Parse(wire, roster.Five)
		clear(wire)
		if err != nil || got.Sender != m.Sender || got.Receiver != m.Receiver || !bytes.Equal(Append(nil, got), want) {
			t.Errorf("%T came back as %+v, %v", m.Body, got, err)
		}
	}
}

// The rest of the byte is for older builds, which put any value there.
func TestABusyLeadersTurnSurvivesWhateverSharesItsByte(t *testing.T) {
	wire := Append(nil, Message{Body: &Raft{Turn: 4, Message: &pb.Message{}}})
	for rest := range byte(32) {
		wire[wireHeader] = wire[wireHeader]&7 | rest<<3
		m, err := Parse(wire, roster.Five)
		if got, _ := m.Body.(*Raft); err != nil || got.Idle || got.Turn != 4 {
			t.Errorf("beside %d it came back as %+v, %v", rest, got, err)
		}
	}
}

func FuzzParseMessage(f *testing.F) {
	for _, m := range sampleMessages() {
		f.Add(Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		if m, err := Parse(wire, roster.Five); err == nil {
			if _, err := Parse(Append(nil, m), roster.Five); err != nil {
				t.Fatalf("what was parsed cannot be sent on: %v", err)
			}
		}
	})
}
