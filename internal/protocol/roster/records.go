package roster

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/witness"
)

// A TailKey keeps a witness from reading or forging the entries that it stores for a group. Each era has its own.
// A witness has one only for the sake of its pass.
// It is in snapshots, but not in the roster, which any process may ask for and the status shows.
type TailKey [32]byte

// Pass returns the first half of the key. That half alone is shown to the witnesses, and goes on from era to era.
func (k TailKey) Pass() witness.Pass { return witness.Pass(k[:]) }

func (k TailKey) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, k[:]), nil }
func (k *TailKey) UnmarshalText(text []byte) error { return binfmt.Unhex(k[:], text) }

// Name returns the founding as a record names it.
func (f Founding) Name() witness.Founding { return witness.Founding{Era: f.Era, ID: f.ID} }

// Uses reports whether a record's receipts count.
func (r *Roster) Uses(record witness.Ref) bool {
	return record.ID != r.Joining && slices.Contains(r.Records, record)
}

// changeRecords applies a step of the list, unless that would leave no record in use, or too many listed.
//
//	        drop        join                    use
//	{A, B} ──────▶ {A} ──────▶ {A, C joining} ──────▶ {A, C}
func (r *Roster) changeRecords(step Step, record witness.Ref) {
	switch {
	case step == DropRecord && r.Records.Has(record.ID) && slices.ContainsFunc(r.Records.Without(record.ID), r.Uses):
		r.Records, r.Joining = r.Records.Without(record.ID), witness.ID{}
	case step == JoinRecord && len(r.Records) == 1 && checkRecords(r.Records.With(record)) == nil:
		r.Records, r.Joining = r.Records.With(record), record.ID
	case step == UseRecord && record.ID == r.Joining:
		r.Joining = witness.ID{}
	}
}

// enrol gives a group that has no records its first list.
func (r *Roster) enrol(list witness.List) {
	if len(r.Records) == 0 && len(list) > 0 && checkRecords(list) == nil {
		r.Records, r.EnrolledEra = list.With(), r.Era
	}
}

// BeganWithRecords reports whether the era's founder took or made records.
func (r *Roster) BeganWithRecords() bool { return len(r.Records) > 0 && r.EnrolledEra != r.Era }

func checkRecords(list witness.List) error {
	for i, r := range list {
		clashes := func(other witness.Ref) bool { return other.Witness == r.Witness || other.ID == r.ID }
		switch {
		case r.Witness < 0 || r.Witness >= witness.MaxWitnesses || r.ID == witness.ID{}:
			return errors.New("a listed record has no proper witness or ID")
		case i >= witness.MaxList || slices.ContainsFunc(list[:i], clashes):
			return errors.New("a list has too many records, or two at one witness")
		}
	}
	return nil
}

// A Proof shows that a boot key has had one of its group's disks, and not only a certificate.
type Proof [16]byte

// Prove returns the proof of a boot key that knows a pass, or zero if there is no pass.
func Prove(pass witness.Pass, boot BootKey) Proof {
	if pass == (witness.Pass{}) {
		return Proof{}
	}
	mac := hmac.New(sha256.New, pass[:])
	mac.Write(boot[:])
	return Proof(mac.Sum(nil))
}

func (p Proof) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, p[:]), nil }
func (p *Proof) UnmarshalText(text []byte) error { return binfmt.Unhex(p[:], text) }
