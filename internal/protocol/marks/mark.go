package marks

import (
	"crypto/ed25519"
	"encoding/base64"
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
)

// A Mark is a group's signed statement that it has committed a history. The history
// ends at an entry of the signing leader's own term. A Mark never changes.
//
//	mark      group:v  time:v  sessions:v  term:v  index:v  count:v  founding...  Ed25519:64
//	founding  era:v  index:v  last-term:v  id:8
//
// Sizes are in bytes, and v is a uvarint. The signature also covers the fleet's name.
type Mark struct {
	Group int
	History
	// Time, in Unix seconds by the leader's clock, and Sessions are for an operator to read.
	Time, Sessions uint64
	Signature      [ed25519.SignatureSize]byte
}

// Sign returns the mark with the signature of its group's key.
func (m Mark) Sign(fleet string, key ed25519.PrivateKey) Mark {
	copy(m.Signature[:], ed25519.Sign(key, m.signedText(fleet)))
	return m
}

// Verify reports whether the mark was signed for this fleet with a key, which may be nil.
func (m Mark) Verify(fleet string, key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, m.signedText(fleet), m.Signature[:])
}

func (m Mark) signedText(fleet string) []byte {
	return m.appendBody([]byte("muster mark: " + fleet + "\n"))
}

// When returns the time at which the mark was made.
func (m Mark) When() time.Time { return time.Unix(int64(m.Time), 0).UTC() }

func (m Mark) appendBody(b []byte) []byte {
	b = binfmt.AppendNumbers(b, uint64(m.Group), m.Time, m.Sessions, m.End.Term, m.End.Index, uint64(len(m.Foundings)))
	for _, f := range m.Foundings {
		b = append(binfmt.AppendNumbers(b, f.Era, f.Index, f.LastTerm), f.ID[:]...)
	}
	return b
}

func (m Mark) append(b []byte) []byte { return append(m.appendBody(b), m.Signature[:]...) }

func readMark(r *binfmt.Reader) Mark {
	m := Mark{Group: r.Int(maxGroup), Time: r.Number(), Sessions: r.Number()}
	m.End.Term, m.End.Index = r.Number(), r.Number()
	for range r.Int(roster.MaxFoundings) {
		f := roster.Founding{Era: r.Number(), Index: r.Number(), LastTerm: r.Number()}
		copy(f.ID[:], r.Fixed(len(f.ID)))
		m.Foundings = append(m.Foundings, f)
	}
	copy(m.Signature[:], r.Fixed(len(m.Signature)))
	r.Require(len(m.Foundings) > 0)
	return m
}

// MarshalText is how a mark appears in manifests and in messages between a group's voters.
func (m Mark) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, m.append(nil)), nil
}

// UnmarshalText does not verify the mark. It yields the zero Mark, which never
// verifies, for one that is malformed, so that it cannot spoil what it is part of.
func (m *Mark) UnmarshalText(text []byte) error {
	raw, _ := base64.StdEncoding.AppendDecode(nil, text)
	r := binfmt.NewReader(raw)
	*m = readMark(&r)
	if !r.Complete() {
		*m = Mark{}
	}
	return nil
}

// MaxSet is how many marks of one group are kept. An honest group needs one, and
// each rollback adds another until an operator writes them off.
const MaxSet = 4

// A Set holds marks of one group, none of which covers another. With room for only
// one, the first mark of a rolled-back group would replace the evidence against it.
// A Set is a value: its methods return a new one.
type Set []Mark

// Covers reports whether a mark would add nothing to the set.
func (s Set) Covers(m Mark) bool {
	return slices.ContainsFunc(s, func(held Mark) bool { return m.CoveredBy(held.History) })
}

// With returns the set with a mark in place of those that it covers. A full set
// refuses it, since the marks that it has are evidence enough.
func (s Set) With(m Mark) Set {
	if rest := s.NotCoveredBy(m.History); !s.Covers(m) && len(rest) < MaxSet {
		return append(rest, m)
	}
	return s
}

// NotCoveredBy returns the marks that a history does not cover.
func (s Set) NotCoveredBy(h History) Set {
	return slices.DeleteFunc(slices.Clone(s), func(m Mark) bool { return m.CoveredBy(h) })
}

// Equal reports whether two sets have the same marks in the same order.
func (s Set) Equal(other Set) bool {
	return slices.EqualFunc(s, other, func(a, b Mark) bool { return a.Signature == b.Signature })
}

// maxGroup bounds a group's number on the wire.
const maxGroup = 1 << 20
