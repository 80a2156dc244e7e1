package udsf

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.com/muster/client"
	"example.com/muster/internal/config/udsfnames"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
)

// maxUniqueValues bounds the values of one item's UNIQUE_KEY tags, each of which is an alias.
const maxUniqueValues = 8

type schema struct {
	ID   string `json:"schemaId"`
	Tags []struct {
		Name     string `json:"tagName"`
		KeyType  string `json:"keyType"`
		Sort     bool   `json:"sort"` // every tag's index is sorted anyway
		Required bool   `json:"presence"`
	} `json:"metaTags"`
	contested bool // see contested.go
}

const uniqueKey = "UNIQUE_KEY"

// addsUniqueKeyTo reports whether some tag is unique in this schema, and not in another.
func (s *schema) addsUniqueKeyTo(other *schema) bool {
	added := map[string]bool{}
	for _, tag := range s.Tags {
		if tag.KeyType == uniqueKey {
			added[tag.Name] = true
		}
	}
	for _, tag := range other.Tags {
		if tag.KeyType == uniqueKey {
			delete(added, tag.Name)
		}
	}
	return len(added) > 0
}

// schema reads one that a gateway has checked and stored.
func (it *item) schema() *schema {
	s := &schema{contested: it.marks() != nil}
	_ = sbi.Unmarshal(it.Meta.Data, s)
	return s
}

func putSchema(q *request) error {
	var s schema
	if err := cmp.Or(q.needsJSON(jsonType), record.ParseObject(q.body, &s)); err != nil {
		return err
	} else if s.ID != q.id || s.Tags == nil {
		return sbi.Missing("metaTags, and the schemaId that is in the path")
	}
	for _, tag := range s.Tags {
		if tag.Name == "" || tag.KeyType == "" {
			return sbi.Missing("a tagName and a keyType for each tag")
		}
	}
	o, err := q.modify(schemas, func(old *item) (change, error) {
		c, err := change{Record: record.New(q.stamp, q.body), options: old.marks()}, q.check("schema", old.view())
		if err == nil && old != nil && s.addsUniqueKeyTo(old.schema()) { // its users would have no aliases for that
			err = q.checkSchemaUnused(old)
		} else if err == nil && old == nil && s.addsUniqueKeyTo(new(schema)) {
			c.schema, err = &s, q.checkSurvivors(&s) // and again once their writes are held up
		}
		return c, err
	})
	return q.answer(o, err, (*item).view)
}

// checkSurvivors is for a new schema. Items may have outlived an earlier one with its ID, and must hold the aliases that this one calls for.
func (q *request) checkSurvivors(s *schema) error {
	lack, err := q.findLackOfAlias(q.ctx, s)
	if lack != "" {
		return sbi.Problemf(http.StatusForbidden, "SCHEMA_IN_USE", "%s: delete it, or store it with no schema", lack)
	}
	return err
}

// findLackOfAlias describes an item that has one of a schema's unique values without its alias, or returns "".
func (s *storage) findLackOfAlias(ctx context.Context, of *schema) (string, error) {
	for user, err := range s.Fleet.List(ctx, client.Filter{Prefix: s.prefix, Where: client.Equal(schemaTag, of.ID)}) {
		if err != nil {
			return "", err
		}
		k := records
		if strings.HasPrefix(user.Key, s.prefix+timers.path) {
			k = timers
		}
		for _, tag := range of.Tags {
			stored, _ := s.tagName(k, tag.Name)
			for _, value := range user.TagValues(stored) {
				held := slices.Contains(user.TagValues(schemaTag), hasUniqueKeys) && slices.Contains(user.Aliases, s.uniqueAlias(k, of.ID, tag.Name, value))
				if tag.KeyType == uniqueKey && !held {
					return fmt.Sprintf("the %s %q has this schema, and its tag %q has not been kept unique", k.noun, idOf(user.Key), tag.Name), nil
				}
			}
		}
	}
	return "", nil
}

