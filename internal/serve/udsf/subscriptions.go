package udsf

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/outbox"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

const (
	// maxMonitored bounds the records that a subscription names, each of which is a lookup.
	maxMonitored = 32
	// everyRecord is the lookup of a subscription that names none. No key is like it.
	everyRecord = "*"
	// sinceBlock, in a stored subscription, has the version of each named record when it was first named, by key.
	sinceBlock = "since"
	// always stands there for a record that the subscription covered before it named it.
	always = -1
	// nonceBlock tells a subscription from others that have had its ID. One that an earlier release stored has noNonce.
	nonceBlock, noNonce = "nonce", "none"
	// gapBlock has the settings' Gap as of those versions.
	gapBlock = "gap"
)

type subscription struct {
	Client         clientID     `json:"clientId"`
	Callback       string       `json:"callbackReference"`
	ExpiryCallback string       `json:"expiryCallbackReference,omitempty"`
	Expiry         *sbi.Instant `json:"expiry,omitempty"`
	Warning        *uint32      `json:"expiryNotification,omitempty"` // seconds before the expiry
	Filter         struct {
		URIs       []string `json:"monitoredResourceUris,omitempty"`
		Operations []string `json:"operations,omitempty"`
	} `json:"subFilter,omitzero"`
	Features string `json:"supportedFeatures,omitempty"`

	since      map[string]int64
	nonce, gap string
	settled    bool // its expiry can no longer change
}

type clientID struct {
	NF  string `json:"nfId,omitempty"`
	Set string `json:"nfSetId,omitempty"`
}

// mayChange returns a problem unless a subscription is this client's, or its set's.
func (c clientID) mayChange(s subscription) error {
	if c.NF != "" && strings.EqualFold(c.NF, s.Client.NF) || c.Set != "" && c.Set == s.Client.Set {
		return nil
	}
	return sbi.Problemf(http.StatusForbidden, "SUBSCRIPTION_EXISTS", "the subscription is another client's")
}

// subscription reads one that a gateway has checked and stored.
func (it *item) subscription() (s subscription) {
	_ = sbi.Unmarshal(it.Meta.Data, &s)
	if block := it.Block(sinceBlock); block != nil {
		_ = sbi.Unmarshal(block.Data, &s.since)
	}
	if block := it.Block(gapBlock); block != nil {
		s.gap = string(block.Data)
	}
	s.nonce = noNonce
	if block := it.Block(nonceBlock); block != nil {
		s.nonce = string(block.Data)
	}
	return s
}

func (q *request) parseSubscription(old *item, text []byte) (s subscription, _ error) {
	if err := record.ParseObject(text, &s); err != nil {
		return s, err
	}
	isUnknown := func(operation string) bool {
		return operation != created && operation != updated && operation != deleted
	}
	switch {
	case s.Client == clientID{} || s.Callback == "":
		return s, sbi.Missing("callbackReference, and a clientId with an nfId or an nfSetId")
	case slices.ContainsFunc(s.Filter.Operations, isUnknown) || len(s.Filter.Operations) > 3:
		return s, sbi.Malformed("the operations are CREATED, UPDATED and DELETED")
	case s.Filter.URIs != nil && len(s.Filter.URIs) == 0:
		return s, sbi.Malformed("monitoredResourceUris is empty: leave it out to monitor every record")
	case len(s.Filter.URIs) > maxMonitored:
		return s, sbi.TooLarge("a subscription may name %d records", maxMonitored)
	}
	features, err := commonFeatures(s.Features)
	if s.Features != "" {
		s.Features = fmt.Sprintf("%X", features)
	}
	if old != nil {
		err = cmp.Or(err, s.Client.mayChange(old.subscription()))
	}
	return s, cmp.Or(err, q.checkCallback(s.Callback), q.checkCallback(s.ExpiryCallback), q.checkFuture(s.Expiry, "expiry", "EXPIRES_VALUE_NOT_ALLOWED"))
}

// absentRecords are the URIs in a subscription that lead to no record of its storage.
type absentRecords []string

func (a absentRecords) Error() string { return "there is no record at " + strings.Join(a, ", ") }

// monitored returns the versions after which a subscription hears of the records that it names.
// For those that it covered already, that must not move, since their events may still be on their way.
func (q *request) monitored(uris []string, former *subscription) (map[string]int64, error) {
	var keys []string
	for _, uri := range uris {
		_, escaped, _ := strings.Cut("/"+uri, "/"+q.realm+"/"+q.storage.id+"/"+records.path)
		id, _ := url.PathUnescape(escaped)
		if len(id) > record.MaxName || strings.Contains(escaped, "/") {
			id = "" // which no record has
		}
		keys = append(keys, q.key(records, id))
	}
	since := map[string]int64{}
	err := q.readEach(keys, false, func(session client.Session[[]byte]) bool {
		since[session.Key] = session.Version
		return true
	})
	var absent absentRecords
	for i, key := range keys {
		if former != nil && len(former.since) > 0 {
			since[key] = cmp.Or(former.since[key], since[key])
		} else if former != nil && since[key] != 0 {
			since[key] = always
		}
		if since[key] == 0 {
			absent = append(absent, uris[i])
		}
	}
	if err == nil && absent != nil {
		return nil, errors.Join(sbi.Problemf(http.StatusNotFound, "RECORD_NOT_FOUND", "%v", absent), absent)
	}
	return since, err
}

