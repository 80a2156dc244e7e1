package client

import (
	"context"
	"testing"
)

func TestAContextKeepsTheTermsOfItsParentAndLeavesThemUnchanged(t *testing.T) {
	c, withdrawn := newClient(Options{}), make(chan struct{})
	termsOf := func(ctx context.Context) terms { return c.termsOf(ctx, newCall([]any{"GET", "k"})) }
	parent := Raw{}.UntilLoss(WithPriority(t.Context(), PriorityNew), 7)
	child := WithPriority(Raw{}.WithdrawnBy(asSteps(parent), withdrawn), PriorityEmergency)
	if got := termsOf(child); got.class != PriorityEmergency || *got.losses != 7 || got.withdrawn != withdrawn {
		t.Errorf("the child gives %#v", got)
	}
	if got := termsOf(parent); got.class != PriorityNew || *got.losses != 7 || got.withdrawn != nil {
		t.Errorf("the parent gives %#v", got)
	}
}