// uniqueAlias is the one by which an item holds a value of a UNIQUE_KEY.
func (s *storage) uniqueAlias(k kind, schemaID, tag, value string) string {
	return fmt.Sprintf("%s%s%.16x", s.prefix, uniquePath, sha256.Sum256(fmt.Appendf(nil, "%s %q %q %q", k.noun, schemaID, tag, value)))
}

func deleteSchema(q *request) error {
	o, err := q.modify(schemas, func(old *item) (change, error) {
		err := q.check("schema", old.view())
		if err == nil {
			err = q.checkSchemaUnused(old)
		}
		return change{}, err
	})
	return q.answer(o, err, (*item).view)
}

// underSchema holds a change to the schema that it names, if it names one.
func (q *request) underSchema(k kind, c change, id string, tags record.Tags) (change, error) {
	if id == "" {
		return c, nil
	} else if err := record.CheckName("a schemaId", id); err != nil {
		return c, err
	}
	s, survivor, err := q.schemaFor(k, id)
	if err != nil {
		return c, err
	}
	c.options = append(c.options, client.AddTag(schemaTag, id))
	if s == nil { // it keeps the values that it holds, for when the schema is stored again
		for name, values := range tags {
			for _, value := range values {
				if alias := q.uniqueAlias(k, id, name, value); slices.Contains(survivor.Aliases, alias) {
					c.aliases = append(c.aliases, alias)
				}
			}
		}
		s, c.outlivesSchema = &schema{ID: id}, true
	}
	c.schema = s
	for _, tag := range s.Tags {
		if tag.Required && tags[tag.Name] == nil {
			return c, sbi.Missing(fmt.Sprintf("the tag %q, by its schema", tag.Name))
		}
		for _, value := range tags[tag.Name] {
			if tag.KeyType == uniqueKey {
				c.aliases = append(c.aliases, q.uniqueAlias(k, id, tag.Name, value))
			}
		}
	}
	if len(c.aliases) > maxUniqueValues {
		return c, sbi.TooLarge("the UNIQUE_KEY tags may have %d values in all", maxUniqueValues)
	} else if c.aliases != nil {
		c.options = append(c.options, client.AddTag(schemaTag, hasUniqueKeys))
	}
	if s.contested {
		err = q.checkValuesAreFree(k, s, tags)
	}
	return c, err
}

// schemaFor reads the schema that the item in the request's path is to have. An item may have outlived
// its schema, as after the loss of one group. It may keep the ID, and is then returned in the schema's place.
func (q *request) schemaFor(k kind, id string) (_ *schema, survivor *item, _ error) {
	stored, err := q.load(q.ctx, schemas, id)
	if err != nil {
		return nil, nil, err
	} else if stored != nil {
		q.checkSoon(stored)
		return stored.schema(), nil, nil
	}
	user, err := q.load(q.ctx, k, q.id)
	if err == nil && (user == nil || !slices.Contains(user.TagValues(schemaTag), id)) {
		err = notFound(schemas.noun)
	}
	return nil, user, err
}

const (
	uniquePath = udsfnames.UniquePath
	// hasUniqueKeys is a further value of the schema tag, which no ID can be. It says that the item's aliases are in force.
	hasUniqueKeys = " "
)

// releases returns the options by which an item gives up the unique values that a change leaves out.
func (q *request) releases(old *item, c change) (options []client.Option) {
	for _, alias := range old.Aliases {
		if c.Record != nil && strings.HasPrefix(alias, q.prefix+uniquePath) && !slices.Contains(c.aliases, alias) {
			options = append(options, client.Unalias(alias))
		}
	}
	return options
}

// reclaim frees an alias that its holder no longer needs, and otherwise returns the error.
// A PUT that names no schema makes no read, so it leaves the aliases of what it replaces.
func (q *request) reclaim(k kind, taken *client.AliasError) error {
	holder, err := q.load(q.ctx, k, idOf(taken.Key))
	if holder == nil {
		return err
	} else if slices.Contains(holder.TagValues(schemaTag), hasUniqueKeys) && slices.Contains(holder.Aliases, taken.Alias) {
		return taken
	}
	_, err = q.patchUnseen(q.ctx, holder, client.Unalias(taken.Alias))
	if failedCondition(err) {
		return nil
	}
	return err
}
