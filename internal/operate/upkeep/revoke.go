package upkeep

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
)

// Revoke makes the keys of the hosts that have left useless, and their voters' certificates.
func (r *Relocator) Revoke(ctx context.Context) error {
	f, err := r.Publisher.CatchUp(ctx, r.Config)
	if err != nil {
		return err
	}
	// Revoked voters that are still seated could go on saving writes among themselves, on disks that are to be wiped.
	if err := moves.CheckVacant(ctx, admin.NewClient(f), r.Leaving...); err != nil {
		return fmt.Errorf("no host has been revoked yet, since %w", err)
	}
	for _, name := range r.Leaving {
		if err := f.RevokeHost(ctx, name); err != nil {
			return err
		}
	}
	if err := f.Publish(ctx, "host remove "+strings.Join(r.Leaving, " "), f.WithoutZonesOf(r.Leaving...)); err != nil {
		return err
	}
	return f.RecordGone(false, r.Leaving...)
}

// RenewSharedKeys replaces the rest of what those hosts know: the groups' keys and hints.key. It must follow Revoke, or the
// new keys would be encrypted to them too. Every group gets a new key, since nothing records which groups a host has had in its time.
func (r *Relocator) RenewSharedKeys(ctx context.Context) error {
	f, err := fleet.Load(r.Config.Dir)
	if err != nil {
		return err
	}
	if err := errors.Join(f.RenewRouteKeys(ctx), r.Publisher.RenewHintKey(ctx, f), r.Publisher.Spread(ctx, f)); err != nil {
		return err
	}
	_, err = health.AwaitChecks(ctx, r.Client, leavePatience, []string{"layout"})
	return err
}
