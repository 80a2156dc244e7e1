package udsf

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

// alarm names the store's timer by which a timer fires, or a subscription warns of its expiry.
const alarm = "alarm"

type timer struct {
	ID string `json:"timerId,omitempty"`
	schedule
	DeleteAfter *uint32     `json:"deleteAfter,omitempty"` // seconds
	Tags        record.Tags `json:"metaTags,omitempty"`
	Callback    string      `json:"callbackReference,omitempty"`
	Schema      string      `json:"schemaId,omitempty"`
}

// A schedule fires at Expires. With a Period it fires Repetitions more times, or for ever if that is not given.
type schedule struct {
	Expires     *sbi.Instant `json:"expires"`
	Period      uint32       `json:"periodicRepetition,omitempty"` // seconds
	Repetitions *uint32      `json:"repetitionCount,omitempty"`
}

const maxPeriod = 10 * 365 * 24 * 60 * 60

// last returns when it fires for the last time, or lastInstant if that is sooner.
func (s schedule) last() time.Time {
	first := storable(s.Expires.Time)
	if s.Period == 0 {
		return first
	} else if s.Repetitions == nil || time.Duration(*s.Repetitions) > lastInstant.Sub(first)/seconds(&s.Period) {
		return lastInstant
	}
	return first.Add(seconds(&s.Period) * time.Duration(*s.Repetitions))
}

func (s schedule) alarm() client.Timer {
	t := client.Timer{Name: alarm, At: storable(s.Expires.Time), Every: seconds(&s.Period)}
	if s.Period > 0 && s.Repetitions != nil {
		t.Times = int64(*s.Repetitions) + 1
	}
	return t
}

func seconds(n *uint32) time.Duration {
	if n == nil {
		return 0
	}
	return time.Duration(*n) * time.Second
}

// sortable writes an instant as a tag's value.
func sortable(instant time.Time) string { return fmt.Sprintf("%013d", instant.UnixMilli()) }

// parseTimer also reports whether the timer starts anew. One that is patched in other fields runs on.
func (q *request) parseTimer(old *item, text []byte) (t timer, starts bool, _ error) {
	if err := record.ParseObject(text, &t); err != nil {
		return t, false, err
	}
	var former timer
	starts = old == nil || sbi.Unmarshal(old.Meta.Data, &former) != nil || !reflect.DeepEqual(former.schedule, t.schedule)
	switch {
	case t.Expires == nil:
		return t, false, sbi.Missing("expires")
	case t.ID != "" && t.ID != q.id:
		return t, false, sbi.Malformed("the timerId differs from that in the path")
	case t.Period > maxPeriod || t.Period == 0 && t.Repetitions != nil && *t.Repetitions > 0:
		return t, false, sbi.Malformed("a timer that repeats needs a periodicRepetition of 1 to %d seconds", maxPeriod)
	case starts:
		if err := q.checkFuture(t.Expires, "expires", "EXPIRES_VALUE_NOT_ALLOWED"); err != nil {
			return t, false, err
		}
	}
	if err := t.Tags.Check(); err != nil {
		return t, false, err
	}
	return t, starts, cmp.Or(record.CheckSets(text, old.text(), "metaTags"), q.checkCallback(t.Callback))
}

func (q *request) timerChange(old *item, text []byte) (change, error) {
	t, starts, err := q.parseTimer(old, text)
	if err != nil {
		return change{}, err
	}
	// The store fires what is due at or before an expiry first, however late both are.
	c := change{Record: record.New(q.stamp, binfmt.JSON(t)), options: q.tagOptions(timers, t.Tags)}
	c.options = append(c.options, client.AddTag(lastTag, sortable(t.last())), client.ExpiresAt(storable(t.last().Add(seconds(t.DeleteAfter)))))
	if starts {
		c.options = append(c.options, client.SetTimer(t.alarm()))
	}
	return q.underSchema(timers, c, t.Schema, t.Tags)
}

func putTimer(q *request) error {
	if err := q.needsJSON(jsonType); err != nil {
		return err
	}
	c, err := q.timerChange(nil, q.body)
	o, err := q.put(timers, c, err)
	if err == nil && o.created {
		return q.done(http.StatusCreated)
	}
	return q.answer(o, err, (*item).view)
}

func patchTimer(q *request) error {
	check := func(old *item, text []byte) error {
		_, _, err := q.parseTimer(old, text)
		return err
	}
	return q.answerPatch(q.patchJSON(timers, (*item).view, check, q.timerChange))
}

func deleteTimer(q *request) error {
	o, err := q.replace(timers, change{})
	return q.answer(o, err, (*item).view)
}

func (q *request) selectTimers() (selection, error) {
	selected, err := q.selection(timers)
	if err != nil || !q.query.Has("expired-filter") {
		return selected, err
	} else if value := q.query.Get("expired-filter"); value != "" && value != "null" && value != "true" {
		return selected, sbi.BadQuery("expired-filter must be null")
	}
	selected.Where = client.And(selected.Where, client.Less(lastTag, sortable(q.began)))
	selected.onlyFired = true
	return selected, nil
}

// unlessPending returns ErrNotFound if the request wants expired timers, and this one has yet to fire.
// The clock cannot tell that: the store may be behind with its timers, or this gateway's clock ahead.
func (q *request) unlessPending(selected selection, key string) error {
	if !selected.onlyFired {
		return nil
	}
	pending, err := q.sessions.Timers(q.ctx, key)
	if err == nil && slices.ContainsFunc(pending, func(t client.Timer) bool { return t.Name == alarm }) {
		return client.ErrNotFound
	}
	return err
}

func searchTimers(q *request) error {
	selected, err := q.selectTimers()
	if err != nil {
		return err
	}
	found, err := q.find(selected, unlimited)
	if err != nil {
		return err
	}
	var ids []string
	for i, err := range forEach(found, func(info client.Info) error { return q.unlessPending(selected, info.Key) }) {
		if err == nil {
			ids = append(ids, idOf(found[i].Key))
		} else if !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	if ids == nil {
		return q.done(http.StatusNoContent)
	}
	return q.sendJSON(http.StatusOK, map[string][]string{"timerIds": ids})
}

func deleteTimers(q *request) error {
	if !q.query.Has("filter") && !q.query.Has("expired-filter") {
		return sbi.MissingQuery("filter or expired-filter")
	}
	selected, err := q.selectTimers()
	if err != nil {
		return err
	}
	return q.deleteAll(selected, "timerIds", "failedTimerIdList")
}
