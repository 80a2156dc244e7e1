package admin

import (
	"context"
	"fmt"
	"time"

	"example.com/muster/internal/store/witness"
)

// PollEvery is the least pause between looks at a group that is being waited for.
const PollEvery = 50 * time.Millisecond

// RestAfter returns the pause after a look. Resting as long as that took leaves a crowded machine to the voters.
func RestAfter(began time.Time) time.Duration {
	return max(PollEvery, min(time.Since(began), time.Second))
}

// Pause sleeps, and reports whether ctx is still alive.
func Pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// A ProgressError ends an attempt that had been getting on, and so was not failing until then.
type ProgressError struct{ Err error }

func (e ProgressError) Error() string { return e.Err.Error() }
func (e ProgressError) Unwrap() error { return e.Err }

// freshStarts is how often a ProgressError renews the patience of [Retry]. That allows for two rolling restarts, and lets a step end that always breaks off.
const freshStarts = 12

// Retry repeats a step in a group until it succeeds, fails for good, or has been failing for so long.
func Retry(ctx context.Context, patience time.Duration, group int, attempt func(number int) error) error {
	var firstFailed time.Time
	for number, starts := 0, 0; ; number++ {
		err := attempt(number)
		if err == nil {
			return nil
		}
		if _, progressed := err.(ProgressError); number == 0 || progressed && starts < freshStarts {
			firstFailed, starts = time.Now(), starts+1
		}
		if _, permanent := err.(PermanentError); permanent || Forbidden(err) || time.Since(firstFailed) > patience {
			return fmt.Errorf("%s: %w", witness.GroupName(group), err)
		}
		if !Pause(ctx, PollEvery*time.Duration(min(1+number, 10))) {
			return context.Cause(ctx)
		}
	}
}
