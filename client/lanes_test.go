//go:build full

package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestAWriteOfABatchWaitsOnlyForItsOwnReservations(t *testing.T) {
	ctx, giveUp := context.WithTimeout(t.Context(), time.Minute)
	defer giveUp()
	var created atomic.Int64
	hook := func(_ context.Context, command client.Command) func(client.Result) {
		return func(r client.Result) {
			if command.Name == "SESSION.CREATE" && r.Err == nil && created.Add(1) == 2 {
				giveUp()
			}
		}
	}
	stuck := unique(inGroup1)
	s := &stage{script: &script{command: "alias.reserve", with: stuck, mishaps: []mishap{says("TRYAGAIN moving")}, endless: true}}
	batch := client.Bytes(s.connect(t, client.Options{Hook: hook})).Batch()
	batch.Create(unique(inGroup0), "smf", nil, client.Alias(stuck))
	batch.Create(unique(inGroup0), "smf", nil)
	batch.Create(unique(inGroup1), "smf", nil, client.Alias(unique(inGroup0)))
	if got := batch.Send(ctx); !errors.Is(got[0].Err, client.ErrUnavailable) || got[1].Err != nil || got[2].Err != nil {
		t.Errorf("got %+v", got)
	}
}

func TestAllTheWavesOfManyCallsShareOneBound(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := &stage{script: &script{command: "session.describe", mishaps: []mishap{says("TRYAGAIN moving")}, endless: true}}
	for _, err := range s.connect(t, client.Options{MaxCalls: 8}).ReadManyWithin(ctx, 200*time.Millisecond, inGroup0, 2000) {
		if !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
			t.Fatalf("got %v, and the context has the error %v", err, ctx.Err())
		}
	}
}
