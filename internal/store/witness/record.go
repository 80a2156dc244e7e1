// Package witness is the state machine of a witness, which is a group with no hash slots that keeps
// a linearizable [Record] of each data group in its care. A data group has a record at each of one or two
// witnesses. It answers clients on a receipt from either, and founds an era only by taking both.
//
//	record.go, holdings.go   what is kept
//	request.go               the operations, and their replies
//	table.go, note.go        what they do
//	doubt.go                 what is left of them after a restart from too few disks
//	consumers.go             what a founding learns of the consumers that its log lacks
//	wire.go, snapshot.go     how all of it is sent, logged and stored
//
// The package does no I/O and reads no clock. spec/witness.pml models it.
package witness

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/writeid"
)

// Bounds on what a witness keeps.
const (
	// MaxWitnesses is how many a fleet can have.
	MaxWitnesses = 1024
	// MaxList is how many records a group can use at once.
	MaxList = 2
	// MaxRecords bounds one group's records at one witness, with those that are closed or were never used.
	MaxRecords = 8
	// MaxGranted bounds Record.Granted.
	MaxGranted = 32
	// MaxTail bounds the [TailBytes] of a record, and of a note. ShortTail does so unless the table has LongTails.
	MaxTail, ShortTail = 512 << 10, 128 << 10
)

// An ID names a record. It is random, and never used again.
type ID [16]byte

func (id ID) String() string                   { return hex.EncodeToString(id[:4]) }
func (id ID) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, id[:]), nil }
func (id *ID) UnmarshalText(text []byte) error { return binfmt.Unhex(id[:], text) }

// A Founding names an era by its number and by the random ID of the entry that began it.
type Founding struct {
	Era uint64  `json:"era"`
	ID  [8]byte `json:"id"`
}

// A Position names an entry of a data group's log.
type Position struct {
	Founding Founding `json:"founding"`
	Term     uint64   `json:"term"`
	Index    uint64   `json:"index"`
}

// Compare ranks positions by era, then term, then index.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Founding.Era, q.Founding.Era), cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// SameTerm reports whether one leader made both entries.
func (p Position) SameTerm(q Position) bool { return p.Founding == q.Founding && p.Term == q.Term }

func (p Position) String() string {
	return fmt.Sprintf("entry %d of term %d in era %d", p.Index, p.Term, p.Founding.Era)
}

// A Ref says where a record is.
type Ref struct {
	Witness int `json:"witness"`
	ID      ID  `json:"id"`
}

func (r Ref) compare(other Ref) int {
	return cmp.Or(cmp.Compare(r.Witness, other.Witness), bytes.Compare(r.ID[:], other.ID[:]))
}

// A List is the set of a group's records. Its order means nothing, and it never changes once made.
type List []Ref

// Has reports whether the list names a record.
func (l List) Has(id ID) bool { return slices.ContainsFunc(l, func(r Ref) bool { return r.ID == id }) }

// Equal reports whether two lists name the same records.
func (l List) Equal(other List) bool { return slices.Equal(l.With(), other.With()) }

// With returns a sorted list that has some more records.
func (l List) With(refs ...Ref) List {
	return slices.SortedFunc(slices.Values(slices.Concat(l, refs)), Ref.compare)
}

// Without returns a list that lacks a record.
func (l List) Without(id ID) List {
	return slices.DeleteFunc(slices.Clone(l), func(r Ref) bool { return r.ID == id })
}

// Ceilings bound what a group has given out, up to the end of a record's tail. They never fall.
type Ceilings struct {
	// Counter is at least every version, fence and token.
	Counter uint64 `json:"counter"`
	// Born covers the birth of every dated write ID. One time would not do: after clocks have been
	// fast, a recovery would have to refuse every new ID until then, or else let some lost ones through.
	Born writeid.Set `json:"born"`
	// Restores is opaque here. By it a founding numbers a restore, and learns whether its log lacks a consumer.
	Restores uint64 `json:"restores,omitzero"`
	// Consumers is opaque too. It says who they were as of that very Restores, or is empty. Only a witness that [Reply.KeepsConsumers] may be sent it.
	Consumers string `json:"-"`
}

// Max returns the higher of each ceiling.
func (c Ceilings) Max(other Ceilings) Ceilings {
	c.Born.Include(&other.Born)
	if other.Restores > c.Restores || other.Restores == c.Restores && c.Consumers == "" {
		c.Restores, c.Consumers = other.Restores, other.Consumers
	}
	c.Counter = max(c.Counter, other.Counter)
	return c
}

// A Record is what one witness knows of one data group.
type Record struct {
	ID ID `json:"id"`
	// Version rises with every change, so that a Take can ask for the record as it was read.
	Version uint64 `json:"version"`
	// Owner is the only era that gets receipts. It is zero once the record is closed.
	Owner Founding `json:"owner"`
	// Noted says whether any note has been accepted.
	Noted bool `json:"noted"`
	// Base is a committed entry.
	Base Position `json:"base"`
	// Tail has the entries that follow Base in its term, without a gap. They may never commit.
	// The witness cannot read them.
	Tail [][]byte `json:"tail,omitempty"`
	// Granted has the eras that have taken the record since its last note, oldest first but for [Table.PinsSources].
	Granted []Founding `json:"granted,omitempty"`
	// List and Holdings are as of Base.
	List     List     `json:"list"`
	Holdings Holdings `json:"holdings"`
	Ceilings Ceilings `json:"ceilings"`
}

// Closed reports whether an operator has closed the record. It can then be read or deleted, and nothing else.
func (r *Record) Closed() bool { return r.Owner == Founding{} }

// End returns the last entry of the tail, or Base if that is empty.
func (r *Record) End() Position {
	end := r.Base
	end.Index += uint64(len(r.Tail))
	return end
}

// HasInTail reports whether an entry is in the tail.
func (r *Record) HasInTail(entry Position) bool {
	return entry.SameTerm(r.Base) && r.Base.Index < entry.Index && entry.Index <= r.End().Index
}

// Fits reports whether an era may be founded on a log without an operator. last is the log's last entry, with its last founding.
//
// Descent from Base would not do, since an era that was founded apart from the fleet descends from it too.
func (r *Record) Fits(last Position) bool {
	return last.Founding == r.Base.Founding && last.Compare(r.Base) >= 0 || slices.Contains(r.Granted, last.Founding)
}

// entryOverhead is what an entry costs beside its bytes, so that MaxTail also bounds their number.
const entryOverhead = 8

// TailBytes returns the size of some entries, as MaxTail counts it.
func TailBytes(entries ...[]byte) (n int) {
	for _, e := range entries {
		n += entryOverhead + len(e)
	}
	return n
}
