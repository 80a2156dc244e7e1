package frontend

import (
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
