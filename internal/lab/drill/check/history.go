package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"example.com/muster/internal/lab/drill/record"
)

// never is the end of an operation that may yet take effect.
const never = time.Duration(math.MaxInt64)

// An operation is a request with the span in which it must have taken effect.
type operation struct {
	request *record.Request
	reply   *record.Reply
	record.Span
}

// A history is the operations on one session.
type history []*operation

// newHistory works out what the exchanges about one session amount to:
//
//   - An exchange that was refused is left out. If it had an effect after all,
//     the session will hold a value that no operation wrote.
//   - Every answered read stands alone.
//   - All sendings of one write are one operation, which the first answer ends.
//     Later answers must be the same; if one is not, that is the error.
//   - A write that was never answered stays open for ever, so that it may take
//     effect at any time or, by coming last, not at all.
func newHistory(exchanges []*record.Exchange, bans bans) (history, error) {
	var h history
	writes := map[string][]*record.Exchange{}
	seen := map[string]bool{}
	for _, e := range exchanges {
		outcome := e.Reply.Outcome
		switch {
		case outcome == record.Garbled:
			return nil, fmt.Errorf("%s sent a reply that makes no sense: %s", e.To, e.Reply.Value)
		case !e.Request.Command.Writes() && outcome.Answered():
			h = append(h, &operation{&e.Request, &e.Reply, e.Span})
			seen[e.Reply.Value] = true
		case e.Request.Command.Writes() && (outcome.Answered() || outcome.InDoubt()):
			writes[e.Request.ID] = append(writes[e.Request.ID], e)
		}
	}
	for id, sendings := range writes {
		op, err := merge(sendings)
		if err != nil {
			return nil, err
		}
		// A write that is known to have happened did so before the last
		// process that was sent it lost its slot.
		if seen[id] || op.reply.Outcome == record.OK {
			op.Until = min(op.Until, bans.allRetired(sendings))
		}
		h = append(h, op)
	}
	slices.SortFunc(h, func(a, b *operation) int { return int(a.From - b.From) })
	return h, nil
}

// merge makes one operation of the sendings of one write.
func merge(sendings []*record.Exchange) (*operation, error) {
	first := sendings[0]
	op := &operation{&first.Request, &first.Reply, record.Span{From: first.From, Until: never}}
	for _, e := range sendings {
		op.From = min(op.From, e.From)
		if !e.Reply.Outcome.Answered() {
			continue
		}
		if op.reply.Outcome.Answered() && *op.reply != e.Reply {
			return nil, fmt.Errorf("one write got two replies: %s, and %s",
				describe(op.request, op.reply), describe(op.request, &e.Reply))
		}
		op.reply, op.Until = &e.Reply, min(op.Until, e.Until)
	}
	return op, nil
}

func (h history) forPorcupine() []porcupine.Operation {
	ops := make([]porcupine.Operation, len(h))
	var lanes []time.Duration // when each row of the picture is free again
	for i, op := range h {
		lane := slices.IndexFunc(lanes, func(free time.Duration) bool { return free < op.From })
		if lane < 0 {
			lane, lanes = len(lanes), append(lanes, 0)
		}
		lanes[lane] = op.Until
		ops[i] = porcupine.Operation{
			ClientId: lane, Input: op.request, Output: op.reply, Call: int64(op.From), Return: int64(op.Until),
		}
	}
	return ops
}

// lastSaved returns the saved write with the greatest version, and how many there were.
func (h history) lastSaved() (last *operation, saved int) {
	for _, op := range h {
		if op.request.Command.Writes() && op.reply.Outcome == record.OK {
			saved++
			if last == nil || op.reply.Version > last.reply.Version {
				last = op
			}
		}
	}
	return last, saved
}

// readBack returns the last answered read-back, if there was one.
func (h history) readBack() *operation {
	for _, op := range slices.Backward(h) {
		if op.request.Command == record.ReadBack {
			return op
		}
	}
	return nil
}

// lostWrite says how a saved write went missing, if one did. It needs no search.
//
// Every write but a create names the version that it replaces, so the saved
// writes form a chain that ends at the read-back. Two that replaced the same
// version mean that the store forgot one. So does a read-back short of the end.
func (h history) lostWrite(last, readBack *operation) error {
	replaced := map[int64]*operation{}
	mayBeDeleted := last.request.Command == record.Delete
	for _, op := range h {
		if op.request.Command == record.Delete && op.reply.Outcome.InDoubt() {
			mayBeDeleted = true
		}
		if op.request.IfVersion == 0 || op.reply.Outcome != record.OK {
			continue
		}
		if rival := replaced[op.request.IfVersion]; rival != nil {
			return fmt.Errorf("both of these were saved: %v, and %v", rival, op)
		}
		replaced[op.request.IfVersion] = op
	}
	found := readBack.reply
	if found.Version > last.reply.Version ||
		found.Version == last.reply.Version && found.Value == last.request.ID ||
		found.Outcome == record.NotFound && mayBeDeleted {
		return nil
	}
	return fmt.Errorf("%v was saved, but then %v", last, readBack)
}

func (op *operation) String() string {
	return fmt.Sprintf("[%s at %v]", describe(op.request, op.reply), op.From.Round(time.Millisecond))
}
