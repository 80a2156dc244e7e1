package sites

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/upkeep"
	"example.com/muster/internal/store/witness"
)

func (s Step) isTakeOver() bool { return s.Action == Recover && !witness.Is(s.Group) }

// urgency is least for the witnesses' steps. Data groups are recovered last, so that one plan has them all.
func (s Step) urgency() int {
	if witness.Is(s.Group) {
		return 0
	}
	return 1 + oneIf(s.isTakeOver())
}

// takeAll takes the most urgent of some steps of different groups, or if none of those succeeds, the next most urgent.
// It returns how many succeeded, whether they were the witnesses', and the first failure.
func (o *Operator) takeAll(ctx context.Context, l *Layout, steps []Step) (taken int, ofWitnesses bool, failure error) {
	for len(steps) > 0 {
		first := slices.MinFunc(steps, func(a, b Step) int { return a.urgency() - b.urgency() })
		var now []Step
		var groups []int
		steps = slices.DeleteFunc(steps, func(s Step) bool {
			if s.urgency() == first.urgency() {
				now, groups = append(now, s), append(groups, s.Group)
			}
			return s.urgency() == first.urgency()
		})
		var err error
		if first.isTakeOver() {
			taken, err = o.takeOver(ctx, l, groups)
		} else {
			taken, err = o.takeByPlace(ctx, l, now)
		}
		failure = cmp.Or(failure, err)
		if taken > 0 {
			return taken, witness.Is(first.Group), failure
		}
	}
	return 0, false, failure
}

// takeByPlace has each place sent one group's sessions at a time, which limits the traffic between sites.
func (o *Operator) takeByPlace(ctx context.Context, l *Layout, steps []Step) (taken int, failure error) {
	byPlace := map[string][]Step{}
	for _, s := range steps {
		queue := s.Post.Name
		if s.Action == Recover { // a witness's records are small
			queue = s.Voter.String()
		}
		byPlace[queue] = append(byPlace[queue], s)
	}
	var mu sync.Mutex
	var places sync.WaitGroup
	for _, queue := range byPlace {
		places.Go(func() {
			for _, s := range queue {
				err := o.take(ctx, l, s)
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

func (o *Operator) take(ctx context.Context, l *Layout, s Step) error {
	ctx, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	switch s.Action {
	case Wake:
		return upkeep.Nominate(ctx, o.client, s.Voter, s.Post.Addr)
	case Recover:
		return o.recover(ctx, l, s.Group)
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

// recover restarts a witness if three slots have current storage, and their last voters are accounted for. Otherwise it takes a [TakeOver].
func (o *Operator) recover(ctx context.Context, l *Layout, group int) error {
	plan, err := recovery.NewPlan(ctx, o.client, recovery.Choices{}, group)
	if err != nil {
		return err
	}
	part := plan.Groups[0]
	if part.Obstacle != nil {
		return part.Obstacle
	} else if part.Lossy && !part.InDoubt {
		if err := o.confirmed.checkWitness(l, part); err != nil {
			return err
		} else if err := o.checkHeirsMet(ctx, l, l.group(group)); err != nil {
			return err
		}
		part.EndsErasUpTo = o.confirmed.lastEras
	}
	if err := recovery.Recover(ctx, o.client, plan); err != nil {
		return err
	}
	o.Report("%s %s", witness.GroupName(group), part.WitnessOutcome())
	return nil
}
