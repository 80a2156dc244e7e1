// Package udsfnames has those of the Nudsf gateway's stored names that a restore and the repair of aliases need too. They never change.
package udsfnames

import (
	"net/url"
	"strings"
)

const (
	// KeyPrefix begins every key, alias, lookup and consumer's name, so it is the only prefix that the gateway's user needs.
	KeyPrefix = "udsf:"
	// UniquePath and SchemasPath follow a storage's prefix, in the aliases of unique values and in the keys of schemas.
	UniquePath, SchemasPath = "unique/", "meta-schemas/"
	// SchemaTag has the ID of a record's or a timer's schema.
	SchemaTag = "schema"
	// ContestedTag marks a schema under which an item may have a unique value, and not its alias.
	ContestedTag = "contested"
	// UncheckedTag marks a schema that has been through a loss, until a gateway has found out whether it is contested.
	UncheckedTag = "unchecked"
	// ETagTag has the version of the last write by a caller, if there has been another since.
	ETagTag = "etag"
)

// Key escapes the ID, so that braces in it make no hash tag.
func Key(storagePrefix, path, id string) string { return storagePrefix + path + url.PathEscape(id) }

// IsSchema reports whether a key is that of a schema, in any storage.
func IsSchema(key string) bool {
	rest, isNudsf := strings.CutPrefix(key, KeyPrefix)
	_, rest, _ = strings.Cut(rest, "/") // the realm
	_, rest, _ = strings.Cut(rest, "/") // the storage
	return isNudsf && strings.HasPrefix(rest, SchemasPath)
}
