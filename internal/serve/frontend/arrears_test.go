package frontend

import (
	"bytes"
	"testing"
	"time"
)

// slowSpell has the voter serve so many commands in a millisecond, for a time.
func (s *storm) slowSpell(speed int, length time.Duration) {
	s.speed = speed
	s.run(length)
	s.speed = capacity
}

func TestASlowSpellOfASecondMakesAVoterRefuseNothing(t *testing.T) {
	if repeatsHome() {
		return
	}
	for _, speed := range []int{0, 1, 4, 7} {
		s := newStorm(t, 3*ms)
		crowd := s.crowd(capacity * 8 / 10)
		s.run(4 * time.Second)
		s.slowSpell(speed, time.Second)
		refused := all(crowd).refused
		s.run(4200 * ms)
		refused += all(crowd).refused
		s.run(100 * ms)
		if got := all(crowd); refused > 0 || got.longest > 10*ms {
			t.Errorf("at a speed of %d it refused %d, and then had %v", speed, refused, got)
		}
	}
}

func TestASlowSpellExcusesNeitherAStormNorALastingLoss(t *testing.T) {
	s := newStorm(t, 3*ms)
	s.crowd(capacity * 8 / 10)
	s.run(4 * time.Second)
	s.slowSpell(4, time.Second)
	burst := s.add("default", 4*capacity, "UNORDERED")
	s.run(300 * ms)
	if !s.service.Stats().Overloaded {
		t.Error("a storm after the spell is no overload")
	}
	burst.rate = 0
	s.run(4 * time.Second)
	s.slowSpell(2, 3*time.Second)
	if !s.service.Stats().Overloaded {
		t.Error("three seconds at a fifth of its speed are no overload")
	}
}

func TestEmergencyCallsPassTheBacklogOfASlowSpell(t *testing.T) {
	s := newStorm(t, 3*ms)
	crowd := s.crowd(capacity * 7 / 10)
	emergency := s.add("default", 1, "UNORDERED", "PRIORITY emergency")
	s.run(4 * time.Second)
	s.slowSpell(4, time.Second)
	s.run(time.Second)
	s.run(500 * ms)
	if got := all(crowd); emergency.longest > 50*ms || emergency.served < 450 || got.refused > 0 || got.longest < 100*ms {
		t.Errorf("a second after the spell, emergency calls had %v, and the others %v", emergency, got)
	}
}

func TestEmergencyCallsMakeASlowSpellRefuseNothing(t *testing.T) {
	if repeatsHome() {
		return
	}
	for _, spell := range []struct {
		speed         int
		round, length time.Duration
	}{{0, 3 * ms, time.Second}, {4, 3 * ms, time.Second}, {capacity, 60 * ms, time.Second}, {capacity, 160 * ms, time.Second}, {capacity, 60 * ms, 8 * time.Second}} {
		s := newStorm(t, 3*ms)
		crowd := s.crowd(capacity * 7 / 10)
		crowd = append(crowd, s.add("default", 1, "UNORDERED", "PRIORITY emergency"))
		s.run(4 * time.Second)
		s.round = spell.round
		s.slowSpell(spell.speed, spell.length)
		refused := all(crowd).refused
		s.round = 3 * ms
		s.run(4500 * ms)
		refused += all(crowd).refused
		s.run(100 * ms)
		if got := all(crowd); refused > 0 || got.longest > 10*ms || s.service.load.isSteered() {
			t.Errorf("%+v: it refused %d, and then had %v", spell, refused, got)
		}
	}
}

// takeOver has the voter begin to lead, with what its clients have gathered meanwhile.
func (s *storm) takeOver(gap time.Duration) {
	s.backend.follows = true
	s.advance(gap)
	s.service.endTurns(s.backend.Now(), 0)
	s.backend.follows = false
	for _, src := range s.sources {
		gathered := src.rate * int(gap/ms)
		src.in, src.sent = append(src.in, bytes.Repeat(src.command, gathered)...), append(src.sent, make([]time.Duration, gathered)...)
	}
}

func TestANewLeaderWorksOffTheBacklogOfItsElection(t *testing.T) {
	s := newStorm(t, 3*ms)
	crowd := s.crowd(capacity * 8 / 10)
	for _, src := range crowd {
		src.command = frame("SET", "k", megabyte[:8000])
	}
	s.takeOver(350 * ms)
	s.run(2200 * ms)
	if got := all(crowd); got.refused > 0 || len(crowd[0].sent) > 10 {
		t.Errorf("the clients had %v, and %d calls of the first still wait", got, len(crowd[0].sent))
	}
}

func TestAnElectionDoesNotExcuseAStormForLong(t *testing.T) {
	s := newStorm(t, 3*ms)
	s.crowd(capacity * 3 / 2)
	s.takeOver(100 * ms)
	s.run(2200 * ms)
	if !s.service.Stats().Overloaded {
		t.Error("it is not overloaded")
	}
}
