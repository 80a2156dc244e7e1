package client

import (
	"context"
	"testing"
)

func TestAnotherGroupsEventsShowNoProgressOfAConcurrentHandler(t *testing.T) {
	for _, concurrent := range []bool{false, true} {
		r := &reader{concurrent: concurrent, missed: func(context.Context, int, int64) error { return nil }}
		stuck, working := &feed{reader: r}, &feed{reader: r, group: 1}
		stuck.progress().Store(-1)
		if err := working.deliver(t.Context(), 1, new(fields)); err != nil {
			t.Fatal(err)
		}
		if renewed := stuck.progress().Load() != -1; renewed == concurrent {
			t.Errorf("concurrent is %v, and the other feed's time is renewed: %v", concurrent, renewed)
		}
	}
}
