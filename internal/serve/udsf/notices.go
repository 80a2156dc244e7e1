package udsf

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"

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
	s.endSoon(events)
	for _, e := range events {
		if strings.HasPrefix(e.Key, s.outbox.Prefix) {
			s.outbox.Handle(ctx, e)
		} else if strings.HasPrefix(e.Key, s.prefix+tracesPath) || e.Timer == endTimer {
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
			} else if sub.endedBefore(it.Modified) && !sub.settled {
				sub, err = s.withLastExpiry(ctx, key, sub)
				if err != nil {
					return nil, err
				}
				subscribers[key] = sub
			}
			if sub.settled && sub.endedBefore(it.Modified) {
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

// withLastExpiry reads a subscription again, since it may have been renewed just before the expiry that it had.
func (s *storage) withLastExpiry(ctx context.Context, key string, sub subscription) (subscription, error) {
	it, err := outbox.Call(ctx, func() (*item, error) { return s.loadSettled(ctx, subscriptions, idOf(key)) })
	if errors.Is(err, client.ErrFull) { // a notice too many is better than holding up all others
		return sub, nil
	}
	sub.settled = true
	if it != nil && it.subscription().nonce == sub.nonce {
		sub.Expiry, sub.settled = it.subscription().Expiry, it.lingers()
	}
	return sub, err
}

// subscribersTo returns, by key, the subscriptions that may want some of the events. It makes one lookup for each record, since
// a search for several would ask every group, and for a user with prefixes it would look at every session there.
//
// A subscription may pass between naming a record and naming none. If any of the storage's has, those that name none are read before and
// after the others, which finds one that passes once. The settings are written between any two passes, so then all is read again.
func (s *storage) subscribersTo(ctx context.Context, events []event) (map[string]subscription, error) {
	keys := make([]string, len(events))
	for i, e := range events {
		keys[i] = e.Key
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	if !s.hasPassed.Load() { // then one round of lookups will do
		found := map[string]client.Session[[]byte]{}
		if err := s.lookUpSubscriptions(ctx, append(keys, everyRecord), found); err != nil {
			return nil, err
		}
		after, err := s.settings(ctx)
		if err != nil {
			return nil, err
		} else if !after.Value.Passed {
			return s.decodeSubscriptions(found, after.Value.Gap), nil
		}
		s.hasPassed.Store(true)
	}
	before, err := s.settings(ctx)
	for err == nil {
		found := map[string]client.Session[[]byte]{}
		for _, values := range [...][]string{{everyRecord}, keys, {everyRecord}} {
			if err := s.lookUpSubscriptions(ctx, values, found); err != nil {
				return nil, err
			}
		}
		version := before.Version
		before, err = s.settings(ctx)
		if err == nil && before.Version == version {
			return s.decodeSubscriptions(found, before.Value.Gap), nil
		}
	}
	return nil, err
}

// lookUpSubscriptions adds those that have some lookups, in the latest version that it has seen of each.
func (s *storage) lookUpSubscriptions(ctx context.Context, values []string, found map[string]client.Session[[]byte]) error {
	var mu sync.Mutex
	return cmp.Or(forEach(values, func(value string) error {
		some, err := outbox.Call(ctx, func() ([]client.Session[[]byte], error) {
			return s.sessions.Find(ctx, client.Filter{Prefix: s.prefix + subscriptions.path, Where: client.ByLookupOnly(s.prefix+watchesTag, value)}, 0)
		})
		mu.Lock()
		defer mu.Unlock()
		for _, session := range some {
			if session.Version > found[session.Key].Version {
				found[session.Key] = session
			}
		}
		return err
	})...)
}

func (s *storage) decodeSubscriptions(found map[string]client.Session[[]byte], gap string) map[string]subscription {
	subscribers := map[string]subscription{}
	for key, session := range found {
		if it, err := subscriptions.decode(session); err == nil {
			subscribers[key] = it.subscription().after(gap)
		} else {
			s.reportUnreadable(err)
		}
	}
	return subscribers
}

// after returns the subscription as it stands since the feed's last gap. If it is older, that may have been a loss, which took the
// versions that it holds: the deletion of a record would then have an older one. But the events from before it are gone anyway.
func (sub subscription) after(gap string) subscription {
	if sub.gap != gap {
		for key := range sub.since {
			sub.since[key] = always
		}
		sub.gap = gap
	}
	return sub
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

// callbackOf returns where a notice now goes, or "" if its subscription has been deleted.
// A gateway of an earlier release parks no nonce, and drops that of a subscription which it changes.
func (s *storage) callbackOf(ctx context.Context, n outbox.Notice) (string, error) {
	it, err := s.load(ctx, subscriptions, idOf(n.Subscriber))
	if err != nil {
		return "", err
	} else if it != nil {
		if sub := it.subscription(); sub.nonce == n.Nonce || n.Nonce == "" || sub.nonce == noNonce {
			return sub.Callback, nil
		}
	}
	legacy, err := s.sessions.Get(ctx, s.legacyOf(n.Subscriber, n.Nonce))
	if errors.Is(err, client.ErrNotFound) {
		return "", nil
	}
	return string(legacy.Value), err
}
