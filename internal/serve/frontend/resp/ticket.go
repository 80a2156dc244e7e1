package resp

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"time"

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
// While the fleet's key changes, a voter may be shown a good ticket of a key that it lacks. To tell that from a
// ticket for another subject it needs a checksum with no key, and older builds accept no more bytes. They do
// accept either case, so the case of the letters carries it. The first letter says instead whether the issuer has
// known a change of key. The checksum only chooses between two refusals, and a wrong one fits about once in 150 times.
// Anyone can compute it, too. So a ticket that fits it gets the benefit of the doubt for as long as this voter hears others
// use a key that it lacks, and otherwise only for a while. It then gets an ERR which says that the voter cannot tell.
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
	// changed is set if the fleet's key has ever been changed, or is being.
	changed bool
	// hearsAnotherKey, if set, reports whether some voter has lately used a key that this one lacks.
	hearsAnotherKey func() bool
	// doubted has when each ticket that may be of another key was first shown, since doubtedSince.
	doubted      map[[ticketBytes]byte]time.Time
	doubtedSince time.Time
}

const (
	// doubtLasts is how long one ticket may be of another key, if none is heard. A reservation that is left unused is swept sooner.
	doubtLasts = 10 * time.Second
	// Doubted tickets are remembered for at most doubtsKept, and no more than mostDoubts of them.
	doubtsKept, mostDoubts = time.Minute, 1 << 16
)

func (t *tickets) use(fleetKeys ...[]byte) {
	t.macs, t.changed = nil, len(fleetKeys) > 1
	for _, key := range fleetKeys {
		// The fleet's key has another use, so tickets get one that is derived from it.
		derive := hmac.New(sha256.New, key)
		derive.Write([]byte("muster alias tickets"))
		t.macs = append(t.macs, hmac.New(sha256.New, derive.Sum(nil)))
	}
}

// issue returns a ticket's text, which is valid until the next call.
func (t *tickets) issue(number uint64, s subject) []byte {
	text := t.sign(t.macs[0], number, s)
	setCase(text, t.message[:ticketBytes], s, t.changed)
	return text
}

// setCase writes a ticket's checksum into the case of its text, which must be lower.
func setCase(text, ticket []byte, s subject, changed bool) {
	bits := xxh3.HashSeed(ticket, xxh3.HashSeed(s.key, xxh3.HashSeed(s.alias, uint64(s.kind)))) << 1
	if changed {
		bits |= 1
	}
	for i, digit := range text {
		if digit >= 'a' {
			text[i], bits = digit-byte(bits&1)*('a'-'A'), bits>>1
		}
	}
}

// refusal returns the error for a text that does not verify. That is otherwise, unless it looks like a good ticket from across a change of key.
func (t *tickets) refusal(text []byte, s subject, otherwise Failure) Failure {
	var ticket [ticketBytes]byte
	if !decodeHex(ticket[:], text) {
		return otherwise
	}
	fits := func(issuerChanged bool) bool {
		t.text = hex.AppendEncode(t.text[:0], ticket[:])
		setCase(t.text, ticket[:], s, issuerChanged)
		return bytes.Equal(t.text, text)
	}
	heard := t.hearsAnotherKey != nil && t.hearsAnotherKey()
	// Digits alone have no checksum. Nor has an older build's ticket, but then neither has the plainest forgery.
	checksumFits := bytes.ContainsAny(text, "abcdefABCDEF") && (fits(true) || t.changed && fits(false))
	mayBeOfOlderBuild := heard && !bytes.ContainsAny(text, "ABCDEF")
	switch {
	case !checksumFits && !mayBeOfOlderBuild:
		return otherwise
	case checksumFits && heard, t.isStillInDoubt(ticket):
		return unknownKey
	case s.kind == receiptFor(nil).kind:
		return unverifiableReceipt
	}
	return unverifiableToken
}

func (t *tickets) isStillInDoubt(ticket [ticketBytes]byte) bool {
	now := time.Now()
	if now.Sub(t.doubtedSince) > doubtsKept {
		t.doubted, t.doubtedSince = map[[ticketBytes]byte]time.Time{}, now
	}
	first, known := t.doubted[ticket]
	if !known && len(t.doubted) < mostDoubts {
		t.doubted[ticket] = now
	}
	return !known || now.Sub(first) < doubtLasts
}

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
