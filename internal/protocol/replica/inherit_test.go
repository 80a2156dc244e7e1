package replica

import (
	"testing"
	"time"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

func TestACeilingOfBirthsFromAFastClockStopsNoNewWrite(t *testing.T) {
	now := time.UnixMilli(1_900_000_000_000)
	fast := now.Add(24 * time.Hour)
	r := New(0)
	r.Sessions.BeginDatingIDs()
	r.RiseAbove(witness.Ceilings{Born: uint64(writeid.BirthAt(fast))}, now, 0)
	for birth, want := range map[time.Time]session.Status{
		now: session.TooLate, now.Add(time.Second): session.OK, fast.Add(-time.Minute): session.TooLate, fast: session.TooLate,
	} {
		op := session.Op{Kind: session.Create, Key: []byte(birth.String()), Owner: []byte("smf"), ID: []byte(writeid.Dated(birth, "id"))}
		var result session.Result
		var batch session.Batch
		batch.Add(&op)
		r.Sessions.Run(&batch, func(got *session.Result) { result = *got })
		if result.Status != want {
			t.Errorf("an ID born at %v got %v, want %v", birth.Sub(now), result.Status, want)
		}
	}
}
