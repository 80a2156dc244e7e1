package formats

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/golden"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/writeid"
	"example.com/muster/internal/tuning/directory"
)

const messageHeader = 1 + 4*8

// This test names no message type but Raft's. It asks the parser what each kind's number means.
func TestPeerMessages(t *testing.T) {
	var text strings.Builder
	m := message.Message{
		Sender: roster.Incarnation{Era: 7, Generation: 2, Slot: 4}, Receiver: roster.Incarnation{Era: 8, Generation: 9, Slot: 1},
		Body: &message.Raft{Idle: true, Message: &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Data: []byte("writes")}}}},
	}
	fmt.Fprintf(&text, "%x\n", message.Append(nil, m))
	for kind := 1; kind < 256; kind++ {
		blank := append(append([]byte{byte(kind)}, make([]byte, messageHeader-1)...), "{}"...)
		m, err := message.Parse(blank, roster.Five)
		if errors.Is(err, message.ErrUnknownKind) {
			continue
		}
		require.NoError(t, err)
		fmt.Fprintf(&text, "\nkind %d, empty: %s\n", kind, bytes.TrimSpace(message.Append(nil, m)[messageHeader:]))
		golden.Fill(m.Body)
		wire := message.Append(nil, m)
		body, data, hasData := bytes.Cut(wire[messageHeader:], []byte("\n"))
		fmt.Fprintf(&text, "kind %d, full: %s", wire[0], indent(t, body))
		if hasData {
			fmt.Fprintf(&text, "and after a newline: %x\n", data)
		}
		if parsed, err := message.Parse(wire, roster.Five); err != nil || !bytes.Equal(message.Append(nil, parsed), wire) {
			t.Errorf("kind %d loses something on the wire: %v", kind, err)
		}
	}
	golden.Check(t, "messages", text.String())
}

func TestJSON(t *testing.T) {
	for name, value := range map[string]any{
		"roster": new(roster.Roster), // in every snapshot
		"change": new(roster.Change), // in a configuration entry
		"status": new(adminapi.Status),
		"plan":   new(orders.Plan),
		"order":  new(orders.Order),
	} {
		t.Run(name, func(t *testing.T) {
			encoded, err := json.Marshal(golden.Fill(value))
			require.NoError(t, err)
			golden.Check(t, name, indent(t, encoded))
		})
	}
}

// These values travel inside the JSON above, or are hashed or signed.
func TestConstants(t *testing.T) {
	order := golden.Fill(new(orders.Order))
	first := *order // with only the fields of the first release, whose voters must accept its signature
	first.Grant, first.Restore, first.Level = nil, "", 0
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	first.Outvoted, first.Records, first.Lossy, first.Lossless = nil, nil, false, false
	first.DatedIDs, first.Horizon, first.DoubtsRecords, first.InPlace = false, writeid.Span{}, false, false
	first.EndsErasUpTo = nil
	first.Sign(key)
	order.Sign(key)
	var text strings.Builder
	for _, line := range [][]any{
		{"steps", roster.Admit, roster.Retire, roster.Promote, roster.Abandon, roster.Reseal, roster.Replace, roster.Found},
		{"bases", roster.Restart, roster.Rebuild, roster.Replacement},
		{"orders", orders.Form, orders.Recover, orders.Replace},
		{"grounds", evidence.IncumbentAnswers, evidence.SupersededStorage, evidence.ForeignStorage, evidence.ForkedStorage},
		{"conditions", evidence.Current, evidence.Empty, evidence.Damaged, evidence.Superseded, evidence.Foreign},
		{"states", voter.Unformed, voter.Waiting, voter.Joining, voter.Serving, voter.NoQuorum, voter.Refused, voter.RecoveryRequired},
		{"roles", voter.Leader, voter.Follower, voter.Learner, voter.NoRole},
		{"reaches", directory.ByName, directory.ByAddress, directory.Unreachable},
		{"a seal's hash", fmt.Sprintf("%x", roster.Seal{1}.Hash())},
		{"an order's signature", fmt.Sprintf("%x", first.Signature)},
		{"the signature of an order with every field", fmt.Sprintf("%x", order.Signature)},
	} {
		fmt.Fprintf(&text, "%s: %v\n", line[0], line[1:])
	}
	golden.Check(t, "constants", text.String())
}

func indent(t *testing.T, encoded []byte) string {
	var b bytes.Buffer
	require.NoError(t, json.Indent(&b, encoded, "", " "))
	return b.String() + "\n"
}
