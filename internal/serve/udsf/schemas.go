package udsf

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/client"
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
	s := new(schema)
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
		err := q.check("schema", old.view())
		if err == nil && old != nil && s.addsUniqueKeyTo(old.schema()) { // its users would have no aliases for that
			err = q.checkSchemaUnused(old)
		}
		return change{Record: record.New(q.stamp, q.body)}, err
	})
	return q.answer(o, err, (*item).view)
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
	s, err := q.schemaFor(k, id)
	if err != nil {
		return c, err
	}
	c.options = append(c.options, client.AddTag(schemaTag, id))
	c.schema = s
	if s == nil {
		return c, nil
	}
	for _, tag := range s.Tags {
		if tag.Required && tags[tag.Name] == nil {
			return c, sbi.Missing(fmt.Sprintf("the tag %q, by its schema", tag.Name))
		}
		for _, value := range tags[tag.Name] {
			if tag.KeyType == uniqueKey {
				name := sha256.Sum256(fmt.Appendf(nil, "%s %q %q %q", k.noun, id, tag.Name, value))
				c.aliases = append(c.aliases, fmt.Sprintf("%s%s%.16x", q.prefix, uniquePath, name))
			}
		}
	}
	if len(c.aliases) > maxUniqueValues {
		return c, sbi.TooLarge("the UNIQUE_KEY tags may have %d values in all", maxUniqueValues)
	} else if c.aliases != nil {
		c.options = append(c.options, client.AddTag(schemaTag, hasUniqueKeys))
	}
	return c, nil
}

// schemaFor reads the schema that the item in the request's path is to have. An item may have outlived
// its schema, as after the loss of one group. It may keep the ID, which then binds it to nothing.
func (q *request) schemaFor(k kind, id string) (*schema, error) {
	stored, err := q.load(q.ctx, schemas, id)
	if err != nil {
		return nil, err
	} else if stored != nil {
		return stored.schema(), nil
	}
	user, err := q.load(q.ctx, k, q.id)
	if err == nil && (user == nil || !slices.Contains(user.TagValues(schemaTag), id)) {
		err = notFound(schemas.noun)
	}
	return nil, err
}

const (
	uniquePath = "unique/"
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
