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

// Retry repeats a step in a group until it succeeds, fails for good, or has been failing for so long.
func Retry(ctx context.Context, patience time.Duration, group int, attempt func(number int) error) error {
	var firstFailed time.Time
	for number := 0; ; number++ {
		err := attempt(number)
		if err == nil {
			return nil
		}
		if number == 0 {
			firstFailed = time.Now()
		}
		if _, permanent := err.(PermanentError); permanent || Forbidden(err) || time.Since(firstFailed) > patience {
			return fmt.Errorf("%s: %w", witness.GroupName(group), err)
		}
		if !Pause(ctx, PollEvery*time.Duration(min(1+number, 10))) {
			return context.Cause(ctx)
		}
	}
}
