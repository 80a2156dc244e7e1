package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

// pollEvery is the least pause between looks at a group that is being waited for.
const pollEvery = 50 * time.Millisecond

// Progress is told how the groups stand after each look. An error ends the wait.
type Progress func(*Report) error

// Await waits until the given groups, or with none all groups and witnesses, are healthy.
func (c *Client) Await(ctx context.Context, numbers ...int) error {
	return c.await(ctx, numbers, func(*Report) error { return nil }, func(pending []*Group) ([]*Group, error) {
		return slices.DeleteFunc(pending, func(g *Group) bool { return g.Health == Healthy }), nil
	})
}

// AwaitChecks reports on some groups until they pass the named checks, or with none all, or patience
// has run out. It returns the last report, which is the only one that a verdict may rest on.
func (c *Client) AwaitChecks(
	ctx context.Context, patience time.Duration, names []string, numbers ...int,
) (*Report, error) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if waiting.Err() == nil && (len(names) == 0 || slices.Contains(names, votersCheck)) {
			// This asks only the groups that are not whole yet. The report meets any error again.
			_ = c.Await(waiting, numbers...)
		}
		began := time.Now()
		r, err := c.Report(ctx, numbers...)
		if err != nil || len(r.Failed(names...)) == 0 || waiting.Err() != nil {
			return r, err
		}
		pause(waiting, restAfter(began))
	}
}

// await looks at groups again and again, until step leaves none pending.
func (c *Client) await(ctx context.Context, numbers []int, progress Progress, step func([]*Group) ([]*Group, error)) error {
	if len(numbers) == 0 {
		numbers = c.everyGroupAndWitness()
	}
	latest := map[int]*Group{}
	for {
		began := time.Now()
		pending := c.Look(ctx, numbers...)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, g := range pending {
			latest[g.Number] = g
		}
		rest := restAfter(began)
		pending, err := step(pending)
		if err != nil {
			return err
		}
		report, err := c.report(began, slices.SortedFunc(maps.Values(latest), func(a, b *Group) int { return a.Number - b.Number }), nil)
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
		pause(ctx, rest)
	}
}

// restAfter returns the pause after a look. Resting as long as that took leaves a crowded machine to the voters.
func restAfter(began time.Time) time.Duration {
	return max(pollEvery, min(time.Since(began), time.Second))
}

// pause sleeps, and reports whether ctx is still alive.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// retry repeats a step in a group until it succeeds, fails for good, or has been failing for so long.
func retry(ctx context.Context, patience time.Duration, group int, attempt func(number int) error) error {
	var firstFailed time.Time
	for number := 0; ; number++ {
		err := attempt(number)
		if err == nil {
			return nil
		}
		if number == 0 {
			firstFailed = time.Now()
		}
		if _, permanent := err.(permanentError); permanent || forbidden(err) || time.Since(firstFailed) > patience {
			return fmt.Errorf("group %d: %w", group, err)
		}
		if !pause(ctx, pollEvery*time.Duration(min(1+number, 10))) {
			return context.Cause(ctx)
		}
	}
}
