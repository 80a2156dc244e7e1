package udsf

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"strconv"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/sbi"
)

// A schema may be deleted, or gain a UNIQUE_KEY, only while nothing has it. Its users are in other groups, so:
//
//	a first use    stores an intent, reads the schema and clears its mark, writes, and removes the intent
//	a deletion     marks the schema, uses up the ID of each intent's write, finds no user, and writes unless the mark has been cleared
//
// A first use that reads the schema after the mark defeats the deletion. One that read it before
// had stored its intent, so by the time of the search its write has been made, or never will be.
//
// Items may outlive their schema, and are then written with no new alias. So that it cannot be stored again meanwhile:
//
//	such a write   stores an intent, finds none of the schema's own, finds no schema, and writes
//	the schema     stores an intent, uses up the ID of each other intent's write, checks those items, and writes

// markTag is that mark.
const markTag = "leaving"

// An intent identifies a write by which an item may begin to have a schema.
type intent struct {
	Key    string `json:"key"`
	ID     string `json:"id"`
	Digest []byte `json:"digest"`
}

func (i intent) options() []client.Option {
	return []client.Option{client.IdempotencyKey(i.ID), client.Digest(string(i.Digest))}
}

// intentsFor returns a prefix in the schema's hash slot, whose group its users need anyway. With the longest names, a key only just fits.
func (s *storage) intentsFor(schema string) string {
	return s.prefix + tracesPath + "{" + s.key(schemas, schema) + "}"
}

// writeUnderSchema is write for a change that has a schema. If old is given, the conditions must ensure that the item is still that.
func (q *request) writeUnderSchema(k kind, old *item, c change, attempt int, conditions ...client.Option) (_ outcome, err error) {
	isFirstUse := old == nil || c.outlivesSchema || !slices.Contains(old.TagValues(schemaTag), c.schema.ID)
	if isFirstUse {
		i := intent{q.key(k, q.id), rand.Text(), []byte("first use")}
		if q.idempotency != nil {
			i.ID, i.Digest = q.idempotency.idOf("write", attempt), q.idempotency.digest[:]
		} else {
			c.options = slices.Concat(c.options, i.options())
		}
		// The write must end before an ID that is used up can be forgotten, and the intent must outlast it.
		whole, window := q.ctx, q.Fleet.Raw().IDWindow()
		bounded, cancel := context.WithTimeout(whole, window)
		q.ctx = bounded
		intents, key := client.JSON[intent](q.Fleet), q.intentsFor(c.schema.ID)+rand.Text()
		defer func() {
			cancel()
			q.ctx = whole
			if !errors.Is(err, client.ErrUnknown) {
				_, _ = intents.Remove(q.ctx, key) // or else it expires
			}
		}()
		if _, _, err := intents.Put(q.ctx, key, i, client.TTL(2*window)); err != nil {
			return outcome{}, err
		}
	}
	if k == schemas {
		if err := q.useUpIntents(); err != nil {
			return outcome{}, err
		} else if err := q.checkSurvivors(c.schema); err != nil {
			return outcome{}, err
		}
		return q.write(k, c, attempt, conditions...)
	} else if c.outlivesSchema {
		if err := q.checkNotBeingStored(c.schema.ID); err != nil {
			return outcome{}, err
		}
	}
	stored, err := q.load(q.ctx, schemas, c.schema.ID)
	switch {
	case err != nil, stored == nil && c.outlivesSchema:
	case stored == nil:
		err = notFound(schemas.noun)
	case stored.schema().addsUniqueKeyTo(c.schema):
		err = sbi.Problemf(http.StatusServiceUnavailable, "", "nothing was changed, since the schema has just gained a UNIQUE_KEY: try again")
	case isFirstUse && stored.Tags[markTag] != "":
		_, err = q.patchUnseen(q.ctx, stored, client.Untag(markTag))
		if failedCondition(err) {
			return q.useUp(k, attempt)
		}
	}
	if err != nil {
		return outcome{}, err
	}
	return q.write(k, c, attempt, conditions...)
}

// checkSchemaUnused returns nil only if nothing has a schema for as long as that keeps the version which this leaves in the item.
func (q *request) checkSchemaUnused(stored *item) error {
	search := func() error {
		used, err := q.hasAny(q.ctx, "", client.Equal(schemaTag, q.id))
		if used {
			return sbi.Problemf(http.StatusForbidden, "SCHEMA_IN_USE", "a record or a timer has this schema, so it can neither be deleted nor gain a UNIQUE_KEY")
		}
		return err
	}
	if err := search(); err != nil { // which spares its users the mark
		return err
	}
	if stored.Tags[markTag] == "" {
		marked, err := q.patchUnseen(q.ctx, stored, client.Tag(markTag, "true"))
		if failedCondition(err) { // it has lost that version already
			return nil
		} else if err != nil {
			return err
		}
		stored.Tags, stored.Version = map[string]string{etagTag: strconv.FormatInt(stored.shownVersion(), 10)}, marked
	}
	if err := q.useUpIntents(); err != nil {
		return err
	}
	return search()
}

func (q *request) intentsOf(schemaID string) ([]client.Session[intent], error) {
	return client.JSON[intent](q.Fleet).Find(q.ctx, client.Filter{Prefix: q.intentsFor(schemaID)}, 0)
}

// useUpIntents returns once each item's write that has an intent for the schema in the request's path has been made, or never will be.
func (q *request) useUpIntents() error {
	intents, err := q.intentsOf(q.id)
	return cmp.Or(err, cmp.Or(forEach(intents, func(i client.Session[intent]) error {
		if i.Value.Key == q.key(schemas, q.id) {
			return nil
		}
		_, err := q.sessions.Remove(q.ctx, i.Value.Key, append(i.Value.options(), never)...)
		if failedCondition(err) || isReusedID(err) || errors.Is(err, client.ErrAliasTaken) {
			return nil
		}
		return err
	})...))
}

func (q *request) checkNotBeingStored(schemaID string) error {
	intents, err := q.intentsOf(schemaID)
	if slices.ContainsFunc(intents, func(i client.Session[intent]) bool { return i.Value.Key == q.key(schemas, schemaID) }) {
		return sbi.Problemf(http.StatusServiceUnavailable, "", "nothing was changed, since the schema is being stored again: try again")
	}
	return err
}
