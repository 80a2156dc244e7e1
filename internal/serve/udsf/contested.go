package udsf

import (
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

// contestedTag is that mark. It lasts until the schema is deleted.
const contestedTag = udsfnames.ContestedTag

func (it *item) isContested() bool { return it != nil && it.Tags[contestedTag] != "" }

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
