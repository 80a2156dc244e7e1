package flow

import (
	"testing"
	"time"

	"example.com/muster/internal/tuning/timers"
)

func TestAMissingVotersEntriesStayWhileTheyAreSmallerThanASnapshot(t *testing.T) {
	const mib = 1 << 20
	cfg := &Config{Timing: timers.Timing{Retention: 3 * time.Second, Retry: time.Second}}
	cfg.Limits = Limits{Retained: 64 * mib, Spare: mib}
	for _, c := range []struct {
		missing       bool
		snapshotBytes int64
		perSecond     int64
		seconds       uint64 // that stay
	}{
		{false, 34 * mib, mib, 2},
		{false, 1000 * mib, mib, 32},
		{true, 34 * mib, mib, 31},
		{true, 2 * mib, mib, 15},
		{true, 1000 * mib, mib, 65},
		{true, 1000 * mib, 1, 120},
	} {
		var r Retention
		const last = 200 // one entry a second
		cut := uint64(0)
		for index := uint64(1); index <= last; index++ {
			now := time.Duration(index) * time.Second
			r.Applied += c.perSecond
			if !c.missing {
				r.StoredByAll = index
			}
			r.Advance(cfg, now, index, func() { cut = max(cut, r.Cut(cfg, now, index, c.snapshotBytes)) })
		}
		if last-cut != c.seconds {
			t.Errorf("%+v: %d seconds of entries stay", c, last-cut)
		}
	}
}
