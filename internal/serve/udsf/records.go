package udsf

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
)

func putRecord(q *request) error {
	meta, blocks, err := record.ParseMultipart(q.r.Header.Get("Content-Type"), q.body)
	if err != nil {
		return err
	}
	c, err := q.recordChange(nil, record.New(q.stamp, meta, blocks...))
	o, err := q.put(records, c, err)
	return q.answer(o, err, (*item).view)
}

func deleteRecord(q *request) error {
	o, err := q.replace(records, change{})
	return q.answer(o, err, (*item).view)
}

func patchRecord(q *request) error {
	text, attached, err := record.ParseMultipart(q.r.Header.Get("Content-Type"), q.body)
	if err != nil {
		return err
	}
	patch, err := record.ParsePatch(text)
	if err != nil {
		return err
	}
	o, err := q.modify(records, func(old *item) (change, error) {
		if err := q.check("record", old.view()); err != nil {
			return change{}, err
		}
		next, err := old.Patched(q.stamp, patch, attached)
		if err != nil {
			return change{}, err
		}
		return q.recordChange(old, next)
	})
	if report, ok := errors.AsType[*record.Report](err); ok {
		return q.sendJSON(http.StatusUnprocessableEntity, report)
	}
	return q.answer(o, err, (*item).view)
}

func (it *item) metaView() *view { return it.viewOf(&it.Meta) }

func getMeta(q *request) error {
	it, err := q.need(records, q.id)
	if err != nil {
		return err
	}
	return q.showIfWanted(it.metaView())
}

func patchMeta(q *request) error {
	check := func(old *item, text []byte) error {
		_, err := q.parseMeta(old, text, true)
		return err
	}
	build := func(old *item, text []byte) (change, error) { return q.recordChange(old, old.WithMeta(q.stamp, text)) }
	return q.answerPatch(q.patchJSON(records, (*item).metaView, check, build))
}

// parseMeta holds a meta that the caller has just given to the gateway's rules.
func (q *request) parseMeta(old *item, text []byte, given bool) (*record.Meta, error) {
	meta, err := record.ParseMeta(text)
	if err != nil || !given {
		return meta, err
	}
	return meta, cmp.Or(record.CheckSets(meta.Text, old.text(), "tags"), q.checkFuture(meta.TTL, "ttl", "TTL_VALUE_NOT_ALLOWED"), q.checkCallback(meta.Callback))
}

// recordChange gives a record the tags and the expiry that its meta calls for.
func (q *request) recordChange(old *item, r *record.Record) (change, error) {
	meta, err := q.parseMeta(old, r.Meta.Data, r.Meta.Nonce == q.stamp.Nonce)
	if err != nil {
		return change{}, err
	}
	r.Meta.Data = meta.Text
	c := change{Record: r, options: q.tagOptions(records, meta.Tags)}
	if meta.TTL != nil {
		c.options = append(c.options, client.ExpiresAt(storable(meta.TTL.Time)))
	}
	return q.underSchema(records, c, meta.Schema, meta.Tags)
}

// checkFuture is the check of every instant that a caller gives.
func (q *request) checkFuture(instant *sbi.Instant, field, cause string) error {
	if instant == nil {
		return nil
	} else if _, err := instant.MarshalJSON(); err != nil { // package time reads offsets that it will not write
		return sbi.Malformed("%s must be an instant as in RFC 3339, with an offset of less than 24 hours", field)
	} else if instant.Before(q.began) {
		return sbi.Problemf(http.StatusForbidden, cause, "%s is in the past", field)
	}
	return nil
}

func (q *request) checkCallback(uri string) error {
	if uri == "" {
		return nil
	}
	return q.Callbacks.Check(uri)
}

// lastInstant is a little before the last that the store's timers can hold. Callers write later ones to mean never.
var lastInstant = time.Date(2115, 1, 1, 0, 0, 0, 0, time.UTC)

func storable(instant time.Time) time.Time {
	if instant.After(lastInstant) {
		return lastInstant
	}
	return instant
}
