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

// forgetStaleLater keeps a bundle that the folder has just taken, since the layout may not have been read again yet.
func (cr *Credentials) forgetStaleLater() {
	if later := cr.users.later; later != nil {
		if own := cr.Bundle(); own != nil && !later.Compare(own).IsCurrent() {
			cr.users.laterConfig.Store(nil)
		}
	}
}
