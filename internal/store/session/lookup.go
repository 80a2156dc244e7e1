package session

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/keyspace"
)

// A lookup finds the few sessions that have one value of a tag, by asking one group. It has no protocol of its own.
// Each of those sessions carries an alias whose name is made from the tag and the session's key:
//
//	name{hash tag}lookup:<hash of the value>:<hash of the key>
//
// The hash tag is that of the value's hash slot. So all their reservations are in one group, which lists them by
// their common beginning, and they are swept, moved, restored and repaired as any alias's are. By the invariant
// of alias.go, that list has every session which carries the lookup. It may have others, so the reader checks each.

// Lookup lists the reservations of a lookup: Key (from keyspace.AppendLookup) Value (a prefix of keys), and Keys as Scan
// -> Page, each as from Resolve. It ends with TooMany if there are more than MaxLookupKeys, with any prefix.
//
// A session that got the value as a plain tag has no reservation, and no other group hears of it. So with the tag in Labels,
// it lists every session that has the value, if this group can tell that at once, and otherwise ends with TooMany.
// That takes Limit, which the front end sets to MaxLookupKeys if the group began with every hash slot.
const Lookup Kind = 75

const (
	// MaxLookupKeys is the number of sessions beyond which it is cheaper to ask every group.
	MaxLookupKeys = 64
	// MaxLookupName leaves room in an alias for the rest.
	MaxLookupName = 512
)

// LookupAlias returns the alias by which a session carries a lookup.
func LookupAlias(name, value, key []byte) []byte {
	return appendKeyHash(keyspace.AppendLookup(make([]byte, 0, len(name)+48), name, value), key)
}

func appendKeyHash(buf, key []byte) []byte {
	hash := sha256.Sum256(key)
	return base64.RawURLEncoding.AppendEncode(buf, hash[:keyspace.LookupKeyHashText*6/8])
}

// PosesAsLookup reports whether an alias has the form of a lookup's, and is none of this key's. A write would drop it as idle.
func PosesAsLookup(alias, key []byte) bool {
	return keyspace.LookupOf(alias) != nil && !bytes.HasSuffix(alias, appendKeyHash(nil, key))
}

func (l Label) isLookup() bool { return l.Kind == Alias && keyspace.LookupOf(l.Name) != nil }

func (op *Op) levelOfReservation() int {
	if keyspace.LookupOf(op.Key) != nil {
		return SearchLevel
	}
	return 0
}

// lookupWhole gives the keys as the values of its page, as reservations have them.
func (s *Store) lookupWhole(op *Op, res *Result) Status {
	if op.Limit == 0 || s.moves.ownership != nil {
		return TooMany
	}
	status := s.scan(&s.sessions, &Op{Kind: Scan, Key: op.Value, Keys: op.Keys, Labels: op.Labels, Limit: op.Limit + 1}, res)
	if status != OK || res.Cursor != 0 || len(res.Page) > op.Limit {
		return TooMany
	}
	for i, found := range res.Page {
		res.Page[i] = Session{Value: found.Key}
	}
	return OK
}

func (s *Store) lookup(op *Op, res *Result) Status {
	if len(op.Labels) > 0 {
		return s.lookupWhole(op, res)
	}
	t, wanted, seen := &s.reservations, xxh3.Hash128(op.Key), 0
	for at := t.tags.prefixes.next(wanted, 0); at < maxRows; at = t.tags.prefixes.next(wanted, at+1) {
		var r record
		r.parse(t.at(at))
		if bytes.HasPrefix(r.value, op.Value) && op.sees(r.value) {
			res.Page = append(res.Page, r.session(s.now))
		}
		seen++
		if seen > MaxLookupKeys {
			return TooMany
		}
	}
	return OK
}

// withoutIdleLookups returns the labels without the aliases of lookups whose value is gone. It may reuse their memory.
func (ls Labels) withoutIdleLookups() Labels {
	if !bytes.Contains(ls, []byte(keyspace.LookupMark)) {
		return ls
	}
	wanted, name := make([]uint64, 0, MaxValues), make([]byte, 0, 128)
	for l := range ls.All() {
		if l.Kind == Tag {
			name = keyspace.AppendLookup(name[:0], l.Name, l.Value)
			wanted = append(wanted, xxh3.Hash(name))
		}
	}
	kept := ls[:0]
	for l := range ls.All() {
		if !l.isLookup() || slices.Contains(wanted, xxh3.Hash(keyspace.LookupOf(l.Name))) {
			kept = kept.Append(l)
		}
	}
	return kept
}
