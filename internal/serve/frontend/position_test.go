package frontend

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/voter"
)

// slowJudge gives its verdicts a round at a time.
type slowJudge struct {
	waiting    []func(voter.Judgement, *voter.Refusal)
	continuity voter.Continuity
}

func (*slowJudge) Position() history.Position     { return history.Position{} }
func (j *slowJudge) Continuity() voter.Continuity { return j.continuity }

func (j *slowJudge) Judge(_ voter.Write, _ bool, done func(voter.Judgement, *voter.Refusal)) {
	j.waiting = append(j.waiting, done)
}

func TestTheGoClientsVerdictsShareRounds(t *testing.T) {
	judge := new(slowJudge)
	s, b := newService(1, Config{Positions: judge})
	w := dial(s)
	w.arrive(frame("CLIENT", "UNORDERED"))
	w.read()
	for range 600 {
		w.send(frame("SESSION.POSITION", "0:1-0000000000000000-1-1", "7", "WITHPOSITION"))
	}
	var rounds []int
	for w.serve(b); len(judge.waiting) > 0; w.serve(b) {
		round := judge.waiting
		judge.waiting, rounds = nil, append(rounds, len(round))
		for _, done := range round {
			done(voter.Judgement{Verdict: history.Held}, nil)
		}
	}
	if replies := len(show(w.read())); replies != 600 || !slices.Equal(rounds, []int{256, 256, 88}) {
		t.Errorf("%d verdicts took rounds of %v", replies, rounds)
	}
}

func TestAConnectionGetsNoVerdictFromALaterContinuity(t *testing.T) {
	for _, setbacks := range []uint64{0, 1} {
		judge := new(slowJudge)
		s, b := newService(1, Config{Positions: judge})
		w := dial(s)
		w.arrive(frame("CLIENT", "POSITIONS"))
		w.read()
		w.arrive(frame("SESSION.POSITION", "0:1-0000000000000000-1-1", "7"))
		judge.continuity.Setbacks = setbacks
		judge.waiting[0](voter.Judgement{Verdict: history.Held}, nil)
		w.serve(b)
		if replies := show(w.read()); (len(replies) == 0) != (setbacks > 0) || w.closed != (setbacks > 0) {
			t.Errorf("after %d setbacks it gets %q, and is closed: %v", setbacks, replies, w.closed)
		}
	}
}

func TestTheVotersThreadBeginsNoVisitForAPortersVerdict(t *testing.T) {
	useMode(t, byPorter)
	judge := new(slowJudge)
	s, _ := newService(1, Config{Positions: judge})
	w := carried(t, dial(s))
	w.arrive(frame("SESSION.POSITION", "0:1-0000000000000000-1-1", "7"))
	release := w.hold()
	judge.waiting[0](voter.Judgement{Verdict: history.Held}, nil)
	if w.conn.service.visiting {
		t.Error("it has taken the lock that it holds")
	}
	release()
	if replies := show(w.read()); len(replies) != 1 {
		t.Errorf("got %q", replies)
	}
}
