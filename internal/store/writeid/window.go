package writeid

import "time"

// DefaultWindow is for how long after its first attempt a write may be repeated, unless the fleet sets another window.
const DefaultWindow = 2 * time.Minute

// AttemptLifetime returns for how long beyond the window an ID is remembered, for a repeat that is still on its way.
// A client that sends undated IDs sets deadlines, so that no attempt takes longer.
func AttemptLifetime(window time.Duration) time.Duration { return min(window, DefaultWindow) * 5 / 6 }
