package client

import (
	"strconv"
	"strings"

	"example.com/muster/internal/store/keyspace"
)

// A Home is a range of hash slots that one site leads, as fleet.toml gives it under homes. A program that
// keeps its keys and aliases in its own site's home crosses between sites only once for each write.
type Home struct{ first, last int }

// ParseHome takes a home's hash_slots, as in "0-8191". They never change, so they belong in a program's settings.
func ParseHome(hashSlots string) (Home, error) {
	r, err := keyspace.ParseRange(hashSlots)
	return Home{r.First, r.Last}, err
}

// Has reports whether a key or an alias is in the home.
func (h Home) Has(key string) bool { return h.has([]byte(key)) }

func (h Home) has(key []byte) bool {
	hashSlot := keyspace.HashSlot(key)
	return h.first <= hashSlot && hashSlot <= h.last
}

// A closing brace would end the hash tag before its suffix.
var braceEscaper = strings.NewReplacer("%", "%25", "}", "%7D")

// Tag returns a hash tag in this home for a name, such as a subscriber's or an IP address. It is the name with the
// least decimal suffix that hashes into the home, as in "{imsi-001#2}". Any % or } in the name is written as %25 or %7D.
//
// Use it as a key or an alias, or as part of one that has no { before it:
//
//	store.Create(ctx, "pdu:"+home.Tag(imsi)+":5", owner, value, client.Alias("ip:"+home.Tag(ip)))
//
// Different names give different tags, and so do different homes. It tries 16,384 / N suffixes on average, in a home of N hash slots.
func (h Home) Tag(name string) string {
	stem := append(append(append(make([]byte, 0, 64), '{'), braceEscaper.Replace(name)...), '#')
	for suffix := int64(0); ; suffix++ {
		if tag := append(strconv.AppendInt(stem, suffix, 10), '}'); h.has(tag) {
			return string(tag)
		}
	}
}
