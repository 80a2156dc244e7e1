package session

import (
	"fmt"
	"testing"
	"time"
)

// A takeOver is of the sessions of smf-1, in a group whose event buffer has 1 MiB.
type takeOver struct {
	*Store
	cursor uint64
	steps  int
	missed int64
}

func newTakeOver(sessions, size int) *takeOver {
	o := &takeOver{Store: New()}
	o.RaiseLevel(WaitingTakeOversLevel)
	o.terms.EventBufferMiB = 1
	for i := range sessions {
		do(o.Store, Op{Kind: Create, Key: key(i), Owner: []byte("smf-1"), Value: make([]byte, size)})
	}
	return o
}

func (o *takeOver) consumer(name string, kind EventKinds) {
	do(o.Store, Op{Kind: Subscribe, Flags: Selective | WithValue, Key: []byte(name), Delta: int64(kind)})
}

func (o *takeOver) consume(name string, events int) {
	page := do(o.Store, Op{Kind: Expired, Flags: Selective, Key: []byte(name), Limit: events})
	o.missed += page.N
	do(o.Store, Op{Kind: Acknowledge, Flags: Selective, Key: []byte(name), Cursor: page.Cursor})
}

// run takes a step every 100 ms, and calls between after each.
func (o *takeOver) run(t *testing.T, between func()) {
	for o.steps == 0 || o.cursor != 0 {
		o.cursor = do(o.Store, Op{Kind: FenceOwner, Key: []byte("smf-1"), Cursor: o.cursor, Labels: Labels{}.Append(Label{Name: []byte("heir")})}).Version
		o.steps++
		o.Advance(o.Now() + 100*time.Millisecond)
		between()
		if o.steps > 100_000 {
			t.Fatal("the take-over does not end")
		}
	}
	if left := do(o.Store, Op{Kind: Scan, Owner: []byte("smf-1")}); len(left.Page) > 0 {
		t.Errorf("%s was not handed over", left.Page[0].Key)
	}
}

func (o *takeOver) createOthers(n int) {
	for range n {
		do(o.Store, Op{Kind: Create, Key: fmt.Append(nil, "other", o.Counter()), Value: make([]byte, 1000)})
	}
}

func TestATakeOverWaitsForAConsumerHoweverSlow(t *testing.T) {
	o := newTakeOver(300, 4096)
	o.consumer("heir", HandedOver)
	o.run(t, func() {
		if o.steps%200 == 0 {
			o.consume("heir", 5)
		} else if o.steps%50 == 0 {
			do(o.Store, Op{Kind: Acknowledge, Flags: Selective, Key: []byte("heir")})
		}
	})
	o.consume("heir", 1)
	if o.missed > 0 {
		t.Errorf("%d events are missed", o.missed)
	}
}

func TestOneStepOfATakeOverFitsTheBufferOfManyConsumers(t *testing.T) {
	o := newTakeOver(300, 4096)
	for i := range 24 {
		o.consumer(fmt.Sprint(i), HandedOver)
	}
	o.run(t, func() {
		for i := range 24 {
			o.consume(fmt.Sprint(i), MaxPage)
		}
	})
	if o.missed > 0 {
		t.Errorf("%d events are missed", o.missed)
	}
}

func TestATakeOverDoesNotWaitForAConsumerOfOtherEvents(t *testing.T) {
	for hasHeir, mostSteps := range map[bool]int{false: 5, true: 50} {
		o := newTakeOver(1000, 1000)
		o.consumer("billing", Created)
		o.createOthers(800)
		if hasHeir {
			o.consumer("heir", HandedOver)
		}
		o.run(t, func() {
			o.consume("billing", 1)
			o.consume("heir", MaxPage)
		})
		if o.missed > 0 || o.steps > mostSteps {
			t.Errorf("with a consumer of its own (%t), it takes %d steps, and %d events are missed", hasHeir, o.steps, o.missed)
		}
	}
}

func TestATakeOverEndsBesideAConsumerThatHasStoppedOrCannotKeepUp(t *testing.T) {
	for _, reads := range []bool{false, true} {
		o := newTakeOver(2000, 1000)
		do(o.Store, Op{Kind: Subscribe, Flags: Selective | WithValue, Key: []byte("all"), Delta: int64(AllEvents)})
		o.run(t, func() {
			if reads {
				o.consume("all", 10)
				o.createOthers(50)
			}
		})
		if o.steps > 100 {
			t.Errorf("beside one that reads (%t), it takes %d steps", reads, o.steps)
		}
	}
}
