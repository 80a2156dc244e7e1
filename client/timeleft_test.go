package client

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestOnceAnAnswerWasLateABusyConnectionSendsNoCallThatLacksTime(t *testing.T) {
	const took = 20 * time.Second
	hurried, cancel := context.WithTimeout(context.Background(), took)
	defer cancel()
	c := newThrottled()
	c.group.conn, c.patience = c.conn, patience
	client := c.group.client
	pipeline := Bytes(client).Pipeline()
	sends := func(ctx context.Context) bool {
		before := c.inFlight.len
		pipeline.Get(ctx, 0, "k")
		c.group.queue.last.began += time.Second // so that it is not old, however slowly this runs
		c.nextBatch(nil, 0)
		return c.inFlight.len > before
	}
	c.answerTimes.noteAnswer(time.Millisecond)
	for range 200 {
		c.answerTimes.noteAnswer(took)
	}
	for range 2 * busyInFlight {
		if !sends(hurried) {
			t.Fatal("a call was not sent, though no answer had been late")
		}
	}
	c.answerTimes.noteReply(c.inFlight.first(), clock()+took)
	if sends(hurried) || !sends(context.Background()) || !sends(WithPriority(hurried, PriorityEmergency)) {
		t.Fatal("of a hurried call, a patient one and an emergency, only the first must fail")
	}
	<-pipeline.Ready()
	for o := range pipeline.Outcomes() {
		if !errors.Is(o.Err, ErrOverloaded) {
			t.Errorf("the call got %v", o.Err)
		}
	}
	if calls := client.Stats().Calls; int(calls) != c.inFlight.len {
		t.Errorf("%d calls count as in progress, and %d are", calls, c.inFlight.len)
	}
	c.reply(c.inFlight.len-1, nil)
	if !sends(hurried) {
		t.Error("a connection that is nearly idle must find out whether answers are quick again")
	}
}

func TestOneStallDoesNotMakeAnswersSeemSlow(t *testing.T) {
	var a answerTimes
	a.noteAnswer(5 * time.Millisecond)
	for range 4 {
		a.noteAnswer(time.Second)
	}
	if a.recent > 10*time.Millisecond {
		t.Errorf("answers are taken to need %v", a.recent)
	}
}
