package udsf

import (
	"cmp"
	"errors"
	"net/http"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/sbi"
)

const callsAtOnce = 512

// forEach makes a call for each item, side by side, and returns their outcomes in order.
func forEach[T any](items []T, call func(T) error) []error {
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	outcomes := make([]error, len(items))
	for i, item := range items {
		calls.Go(func() error {
			outcomes[i] = call(item)
			return nil
		})
	}
	_ = calls.Wait()
	return outcomes
}

func deleteRecords(q *request) error {
	if !q.query.Has("filter") {
		return sbi.MissingQuery("filter")
	}
	selected, err := q.selection(records)
	if err != nil {
		return err
	}
	return q.deleteAll(selected, "recordIdList", "failedRecordIdList")
}

// deleteAll deletes each selected item by itself, and replies with the lists that have these names.
func (q *request) deleteAll(selected selection, deletedList, failedList string) error {
	found, err := q.find(selected, unlimited)
	if err != nil {
		return err
	}
	// Only one copy of a request may delete, since another could find what was written after the first.
	if first, err := q.isFirstCopy(); err != nil {
		return err
	} else if !first && len(found) > 0 {
		return sbi.Problemf(http.StatusForbidden, "", "an earlier copy of this request has deleted, or begun to: use a new idempotency-key for what matches now")
	}
	outcomes := forEach(found, func(info client.Info) error { return q.deleteIf(selected, info) })

	var failure error
	lists := map[string][]string{}
	for i, err := range outcomes {
		switch id := idOf(found[i].Key); {
		case err == nil:
			lists[deletedList] = append(lists[deletedList], id)
		case errors.Is(err, client.ErrUnknown):
			return err
		case !errors.Is(err, client.ErrNotFound):
			lists[failedList], failure = append(lists[failedList], id), cmp.Or(failure, err)
		}
	}
	switch {
	case len(lists) == 0:
		return q.done(http.StatusNoContent)
	case lists[deletedList] == nil:
		return failure
	case failure != nil && q.features&partialDeletes == 0: // such a caller would take a 200 for the whole
		return sbi.Problemf(http.StatusGatewayTimeout, "", "only some were deleted, so repeat the request: %v", failure)
	}
	return q.sendJSON(http.StatusOK, lists)
}

// deleteIf deletes an item at an instant at which it matches. The error is ErrNotFound if it has gone, or no longer does.
func (q *request) deleteIf(selected selection, info client.Info) error {
	for {
		if err := q.unlessPending(selected, info.Key); err != nil {
			return err
		}
		if _, err := q.sessions.Remove(q.ctx, info.Key, client.IfVersion(info.Version)); !errors.Is(err, client.ErrConflict) {
			return err
		}
		now, err := q.sessions.Get(q.ctx, info.Key)
		if err != nil || !selected.Where.Matches(now.Info) {
			return cmp.Or(err, client.ErrNotFound)
		}
		info = now.Info
	}
}
