package proxy

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/serve/frontend/resp"
)

// outage holds every call up. Its result ends that, and returns the calls that were made.
func (s *stage) outage() (end func() []string) {
	var mu sync.Mutex
	var calls []string
	over := make(chan struct{})
	s.automatic = func(call string) (string, error) {
		<-over
		mu.Lock()
		defer mu.Unlock()
		calls = append(calls, call)
		if strings.HasPrefix(call, "together") {
			return "*1\r\n:1\r\n", nil
		}
		return ":1\r\n", nil
	}
	return func() []string {
		close(over)
		time.Sleep(time.Second)
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(calls)
	}
}

func countOf(calls []string, call string) int {
	return len(slices.DeleteFunc(slices.Clone(calls), func(other string) bool { return other != call }))
}

// fillWindow has writes after which no other can start.
var fillWindow = slices.Repeat([]string{"SET k v"}, window+1)

func TestAWriteThatWasGivenUpCountsOnlyInItsOwnDatabase(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []string
	}{
		"the first":        {nil, nil},
		"selected before":  {[]string{"SELECT 1"}, nil},
		"selected behind":  {nil, []string{"SELECT 1"}},
		"one that is not":  {[]string{"SELECT 1"}, []string{"SELECT 7", "SELECT"}},
		"in a transaction": {nil, []string{"MULTI", "SELECT 1", "EXEC"}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{Databases: Databases{0: "a:", 1: "b:"}}, func(s *stage) {
				end := s.outage()
				s.giveUpOn(slices.Concat(c.before, fillWindow, c.after, []string{"INCR n"})...)
				s.connect().send("SELECT 0", "INCR n")
				s.connect().send("SELECT 1", "INCR n")
				calls := end()
				for _, call := range []string{"once INCR a:n", "once INCR b:n"} {
					if got := countOf(calls, call); got != 1 {
						s.Errorf("%s was applied %d times", call, got)
					}
				}
			})
		})
	}
}

// The input is read in pieces, and a command that lies across two must not also count as its beginning.
func TestALongWriteThatWasGivenUpCountsOnlyAsAWhole(t *testing.T) {
	long := "RPUSH l a " + strings.Repeat("v", 1<<17)
	for name, c := range map[string]struct {
		first, second []string
		prefix        string
		applied       int
	}{
		"a resent transaction": {[]string{"MULTI", long, "EXEC"}, []string{"MULTI", long, "EXEC"}, "together RPUSH", 1},
		"a shorter write":      {[]string{long}, []string{"RPUSH l a"}, "once RPUSH", 2},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				end := s.outage()
				s.giveUpOn(slices.Concat(fillWindow, c.first)...)
				s.connect().send(c.second...)
				calls := slices.DeleteFunc(end(), func(call string) bool { return !strings.HasPrefix(call, c.prefix) })
				if len(calls) != c.applied {
					s.Errorf("%d were applied, want %d", len(calls), c.applied)
				}
			})
		})
	}
}

func TestADoomedTransactionThatWasGivenUpRefusesNoOther(t *testing.T) {
	for name, mistake := range map[string]string{"too big": "RPUSH n " + strings.Repeat("v", resp.MaxFrame), "too few words": "RPUSH n"} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				end := s.outage()
				s.giveUpOn(slices.Concat(fillWindow, []string{"MULTI", "INCR n", mistake, "EXEC"})...)
				s.connect().send("MULTI", "INCR n", "EXEC")
				if got := countOf(end(), "together INCR n"); got != 1 {
					s.Errorf("%d transactions were applied", got)
				}
			})
		})
	}
}

func TestOpenBugAResendCanBeRefusedInPart(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		end := s.outage()
		s.giveUpOn("DEL l", "RPUSH l a")
		s.connect().send("DEL l", "RPUSH l a")
		calls := end()
		openbug.Shows(s, calls[len(calls)-1] == "once DEL l", "the list is left empty by %q", calls)
	})
}

// The fleet only recalls the second SESSION.PUT, so the second DEL is the last to be applied.
func TestOpenBugAResentDeletionUndoesAWriteThatHasAnID(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		end, pipeline := s.outage(), []string{"DEL k", "SESSION.PUT k new ID x"}
		s.giveUpOn(pipeline...)
		s.connect().send(pipeline...)
		calls := end()
		openbug.Shows(s, countOf(calls, "once DEL k") == 2, "the key is left deleted by %q", calls)
	})
}
