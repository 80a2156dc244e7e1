package udsf

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/outbox"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

const created, updated, deleted = "CREATED", "UPDATED", "DELETED"

var operationOf = map[client.EventKind]string{client.Created: created, client.Updated: updated, client.Deleted: deleted, client.Expired: deleted}

// notice returns one that an event calls for. The callback's type is as in the header 3gpp-Sbi-Callback.
func (s *storage) notice(e event, uri, callbackType string, content func() (string, []byte)) outbox.Notice {
	return outbox.Notice{Subject: e.Key, Serial: e.Serial, URI: uri, Message: func() (http.Header, []byte) {
		contentType, body := content()
		header := http.Header{"Content-Type": {contentType}, "3gpp-Sbi-Callback": {callbackType}, "User-Agent": {"UDSF-" + s.Instance}}
		if callbackType == recordExpired {
			header.Set("Content-Location", s.uriOf(e.Key))
		}
		return header, body
	}}
}

const recordExpired = "Nudsf_DataRepository_recordExpired"

func jsonContent(value any) func() (string, []byte) {
	return func() (string, []byte) { return jsonType, binfmt.JSON(value) }
}

func (s *storage) noticesOfDue(ctx context.Context, events []event) (notices []outbox.Notice, _ error) {
	for _, e := range events {
		if strings.HasPrefix(e.Key, s.outbox.Prefix) {
			s.outbox.Handle(ctx, e)
		} else if strings.HasPrefix(e.Key, s.prefix+tracesPath) {
			continue
		} else if n, err := s.noticeOfDue(e); err != nil {
			s.reportUnreadable(err)
		} else if n.URI != "" {
			notices = append(notices, n)
		}
	}
	return notices, nil
}

func (s *storage) reportUnreadable(err error) {
	s.reportLoss(outbox.Loss{Reason: unreadable, Count: 1, About: err.Error()})
}

// noticeOfDue returns a notice with no URI if none is wanted. Stored JSON may be longer than a caller's, for its escapes.
func (s *storage) noticeOfDue(e event) (none outbox.Notice, _ error) {
	it, err := records.decode(e.Session)
	if err != nil {
		return none, err
	}
	is := func(k kind) bool { return strings.HasPrefix(e.Key, s.prefix+k.path) }
	switch {
	case is(records):
		var meta record.Meta
		err := sbi.Unmarshal(it.Meta.Data, &meta)
		return s.notice(e, meta.Callback, recordExpired, it.view().content), err
	case is(timers) && e.Kind == client.TimerFired:
		var t timer
		err := sbi.Unmarshal(it.Meta.Data, &t)
		t.ID = idOf(e.Key)
		return s.notice(e, t.Callback, "Nudsf_Timer_timerExpiry", jsonContent(t)), err
	case is(subscriptions) && (e.Kind == client.TimerFired || seconds(it.subscription().Warning) == 0):
		info := map[string][]subscription{"expiredSubscriptions": {it.subscription()}}
		return s.notice(e, it.subscription().ExpiryCallback, "Nudsf_DataRepository_subscriptionExpiryNotification", jsonContent(info)), nil
	}
	return none, nil
}

// noticesOfChanges reads the subscriptions after the events, so it finds each that was made before them and still exists.
func (s *storage) noticesOfChanges(ctx context.Context, events []event) (notices []outbox.Notice, _ error) {
	subscribers, err := s.subscribersTo(ctx, events)
	if err != nil {
		return nil, err
	}
	for _, e := range events {
		it, err := records.decode(e.Session)
		for key, sub := range subscribers {
			if !sub.wants(e) {
				continue
			} else if err != nil {
				s.reportUnreadable(err)
				continue
			}
			n := s.notice(e, sub.Callback, "Nudsf_DataRepository_onDataChange", func() (string, []byte) {
				descriptor := map[string]string{"recordRef": s.uriOf(e.Key), "operationType": operationOf[e.Kind], "subscriptionId": idOf(key)}
				return record.Multipart("mixed", slices.Insert(it.Parts(), 0, record.JSONPart("descriptor", binfmt.JSON(descriptor))))
			})
			n.Subscriber, n.Nonce = key, sub.nonce
			notices = append(notices, n)
		}
	}
	return notices, nil
}

// subscribersTo returns, by key, the subscriptions that may want some of the events.
func (s *storage) subscribersTo(ctx context.Context, events []event) (map[string]subscription, error) {
	lookups := map[string]client.Condition{everyRecord: client.ByLookupOnly(s.prefix+watchesTag, everyRecord)}
	for _, e := range events {
		lookups[e.Key] = client.ByLookupOnly(s.prefix+watchesTag, e.Key)
	}
	subscribers := map[string]subscription{}
	for some := range slices.Chunk(slices.Collect(maps.Values(lookups)), maxOperators) {
		found, err := s.sessions.Find(ctx, client.Filter{Prefix: s.prefix + subscriptions.path, Where: client.Or(some...)}, 0)
		if err != nil {
			return nil, err
		}
		for _, session := range found {
			if it, err := subscriptions.decode(session); err == nil {
				subscribers[it.Key] = it.subscription()
			} else {
				s.reportUnreadable(err)
			}
		}
	}
	return subscribers, nil
}

func (sub subscription) wants(e event) bool {
	operation := operationOf[e.Kind]
	if e.Kind == client.Updated && e.Tags[etagTag] != "" { // by patchUnseen
		return false
	} else if len(sub.Filter.Operations) > 0 && !slices.Contains(sub.Filter.Operations, operation) {
		return false
	}
	// The event of a deletion has the version that was deleted.
	since, named := sub.since[e.Key]
	return len(sub.since) == 0 || named && (e.Version > since || e.Version == since && operation == deleted)
}

// callbackOf returns where a notice now goes, or "" if its subscription has ended.
// A gateway of an earlier release parks no nonce, and drops that of a subscription which it changes.
func (s *storage) callbackOf(ctx context.Context, n outbox.Notice) (string, error) {
	it, err := s.load(ctx, subscriptions, idOf(n.Subscriber))
	if it == nil {
		return "", err
	}
	if sub := it.subscription(); sub.nonce == n.Nonce || n.Nonce == "" || sub.nonce == noNonce {
		return sub.Callback, nil
	}
	return "", nil
}
