// Package history names the entries of a log across eras, and says whether a log has one.
package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/storage"
)

// A History describes a log: the eras that it has passed through, and where it ends.
// The zero History is that of an empty disk.
type History struct {
	Foundings []roster.Founding // oldest first
	End       storage.EntryID
}

// A Position names one committed entry. A term and an index alone would not,
// since a group that has been rolled back uses the same ones again.
type Position struct {
	Era      uint64
	Founding roster.FoundingID
	Entry    storage.EntryID
}

// Position returns the position of the history's last entry, or zero if it has none.
func (h History) Position() Position {
	if len(h.Foundings) == 0 {
		return Position{}
	}
	last := &h.Foundings[len(h.Foundings)-1]
	return Position{Era: last.Era, Founding: last.ID, Entry: h.End}
}

// Lineage returns the eras of a group's log, which has this roster where it ends. The roster may be nil.
func Lineage(r *roster.Roster, group int, end storage.EntryID) (log keyspace.Lineage) {
	if r == nil {
		return nil
	}
	for _, f := range slices.Backward(slices.Concat(r.Earlier, r.Foundings)) {
		log = append(log, keyspace.Span{
			Group: group, Era: f.Era, Founding: f.ID, First: f.Index, Last: end.Index, LastTerm: end.Term,
			Accounted: r.UnaccountedEra() <= f.Era,
		})
		end = storage.EntryID{Term: f.LastTerm, Index: f.Index - 1}
	}
	slices.Reverse(log)
	return log
}

// A Verdict says whether a history includes a position.
type Verdict string

const (
	Held Verdict = "held"
	Lost Verdict = "lost"
	// Unknown means that the position is older than the history's oldest founding.
	Unknown Verdict = "unknown"
)

// Judge says whether the history includes a committed entry. Within one era Raft
// guarantees that a log which ends at or after such an entry holds it. Across
// eras nothing follows from terms, so the era is first found by its founding.
func (h History) Judge(p Position) Verdict {
	if len(h.Foundings) > 0 && p.Era < h.Foundings[0].Era {
		return Unknown
	}
	if end, found := h.endOf(p.Era, p.Founding); found && end.Compare(p.Entry) >= 0 {
		return Held
	}
	return Lost
}

// endOf returns where an era ends in this history, if it passes through that era.
func (h History) endOf(era uint64, id roster.FoundingID) (end storage.EntryID, found bool) {
	// A build without IDs drops them, so a missing one must match any.
	i := slices.IndexFunc(h.Foundings, func(f roster.Founding) bool {
		return f.Era == era && (f.ID == id || f.ID == roster.FoundingID{} || id == roster.FoundingID{})
	})
	switch {
	case i < 0:
		return end, false
	case i == len(h.Foundings)-1:
		return h.End, true
	}
	next := h.Foundings[i+1]
	return storage.EntryID{Term: next.LastTerm, Index: next.Index - 1}, true
}

// Append appends the position in the form that clients are given: ERA-FOUNDING-TERM-INDEX.
func (p Position) Append(b []byte) []byte {
	founding, _ := p.Founding.MarshalText()
	b = append(append(strconv.AppendUint(b, p.Era, 10), '-'), founding...)
	b = strconv.AppendUint(append(b, '-'), p.Entry.Term, 10)
	return strconv.AppendUint(append(b, '-'), p.Entry.Index, 10)
}

// ParsePosition is the inverse of Append.
func ParsePosition(text string) (p Position, ok bool) {
	var founding []byte
	spaced := strings.ReplaceAll(text, "-", " ")
	_, err := fmt.Sscanf(spaced, "%d %s %d %d", &p.Era, &founding, &p.Entry.Term, &p.Entry.Index)
	return p, err == nil && p.Founding.UnmarshalText(founding) == nil && string(p.Append(nil)) == text
}
