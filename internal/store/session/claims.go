package session

import (
	"iter"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/cacheline"
)

// Most reservations are in use, so a sweeper first finds those that seem not to be, a page at a time. All of this
// reads only what one voter has applied, and is a hint. A reservation ends only by the steps of alias.go.

// Claims lists some reservations, each as a key and then the alias that is reserved for it.
type Claims []byte

// MaxClaims bounds the bytes of those that a group is asked about at once.
const MaxClaims = 128 << 10

// Append returns the list with one more at its end.
func (c Claims) Append(key, alias []byte) Claims {
	return binfmt.AppendBytes(binfmt.AppendBytes(c, key), alias)
}

// All yields each key and its alias, as far as the list is well formed.
func (c Claims) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, alias []byte) bool) {
		for d := newDecoder(c); d.More(); {
			key, alias := d.Bytes(), d.Bytes()
			if d.Failed() || !yield(key, alias) {
				return
			}
		}
	}
}

// labelsEnd is about where the key and the labels of a usual record end.
const labelsEnd = 192

// EachReservation visits up to MaxPage of them from a cursor on, and returns the next cursor. The first is zero, and so is the one after the last.
func (s *Store) EachReservation(cursor uint64, visit func(alias, key []byte, token uint64)) (next uint64) {
	t := &s.reservations
	p, more := t.used.next(row(cursor))
	for seen := 0; more && seen < MaxPage; {
		var room [lookahead][]byte
		records := room[:0]
		for ; more && len(records) < lookahead; p, more = t.used.next(p + 1) {
			encoded := t.at(p)
			cacheline.PrefetchAll(encoded[:min(len(encoded), labelsEnd)])
			records = append(records, encoded)
		}
		for _, encoded := range records {
			var r record
			r.parse(encoded)
			visit(r.key, r.value, r.version)
		}
		seen += len(records)
	}
	if !more {
		return 0
	}
	return uint64(p)
}

// Carried returns a byte for each of the first MaxPage claims: 1 if the key's session carries the alias, and otherwise 0.
func (s *Store) Carried(claims Claims) (verdicts []byte) {
	var keys, aliases [lookahead][]byte
	var chains [lookahead]chain
	n := 0
	judge := func() {
		follow(chains[:n])
		for _, c := range chains[:n] {
			cacheline.PrefetchAll(c.record[:min(len(c.record), labelsEnd)])
		}
		for i := range n {
			s.labels = s.labels[:0].Append(Label{Kind: Alias, Name: aliases[i]})
			status := s.getSession(&Op{Kind: Get, Key: keys[i], Labels: s.labels}, new(Result))
			verdicts = append(verdicts, byte(bit(status == OK)))
		}
		n = 0
	}
	for key, alias := range claims.All() {
		if len(verdicts) == MaxPage {
			break
		}
		keys[n], aliases[n], chains[n] = key, alias, s.sessions.chainOf(key)
		n++
		if n == lookahead {
			judge()
		}
	}
	judge()
	return verdicts
}
