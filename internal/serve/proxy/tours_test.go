package proxy

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/keyspace"
)

func (s *stage) hangUpIn(commands ...string) {
	gone := s.connect()
	gone.send(commands...)
	gone.hangUp()
}

func TestAHungUpFenceHoldsUpOnlyTheHashSlotsWhereItHasNotEnded(t *testing.T) {
	const fence = "OWNER.FENCE - old"
	for name, c := range map[string]struct {
		behind, later []string // on its own connection, and on another that hangs up
		passes        bool
	}{
		"alone":                   {passes: true},
		"with a repeat":           {later: []string{fence}, passes: true},
		"with another fence":      {later: []string{"OWNER.FENCE - other"}},
		"with a fence behind it":  {behind: []string{"OWNER.FENCE - other"}},
		"with a write to the key": {behind: []string{"SET a 0"}},
	} {
		t.Run(name, func(t *testing.T) {
			playAlone(t, func(s *stage) {
				s.hangUpIn(append([]string{fence}, c.behind...)...)
				s.expectCalls("OWNER.FENCE")
				if c.later != nil {
					s.hangUpIn(c.later...)
				}
				for _, command := range []string{"GET a", "GET b", "DBSIZE"} {
					s.connect().send(command)
				}
				s.expectCalls("OWNER.FENCE")
				s.server.departures.present()[0].departure.tour.Load().endIn([]int{keyspace.HashSlot([]byte("a"))})
				time.Sleep(probeTime)
				if c.passes {
					s.answer("GET a", "$1 0")
				}
				s.expectCalls("OWNER.FENCE")
			})
		})
	}
}

func TestOpenBugAHungUpTakeOverThatWaitsForOneGroupHoldsUpTheOthers(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.late[keyspace.HashSlot([]byte("down"))].Store(true)
		s.hangUpIn("SESSION.TAKEOVER old new")
		s.connect().send("GET a")
		time.Sleep(DefaultTimeout / 2)
		s.mu.Lock()
		waits := len(s.calls) == 1
		s.mu.Unlock()
		s.answer("SESSION.TAKEOVER", "+OK")
		s.answer("GET a", "$1 0")
		openbug.Shows(s, waits, "a read in a group that answers waited for one that is down")
	})
}
