package fleet

import (
	"context"
	"testing"
	"time"

	"example.com/muster/internal/lab/bubble"
)

// `muster form` asks whether a fleet is new only if its files are old.
func TestANewAuthorityDoesNotMakeAFleetLookNew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, made := newFleet(t, 1), time.Now()
		for range 2 {
			time.Sleep(48 * time.Hour)
			for _, step := range []func(context.Context) error{c.BeginAuthority, c.SwitchAuthority, c.FinishAuthority} {
				ok(t, step(t.Context()))
				if got := must(c.Made()); !got.Equal(made) {
					t.Fatalf("a fleet from %v seems to have been made on %v", made, got)
				}
			}
		}
	})
}
