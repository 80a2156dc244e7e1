// Package oldmarks reads the marks that releases up to 939c3e24 have left on their disks. A mark is a group's signed
// statement of how far it has committed, and the voters of other groups stored it. Only `muster migrate` judges by them.
package oldmarks

import (
	"crypto/ed25519"
	"slices"
	"time"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
)

// A Mark is stored as follows, where sizes are in bytes, and v is a uvarint. The signature also covers the fleet's name.
//
//	mark      group:v  time:v  sessions:v  term:v  index:v  count:v  founding...  Ed25519:64
//	founding  era:v  index:v  last-term:v  id:8
type Mark struct {
	Group int
	history.History
	At time.Time

	encoded []byte
}

// IsIn reports whether a mark is no evidence against a log. A recovery writes off the marks of all earlier eras.
func (m Mark) IsIn(log history.History) bool { return log.Judge(m.Position()) != history.Lost }

// A Set has the genuine marks that it has been given, apart from those that another of them includes.
type Set struct {
	Fleet string
	// Keys check the groups' signatures.
	Keys  []ed25519.PublicKey
	Marks []Mark
}

// Add takes whatever is intact of some files. Each has marks one after another, and then perhaps the remains of a longer file.
func (s *Set) Add(files ...[]byte) {
	for _, file := range files {
		for len(file) > 0 {
			m, ok := cut(file)
			if !ok {
				break
			}
			s.keep(m)
			file = file[len(m.encoded):]
		}
	}
}

func cut(file []byte) (m Mark, ok bool) {
	const maxGroup = 1 << 20
	r := binfmt.NewReader(file)
	m.Group, m.At = r.Int(maxGroup), time.Unix(int64(r.Number()), 0).UTC()
	r.Number() // the sessions
	m.End.Term, m.End.Index = r.Number(), r.Number()
	for range r.Int(roster.MaxFoundings) {
		f := roster.Founding{Era: r.Number(), Index: r.Number(), LastTerm: r.Number()}
		copy(f.ID[:], r.Fixed(len(f.ID)))
		m.Foundings = append(m.Foundings, f)
	}
	r.Fixed(ed25519.SignatureSize)
	m.encoded = file[:len(file)-len(r.Rest())]
	return m, !r.Failed() && len(m.Foundings) > 0
}

func (s *Set) keep(m Mark) {
	if slices.ContainsFunc(s.Of(m.Group), func(kept Mark) bool { return m.IsIn(kept.History) }) || !s.isGenuine(m) {
		return
	}
	s.Marks = append(slices.DeleteFunc(s.Marks, func(kept Mark) bool { return kept.Group == m.Group && kept.IsIn(m.History) }), m)
}

func (s *Set) isGenuine(m Mark) bool {
	signed := len(m.encoded) - ed25519.SignatureSize
	text := append([]byte("muster mark: "+s.Fleet+"\n"), m.encoded[:signed]...)
	return m.Group < len(s.Keys) && ed25519.Verify(s.Keys[m.Group], text, m.encoded[signed:])
}

// Of returns a group's marks.
func (s *Set) Of(group int) []Mark {
	return slices.DeleteFunc(slices.Clone(s.Marks), func(m Mark) bool { return m.Group != group })
}

// File returns all the marks, as Add reads them.
func (s *Set) File() (file []byte) {
	for _, m := range s.Marks {
		file = append(file, m.encoded...)
	}
	return file
}

// Neighbours returns the groups, of so many, whose voters all kept a group's marks. A write waited for two voters of either.
func Neighbours(group, groups int) []int {
	neighbours := []int{group - 2, group - 1}
	if group < 2 {
		neighbours = []int{1 - group, 2}
	}
	return slices.DeleteFunc(neighbours, func(n int) bool { return n >= groups })
}
