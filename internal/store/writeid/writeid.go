// Package writeid has what clients and voters must agree on about the ID of a write: how it states
// its birth, and for how long it may be repeated. docs/internals/exactly-once.md explains the design.
package writeid

import (
	"crypto/rand"
	"encoding/hex"
	"strconv"
	"time"
)

// A Birth is the time at which an ID says that it was made, in Unix milliseconds.
type Birth int64

// LastBirth is the greatest that an ID can state.
const LastBirth Birth = 1<<48 - 1

// MaxLead is how far a birth may be ahead of the clock of the leader that accepts it.
const MaxLead = 5 * time.Second

// BirthAt returns the birth of an ID that is made at some time.
func BirthAt(t time.Time) Birth { return min(max(Birth(t.UnixMilli()), 0), LastBirth) }

// Add returns a birth that is later by d.
func (b Birth) Add(d time.Duration) Birth { return b + Birth(d.Milliseconds()) }

// Time undoes [BirthAt].
func (b Birth) Time() time.Time { return time.UnixMilli(int64(b)) }

// New returns a random ID that is born now.
func New() string { return Dated(time.Now(), rand.Text()) }

// Dated returns the ID that has a name, and was born at some time.
func Dated(t time.Time, name string) string { return strconv.FormatInt(t.UnixMilli(), 10) + "-" + name }

// BirthOf returns the birth of a dated ID: a UUIDv7 in its usual text form, or <unix ms>-<anything>.
func BirthOf(id []byte) (_ Birth, dated bool) {
	if birth, ok := birthInDigits(id); ok {
		return birth, true
	}
	return birthInUUID(id)
}

// birthInDigits takes only the thirteen digits of a time from 2001 to 2286. So neither a
// serial number such as 7-1042 nor a time in seconds passes for a birth.
func birthInDigits(id []byte) (birth Birth, ok bool) {
	const digits = 13
	if len(id) <= digits || id[digits] != '-' || id[0] == '0' {
		return 0, false
	}
	for _, c := range id[:digits] {
		if c < '0' || c > '9' {
			return 0, false
		}
		birth = 10*birth + Birth(c-'0')
	}
	return birth, true
}

// birthInUUID reads tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx, as RFC 9562 defines it.
func birthInUUID(id []byte) (birth Birth, ok bool) {
	if len(id) != 36 || id[8] != '-' || id[13] != '-' || id[14] != '7' || id[18] != '-' || id[23] != '-' {
		return 0, false
	}
	var uuid [16]byte
	filled := 0
	for _, field := range [...][]byte{id[:8], id[9:13], id[14:18], id[19:23], id[24:]} {
		n, err := hex.Decode(uuid[filled:], field)
		if err != nil {
			return 0, false
		}
		filled += n
	}
	for _, b := range uuid[:6] {
		birth = birth<<8 | Birth(b)
	}
	return birth, uuid[8]>>6 == 0b10
}

// A Tally counts writes whose IDs are undated or misdated.
type Tally struct {
	Writes uint64    `json:"writes"`
	Last   time.Time `json:"last"`
}

// Plus returns the tally of both.
func (t Tally) Plus(other Tally) Tally {
	if other.Last.After(t.Last) {
		t.Last = other.Last
	}
	return Tally{t.Writes + other.Writes, t.Last}
}
