package keyspace

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// The parts of the alias by which a session carries a lookup. See session/lookup.go.
const (
	// LookupMark is in every such alias.
	LookupMark = "}lookup:"
	// LookupKeyHashText is the length of the key's hash, with which it ends.
	LookupKeyHashText = 16

	valueHashText = 11 + 1
)

// AppendLookup appends what the aliases of a lookup begin with. The name must have no opening brace.
func AppendLookup(buf, name, value []byte) []byte {
	buf = append(append(append(buf, name...), '{'), TagOf(HashSlot(value))...)
	var hash [8]byte
	binary.BigEndian.PutUint64(hash[:], xxh3.Hash(value))
	return append(base64.RawURLEncoding.AppendEncode(append(buf, LookupMark...), hash[:]), ':')
}

// LookupOf returns the beginning that an alias shares with the others of its lookup, or nil if it is no lookup's.
func LookupOf(alias []byte) []byte {
	if end := len(alias) - LookupKeyHashText; end > valueHashText && bytes.HasSuffix(alias[:end-valueHashText], []byte(LookupMark)) {
		return alias[:end]
	}
	return nil
}
