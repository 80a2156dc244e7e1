package udsf

import (
	"context"
	"net/http"
	"slices"

	"example.com/muster/client"
	"example.com/muster/internal/config/udsfnames"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
)

// After a lossy recovery two items may have one unique value, and the repair of aliases takes the alias from one of them. That one
// still has the value, so a free alias no longer shows a free value. The repair therefore marks the schema first, and
// a write under a marked schema also searches for each value that it takes. Every such write reads its schema anyway.
//
// An item may also lack an alias because it is from another time than its schema, or because a restore has taken that. So every restore
// and every repair marks all schemas as unchecked. That counts as contested until a gateway has listed the schema's items.

// contestedTag lasts until the schema is deleted.
const contestedTag, uncheckedTag = udsfnames.ContestedTag, udsfnames.UncheckedTag

// marks returns the options that keep those of the two which a schema has. It may be nil.
func (it *item) marks() (options []client.Option) {
	for _, mark := range [...]string{contestedTag, uncheckedTag} {
		if it != nil && it.Tags[mark] != "" {
			options = append(options, client.Tag(mark, "true"))
		}
	}
	return options
}

// checkSoon asks for a schema to be checked, if it needs that. Each write under it asks again.
func (s *storage) checkSoon(schema *item) {
	if schema.Tags[uncheckedTag] != "" {
		select {
		case s.unchecked <- idOf(schema.Key):
		default:
		}
	}
}

// checkSchemas does what checkSoon asks for, until the context ends.
func (s *storage) checkSchemas(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-s.unchecked:
			if err := s.checkSchema(ctx, id); err != nil && !failedCondition(err) && ctx.Err() == nil {
				s.warn("a schema has yet to be checked after a loss, so its writes are slow", "schema", id, "error", err)
				sbi.Sleep(ctx, refreshEvery)
			}
		}
	}
}

// checkSchema takes the mark away, or makes it last. A later repair writes the schema again, and so defeats this.
func (s *storage) checkSchema(ctx context.Context, id string) error {
	stored, err := s.load(ctx, schemas, id)
	if stored == nil || stored.Tags[uncheckedTag] == "" {
		return err
	}
	changes := []client.Option{client.Untag(uncheckedTag)}
	if stored.Tags[contestedTag] == "" && stored.schema().addsUniqueKeyTo(new(schema)) {
		if lack, err := s.findLackOfAlias(ctx, stored.schema()); err != nil {
			return err
		} else if lack != "" {
			changes = append(changes, client.Tag(contestedTag, "true"))
		}
	}
	_, err = s.patchUnseen(ctx, stored, changes...)
	return err
}

// checkValuesAreFree refuses a unique value that the item in the request's path lacks, and another item has.
func (q *request) checkValuesAreFree(k kind, s *schema, tags record.Tags) error {
	own, err := q.load(q.ctx, k, q.id)
	if err != nil {
		return err
	}
	for _, tag := range s.Tags {
		stored, _ := q.tagName(k, tag.Name)
		for _, value := range tags[tag.Name] {
			if tag.KeyType != uniqueKey || own != nil && slices.Contains(own.TagValues(schemaTag), s.ID) && slices.Contains(own.TagValues(stored), value) {
				continue
			}
			where := client.And(client.Equal(stored, value), client.Equal(schemaTag, s.ID))
			holders, err := q.Fleet.Find(q.ctx, client.Filter{Prefix: q.prefix + k.path, Where: where}, 2) // the item may be one by now
			if slices.ContainsFunc(holders, func(holder client.Info) bool { return holder.Key != q.key(k, q.id) }) {
				return errValueTaken
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

var errValueTaken = sbi.Problemf(http.StatusConflict, "", "another resource of this schema has that value of a UNIQUE_KEY")
