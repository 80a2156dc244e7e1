package fleet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
)

// A Layout is the groups of a fleet, as one reading of fleet.toml and routes.pub
// gives them. It never changes once made.
type Layout struct {
	*Config
	// GroupKeys check the groups' signatures. There is one for each row of Voters.
	GroupKeys []ed25519.PublicKey
	// Digest is equal for two layouts with the same groups, addresses and keys.
	Digest string
}

func newLayout(c *Config, keys []ed25519.PublicKey) *Layout {
	sum := sha256.Sum256(fmt.Append(nil, c.Groups, c.FirstGroups, c.Voters, keys))
	return &Layout{c, keys, hex.EncodeToString(sum[:8])}
}

// Layout reads routes.pub.
func (c *Config) Layout() (*Layout, error) {
	keys, err := c.publicRouteKeys()
	return newLayout(c, keys), err
}

// followedLayout is how a running voter learns of a resize.
type followedLayout struct {
	current atomic.Pointer[Layout]

	mu   sync.Mutex // held while rereading
	seen Version
}

// Layout returns the latest layout that has been read. It does no I/O. Settings in it
// may differ from those with which the voter started, which are the ones in force.
func (cr *Credentials) Layout() *Layout { return cr.layout.current.Load() }

// RereadLayout is like Layout, but first looks whether the files have changed. The pointer
// changes only with the digest. Files that are missing, half copied or older are ignored.
// So are new keys for the groups that it knows, since its own key is read only once.
func (cr *Credentials) RereadLayout() *Layout {
	f := &cr.layout
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.current.Load()
	if !f.seen.Changed(old.Dir) {
		return old
	}
	c, err := Load(old.Dir)
	if err != nil || c.Name != old.Name || c.FirstGroups != old.FirstGroups || len(c.Voters) < len(old.Voters) {
		return old
	}
	keys, err := c.publicRouteKeys()
	if err != nil {
		return old
	}
	if l := newLayout(c, slices.Concat(old.GroupKeys, keys[len(old.GroupKeys):])); l.Digest != old.Digest {
		f.current.Store(l)
	}
	return f.current.Load()
}

// A Version is a cheap way to notice a change of fleet.toml or routes.pub. The zero value differs from any.
type Version [2]fs.FileInfo

// Changed reports whether either file differs from the last time that it was called.
func (v *Version) Changed(dir string) (changed bool) {
	for i, name := range [...]string{configFile, routeKeysFile} {
		now, err := os.Stat(filepath.Join(dir, name))
		if was := v[i]; err == nil && (was == nil || !os.SameFile(was, now) || was.Size() != now.Size() || !was.ModTime().Equal(now.ModTime())) {
			v[i], changed = now, true
		}
	}
	return changed
}
