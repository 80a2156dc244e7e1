package resp

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash"

	"github.com/zeebo/xxh3"
)

// The protocol of session/alias.go has clients carry numbers between groups. A wrong
// number does lasting harm: revoking one that is too high makes the group refuse every
// real token of that hash slot. So a number travels as a ticket, which only this fleet
// can make. A token says that an alias was reserved for a key, and a receipt that the
// token was revoked. A ticket is these bytes, in hexadecimal:
//
//	+--------+---------------------------------------+
//	| number | HMAC-SHA256 of number and subject, cut |
//	|   8    |                   8                   |
//	+--------+---------------------------------------+
//
// While the fleet's key changes, a voter may be shown a good ticket of a key that it lacks. It cannot
// tell that from a forgery, so both get an answer that is right for either: see refuseBadTicket.
const (
	numberBytes = 8
	ticketBytes = numberBytes + 8
)

// A subject is what a ticket was issued for.
type subject struct {
	kind       byte
	alias, key []byte
}

func tokenFor(alias, key []byte) subject { return subject{'T', alias, key} }

func receiptFor(alias []byte) subject { return subject{'R', alias, nil} }

// tickets issues and verifies tickets, without allocating.
type tickets struct {
	macs          []hash.Hash // the first issues, and any verifies
	message, text []byte
}

func (t *tickets) use(fleetKeys ...[]byte) {
	t.macs = nil
	for _, key := range fleetKeys {
		// The fleet's key has another use, so tickets get one that is derived from it.
		derive := hmac.New(sha256.New, key)
		derive.Write([]byte("muster alias tickets"))
		t.macs = append(t.macs, hmac.New(sha256.New, derive.Sum(nil)))
	}
}

// issue returns a ticket's text, which is valid until the next call.
func (t *tickets) issue(number uint64, s subject) []byte { return t.sign(t.macs[0], number, s) }

func (t *tickets) sign(mac hash.Hash, number uint64, s subject) []byte {
	m := binary.BigEndian.AppendUint64(t.message[:0], number)
	m = binary.BigEndian.AppendUint32(append(m, s.kind), uint32(len(s.alias)))
	m = append(append(m, s.alias...), s.key...)
	mac.Reset()
	mac.Write(m)
	t.message = mac.Sum(m[:numberBytes])
	t.text = hex.AppendEncode(t.text[:0], t.message[:ticketBytes])
	return t.text
}

// verify returns the number of a ticket, if it was issued for this subject.
func (t *tickets) verify(text []byte, s subject) (number uint64, ok bool) {
	var ticket [ticketBytes]byte
	if !decodeHex(ticket[:], text) {
		return 0, false
	}
	number = binary.BigEndian.Uint64(ticket[:])
	for _, mac := range t.macs {
		t.sign(mac, number, s)
		if hmac.Equal(ticket[:], t.message[:ticketBytes]) {
			return number, true
		}
	}
	return number, false
}

func hasFormOfTicket(text []byte) bool { return decodeHex(make([]byte, ticketBytes), text) }

// isUnkeyedToken recognizes the tokens of early versions, whose checksum anyone can
// compute. They add no alias and revoke none, but a write which is repeated across an
// upgrade must still get its first reply.
func isUnkeyedToken(text, alias, key []byte, number *uint64) bool {
	var token [numberBytes + 4]byte
	if !decodeHex(token[:], text) {
		return false
	}
	*number = binary.BigEndian.Uint64(token[:])
	checksum := xxh3.HashSeed(token[:numberBytes], xxh3.HashSeed(key, xxh3.Hash(alias)))
	return binary.BigEndian.Uint32(token[numberBytes:]) == uint32(checksum)
}

// decodeHex reports whether text was hexadecimal, and filled dst exactly.
func decodeHex(dst, text []byte) bool {
	if len(text) != hex.EncodedLen(len(dst)) {
		return false
	}
	_, err := hex.Decode(dst, text)
	return err == nil
}
