package main

import (
	"context"
	"fmt"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/upkeep"
)

// A grow publishes the witnesses that it adds with formed_witnesses, and gives them groups only once they serve.

// takeBackPatience is how long a resize waits for added witnesses that it does not need. Their hosts may never start.
const takeBackPatience = 15 * time.Second

// useAddedWitnesses forms the witnesses that a grow has added, and gives them groups. A resize that takes that grow back can do without.
func (c *resizeCmd) useAddedWitnesses(ctx context.Context, f *fleet.Config) (*fleet.Config, error) {
	if f.FormedWitnesses == 0 {
		return f, nil
	}
	mover, needed := c.mover(f), f.WitnessesFor(c.Groups) > f.FormedWitnesses
	if !needed {
		mover.Patience = min(mover.Patience, takeBackPatience)
	}
	err := upkeep.FormAddedWitnesses(ctx, mover)
	if err == nil && onKubernetes(f) {
		err = fmt.Errorf("the new witnesses serve, and only the folder outside the cluster can give them groups. There, run "+
			"`muster resize --groups %d --files-only --confirm %s`", f.Groups, usingWitnesses(f).code(time.Now()))
	}
	if err != nil && needed {
		return nil, err
	} else if err != nil {
		fmt.Println("Going on without the witnesses that a grow has added:", err)
		return f, ctx.Err()
	}
	latest, err := catchUp(ctx, f)
	if err != nil || latest.WitnessesInUse() >= len(f.WitnessVoters) {
		return latest, err
	}
	next := latest.UsingWitnesses(len(f.WitnessVoters))
	if err := latest.Become(next); err != nil {
		return nil, err
	}
	if err := spread(ctx, next); err != nil {
		return nil, err
	}
	return next, c.mover(next).AwaitLayouts(ctx) // so that no new group makes its records at the old ones
}
