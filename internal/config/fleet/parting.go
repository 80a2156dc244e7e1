package fleet

import (
	"context"
	"slices"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/protocol/roster"
)

// After an edit, the files say that the witnesses have their own hosts before those have moved. The first new credential then
// makes every group refuse them (see oldsnapshots.go). A voter cannot tell that from a restore, so the change asks first.

// A PartingGuard returns an error unless each witness shows voters that a test accepts.
type PartingGuard func(ctx context.Context, c *Config, accept func([]roster.Process) error) error

type partingGuardKey struct{}

// WithPartingGuard returns a context under which changes ask a guard.
func WithPartingGuard(ctx context.Context, guard PartingGuard) context.Context {
	return context.WithValue(ctx, partingGuardKey{}, guard)
}

// guardParting follows the signing, which completes the users.
func (d *draft) guardParting(ctx context.Context) error {
	guard, _ := ctx.Value(partingGuardKey{}).(PartingGuard)
	judges := func(files bundle.Files) bool {
		list, _ := users.Parse(files[usersPath]) // a damaged one judges nothing
		return judgesWitnesses(&list)
	}
	if guard == nil || !judges(d.files) || judges(d.before) || slices.ContainsFunc(d.merged, judges) {
		return nil
	}
	c, err := d.config()
	if err != nil {
		return err
	}
	list, _ := users.Parse(d.files[usersPath])
	return guard(ctx, c, witnessCheck(&list))
}
