package courier

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// The source's key signs a batch, so that nobody else can supply a move's sessions. The
// target's signs a receipt, so that nobody else can have the source drop them.
//
//	batch    signature | JSON, with the size of each piece | newline | pieces
//	receipt  signature | JSON

type batchHeader struct {
	*Batch
	Sizes []int `json:"sizes"`
}

// MaxBatchBytes bounds an encoded batch: BatchBytes, a last piece that ends with
// the largest record, and a move of every other hash slot.
const MaxBatchBytes = 4 << 20

// maxHeaderCommas allows for a move and a deed in which every hash slot is a range of its own.
// It bounds the memory of decoding a header, whose shortest values take the most for their length.
const maxHeaderCommas = 9 * keyspace.HashSlots

// ErrUnsigned means that a batch or a receipt is not from the group that it should be from.
var ErrUnsigned = errors.New("it is not signed with its group's key: check that every voter has the same routes.pub")

var errMalformed = errors.New("it is malformed")

// Keys returns a group's public key, or nil if the group is unknown.
type Keys func(group int) ed25519.PublicKey

func signedText(purpose string, parts ...[]byte) []byte {
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(part)
	}
	return hash.Sum([]byte("muster " + purpose + ": "))
}

func verify(key ed25519.PublicKey, text, signature []byte) error {
	if key == nil || !ed25519.Verify(key, text, signature) {
		return ErrUnsigned
	}
	return nil
}

// Sender returns the proof that a batch comes from a group, which its target checks before it reads the batch.
func Sender(source, target int, key ed25519.PrivateKey) string {
	return fmt.Sprintf("%d %x", source, ed25519.Sign(key, senderText(source, target)))
}

// ParseSender returns the group that a proof from Sender is about.
func ParseSender(proof string, target int, keys Keys) (source int, _ error) {
	var signature []byte
	if _, err := fmt.Sscanf(proof, "%d %x", &source, &signature); err != nil || source < 0 {
		return 0, ErrUnsigned
	}
	return source, verify(keys(source), senderText(source, target), signature)
}

func senderText(source, target int) []byte {
	return signedText("sender", fmt.Append(nil, source, target))
}

// Encode signs the batch with the source's key.
func (b *Batch) Encode(key ed25519.PrivateKey) []byte {
	header := batchHeader{Batch: b}
	for _, piece := range b.Pieces {
		header.Sizes = append(header.Sizes, len(piece))
	}
	text := binfmt.JSON(header)
	wire := slices.Concat(append([][]byte{make([]byte, ed25519.SignatureSize), text, {'\n'}}, b.Pieces...)...)
	copy(wire, ed25519.Sign(key, signedText("parcel", wire[ed25519.SignatureSize:])))
	return wire
}

// ParseBatch decodes a batch, and checks that its move's source signed it. The pieces point into wire.
func ParseBatch(wire []byte, keys Keys) (*Batch, error) {
	if len(wire) < ed25519.SignatureSize {
		return nil, errMalformed
	}
	signature, body := wire[:ed25519.SignatureSize], wire[ed25519.SignatureSize:]
	text, rest, _ := bytes.Cut(body, []byte{'\n'})
	header := batchHeader{Batch: new(Batch)}
	if bytes.Count(text, []byte{','}) > maxHeaderCommas || json.Unmarshal(text, &header) != nil || header.Move.Check() != nil {
		return nil, errMalformed
	}
	if err := verify(keys(header.Move.Source), signedText("parcel", body), signature); err != nil {
		return nil, err
	}
	for _, size := range header.Sizes {
		if size < 0 || size > len(rest) {
			return nil, errMalformed
		}
		header.Pieces, rest = append(header.Pieces, rest[:size]), rest[size:]
	}
	return header.Batch, nil
}

// Encode signs the receipt for a move with the target's key.
func (r Receipt) Encode(m *keyspace.Move, key ed25519.PrivateKey) []byte {
	text := binfmt.JSON(r)
	return append(ed25519.Sign(key, signedText("receipt", m.Encode(), text)), text...)
}

// ParseReceipt decodes a receipt, and checks that the move's target signed it for this move.
func ParseReceipt(wire []byte, m *keyspace.Move, keys Keys) (r Receipt, _ error) {
	if len(wire) < ed25519.SignatureSize || json.Unmarshal(wire[ed25519.SignatureSize:], &r) != nil {
		return Receipt{}, errMalformed
	}
	if err := verify(keys(m.Target), signedText("receipt", m.Encode(), wire[ed25519.SignatureSize:]), wire[:ed25519.SignatureSize]); err != nil {
		return Receipt{}, err
	}
	return r, nil
}
