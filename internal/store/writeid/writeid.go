// Package writeid has what clients and voters must agree on about the ID of a write: how it states
// its birth, and for how long it may be repeated. docs/internals/exactly-once.md explains the design.
package writeid

import (
	"crypto/rand"
	"encoding/binary"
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
func birthInDigits(id []byte) (_ Birth, ok bool) {
	const digits = 13
	if len(id) <= digits || id[digits] != '-' || id[0] == '0' {
		return 0, false
	}
	const each = 0x0101010101010101
	high := (binary.LittleEndian.Uint64(id) ^ '0'*each) << 24 // three zeros, and the first five
	low := binary.LittleEndian.Uint64(id[digits-8:]) ^ '0'*each
	if (high|low|(high+6*each)|(low+6*each))&(0xf0*each) != 0 { // some byte is over 9
		return 0, false
	}
	return Birth(joinDigits(high)*1e8 + joinDigits(low)), true
}

// joinDigits returns the number whose eight digits are the bytes of v, from the lowest.
// Every write's ID is read twice, and a loop over its digits took 2% of the instructions in BenchmarkSteadyLoad.
func joinDigits(v uint64) uint64 {
	v = (v*10 + v>>8) & 0x00ff00ff00ff00ff
	v = (v*100 + v>>16) & 0x0000ffff0000ffff
	return (v*10000 + v>>32) & 0xffffffff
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
