package sites

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/upkeep"
	"example.com/muster/internal/store/witness"
)

// takeAll takes steps of different groups. Those of the data groups wait while the witnesses make progress.
// It returns how many succeeded, whether they were the witnesses', and the first failure.
func (o *Operator) takeAll(ctx context.Context, steps []Step) (taken int, ofWitnesses bool, failure error) {
	first := slices.DeleteFunc(slices.Clone(steps), func(s Step) bool { return !witness.Is(s.Group) })
	taken, failure = o.takeByPlace(ctx, first)
	if taken > 0 {
		return taken, true, failure
	}
	taken, err := o.takeByPlace(ctx, steps[len(first):])
	return taken, false, cmp.Or(failure, err)
}

// takeByPlace has each place sent one group's sessions at a time, which limits the traffic between sites.
func (o *Operator) takeByPlace(ctx context.Context, steps []Step) (taken int, failure error) {
	byPlace := map[string][]Step{}
	for _, s := range steps {
		byPlace[s.Post.Name] = append(byPlace[s.Post.Name], s)
	}
	var mu sync.Mutex
	var places sync.WaitGroup
	for _, queue := range byPlace {
		places.Go(func() {
			for _, s := range queue {
				err := o.take(ctx, s)
				mu.Lock()
				taken, failure = taken+oneIf(err == nil), cmp.Or(failure, err)
				mu.Unlock()
				if err != nil {
					return // the rest were decided on a look that may be old by now
				}
			}
		})
	}
	places.Wait()
	return taken, failure
}

func (o *Operator) take(ctx context.Context, s Step) error {
	ctx, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	switch s.Action {
	case Wake:
		return upkeep.Nominate(ctx, o.client, s.Voter, s.Post.Addr)
	case Recover:
		return o.recover(ctx, s.Group)
	}
	if err := upkeep.CheckRoomAt(ctx, o.client, s.Voter, s.Post.Addr); err != nil {
		return err
	}
	_, err := upkeep.Replace(ctx, o.client, s.Voter, s.Post.Addr)
	if err == nil {
		o.Report("%v serves on %s", s.Voter, s.Post.Name)
	}
	return err
}

// recover restarts a witness only if three slots have current storage, and their last voters are accounted for.
func (o *Operator) recover(ctx context.Context, group int) error {
	w, _ := witness.Of(group)
	plan, err := recovery.NewPlan(ctx, o.client, recovery.Choices{}, group)
	if err == nil {
		err = plan.Groups[0].Obstacle
	}
	if err != nil {
		return err
	} else if part := plan.Groups[0]; part.Lossy && !part.InDoubt && o.client.Config.Crossing().Exists() {
		return admin.Permanent(fmt.Errorf("witness %d has lost its records with its majority. `%s` restarts the witnesses without them, "+
			"and the groups then go on from their own disks. After that, run this again", w, o.client.Command("recover", "--all")))
	} else if part.Lossy && !part.InDoubt {
		return admin.Permanent(fmt.Errorf("witness %d cannot restart with its records, since it lacks three current disks whose last voters "+
			"are accounted for. Bring a lost site back, or see `%s`", w, o.client.RecoverCommand(group)))
	}
	if err := recovery.Recover(ctx, o.client, plan); err != nil {
		return err
	}
	if plan.Groups[0].InDoubt {
		o.Report("witness %d has restarted, and its records are in doubt", w)
	} else {
		o.Report("witness %d has restarted with its records", w)
	}
	return nil
}
