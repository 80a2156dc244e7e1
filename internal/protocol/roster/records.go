package roster

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/store/binfmt"
)

// A RecordID names one record of a group. It is random, and never used again.
type RecordID [16]byte

// String returns enough of the ID to tell records apart in a log.
func (id RecordID) String() string                   { return hex.EncodeToString(id[:4]) }
func (id RecordID) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, id[:]), nil }
func (id *RecordID) UnmarshalText(text []byte) error { return binfmt.Unhex(id[:], text) }

// A RecordRef names a record, and the witness that keeps it.
type RecordRef struct {
	Witness int      `json:"witness"`
	ID      RecordID `json:"id"`
}

func (r RecordRef) String() string { return fmt.Sprintf("record %v at witness %d", r.ID, r.Witness) }

// MaxRecords is the most records that a group lists: one at each witness of a pair.
const MaxRecords = 2

// Records is a group's list of records, in order of witness. Copies share it, so it is never changed in place.
type Records []RecordRef

// With returns the list with one more record.
func (rs Records) With(r RecordRef) Records {
	longer := append(slices.Clone(rs), r)
	slices.SortFunc(longer, func(a, b RecordRef) int { return a.Witness - b.Witness })
	return longer
}

// Check verifies that the list is short and in order, and has no two records at one witness.
func (rs Records) Check() error {
	for i, r := range rs {
		if i >= MaxRecords || r.Witness < 0 || r.ID == (RecordID{}) || i > 0 && (r.Witness <= rs[i-1].Witness || r.ID == rs[i-1].ID) {
			return errors.New("a list of records is too long, out of order or lacks an ID")
		}
	}
	return nil
}

// A TailKey keeps a witness from reading or forging the entries that it stores for a group. Each era has its own.
// It is in snapshots, but not in the roster, which any process may ask for and the status shows.
type TailKey [32]byte

func (k TailKey) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, k[:]), nil }
func (k *TailKey) UnmarshalText(text []byte) error { return binfmt.Unhex(k[:], text) }

// Uses reports whether a record's receipts count.
func (r *Roster) Uses(record RecordRef) bool {
	return record.ID != r.Joining && slices.Contains(r.Records, record)
}

// changeRecords applies a step of the list, unless that would leave no record in use, or too many listed.
//
//	        drop        join                    use
//	{A, B} ──────▶ {A} ──────▶ {A, C joining} ──────▶ {A, C}
func (r *Roster) changeRecords(step Step, record RecordRef) {
	switch {
	case step == DropRecord:
		rest := slices.DeleteFunc(slices.Clone(r.Records), func(other RecordRef) bool { return other == record })
		if len(rest) < len(r.Records) && slices.ContainsFunc(rest, r.Uses) {
			r.Records, r.Joining = rest, RecordID{}
		}
	case step == JoinRecord && len(r.Records) == 1 && r.Records.With(record).Check() == nil:
		r.Records, r.Joining = r.Records.With(record), record.ID
	case step == UseRecord && record.ID == r.Joining:
		r.Joining = RecordID{}
	}
}
