package marks

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"example.com/muster/internal/protocol/history"
)

// A receipt is the reply with no mark by which a holder says that it has stored the one that was offered. Any voter
// of the fleet could forge a plain one. So a receipt names the mark and has the signature of the holder's group:
//
//	receipt  receiptPrefix  length:1  position  message  Ed25519:64
//
// The position is in the form that clients are given.

// wantsSignature is set in the nonce of each offer. Without it, a holder of feature level 4 would not sign.
const wantsSignature = 1 << 63

// receiptPrefix would be too large a group at the start of a message.
var receiptPrefix = []byte{0xff, 0xff, 0xff, 0x7f}

// SignReceipt returns a signed receipt, given the wire form of the plain one and the key of the holder's group.
func SignReceipt(plain []byte, of Position, fleet string, key ed25519.PrivateKey) []byte {
	position := of.Append(nil)
	body := slices.Concat(receiptPrefix, []byte{byte(len(position))}, position, plain)
	return append(body, ed25519.Sign(key, receiptText(body, fleet))...)
}

func receiptText(body []byte, fleet string) []byte {
	return slices.Concat([]byte("muster holder's receipt: "+fleet+"\n"), body)
}

// parseReceipt reads and verifies what SignReceipt has returned.
func parseReceipt(b []byte, fleet string, keyOf func(group int) ed25519.PublicKey) (Message, error) {
	body := b[:max(len(b)-ed25519.SignatureSize, 0)]
	rest, _ := bytes.CutPrefix(body, receiptPrefix)
	if len(rest) == 0 || len(rest) <= int(rest[0]) {
		return Message{}, errMalformed
	}
	end := 1 + int(rest[0])
	of, ok := history.ParsePosition(string(rest[1:end]))
	m, err := ParseMessage(rest[end:])
	if !ok || err != nil || m.IsQuery() {
		return Message{}, errMalformed
	}
	key := keyOf(m.Holder.Group)
	if len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, receiptText(body, fleet), b[len(body):]) {
		return Message{}, errMalformed
	}
	m.ReceiptOf = of
	return m, nil
}

// believes reports whether a reply with no mark may be taken for a receipt. Its nonce has been made an index again.
// A signed one must name this leader's own entry, since a group that has been rolled back uses its indexes again.
func (k *Marker) believes(reply Message) bool {
	own := k.marked.Position()
	own.Entry.Index = reply.Nonce
	return reply.ReceiptOf == own
}
