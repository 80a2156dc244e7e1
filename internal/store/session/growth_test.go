package session

import (
	"runtime"
	"strconv"
	"testing"
	"time"
)

// A table that is copied as a whole when it grows or shrinks would stop all five voters at the same entry.
func TestNoEntryAllocatesInProportionToTheStore(t *testing.T) {
	const sessions, perEntry, most = 100_000, 200, 512 << 10
	s := New()
	s.RaiseLevel(NewestLevel)
	do(s, Op{Kind: Subscribe, Key: []byte("billing")})
	check := func(what string, step func()) {
		var before, after runtime.MemStats // which are exact, as the runtime's metrics are not
		runtime.ReadMemStats(&before)
		step()
		runtime.ReadMemStats(&after)
		if n := after.TotalAlloc - before.TotalAlloc; n > most {
			t.Fatalf("%s allocated %d KiB among %d sessions", what, n>>10, s.sessions.len())
		}
	}
	var b Batch
	for i := range sessions {
		b.Add(&Op{Kind: Set, Key: strconv.AppendInt(nil, int64(i), 10), TTL: time.Second})
		if b.Len() == perEntry {
			check("an entry", func() { s.Apply(b.Writes()) })
			b.Reset()
		}
	}
	for s.sessions.len() > 0 {
		check("expiry", func() { s.Advance(s.Now() + time.Second) })
	}
	check("a snapshot", func() { s.View().Close() })
}
