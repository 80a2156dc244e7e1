package udsf

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

const (
	// maxResults bounds the items that one request lists, counts the tags of, or deletes.
	maxResults = 100_000
	// Only longSearchesAtOnce searches may go past fewResults at a time, which bounds their memory.
	fewResults, longSearchesAtOnce = 256, 2
	// resultBytes is about what one result takes, with no value.
	resultBytes = 512
	// maxRetrieved bounds the bytes of the records in one reply, and readsAtOnce how many are read together.
	maxRetrieved, readsAtOnce = 16 << 20, 64
	// Values are read firstReads together at first, and then about batchBytes, as far as their sizes can be foreseen.
	firstReads, batchBytes = 4, 4 << 20

	unlimited = math.MaxInt
)

// find returns the selected items in order of key, or any limit of them.
func (q *request) find(s selection, limit int) (found []client.Info, err error) {
	if s.keys != nil {
		err = q.readEach(slices.Compact(slices.Sorted(slices.Values(s.keys))), false, func(session client.Session[[]byte]) bool {
			if s.Where.Matches(session.Info) {
				found = append(found, session.Info)
			}
			return len(found) < limit
		})
		return found, err
	}
	found, err = q.Fleet.Find(q.ctx, s.Filter, min(limit, fewResults))
	if len(found) < fewResults || limit == fewResults {
		return found, err
	}
	select {
	case q.longSearches <- struct{}{}:
		defer func() { <-q.longSearches }()
	case <-q.ctx.Done():
		return nil, sbi.ErrCongested
	}
	found, err = q.Fleet.Find(q.ctx, s.Filter, min(limit, maxResults+1))
	if len(found) > maxResults {
		return nil, sbi.BadQuery("more than %d match: narrow the filter, or give a smaller limit-range", maxResults)
	}
	return found, cmp.Or(err, q.hold(len(found)*resultBytes))
}

// readEach passes on those of some sessions that exist, in order, for as long as more are wanted.
// Each value is dropped or given room as it comes, since the others may be long in coming.
// That room is for its batch only, so wantsMore must hold what it keeps.
func (q *request) readEach(keys []string, withValues bool, wantsMore func(client.Session[[]byte]) bool) error {
	var mu sync.Mutex
	count, held := readsAtOnce, 0
	if withValues {
		count = firstReads
	}
	defer func() { q.release(held) }()
	for len(keys) > 0 {
		some, largest := keys[:min(count, len(keys))], 1
		found := map[string]client.Session[[]byte]{}
		for i, err := range forEach(some, func(key string) error {
			session, err := q.sessions.Get(q.ctx, key)
			if !withValues {
				session.Value = nil
			}
			mu.Lock()
			defer mu.Unlock()
			err = cmp.Or(err, q.hold(len(session.Value)))
			if err == nil {
				found[key] = session
				held, largest = held+len(session.Value), max(largest, len(session.Value))
			}
			return err
		}) {
			if errors.Is(err, client.ErrNotFound) {
				continue
			} else if err != nil || !wantsMore(found[some[i]]) {
				return err
			}
		}
		q.release(held)
		keys, held, count = keys[len(some):], 0, min(firstReads*count, max(batchBytes/largest, 1), readsAtOnce)
	}
	return nil
}

func (q *request) count(s selection) (int, error) {
	if s.keys != nil {
		found, err := q.find(s, unlimited)
		return len(found), err
	}
	count, err := q.Fleet.Count(q.ctx, s.Filter)
	return int(count), err
}

func keysOf(found []client.Info) (keys []string) {
	for _, info := range found {
		keys = append(keys, info.Key)
	}
	return keys
}

// A result is the standard's RecordSearchResultDescriptor. Its count is of all matches, however few it lists.
type result struct {
	Count      int                 `json:"count"`
	References []string            `json:"references,omitempty"`
	Features   string              `json:"supportedFeatures,omitempty"`
	TagCounts  map[string]tagCount `json:"tagCountResult,omitempty"`
}

func searchRecords(q *request) error {
	selected, badFilter := q.selection(records)
	limit, badLimit := q.number("limit-range", unlimited)
	countOnly, badFlag := q.flag("count-indicator")
	kilobytes, badSize := q.number("max-payload-size", maxRetrieved)
	retrieve := q.query.Get("retrieve-records")
	if err := cmp.Or(badFilter, badLimit, badFlag, badSize); err != nil {
		return err
	} else if retrieve != "" && retrieve != "ONLY_META" && retrieve != "META_AND_BLOCKS" {
		return sbi.BadQuery("retrieve-records must be ONLY_META or META_AND_BLOCKS")
	}
	if countOnly || q.countsTags() {
		limit = 0
	}
	r, found, err := q.search(selected, limit)
	switch {
	case err != nil:
		return err
	case r.Count == 0 && r.TagCounts == nil:
		return q.done(http.StatusNoContent)
	case retrieve == "" || limit == 0:
		return q.sendJSON(http.StatusOK, r)
	}
	return q.retrieve(r, selected, found, retrieve == "META_AND_BLOCKS", min(1000*kilobytes, maxRetrieved))
}

func (q *request) search(selected selection, limit int) (r result, found []client.Info, err error) {
	if q.query.Has("supported-features") {
		r.Features = fmt.Sprintf("%X", q.features)
	}
	if q.countsTags() {
		r.TagCounts, err = q.countTags(selected)
	} else if limit > 0 {
		found, err = q.find(selected, limit)
	}
	if err == nil && len(found) == limit {
		r.Count, err = q.count(selected)
	}
	r.Count = max(r.Count, len(found))
	for _, info := range found {
		r.References = append(r.References, q.uriOf(info.Key))
	}
	return r, found, err
}

// retrieve replies with a result and as many of its records as fit. The caller can get the rest by their references.
func (q *request) retrieve(r result, selected selection, found []client.Info, withBlocks bool, room int) (failure error) {
	parts := []record.Part{record.JSONPart("descriptor", binfmt.JSON(r))}
	room -= parts[0].Size() + record.Overhead
	err := q.readEach(keysOf(found), true, func(session client.Session[[]byte]) bool {
		if !selected.Where.Matches(session.Info) { // it has changed since
			return true
		}
		it, err := records.decode(session)
		failure = err
		if failure != nil {
			return false
		}
		if !withBlocks {
			it.Blocks, it.Meta.Data = nil, bytes.Clone(it.Meta.Data) // or it would keep the whole value
		}
		more, size := it.Parts(), 0
		for i := range more {
			more[i].ID = idOf(it.Key) + "/" + more[i].ID
			size += more[i].Size()
		}
		room -= size
		if room >= 0 {
			parts, failure = append(parts, more...), q.hold(size)
		}
		return room > 0 && failure == nil
	})
	if err := cmp.Or(err, failure); err != nil {
		return err
	}
	contentType, body := record.Multipart("mixed", parts)
	return q.send(http.StatusOK, contentType, body)
}
