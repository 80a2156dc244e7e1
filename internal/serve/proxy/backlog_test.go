package proxy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

const notApplied = "-ERR not applied..."

func TestAHealthyGroupIsServedBehindCommandsThatTimedOut(t *testing.T) {
	for name, stuck := range map[string][]string{
		"reads":               slices.Repeat([]string{"GET down"}, 3*window),
		"writes":              slices.Repeat([]string{"INCR down"}, window),
		"a listing":           {"DBSIZE", "GET down"},
		"reads of two groups": slices.Repeat([]string{"MGET down {up}other"}, window),
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{Unordered: true}, func(s *stage) {
				p := s.connect()
				p.send(append(stuck, "GET up", "INCR down", "INCR up", "MULTI", "INCR down", "EXEC")...)
				time.Sleep(DefaultTimeout)
				if name != "reads" && name != "writes" { // it is not yet known which group is down
					time.Sleep(500 * time.Millisecond)
				}
				s.answer("EXISTS up", ":1")
				time.Sleep(DefaultTimeout / 2)
				s.answer("GET up", "$1 1")
				s.answer("once INCR up", ":2")
				p.expect(slices.Repeat([]string{notApplied}, len(stuck))...)
				p.expect("$1 1", notApplied, ":2", "+OK", "+QUEUED", notApplied)
			})
		})
	}
}

func TestACommandThatWasReadAheadHasATimeoutFromItsArrival(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		p := s.connect()
		p.send(slices.Repeat([]string{"INCR down"}, window+1)...)
		time.Sleep(DefaultTimeout / 2)
		p.send("DECR {down}late", "GET down")
		time.Sleep(DefaultTimeout - time.Second)
		p.expect(slices.Repeat([]string{notApplied}, window+1)...)
		s.answer("EXISTS {down}late", ":0")
		time.Sleep(DefaultTimeout / 2) // once sent, it is not cut short
		s.answer("once DECR {down}late", ":-1")
		p.expect(":-1", notApplied)
	})
}

func TestManyGroupsThatAreDownDelayAPipelineByLessThanASecond(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		commands := []string{"DBSIZE"}
		for group := range 100 {
			commands = append(commands, fmt.Sprint("INCR down", group))
		}
		p := s.connect()
		p.send(commands...)
		time.Sleep(DefaultTimeout + time.Second)
		p.expect(slices.Repeat([]string{notApplied}, len(commands))...)
	})
}

func TestAListingOfAHealthyHashSlotIsServedBehindAWriteThatTimedOut(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("INCR down", "SESSION.DESCRIBE up")
		time.Sleep(DefaultTimeout)
		s.answer("EXISTS up", ":0")
		s.answer("SESSION.DESCRIBE up", "$-1")
		p.expect(notApplied, "$-1")
	})
}

func TestAGroupThatFailsAfterItsProbeCostsNoSecondTimeout(t *testing.T) {
	for _, command := range []string{"INCR next", "GET next", "SESSION.DESCRIBE next"} {
		t.Run(command, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				commands := slices.Concat([]string{"INCR down"}, slices.Repeat([]string{command}, 2*window))
				if command != "SESSION.DESCRIBE next" {
					commands = slices.Insert(commands, 0, slices.Repeat(commands[:1], window)...)
				}
				p := s.connect()
				p.send(commands...)
				time.Sleep(DefaultTimeout)
				s.answer("EXISTS next", ":1")
				s.late[keyspace.HashSlot([]byte("next"))].Store(true)
				time.Sleep(time.Second)
				p.expect(slices.Repeat([]string{notApplied}, len(commands))...)
			})
		})
	}
}

func TestAGroupThatIsDownBehindOneThatReturnsCostsNoSecondTimeout(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.late[keyspace.HashSlot([]byte("down"))].Store(true)
		p := s.connect()
		p.send("INCR back", "SESSION.DESCRIBE back", "INCR down")
		time.Sleep(DefaultTimeout / 2)
		s.answer("once INCR back", ":1")
		s.answer("SESSION.DESCRIBE back", "$-1")
		p.expect(":1", "$-1", "nothing")
		time.Sleep(DefaultTimeout/2 + time.Second)
		p.expect(notApplied)
	})
}
