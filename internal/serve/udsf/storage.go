package udsf

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/outbox"
)

// keyPrefix begins every key, alias, lookup and consumer's name, so it is the only prefix that the gateway's user needs.
const keyPrefix = "udsf:"

var (
	defaultLookups = []string{"guti", "supi"}
	storageName    = regexp.MustCompile(`^\w[\w.~-]{0,47}/\w[\w.~-]{0,47}$`)
)

// CheckStorage returns an error unless a name can be a storage's.
func CheckStorage(name string) error {
	if !storageName.MatchString(name) {
		return fmt.Errorf("%q is not REALM/STORAGE, each of up to 48 letters, digits and _.~-", name)
	}
	return nil
}

// A storage is one space of records, timers, subscriptions and schemas.
type storage struct {
	*Gateway
	realm, id string
	prefix    string
	lookups   []string
	sessions  *client.Store[[]byte]
	shared    *client.Store[settings]
	outbox    *outbox.Outbox
	// changed tells run that the settings are new.
	changed chan struct{}
}

// settings are kept in the fleet, since all gateways of a storage must agree on them.
type settings struct {
	// Lookups never change. A gateway with others could write a record that no search finds.
	Lookups []string `json:"lookups"`
	// Lanes, of the outbox, never change either.
	Lanes int `json:"lanes"`
	// The rest is about the feed of changes: see changes.go.
	State   feedState `json:"state"`
	Feed    string    `json:"feed"`
	Retired string    `json:"retired"`
	// Opening means that some groups may have the consumer, though the state is closed. It is opened in all before it is retired.
	Opening bool `json:"opening,omitempty"`
}

func (g *Gateway) open(ctx context.Context, name string) (*storage, error) {
	if err := CheckStorage(name); err != nil {
		return nil, err
	}
	s := &storage{
		Gateway: g, prefix: keyPrefix + name + "/", lookups: defaultLookups,
		sessions: client.Bytes(g.Fleet), shared: client.JSON[settings](g.Fleet), changed: make(chan struct{}, 1),
	}
	s.realm, s.id, _ = strings.Cut(name, "/")
	if g.Lookups != nil {
		s.lookups = slices.Compact(slices.Sorted(slices.Values(g.Lookups)))
	}
	s.outbox = &outbox.Outbox{
		Fleet: g.Fleet, Prefix: s.prefix + "outbox/", Lanes: outbox.LanesFor(len(g.Fleet.Raw().Anchors())),
		Post: g.caller.Post, CallbackOf: s.callbackOf, Lost: s.reportLoss, Count: g.metrics.countNotice, Warn: g.seldom(),
	}
	stored, err := s.settings(ctx)
	if err != nil {
		return nil, err
	} else if g.Lookups != nil && !slices.Equal(s.lookups, stored.Value.Lookups) {
		return nil, fmt.Errorf("it was created with the lookup tags %q, which cannot change: leave out --lookup-tags", stored.Value.Lookups)
	}
	s.lookups, s.outbox.Lanes = stored.Value.Lookups, stored.Value.Lanes
	return s, nil
}

// settings reads them. If there are none, as at first or after the restore of an earlier backup, it creates the storage.
func (s *storage) settings(ctx context.Context) (client.Session[settings], error) {
	for key := s.prefix + "settings"; ; {
		stored, err := s.shared.Get(ctx, key)
		if !errors.Is(err, client.ErrNotFound) {
			return stored, err
		}
		if err := s.dueFeed().subscribe(ctx); err != nil {
			return stored, err
		}
		fresh := settings{Lookups: s.lookups, Lanes: s.outbox.Lanes, State: closed, Feed: rand.Text()}
		if _, _, err := s.shared.Put(ctx, key, fresh, client.IfAbsent()); err != nil && !failedCondition(err) {
			return stored, err
		}
	}
}

// save replaces the settings that were read, unless another gateway has.
func (s *storage) save(ctx context.Context, stored *client.Session[settings]) (err error) {
	stored.Version, _, err = s.shared.Put(ctx, stored.Key, stored.Value, client.IfVersion(stored.Version))
	select {
	case s.changed <- struct{}{}:
	default:
	}
	return err
}
