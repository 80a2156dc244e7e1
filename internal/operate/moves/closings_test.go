package moves

import (
	"testing"

	"example.com/muster/internal/operate/owners"
)

func TestAShrinkWaitsIfAllOfARetiringGroupsWitnessesAreSilent(t *testing.T) {
	shrink := &Plan{Goal: 1}
	if steps := shrink.closings(owners.Take("fleet", 1, 2, []owners.Table{{}, {}, nil, nil})); len(steps) == 0 {
		t.Error("it is done, though its records may be open")
	}
	if steps := shrink.closings(owners.Take("fleet", 1, 2, []owners.Table{{}, {}, {}, {}})); len(steps) > 0 {
		t.Errorf("it waits for a group that has no records: %v", steps)
	}
}
