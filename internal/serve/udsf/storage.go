package udsf

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"example.com/muster/client"
	"example.com/muster/internal/config/udsfnames"
	"example.com/muster/internal/serve/udsf/outbox"
)

const keyPrefix = udsfnames.KeyPrefix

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
	// ending has subscriptions whose expiry has passed. See ending.go.
	ending chan []*item
	// unchecked has the IDs of schemas that have been through a loss. See contested.go.
	unchecked chan string
	// changeFeeds counts the feeds of changes that run is following.
	changeFeeds atomic.Int32

	// See settings.go.
	knowsLookups bool // they are no mere default
	lanes        atomic.Int64
	readAfter    atomic.Uint64 // the losses that had been found when the settings were last checked
	copiedAt     atomic.Value  // the feedStage at which this gateway last wrote every copy
	hasPassed    atomic.Bool   // the settings have been seen with Passed
	mending      singleflight.Group
}

func (g *Gateway) open(ctx context.Context, name string) (*storage, error) {
	if err := CheckStorage(name); err != nil {
		return nil, err
	}
	s := &storage{
		Gateway: g, prefix: keyPrefix + name + "/", lookups: defaultLookups,
		sessions: client.Bytes(g.Fleet), shared: client.JSON[settings](g.Fleet), changed: make(chan struct{}, 1),
		ending: make(chan []*item, endingPages), unchecked: make(chan string, 1),
	}
	s.realm, s.id, _ = strings.Cut(name, "/")
	if g.Lookups != nil {
		s.lookups, s.knowsLookups = slices.Compact(slices.Sorted(slices.Values(g.Lookups))), true
	}
	s.lanes.Store(int64(outbox.LanesFor(len(g.Fleet.Raw().Anchors()))))
	s.outbox = &outbox.Outbox{
		Fleet: g.Fleet, Prefix: s.prefix + outboxPath, Lanes: s.lanes.Load,
		Post: g.caller.Post, CallbackOf: s.callbackOf, Lost: s.reportLoss, Count: g.metrics.countNotice, Warn: g.seldom(),
	}
	stored, err := s.settings(ctx)
	if err != nil {
		return nil, err
	} else if g.Lookups != nil && !slices.Equal(s.lookups, stored.Value.Lookups) {
		return nil, fmt.Errorf("it was created with the lookup tags %q, which cannot change: leave out --lookup-tags", stored.Value.Lookups)
	}
	s.lookups, s.knowsLookups = stored.Value.Lookups, true
	ctx, cancel := context.WithTimeout(ctx, min(g.Timeout, tidyEvery))
	defer cancel()
	s.mendFeeds(ctx, stored.Value)
	_ = s.copySettings(ctx) // if a group is down, run does that later
	return s, s.adopt(stored.Value)
}

// inEachGroup returns a key under a path for each group, as the hash slots lie now.
func (s *storage) inEachGroup(path string) (keys []string) {
	for _, anchor := range s.Fleet.Raw().Anchors() {
		tag, _, _ := strings.Cut(strings.TrimPrefix(anchor, "{"), "}")
		keys = append(keys, s.prefix+path+"{"+tag+"}")
	}
	return keys
}

// hasAny reports whether some session under a path meets a condition.
func (s *storage) hasAny(ctx context.Context, path string, where client.Condition) (bool, error) {
	found, err := s.Fleet.Find(ctx, client.Filter{Prefix: s.prefix + path, Where: where}, 1)
	return len(found) > 0, err
}