func (q *request) subscriptionChange(old *item, text []byte) (c change, _ error) {
	s, err := q.parseSubscription(old, text)
	if err != nil {
		return c, err
	}
	stored, err := q.settings(q.ctx)
	if err != nil {
		return c, notWritten(err)
	}
	var former *subscription
	s.nonce, s.gap = rand.Text(), stored.Value.Gap
	if old != nil {
		former = new(old.subscription().after(s.gap))
		s.nonce = former.nonce
	}
	s.since, err = q.monitored(s.Filter.URIs, former)
	if err != nil {
		return c, err
	}
	err = q.openChanges(q.ctx, true)
	if err == nil {
		err = q.awaitPending(former, s)
	}
	if err == nil && former != nil && (len(former.since) == 0) != (len(s.since) == 0) { // see subscribersTo
		err = q.editSettings(q.ctx, func(v *settings) { v.Passed = true })
	}
	if err != nil {
		return c, notWritten(err)
	}
	c.Record = record.New(q.stamp, binfmt.JSON(s), record.JSONPart(sinceBlock, binfmt.JSON(s.since)),
		record.Part{ID: nonceBlock, Data: []byte(s.nonce)}, record.Part{ID: gapBlock, Data: []byte(s.gap)})
	for key := range s.since {
		c.options = append(c.options, client.LookupTag(q.prefix+watchesTag, key))
	}
	if len(s.since) == 0 {
		c.options = append(c.options, client.LookupTag(q.prefix+watchesTag, everyRecord))
	}
	warning, expiry := client.CancelTimer(alarm), []client.Option{client.CancelTimer(endTimer)}
	if s.Expiry != nil {
		expiry, err = q.expiryOptions(s.Expiry.Time)
		if seconds(s.Warning) > 0 {
			warning = client.SetTimer(client.Timer{Name: alarm, At: storable(s.Expiry.Add(-seconds(s.Warning)))})
		}
	}
	c.options = append(append(c.options, warning), expiry...)
	return c, notWritten(err)
}

// notWritten is for the error of a step before a subscription's write. Its doubt is not about the caller's write.
func notWritten(err error) error {
	if errors.Is(err, client.ErrUnknown) {
		return sbi.Problemf(http.StatusServiceUnavailable, "", "nothing was changed, since this subscription needs every group: %v", err)
	}
	return err
}

// activate follows the write of a subscription, in case the feed was closed just before it.
// Once it has returned nil, every change makes an event.
func (q *request) activate(err error) error {
	if err == nil && q.openChanges(q.ctx, false) != nil {
		return client.ErrUnknown // the subscription is stored, and some gateway will activate it
	}
	return err
}

func putSubscription(q *request) error {
	if err := q.needsJSON(jsonType); err != nil {
		return err
	}
	o, err := q.modify(subscriptions, func(old *item) (change, error) {
		c, err := q.subscriptionChange(old, q.body)
		return c, cmp.Or(err, q.check("subscription", old.view()))
	})
	err = q.activate(err)
	if absent, ok := errors.AsType[absentRecords](err); ok {
		return q.sendJSON(http.StatusConflict, absent)
	} else if err == nil && !o.created && o.after.Record != nil {
		return q.show(http.StatusOK, o.after.view())
	}
	return q.answer(o, err, (*item).view)
}

func patchSubscription(q *request) error {
	check := func(old *item, text []byte) error {
		_, err := q.parseSubscription(old, text)
		return err
	}
	report, err := q.patchJSON(subscriptions, (*item).view, check, q.subscriptionChange)
	return q.answerPatch(report, q.activate(err))
}

func deleteSubscription(q *request) error {
	caller := clientID{q.query.Get("nfId"), q.query.Get("nfSetId")} // as OpenAPI spells an object in a query
	if q.query.Has("client-id") && sbi.Unmarshal([]byte(q.query.Get("client-id")), &caller) != nil {
		return sbi.BadQuery(`client-id must be like {"nfId":"..."}`)
	} else if caller == (clientID{}) {
		return sbi.MissingQuery("client-id")
	}
	o, err := q.modify(subscriptions, func(old *item) (change, error) {
		if old == nil {
			return change{}, notFound("subscription")
		}
		return change{}, cmp.Or(caller.mayChange(old.subscription()), q.check("subscription", old.view()))
	})
	if err == nil {
		sbi.Sleep(q.ctx, outbox.TrustTime) // after which no gateway decides on another notice
	}
	if err == nil && q.previous && o.before != nil {
		return q.sendJSON(http.StatusOK, []json.RawMessage{o.before.Meta.Data})
	}
	return q.answer(o, err, (*item).view)
}

func listSubscriptions(q *request) (failure error) {
	limit, err := q.number("limit-range", unlimited)
	list, seen := []json.RawMessage{}, map[string]bool{}
	// Those that have ended take up places in a search, so it may have to be repeated for more.
	for asked := limit; err == nil && len(list) < limit; asked = min(asked, unlimited/2) * 2 {
		var found []client.Info
		found, err = q.find(q.all(subscriptions), asked)
		if err != nil {
			return err
		}
		err = q.readEach(slices.DeleteFunc(keysOf(found), func(key string) bool { return seen[key] }), true, func(session client.Session[[]byte]) bool {
			seen[session.Key] = true
			it, err := subscriptions.decode(session)
			if err == nil {
				it, err = q.settle(q.ctx, it)
			}
			failure = err
			if it != nil && !it.lingers() {
				list, failure = append(list, it.Meta.Data), q.hold(it.size)
			}
			return failure == nil && len(list) < limit
		})
		err = cmp.Or(err, failure)
		if len(found) < asked {
			break
		}
	}
	if err != nil {
		return err
	}
	return q.sendJSON(http.StatusOK, list)
}
