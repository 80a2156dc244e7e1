package upkeep

import (
	"context"
	"errors"

	"example.com/muster/internal/config/fleet"
)

// A Publisher carries the fleet's files between the operator's folder and the hosts.
type Publisher interface {
	// CatchUp brings the folder up to date, and reads it again. It fails if that has an edit which the fleet lacks.
	CatchUp(context.Context, *fleet.Config) (*fleet.Config, error)
	// Spread offers the folder's files to every host. It is given the configuration from before the change.
	Spread(context.Context, *fleet.Config) error
	RenewHintKey(context.Context, *fleet.Config) error
}

// PublishHomes changes the fleet's homes from those of one configuration to those of another.
// Users and hosts may have been added since the first was read, from this folder or from another.
func PublishHomes(ctx context.Context, p Publisher, note string, from, to *fleet.Config) error {
	latest, err := p.CatchUp(ctx, from)
	if err != nil {
		return err
	}
	if !latest.HasHomesOf(from) {
		return errors.New("another operator has moved voters or resized the fleet meanwhile")
	}
	if err := latest.Publish(ctx, note, latest.WithHomesOf(to)); err != nil {
		return err
	}
	return p.Spread(ctx, latest)
}
