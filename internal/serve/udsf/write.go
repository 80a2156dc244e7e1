package udsf

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
)

// A change is what an item is to become. One with no record deletes it.
type change struct {
	*record.Record
	options []client.Option
	aliases []string // one for each value of a UNIQUE_KEY
	schema  *schema  // as it was read, if the change is bound by one; or a new one with a UNIQUE_KEY, which the change stores
	// outlivesSchema means that the schema has been lost, and has only its ID here.
	outlivesSchema bool
	// blind means that it has a schema, and is the same whatever it replaces. The read before it only spares it an intent.
	blind bool
}

// An outcome is what a write did. Before is known only if the write read it, and is nil if there was no such item.
type outcome struct {
	before, after *item
	created       bool
	// repeated means that an earlier copy of the request made the write, so what it replaced is not known.
	repeated bool
}

// write makes one change to the item in the request's path. Each attempt of a request has a number of its own.
func (q *request) write(k kind, c change, attempt int, conditions ...client.Option) (o outcome, err error) {
	options := slices.Concat(conditions, c.options, q.identify(attempt))
	for _, alias := range c.aliases {
		options = append(options, client.Alias(alias))
	}
	o.after = &item{kind: k, Info: client.Info{Key: q.key(k, q.id)}, Record: c.Record}
	if c.Record == nil {
		o.after.Version, err = q.sessions.Remove(q.ctx, o.after.Key, options...)
	} else if value, tooLarge := c.Encode(); tooLarge != nil {
		return o, tooLarge
	} else {
		o.after.Version, o.created, err = q.sessions.Put(q.ctx, o.after.Key, value, options...)
		if err == nil && k.path == records.path {
			q.paceOf(o.after.Key).Wrote(c.Modified, len(value))
			q.leaveWindow()
		}
	}
	if taken, ok := errors.AsType[*client.AliasError](err); ok {
		return o, cmp.Or(q.reclaim(k, taken), errNextAttempt)
	} else if errors.Is(err, client.ErrAliasTaken) { // as the attempt's ID remembers
		return o, errNextAttempt
	}
	return o, explainRejection(err)
}

// errNextAttempt ends an attempt that has had no effect, and never will.
var errNextAttempt = client.ErrConflict

// modify reads the item in the request's path, lets edit decide on a change, and makes that unless
// another write has come in between. Then it begins again. An error from edit comes with what that was given.
func (q *request) modify(k kind, edit func(old *item) (change, error)) (outcome, error) {
	return q.modifyFrom(0, k, edit)
}

// modifyFrom is modify for a request whose earlier attempts have failed.
func (q *request) modifyFrom(first int, k kind, edit func(old *item) (change, error)) (outcome, error) {
	mustRelease := false
	for attempt := first; q.idempotency == nil || attempt < keyedAttempts; attempt++ {
		old, err := q.loadToReplace(k)
		if old != nil && attempt == first {
			err = q.hold(2 * old.size)
		}
		if err != nil {
			return outcome{}, err
		}
		c, refusal := edit(old)
		if refusal != nil {
			return q.unlessRepeated(k, attempt, outcome{before: old}, refusal)
		}
		c.blind = c.blind && !mustRelease
		if o, err := q.writeOver(k, old, c, attempt); errors.Is(err, client.ErrAliasTaken) {
			return q.unlessRepeated(k, attempt+1, o, err)
		} else if c.blind && hasTooManyLabels(err) {
			mustRelease = true
		} else if !failedCondition(err) {
			return o, err
		}
		sbi.Sleep(q.ctx, rand.N(time.Millisecond<<min(attempt, 6)))
	}
	return outcome{}, sbi.Problemf(http.StatusConflict, "", "the request was refused before, or met too many other writes: use a new idempotency-key")
}

// writeOver makes a change on the condition that the item is still as it was read. A blind one has that condition only at first.
func (q *request) writeOver(k kind, old *item, c change, attempt int) (o outcome, err error) {
	if c.blind && attempt > 0 { // an intent costs less than more races
		return q.writeUnderSchema(k, nil, c, attempt)
	}
	condition, version := client.IfAbsent(), int64(0)
	if old != nil {
		condition, version = client.IfVersion(old.Version), old.Version
		c.options = append(c.options, q.releases(old, c)...)
	}
	if c.blind {
		return q.writeUnderSchema(k, old, c, attempt, condition)
	}
	// A copy that read another version must not take the attempt's success for the result of its own edit.
	if agreed, err := q.agreeOn(k, attempt, version); err != nil {
		return outcome{}, err
	} else if !agreed {
		return q.useUp(k, attempt)
	}
	if c.schema != nil {
		o, err = q.writeUnderSchema(k, old, c, attempt, condition)
	} else {
		o, err = q.write(k, c, attempt, condition)
	}
	o.before = old
	return o, err
}

func failedCondition(err error) bool {
	return errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrExists) || errors.Is(err, client.ErrNotFound)
}

// put is replace for a change that may have been refused. An instant that is past for this copy of a request,
// or a value that is taken, may not have been for an earlier one, whose write then stands.
func (q *request) put(k kind, c change, refusal error) (outcome, error) {
	if refusal == nil {
		return q.replace(k, c)
	} else if problemOf(refusal).Status == http.StatusForbidden || errors.Is(refusal, errValueTaken) {
		return q.unlessRepeated(k, 0, outcome{}, refusal)
	}
	return outcome{}, refusal
}

// replace puts or deletes a whole item, if the request's preconditions hold. It reads first only if it must.
func (q *request) replace(k kind, c change) (outcome, error) {
	conditions, simple := q.asCondition()
	attempt := 0
	if simple && !q.previous && c.schema == nil {
		switch o, err := q.write(k, c, attempt, conditions...); {
		case errors.Is(err, client.ErrConflict): // the ETag may hold all the same: see patchUnseen
		case hasTooManyLabels(err): // it may fit once the unique values of what it replaces are released
			attempt++
		case c.Record == nil && errors.Is(err, client.ErrNotFound):
			return o, notFound(k.noun)
		case failedCondition(err):
			return o, errPrecondition
		default:
			return o, err
		}
	}
	c.blind = simple && conditions == nil && !q.previous && c.schema != nil && c.aliases == nil
	return q.modifyFrom(attempt, k, func(old *item) (change, error) { return c, q.check(k.noun, old.view()) })
}

// check returns the problem, if any, with writing over something. Only a PUT may find nothing there.
func (q *request) check(noun string, old *view) error {
	if old == nil && q.r.Method != http.MethodPut {
		return notFound(noun)
	} else if !q.allows(old) {
		return errPrecondition
	}
	return nil
}

// answer replies to a PUT or a DELETE. It is given a way to see what the request was about, in an item.
func (q *request) answer(o outcome, err error, see func(*item) *view) error {
	var before *view
	if o.before != nil && q.previous {
		before = see(o.before)
	}
	switch {
	case errors.Is(err, errPrecondition) && before != nil:
		return q.show(http.StatusPreconditionFailed, before)
	case err != nil:
		return err
	case q.r.Method == http.MethodDelete && before != nil:
		return q.show(http.StatusOK, before)
	case q.r.Method == http.MethodDelete || o.after.Record == nil:
		return q.done(http.StatusNoContent)
	case o.created:
		q.w.Header().Set("Location", q.Root+q.r.URL.EscapedPath())
		return q.show(http.StatusCreated, see(o.after))
	}
	q.describe(see(o.after))
	if before != nil {
		contentType, body := before.content()
		return q.send(http.StatusOK, contentType, body)
	}
	return q.done(http.StatusNoContent)
}
