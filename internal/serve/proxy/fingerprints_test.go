package proxy

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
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

func TestAResendDoesNotUndoTheWritesThatItIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		pipeline []string
		applied  map[string]int
	}{
		"a deletion":         {[]string{"DEL l", "RPUSH l a"}, map[string]int{"once DEL l": 1, "once RPUSH l a": 1}},
		"another hash slot":  {[]string{"SET x 0", "SET n 0", "INCR n"}, map[string]int{"once SET x 0": 2, "once SET n 0": 1}},
		"a later write":      {[]string{"INCR n", "EXPIRE n 9"}, map[string]int{"once INCR n": 1, "once EXPIRE n 9": 2}},
		"several hash slots": {[]string{"SET x 0", "DEL x l", "RPUSH l a"}, map[string]int{"once SET x 0": 1, "once DEL x": 1, "once DEL l": 1}},
		"a transaction":      {[]string{"MULTI", "DEL l", "EXEC", "RPUSH l a"}, map[string]int{"together DEL l": 1}},
		"before one":         {[]string{"DEL l", "MULTI", "RPUSH l a", "EXEC"}, map[string]int{"once DEL l": 1, "together RPUSH l a": 1}},
		"none counts twice":  {[]string{"DEL l", "HSET l f v"}, map[string]int{"once DEL l": 2, "once HSET l f v": 2}},
	} {
		for when, before := range map[string][]string{"started": nil, "unstarted": fillWindow} {
			t.Run(name+", "+when, func(t *testing.T) {
				play(t, Config{}, func(s *stage) {
					end, pipeline := s.outage(), slices.Concat(before, c.pipeline)
					s.giveUpOn(pipeline...)
					s.connect().send(pipeline...)
					calls := end()
					for call, want := range c.applied {
						if got := countOf(calls, call); got != want {
							s.Errorf("%s was applied %d times, want %d", call, got, want)
						}
					}
				})
			})
		}
	}
}

func TestAnAnsweredDeletionIsRefusedOnceWithTheRestOfItsPipeline(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone, p := s.connect(), s.connect()
		gone.send("DEL l x", "RPUSH l a")
		s.answer("once DEL l", ":1")
		s.answer("once DEL x", ":1")
		time.Sleep(time.Second)
		gone.hangUp()
		s.answer("once RPUSH l a", ":1")
		p.send("DEL l x", "RPUSH l a")
		time.Sleep(shortestPatience)
		p.expect("-ERR RESENT...", "-ERR RESENT...")
		p.send("DEL l x")
		s.expectCalls("once DEL l", "once DEL x")
	})
}

func TestTheDeletionsOfALongPipelineAreRefusedToo(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		pipeline := slices.Concat([]string{"DEL l", "RPUSH l a"}, slices.Repeat([]string{"SET k v"}, 4*recentWrites), []string{"DEL m", "RPUSH m a"})
		var deletions atomic.Int32
		outage := make(chan struct{})
		s.automatic = func(call string) (string, error) {
			if strings.HasPrefix(call, "once DEL") {
				deletions.Add(1)
			} else if call == "once RPUSH m a" {
				<-outage
			}
			return ":1\r\n", nil
		}
		s.giveUpOn(pipeline...)
		close(outage)
		s.connect().send(pipeline...)
		time.Sleep(time.Second)
		if got := deletions.Load(); got != 2 {
			s.Errorf("%d deletions were applied", got)
		}
	})
}

func TestAWriteIsNotRefusedForAnotherThatItsPipelineLacks(t *testing.T) {
	long := slices.Repeat([]string{"SET k v"}, 2*recentWrites)
	for name, c := range map[string]struct {
		first, second []string
	}{
		"another list":       {[]string{"DEL l", "RPUSH l a"}, []string{"DEL l", "RPUSH l b"}},
		"in a long pipeline": {[]string{"DEL l", "RPUSH l a"}, slices.Concat([]string{"DEL l", "RPUSH l b"}, long)},
		"alone":              {[]string{"DEL l", "DEL x y", "INCR n"}, []string{"DEL l"}},
		"another hash slot":  {[]string{"DEL l", "RPUSH l a", "INCR n"}, []string{"DEL l", "INCR n"}},
		"another database":   {[]string{"DEL l", "RPUSH l a"}, []string{"DEL l", "SELECT 1", "RPUSH l a"}},
		"a transaction":      {[]string{"DEL l", "RPUSH l a"}, []string{"DEL l", "MULTI", "RPUSH l a", "EXEC"}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{Databases: Databases{0: "a:", 1: "b:"}}, func(s *stage) {
				end := s.outage()
				s.giveUpOn(c.first...)
				s.connect().send(c.second...)
				if got := countOf(end(), "once DEL a:l"); got != 2 {
					s.Errorf("%d of two deletions were applied", got)
				}
			})
		})
	}
}

func TestADeletionIsRefusedThoughTheRestOfItsResendIsLateOrFar(t *testing.T) {
	for _, between := range []int{0, 2 * recentWrites} {
		play(t, Config{}, func(s *stage) {
			rest := append(slices.Repeat([]string{"PING"}, between), "RPUSH l a")
			end, p := s.outage(), s.connect()
			s.giveUpOn(slices.Concat([]string{"INCR n", "DEL l"}, rest)...)
			p.send("INCR n")
			time.Sleep(shortestPatience / 2)
			p.send("DEL l")
			time.Sleep(shortestPatience / 2)
			p.send(rest...)
			if got := countOf(end(), "once DEL l"); got != 1 {
				s.Errorf("the deletion was applied %d times", got)
			}
		})
	}
}

// The second pipeline is new, but begins as the first did.
func TestOpenBugANewPipelineCanBeRefusedInPart(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		end := s.outage()
		s.giveUpOn("DEL l", "RPUSH l a", "RPUSH l b")
		s.connect().send("DEL l", "RPUSH l a", "RPUSH l c")
		calls := end()
		openbug.Shows(s, countOf(calls, "once DEL l") == 1 && countOf(calls, "once RPUSH l c") == 1, "two lists are mixed by %q", calls)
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

// Another program's write takes the refusal that was meant for the resent DEL.
func TestOpenBugAResendCanBeRefusedInPart(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		end := s.outage()
		s.giveUpOn("DEL l", "RPUSH l a")
		s.connect().send("DEL l")
		time.Sleep(2 * shortestPatience)
		s.connect().send("DEL l", "RPUSH l a")
		calls := end()
		openbug.Shows(s, calls[len(calls)-1] == "once DEL l", "the list is left empty by %q", calls)
	})
}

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
