package udsf

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/client"
	"example.com/muster/internal/config/udsfnames"
	"example.com/muster/internal/serve/udsf/record"
)

// A kind is a collection of resources. Its path is the same in URIs and in keys.
type kind struct{ path, noun string }

var (
	records       = kind{"records/", "record"}
	timers        = kind{"timers/", "timer"}
	subscriptions = kind{"subs-to-notify/", "subscription"}
	schemas       = kind{udsfnames.SchemasPath, "schema"}
)

// tracesPath has the sessions that are no resources, and expire with no notice.
const tracesPath = "traces/"

// outboxPath has the parked notices, and the timers that retry them.
const outboxPath = "outbox/"

// An item is a stored resource of any kind.
type item struct {
	kind kind
	client.Info
	*record.Record
	size int // of its stored form, if it was read
}

func (s *storage) key(k kind, id string) string { return udsfnames.Key(s.prefix, k.path, id) }

func idOf(key string) string {
	id, _ := url.PathUnescape(key[strings.LastIndexByte(key, '/')+1:])
	return id
}

// uriOf returns the URI of anything but a timer.
func (s *storage) uriOf(key string) string {
	return s.Root + "/nudsf-dr/v1/" + strings.TrimPrefix(key, keyPrefix)
}

func (k kind) decode(session client.Session[[]byte]) (*item, error) {
	r, err := record.Decode(session.Value)
	if err != nil {
		return nil, err
	}
	return &item{k, session.Info, r, len(session.Value)}, nil
}

// load returns nil if there is no such item.
func (s *storage) load(ctx context.Context, k kind, id string) (*item, error) {
	session, err := s.sessions.Get(ctx, s.key(k, id))
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return k.decode(session)
}

// text returns the item's JSON, or nil if there is no item.
func (it *item) text() []byte {
	if it == nil {
		return nil
	}
	return it.Meta.Data
}

// shownVersion is the version in the item's ETag.
func (it *item) shownVersion() int64 {
	version, _ := strconv.ParseInt(it.Tags[etagTag], 10, 64)
	return cmp.Or(version, it.Version)
}

// patchUnseen makes a change of the gateway's own to an item that is still as it was read. Its ETag
// stays, and no subscriber is told. A caller's next write replaces all tags, and so ends that.
func (s *storage) patchUnseen(ctx context.Context, it *item, changes ...client.Option) (version int64, _ error) {
	stamp, err := s.sessions.Patch(ctx, it.Key, 0, append(changes, client.IfVersion(it.Version), client.Tag(etagTag, strconv.FormatInt(it.shownVersion(), 10)))...)
	return stamp.Version, err
}

// need is load for an item that must exist.
func (q *request) need(k kind, id string) (*item, error) {
	it, err := q.loadSettled(q.ctx, k, id)
	if it == nil && err == nil || it.lingers() {
		return nil, notFound(k.noun)
	}
	return it, err
}

func (k kind) get(q *request) error {
	it, err := q.need(k, q.id)
	if err != nil {
		return err
	}
	return q.showIfWanted(it.view())
}

// The gateway's own tags. The names of a caller's are kept apart from them by tagName.
const (
	schemaTag  = udsfnames.SchemaTag // of a record or a timer
	lastTag    = "last"              // when a timer fires for the last time
	etagTag    = udsfnames.ETagTag   // the version of the last write by a caller, if the gateway has made one since
	watchesTag = "watches"           // after the storage's prefix: a lookup of subscriptions by record
)

// tagName returns the stored name of a caller's tag. That of a lookup must begin with the user's prefix.
func (s *storage) tagName(k kind, name string) (stored string, isLookup bool) {
	if slices.Contains(s.lookups, name) {
		return s.key(k, name), true
	}
	return "." + name, false
}

func (s *storage) tagOptions(k kind, tags record.Tags) (options []client.Option) {
	for name, values := range tags {
		stored, isLookup := s.tagName(k, name)
		for _, value := range values {
			if isLookup {
				options = append(options, client.LookupTag(stored, value))
			} else {
				options = append(options, client.AddTag(stored, value))
			}
		}
	}
	return options
}
