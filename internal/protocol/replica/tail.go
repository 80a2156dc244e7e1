package replica

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A TailCipher encrypts the entries of one term of one founding, with AES-GCM under a key derived for that term.
// The nonce is the entry's index. It is never used for two entries, since a term has one leader, which never forgets.
//
//	+------+----------------+-----+
//	| type | encrypted data | tag |
//	|  1   |                | 16  |
//	+------+----------------+-----+
type TailCipher struct {
	term  uint64
	aead  cipher.AEAD
	nonce [12]byte
}

// TailOverhead is how much longer an entry is in a tail than its data.
const TailOverhead = 1 + 16

// NewTailCipher returns the cipher for a term of this replica's era.
func (r *Replica) NewTailCipher(term uint64) *TailCipher {
	founding, mac := r.Roster.Founding(), hmac.New(sha256.New, r.TailKey[:])
	fmt.Fprintf(mac, "muster tail %d %x %d", founding.Era, founding.ID[:], term)
	block, err := aes.NewCipher(mac.Sum(nil))
	if err != nil {
		panic(err)
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return &TailCipher{term: term, aead: aead}
}

// nonceFor includes the entry's type, so that the tag covers that too.
func (c *TailCipher) nonceFor(index uint64, kind byte) []byte {
	binary.LittleEndian.PutUint64(c.nonce[:], index)
	c.nonce[8] = kind
	return c.nonce[:]
}

// Encrypt returns an entry of the cipher's term as a tail holds it.
func (c *TailCipher) Encrypt(e *pb.Entry) []byte {
	if e.GetTerm() != c.term {
		panic("replica: an entry of another term in a tail")
	}
	kind := byte(e.GetType())
	out := append(make([]byte, 0, len(e.GetData())+TailOverhead), kind)
	return c.aead.Seal(out, c.nonceFor(e.GetIndex(), kind), e.GetData(), nil)
}

// Decrypt returns the entry at an index of a tail. It fails unless this founding's leader of this term put it there.
func (c *TailCipher) Decrypt(index uint64, encrypted []byte) (*pb.Entry, error) {
	if len(encrypted) < TailOverhead {
		return nil, fmt.Errorf("entry %d of a tail is cut short", index)
	}
	data, err := c.aead.Open(nil, c.nonceFor(index, encrypted[0]), encrypted[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("entry %d of a tail is not this group's: %w", index, err)
	}
	e := &pb.Entry{Term: new(c.term), Index: new(index), Type: pb.EntryType(encrypted[0]).Enum(), Data: data}
	return e, CheckEntries([]*pb.Entry{e})
}
