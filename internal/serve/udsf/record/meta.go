package record

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"unicode/utf8"

	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

// These leave room in a session for the gateway's own tags.
const (
	MaxTags      = 30
	MaxTagValues = 100 // of all tags together
	MaxTagValue  = 1000
)

// Tags are what a search looks at.
type Tags map[string][]string

// Check returns a problem unless the tags can be stored.
func (tags Tags) Check() error {
	count := 0
	for name, values := range tags {
		if err := CheckName("a tag's name", name); err != nil {
			return err
		}
		if len(values) == 0 {
			return sbi.Malformed("the tag %q has no value", name)
		}
		for _, value := range values {
			if len(value) > MaxTagValue {
				return sbi.TooLarge("a tag's value may have %d bytes", MaxTagValue)
			}
		}
		count += len(values)
	}
	if len(tags) > MaxTags || count > MaxTagValues {
		return sbi.TooLarge("there may be %d tags, with %d values in all", MaxTags, MaxTagValues)
	}
	return nil
}

// CheckSets returns a problem unless each tag in a member of a caller's object is a set of strings.
// Tags cannot tell, since it reads null as empty. A tag that is as in the stored object, if there is one, may be from before this rule.
func CheckSets(object, stored []byte, member string) error {
	tagsOf := func(object []byte) (tags map[string][]*string) {
		if object != nil {
			text, _ := pointer{member}.get(object)
			_ = sbi.Unmarshal(text, &tags) // it is absent, or has been read as Tags
		}
		return tags
	}
	former := tagsOf(stored)
	for name, values := range tagsOf(object) {
		if reflect.DeepEqual(values, former[name]) {
			continue
		}
		for i, value := range values {
			if value == nil || slices.ContainsFunc(values[:i], func(other *string) bool { return *other == *value }) {
				return sbi.Malformed("the values of the tag %q must be strings, and all different", name)
			}
		}
	}
	return nil
}

// Meta is the standard's RecordMeta.
type Meta struct {
	TTL      *sbi.Instant `json:"ttl"`
	Callback string       `json:"callbackReference"`
	Tags     Tags         `json:"tags"`
	Schema   string       `json:"schemaId"`
	// Text is what to store. It keeps the fields that are not known here.
	Text []byte `json:"-"`
}

// ParseMeta reads and checks a meta, which may be empty.
func ParseMeta(text []byte) (*Meta, error) {
	if len(bytes.TrimSpace(text)) == 0 {
		text = []byte("{}")
	}
	m := &Meta{Text: text}
	if err := ParseObject(text, m); err != nil {
		return nil, err
	}
	// No tags, as a patch may leave it, are accepted, though the standard forbids that in a reply.
	if fields := (map[string]json.RawMessage{}); len(m.Tags) == 0 && sbi.Unmarshal(text, &fields) == nil && fields["tags"] != nil {
		delete(fields, "tags")
		m.Text = binfmt.JSON(fields)
	}
	return m, m.Tags.Check()
}

// ParseObject reads a JSON object into a struct.
func ParseObject(text []byte, into any) error {
	if len(text) > MaxJSON {
		return errLongJSON
	}
	if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) || !utf8.Valid(text) {
		return sbi.Malformed("expected a JSON object in UTF-8")
	}
	if err := sbi.Unmarshal(text, into); err != nil {
		return sbi.Malformed("%v", Explain(err))
	}
	return nil
}

var errLongJSON = sbi.TooLarge("a JSON document may have %d bytes", MaxJSON)

// Explain words an error of package json without the names of Go's types.
func Explain(err error) string {
	if wrong, ok := err.(*json.UnmarshalTypeError); ok {
		return "a JSON " + wrong.Value + " is out of place at /" + wrong.Field
	}
	return err.Error()
}
