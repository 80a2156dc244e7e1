package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"example.com/muster/internal/store/session"
)

// It takes real histories, spoils one call of each, and asks both.
func TestTheSearchAcceptsNothingThatPorcupineRejects(t *testing.T) {
	var rejected atomic.Int64
	play(t, 4*scriptSeeds(), func(w *World) {
		Random(w)
		for range 100 {
			calls := spoil(w.rng, pick(w.rng, w.clients.calls[:]...))
			if ours := linearizable(calls); askPorcupine(calls) == porcupine.Illegal {
				w.Require("the search rejects"+describe(calls), !ours)
				rejected.Add(1)
			}
		}
	})
	if rejected.Load() == 0 {
		t.Error("no spoiled history was rejected")
	}
	t.Log(rejected.Load(), "spoiled histories were rejected by both")
}

// spoil moves one call in time, loses it, or gives it another's answer.
func spoil(d rng, calls []*Call) []*Call {
	calls = slices.Clone(calls)
	i, other := d.IntN(len(calls)), pick(d, calls...)
	c := *calls[i]
	switch calls[i] = &c; d.IntN(4) {
	case 0:
		c.began, c.ended = other.began, max(other.began, c.ended)
	case 1:
		c.began, c.ended = other.began, other.ended
	case 2:
		c.Status, c.Value, c.Owner, c.Version, c.Fence, c.TTL = other.Status, other.Value, other.Owner, other.Version, other.Fence, other.TTL
	default:
		return slices.Delete(calls, i, i+1)
	}
	return calls
}

func askPorcupine(calls []*Call) porcupine.CheckResult {
	history := make([]porcupine.Operation, len(calls))
	for i, c := range calls {
		history[i] = porcupine.Operation{Input: c, Call: int64(c.began), Return: int64(c.ended)}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return model{} },
		Step: func(state, call, _ any) (bool, any) { return state.(model).step(call.(*Call)) },
	}, history, time.Second)
}

func TestTheSearchIsQuickOverManyReadsAnsweredTogether(t *testing.T) {
	calls := []*Call{{Op: session.Op{Kind: session.Create}, Answered: true, Version: 1, Fence: 1, ended: 100}}
	for i := range time.Duration(50) {
		calls = append(calls, &Call{Op: get(""), Answered: true, Version: 1, Fence: 1, TTL: session.Forever, began: i, ended: 100 + i})
	}
	stale := &Call{Op: get(""), Answered: true, Status: session.NotFound, began: 101, ended: 200}
	if !linearizable(calls) || linearizable(append(calls, stale)) {
		t.Error("want the history accepted, and with a stale read rejected")
	}
}

func TestTheSearchIsQuickOverManyWritesThatWereNeverAnswered(t *testing.T) {
	calls := []*Call{{Op: session.Op{Kind: session.Create}, Answered: true, Version: 1, Fence: 1, ended: 1}}
	for i := range byte(12) {
		calls = append(calls, &Call{Op: session.Op{Kind: session.Update, Fence: 1, Value: []byte{i}}, began: 2})
	}
	stale := &Call{Op: get(""), Answered: true, Status: session.NotFound, began: 3, ended: 4}
	if !linearizable(calls) || linearizable(append(calls, stale)) {
		t.Error("want the history accepted, and with a stale read rejected")
	}
}

// A create took effect once the last session had expired. Its repeat came after its ID was forgotten, and found its own work.
func TestAReplyThatSaysNothingOfTheFirstAttemptIsIgnored(t *testing.T) {
	history := func(ttl time.Duration) []*Call {
		return []*Call{
			{Op: session.Op{Kind: session.Create, Value: []byte("old"), TTL: ttl}, Answered: true, Version: 1, Fence: 1, began: 1, ended: 2},
			{Op: session.Op{Kind: session.Create, Value: []byte("new")}, Status: session.Exists, began: 3, ended: 100},
			{Op: get(""), Answered: true, Value: "new", Version: 2, Fence: 2, TTL: session.Forever, began: 101, ended: 102},
		}
	}
	if !linearizable(history(10)) || linearizable(history(0)) {
		t.Error("want the history accepted if the old session expires, and otherwise rejected")
	}
}

func TestAnUnansweredWritesTTLCountsFromNoEarlierThanTheWriteThatItFollows(t *testing.T) {
	early, late := &Call{Op: session.Op{TTL: 5}, began: 10}, &Call{Op: session.Op{TTL: 5}, began: 120}
	answered := &Call{Op: session.Op{TTL: 50}, Answered: true, Version: 7, began: 100}
	for _, c := range []struct {
		calls   []*Call
		version uint64
		want    time.Duration
	}{
		{[]*Call{early, answered}, 7, 150},
		{[]*Call{early, answered}, 8, 105},
		{[]*Call{answered, late}, 8, 125},
		{[]*Call{early, answered}, 6, 15},
	} {
		if got := deadline(c.calls, c.version); got != c.want {
			t.Errorf("after %v, version %d may expire at %v, and not at %v", c.calls, c.version, c.want, got)
		}
	}
}

func TestAGivenUpReadExplainsOnlyTheStampThatItSawOfAnUnansweredWrite(t *testing.T) {
	history := func(seen string, fence, version uint64) []*Call {
		read := &Call{Op: session.Op{Kind: session.Get}, Answered: true, Owner: seen, Value: seen, Fence: 5, Version: 5, began: 10}
		return append(glimpsesOf(read, nil),
			&Call{Op: session.Op{Kind: session.Create, Owner: []byte("a"), Value: []byte("a")}},
			&Call{Op: session.Op{Kind: session.Update, Fence: fence, IfVersion: version}, Answered: true, Version: 9, Fence: fence, began: 20, ended: 21})
	}
	if !linearizable(history("a", 5, 0)) || !linearizable(history("a", 5, 5)) {
		t.Error("the stamp that was seen is not accepted")
	}
	if linearizable(history("a", 4, 0)) || linearizable(history("a", 5, 4)) || linearizable(history("b", 5, 0)) {
		t.Error("another stamp is accepted, or that of another write")
	}
}

func TestAGivenUpAnswerExplainsOnlyTheVersionThatItToldAndOnlyInItsPlace(t *testing.T) {
	written := func(kind session.Kind, value string, version uint64, at time.Duration) *Call {
		return &Call{Op: session.Op{Kind: kind, Value: []byte(value), Fence: 1}, Answered: true, Version: version, Fence: 1, began: at, ended: at + 1}
	}
	history := func(version uint64, between ...*Call) []*Call {
		givenUp := &Call{Op: session.Op{Kind: session.Update, Value: []byte("b"), Fence: 1}, began: 10, toldFence: 1, toldVersion: 5}
		quoting := written(session.Update, "d", 9, 30)
		quoting.Op.IfVersion = version
		return append(between, written(session.Create, "a", 1, 0), givenUp, quoting)
	}
	if !linearizable(history(5)) || linearizable(history(4)) {
		t.Error("want the version that was told accepted, and no other")
	}
	if linearizable(history(5, written(session.Update, "c", 7, 20))) {
		t.Error("the version went back from 7 to 5")
	}
}
