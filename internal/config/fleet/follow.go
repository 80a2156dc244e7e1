package fleet

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/store/witness"
)

// A Layout is the groups of a fleet, as one reading of fleet.toml and routes.pub
// gives them. It never changes once made.
type Layout struct {
	*Config
	// GroupKeys check the groups' signatures. There is one for each row of Voters.
	GroupKeys []ed25519.PublicKey
	// GroupKey and HintKey are the secrets of the voter that read the files, if one did. A witness has no GroupKey.
	GroupKey ed25519.PrivateKey
	HintKey  []byte
	// ChangingKeys are the last change of HintKey, from and to, and ChangingSince is when this host heard of it.
	ChangingKeys  [][]byte
	ChangingSince time.Time
	// Digest is equal for two layouts with the same groups, addresses, keys and preferred leaders.
	Digest string
}

func newLayout(c *Config, keys []ed25519.PublicKey) *Layout {
	text := fmt.Append(nil, c.Groups, c.FirstGroups, c.Voters, keys)
	if c.HasWitnesses() {
		text = fmt.Append(text, c.Witnesses, c.WitnessVoters)
	}
	if c.FormedWitnesses > 0 {
		text = fmt.Append(text, c.FormedWitnesses)
	}
	if len(c.Sites) > 0 || len(c.KeyHomes) > 0 {
		text = fmt.Append(text, c.Sites, c.KeyHomes, c.Zones, c.nodes)
	}
	sum := sha256.Sum256(text)
	return &Layout{Config: c, GroupKeys: keys, Digest: hex.EncodeToString(sum[:8])}
}

// Layout reads routes.pub.
func (c *Config) Layout() (*Layout, error) {
	keys, err := c.publicRouteKeys()
	return newLayout(c, keys), err
}

// layoutFor is Layout for a voter of a group.
func (c *Config) layoutFor(group int) (l *Layout, err error) {
	own, keys, err := c.routeKeys(group)
	if err != nil {
		return nil, err
	}
	l = newLayout(c, keys)
	l.GroupKey = own
	if file, err := os.Stat(c.path(changingKeysPath)); err == nil {
		l.ChangingKeys, err = readParsed(c.path(changingKeysPath), parseKeys)
		if err := readFailure(err); err != nil { // a voter can do without damaged ones
			return nil, err
		}
		l.ChangingSince = file.ModTime()
	}
	l.HintKey, err = readParsed(c.path(hintKeyPath), parseKey)
	return l, err
}

// followedLayout is how a running voter learns of a resize.
type followedLayout struct {
	current atomic.Pointer[Layout]

	mu   sync.Mutex // held while rereading
	seen Version
	// settings are those last read, which are in force only after a restart.
	settings *Settings
}

// Layout returns the latest layout that has been read. It does no I/O. Settings in it
// may differ from those with which the voter started, which are the ones in force.
func (cr *Credentials) Layout() *Layout { return cr.layout.current.Load() }

// GroupKey signs this group's routes, marks and parcels.
func (cr *Credentials) GroupKey() ed25519.PrivateKey { return cr.Layout().GroupKey }

// HintKey authenticates routing hints and alias tokens. Every voter has the same one.
func (cr *Credentials) HintKey() []byte { return cr.Layout().HintKey }

// RereadLayout is like Layout, but first looks whether the files have changed. The pointer
// changes only with the digest, the zones, a move or a key. Files that are missing, damaged or older are ignored.
// New keys are taken once routes.pub and its own group's key agree.
func (cr *Credentials) RereadLayout() *Layout {
	f := &cr.layout
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.current.Load()
	changed := f.seen.Changed(old.Dir)
	if !changed {
		return old
	}
	cr.OperatorsNow()
	c, err := Load(old.Dir)
	if readFailure(err) != nil {
		f.seen = Version{}
	}
	if err != nil || c.Name != old.Name || c.FirstGroups != old.FirstGroups || len(c.Voters) < len(old.Voters) ||
		old.HasWitnesses() && !c.HasWitnesses() || c.Shape(witness.Group(0)) < old.Shape(witness.Group(0)) {
		return old
	}
	f.settings = &c.Settings
	l, err := c.layoutFor(cr.group)
	if err != nil {
		f.seen = Version{} // the key may come after the list
		return old
	}
	if l.Digest != old.Digest || l.RollCall != old.RollCall || l.UnmarkedWrites != old.UnmarkedWrites || l.AcceptsSharing != old.AcceptsSharing ||
		l.renderZones() != old.renderZones() || l.renderTwoSites() != old.renderTwoSites() || !maps.Equal(l.SecondHomes, old.SecondHomes) ||
		!slices.Equal(l.HintKey, old.HintKey) || !l.ChangingSince.Equal(old.ChangingSince) {
		f.current.Store(l)
	}
	return f.current.Load()
}

// A Version is a cheap way to notice a change of a layout's files. The zero value differs from any.
type Version [6]fs.FileInfo

// Changed reports whether any file differs from the last time that it was called.
func (v *Version) Changed(dir string) (changed bool) {
	for i, name := range [...]string{configFile, routeKeysFile, hintKeyPath, changingKeysPath, operatorsPath, ClusterFile} {
		now, err := os.Stat(filepath.Join(dir, name))
		if err == nil && differs(v[i], now) {
			v[i], changed = now, true
		}
	}
	return changed
}

func differs(was, now fs.FileInfo) bool {
	return was == nil || !os.SameFile(was, now) || was.Size() != now.Size() || !was.ModTime().Equal(now.ModTime())
}

// heldBundle is the head of the folder's bundle, which is read again only when the file changes.
type heldBundle struct {
	mu   sync.Mutex
	seen fs.FileInfo
	head *bundle.Bundle
}

// Bundle returns the folder's bundle without its packets, or nil if it has no sound one.
// While the file cannot be read, it returns the last that could.
func (cr *Credentials) Bundle() *bundle.Bundle {
	h := &cr.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if now, err := os.Stat(cr.fleet.BundlePath()); errors.Is(err, fs.ErrNotExist) {
		h.seen, h.head = nil, nil
	} else if err == nil && differs(h.seen, now) {
		if head, err := cr.fleet.readHead(bundleFile); err == nil {
			h.seen, h.head = now, head
		}
	}
	return h.head
}

// A Standing is the best of the keys that a [bundle.Login] proves.
type Standing int

const (
	Unknown Standing = iota
	AsHost
	AsOperator
	AsAuthority
)

// StandingOf checks a login that came on the connection with this binding.
func (cr *Credentials) StandingOf(login string, binding []byte) Standing {
	switch b := cr.Bundle(); {
	case b != nil && bundle.Admits(login, binding, b.Authority()):
		return AsAuthority
	case bundle.Admits(login, binding, cr.OperatorsNow()...):
		return AsOperator
	case b != nil && bundle.Admits(login, binding, b.Readers()...):
		return AsHost
	}
	return Unknown
}

// AwaitingRestart names the settings that have changed since the voter started.
func (cr *Credentials) AwaitingRestart() (names []string) {
	f := &cr.layout
	f.mu.Lock()
	now := cmp.Or(f.settings, &cr.fleet.Settings).byName()
	f.mu.Unlock()
	for name, was := range cr.fleet.Settings.byName() {
		if was != now[name] && !slices.Contains([]string{"unmarked_writes", "witnesses", "roll_call", "second_site", "heal_after_seconds"}, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
