package drill

import (
	"fmt"
	"time"

	"example.com/muster/internal/lab/drill/record"
)

const (
	// longestGap is how long a group may save nothing during a fault that should not stop it. It allows for a crowded machine.
	longestGap = 10 * time.Second
	// shortestDNSOutage outlasts a cache that keeps a name for a few seconds.
	shortestDNSOutage = 7 * time.Second
)

// expectWritesThroughout expects every group to go on saving the load's writes, until each has saved some after a time.
func (s *stage) expectWritesThroughout(what string, lasts time.Duration) {
	type progress struct {
		saved int64
		at    time.Duration
	}
	began, last := time.Now(), make([]progress, s.opts.Groups)
	for oldest := time.Duration(0); oldest < lasts; s.sleep(100 * time.Millisecond) {
		now := time.Since(began)
		oldest = now
		for g := range last {
			if saved := s.recorder.Saved(g); saved > last[g].saved {
				last[g] = progress{saved, now}
			} else if now-last[g].at > longestGap {
				s.find(record.Rejoins, what, fmt.Errorf("group %d saved nothing for %v", g, longestGap))
				return
			}
			oldest = min(oldest, last[g].at)
		}
	}
	s.find(record.Rejoins, what, nil)
}
