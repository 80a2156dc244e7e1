// Package udsfnames has those of the Nudsf gateway's stored names that the repair of aliases needs too. They never change.
package udsfnames

import "net/url"

const (
	// KeyPrefix begins every key, alias, lookup and consumer's name, so it is the only prefix that the gateway's user needs.
	KeyPrefix = "udsf:"
	// UniquePath and SchemasPath follow a storage's prefix, in the aliases of unique values and in the keys of schemas.
	UniquePath, SchemasPath = "unique/", "meta-schemas/"
	// SchemaTag has the ID of a record's or a timer's schema.
	SchemaTag = "schema"
	// ContestedTag marks a schema under which an item may have a unique value, and not its alias.
	ContestedTag = "contested"
)

// Key escapes the ID, so that braces in it make no hash tag.
func Key(storagePrefix, path, id string) string { return storagePrefix + path + url.PathEscape(id) }
