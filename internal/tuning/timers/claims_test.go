package timers

import (
	"testing"
	"time"
)

func TestALongLoadDoesNotSlowTheClaimsThatFollowIt(t *testing.T) {
	clock := &Clock{Timing: Default()}
	claims := (&Outage{Clock: clock}).NewClaims()
	claims.Sent(false)
	clock.Now += time.Minute
	claims.Began()
	claims.Sent(false) // which may be lost
	clock.Now += clock.Timing.Retry
	if !claims.Due() || claims.GoUnanswered() {
		t.Errorf("the next claim is due: %v. They have gone unanswered for long: %v", claims.Due(), claims.GoUnanswered())
	}
}
