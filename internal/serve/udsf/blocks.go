package udsf

import (
	"cmp"
	"net/http"

	"example.com/muster/internal/serve/udsf/record"
)

func (q *request) blockView(it *item) *view { return it.viewOf(it.Block(q.r.PathValue("block"))) }

func getBlocks(q *request) error {
	it, err := q.need(records, q.id)
	if err != nil {
		return err
	} else if len(it.Blocks) == 0 {
		return q.done(http.StatusNoContent)
	}
	v := it.view()
	v.content = func() (string, []byte) { return record.Multipart("parallel", it.Blocks) }
	return q.showIfWanted(v)
}

func getBlock(q *request) error {
	it, err := q.need(records, q.id)
	if err != nil {
		return err
	}
	if v := q.blockView(it); v != nil {
		return q.showIfWanted(v)
	}
	return notFound("block")
}

func putBlock(q *request) error {
	block := record.Part{Stamp: q.stamp, ID: q.r.PathValue("block"), Type: cmp.Or(q.r.Header.Get("Content-Type"), record.DefaultType), Data: q.body}
	if err := cmp.Or(record.CheckName("a block's ID", block.ID), record.CheckName("the Content-Type", block.Type)); err != nil {
		return err
	}
	o, err := q.modifyBlock(func(old *item) *record.Record { return old.WithBlock(block) })
	if err == nil && !o.repeated && o.before.Block(block.ID) == nil {
		q.w.Header().Set("Location", q.Root+q.r.URL.EscapedPath())
		q.describe(q.blockView(o.after))
		return q.done(http.StatusCreated)
	}
	return q.answer(o, err, q.blockView)
}

func deleteBlock(q *request) error {
	o, err := q.modifyBlock(func(old *item) *record.Record { return old.WithoutBlock(q.stamp, q.r.PathValue("block")) })
	return q.answer(o, err, q.blockView)
}

func (q *request) modifyBlock(edit func(old *item) *record.Record) (outcome, error) {
	return q.modify(records, func(old *item) (change, error) {
		if old == nil {
			return change{}, notFound("record")
		}
		if err := q.check("block", q.blockView(old)); err != nil {
			return change{}, err
		}
		return q.recordChange(old, edit(old))
	})
}
