package health

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// Progress is told how the groups stand after each look. An error ends the wait.
type Progress func(*Report) error

// Await waits until the given groups, or with none all groups and witnesses, are healthy.
func Await(ctx context.Context, c *admin.Client, numbers ...int) error {
	return AwaitEach(ctx, c, numbers, func(*Report) error { return nil }, unhealthy)
}

func unhealthy(pending []*admin.Group) ([]*admin.Group, error) {
	return slices.DeleteFunc(pending, func(g *admin.Group) bool { return g.Health == admin.Healthy }), nil
}

// AwaitChecks reports on some groups until they pass the named checks, or with none all, or patience
// has run out. It returns the last report, which is the only one that a verdict may rest on.
// If the folder's files change meanwhile, it goes by the new ones.
func AwaitChecks(
	ctx context.Context, c *admin.Client, patience time.Duration, names []string, numbers ...int,
) (*Report, error) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	endIfChanged := func(*Report) error {
		if newerFiles(c) != nil {
			return errors.New("the files have changed")
		}
		return nil
	}
	for {
		if waiting.Err() == nil && (len(names) == 0 || slices.Contains(names, votersCheck)) {
			// This asks only the groups that are not whole yet. The report meets any error again.
			_ = AwaitEach(waiting, c, numbers, endIfChanged, unhealthy)
		}
		c = withLatestFiles(c)
		began := time.Now()
		r, err := Inspect(ctx, c, numbers...)
		if err != nil || len(r.Failed(names...)) == 0 || waiting.Err() != nil {
			return r, err
		}
		admin.Pause(waiting, admin.RestAfter(began))
	}
}

// newerFiles returns the folder's configuration if that is sound, and is not the client's.
func newerFiles(c *admin.Client) *fleet.Config {
	if f, err := fleet.Load(c.Config.Dir); err == nil && !reflect.DeepEqual(f, c.Config) {
		return f
	}
	return nil
}

// withLatestFiles returns the client, or closes it and returns one for [newerFiles].
func withLatestFiles(c *admin.Client) *admin.Client {
	f := newerFiles(c)
	if f == nil {
		return c
	}
	c.Close()
	next := admin.NewClient(f)
	next.Caller.Plain = c.Caller.Plain
	return next
}

// AwaitEach looks at groups again and again, until step leaves none pending.
func AwaitEach(ctx context.Context, c *admin.Client, numbers []int, progress Progress, step func([]*admin.Group) ([]*admin.Group, error)) error {
	if len(numbers) == 0 {
		numbers = c.EveryGroupAndWitness()
	}
	latest := map[int]*admin.Group{}
	for {
		began := time.Now()
		pending := c.Look(ctx, numbers...)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, g := range pending {
			latest[g.Number] = g
		}
		rest := admin.RestAfter(began)
		pending, err := step(pending)
		if err != nil {
			return err
		}
		report, err := newReport(c, began, slices.SortedFunc(maps.Values(latest), func(a, b *admin.Group) int { return a.Number - b.Number }), nil)
		if err != nil {
			return err
		}
		if err := progress(report); err != nil || len(pending) == 0 {
			return err
		}
		numbers = nil
		for _, g := range pending {
			numbers = append(numbers, g.Number)
		}
		admin.Pause(ctx, rest)
	}
}

// notesPatience allows for a leader to repeat its notes a few times.
const notesPatience = 10 * time.Second

// AwaitNoted waits a while until every record of some groups, or with none of all, has had a note from the present leader.
func AwaitNoted(ctx context.Context, c *admin.Client, numbers ...int) error {
	if len(numbers) == 0 {
		numbers = c.EveryGroup()
	}
	for began := time.Now(); ; {
		looked := time.Now()
		pending := slices.DeleteFunc(c.LookGently(ctx, numbers), func(g *admin.Group) bool {
			return g.Leader() != nil && len(g.Leader().Status.Records) > 0 && g.IsNoted()
		})
		if len(pending) == 0 {
			return nil
		}
		numbers = nil
		for _, g := range pending {
			numbers = append(numbers, g.Number)
		}
		if looked.Sub(began) > notesPatience || !admin.Pause(ctx, admin.RestAfter(looked)) {
			return fmt.Errorf("group %d: not all its witnesses have recorded its era: see `%s`", numbers[0], c.StatusCommand(numbers[0]))
		}
	}
}
