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
	var c witness.Ceilings
	c.Born.Add(writeid.UpTo(writeid.BirthAt(now)))
	c.Born.Add(writeid.Span{First: writeid.BirthAt(fast.Add(-time.Hour)), Last: writeid.BirthAt(fast)})
	r.RiseAbove(c)
	for birth, want := range map[time.Time]session.Status{
		now: session.TooLate, now.Add(time.Second): session.OK, fast.Add(-time.Hour): session.TooLate, fast: session.TooLate,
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
