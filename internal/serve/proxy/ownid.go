package proxy

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"
)

// A session's write may have an ID of the program's own. It may then be a repeat, whose ID will be forgotten however
// long it waits here. So the client is told when it came, and counts the call's time from then. One that
// is read just after this process has been frozen or suspended may have come at any time since that began.

const (
	stallCheck = time.Second
	// A gap between two checks is a stall from longestGap on, and what is read within afterStall may have waited for it.
	longestGap, afterStall = 3 * time.Second, 2 * time.Second
)

// hasOwnID may take a value for the option, which does no harm.
func hasOwnID(words [][]byte) bool {
	isID := func(word []byte) bool { return bytes.EqualFold(word, []byte("ID")) }
	return bytes.ContainsRune(words[0], '.') && slices.ContainsFunc(words[2:], isID)
}

// stalls notices when the process has not run.
type stalls struct {
	mu        sync.Mutex
	checkedAt time.Time
	// The last stall was from began to ended.
	began, ended time.Time
}

func (s *stalls) watch(ctx context.Context) {
	for ctx.Err() == nil {
		s.earliestArrival(time.Now())
		select {
		case <-time.After(stallCheck):
		case <-ctx.Done():
		}
	}
}

// earliestArrival returns when what was read at some time may have reached this machine.
func (s *stalls) earliestArrival(readAt time.Time) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	gap := max(now.Sub(s.checkedAt), now.Round(0).Sub(s.checkedAt)) // only the wall clock counts a suspend
	if !s.checkedAt.IsZero() && gap >= longestGap {
		s.began, s.ended = now.Add(-gap), now
	}
	s.checkedAt = now
	if readAt.Before(s.ended.Add(afterStall)) && s.began.Before(readAt) {
		return s.began
	}
	return readAt
}
