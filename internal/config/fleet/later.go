package fleet

import "example.com/muster/internal/config/bundle"

// Later returns fleet.toml from the latest bundle that [Credentials.HeedUsersOf] has heeded, or nil.
// That lasts until the folder has a bundle which that one does not replace. It takes no lock.
func (cr *Credentials) Later() *Config { return cr.users.laterConfig.Load() }

func (cr *Credentials) heedConfigOf(b *bundle.Bundle) {
	if signed, err := parseConfig(cr.fleet.Dir, b.File(configFile)); err == nil {
		cr.users.laterConfig.Store(signed)
	}
}

// reviewLater forgets the later bundle once the folder's is newer, and reports whether it has. It keeps one that the folder
// has just taken, since the layout may not have been read again yet. It reads the folder's only once, as that may change.
func (cr *Credentials) reviewLater() (overtaken bool) {
	f := &cr.users
	if f.later == nil {
		return false
	}
	own := cr.Bundle()
	if own == nil || f.later.Compare(own).IsCurrent() {
		return false
	}
	f.laterConfig.Store(nil)
	if own.Compare(f.later) != bundle.Newer { // they have split
		return false
	}
	f.later = nil
	return true
}
