package courier

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"reflect"
	"testing"

	"example.com/muster/internal/store/keyspace"
)

func keyOf(group int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(group)}, ed25519.SeedSize))
}

func publicKeys(group int) ed25519.PublicKey { return keyOf(group).Public().(ed25519.PublicKey) }

func moveOf(hashSlot int) keyspace.Move {
	m, _ := keyspace.NewMove("test", keyspace.Even(1), 1, keyspace.Range{First: hashSlot, Last: hashSlot})
	return m
}

func TestOnlyTheSourceCanSignABatchAndNoByteOfItMayChange(t *testing.T) {
	batch := &Batch{Move: moveOf(7), Shipment: []byte("name"), First: 1, Of: 3, Pieces: [][]byte{[]byte("a\n"), []byte("b")}}
	wire := batch.Encode(keyOf(0))
	if parsed, err := ParseBatch(wire, publicKeys); err != nil || !reflect.DeepEqual(parsed, batch) {
		t.Errorf("got %+v, %v", parsed, err)
	}
	if _, err := ParseBatch(batch.Encode(keyOf(2)), publicKeys); !errors.Is(err, ErrUnsigned) {
		t.Errorf("[signed] a third group's batch got %v", err)
	}
	for i := range wire {
		changed := bytes.Clone(wire)
		changed[i] ^= 1
		for _, bad := range [][]byte{changed, wire[:i]} {
			if _, err := ParseBatch(bad, publicKeys); err == nil {
				t.Fatalf("a batch that is changed or cut at byte %d passes", i)
			}
		}
	}
}

func TestAReceiptCountsOnlyFromTheTargetAndForItsMove(t *testing.T) {
	m, other, installed := moveOf(7), moveOf(8), Receipt{Stage: keyspace.Installed}
	if got, err := ParseReceipt(installed.Encode(&m, keyOf(1)), &m, publicKeys); got != installed || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, wire := range [][]byte{installed.Encode(&m, keyOf(2)), installed.Encode(&other, keyOf(1)), nil} {
		if got, err := ParseReceipt(wire, &m, publicKeys); err == nil || got == installed {
			t.Errorf("[signed] %q passes", wire)
		}
	}
}

func TestAHeaderMayHoldTheLargestMoveAndNoMoreValues(t *testing.T) {
	key, keys := keyOf(0), publicKeys
	b := Batch{Move: keyspace.Move{FirstGroups: 1, Target: 1}, Of: 1}
	for hashSlot := range keyspace.HashSlots {
		b.Move.HashSlots = append(b.Move.HashSlots, keyspace.Range{First: hashSlot, Last: hashSlot, Group: 1, Epoch: uint32(1 + hashSlot%2)})
	}
	b.Move.Deed = &keyspace.Deed{HashSlots: b.Move.HashSlots}
	if _, err := ParseBatch(b.Encode(key), keys); err != nil {
		t.Error(err)
	}
	b.Pieces = make([][]byte, 1<<20)
	if _, err := ParseBatch(b.Encode(key), keys); err == nil {
		t.Error("a million values were decoded")
	}
}
