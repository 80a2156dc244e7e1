package timers

import (
	"testing"
	"time"
)

func afterManyLateAnswers() *Outage {
	o := (&Clock{Timing: Default()}).NewOutage()
	for range 7 {
		s := o.NewSurvey()
		s.Expired()
		o.AnsweredLate()
	}
	return o
}

func TestLateAnswersEarnADesertedRollCallNoTime(t *testing.T) {
	o := afterManyLateAnswers()
	o.Now = 10 * time.Second
	if !o.PromiseIsOver(1, 0, true) || o.PromiseIsOver(1, 0, false) {
		t.Error("only the promise to a deserted roll call should be over")
	}
}

func TestLateAnswersDoNotKeepAnOperatorWaitingForADeadSlot(t *testing.T) {
	o := afterManyLateAnswers()
	s := o.NewSurvey()
	s.ForOperator()
	o.Now = 11 * time.Second
	if !s.Over(false) {
		t.Error("the survey goes on")
	}
}

func TestLateAnswersDoNotKeepAnOperatorWaitingForAnEarlierOrder(t *testing.T) {
	o := afterManyLateAnswers()
	o.Now = 11 * time.Second
	if o.RoundIsOver(0) || !o.RoundYieldsToOperator(0) || o.RoundYieldsToOperator(5*time.Second) {
		t.Error("the round should go on, but give way after ten seconds")
	}
}
