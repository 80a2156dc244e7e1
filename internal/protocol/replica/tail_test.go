package replica

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/roster"
)

func TestATailsEntryIsBoundToItsKeyFoundingTermAndIndex(t *testing.T) {
	cipher := func(key, founding byte, term uint64) *TailCipher {
		r := &Replica{TailKey: roster.TailKey{key}}
		r.Roster.Foundings = []roster.Founding{{Era: 5, ID: roster.FoundingID{founding}}}
		return r.NewTailCipher(term)
	}
	data := Header{Proposer: 8, Round: 1}.Append(nil)
	encrypted := cipher(1, 1, 6).Encrypt(&pb.Entry{Term: new(uint64(6)), Index: new(uint64(20)), Data: data})
	if e, err := cipher(1, 1, 6).Decrypt(20, encrypted); err != nil || !bytes.Equal(e.GetData(), data) || e.GetTerm() != 6 || e.GetIndex() != 20 {
		t.Fatalf("it came back as %v: %v", e, err)
	}
	for name, attempt := range map[string]struct {
		cipher    *TailCipher
		index     uint64
		encrypted []byte
	}{
		"key":      {cipher(2, 1, 6), 20, encrypted},
		"founding": {cipher(1, 2, 6), 20, encrypted},
		"term":     {cipher(1, 1, 7), 20, encrypted},
		"index":    {cipher(1, 1, 6), 21, encrypted},
		"type":     {cipher(1, 1, 6), 20, slices.Concat([]byte{1}, encrypted[1:])},
		"length":   {cipher(1, 1, 6), 20, nil},
	} {
		if e, _ := attempt.cipher.Decrypt(attempt.index, attempt.encrypted); e != nil {
			t.Errorf("it decrypts with another %s", name)
		}
	}
}
