package check

import (
	"fmt"

	"github.com/anishathalye/porcupine"

	"example.com/muster/internal/lab/drill/record"
)

// model is the specification of one session. It is written from the command
// reference and shares no code with the store.
var model = porcupine.Model{
	Init: func() any { return session{} },
	Step: func(state, input, output any) (bool, any) {
		next, ok := state.(session).step(input.(*record.Request), output.(*record.Reply))
		return ok, next
	},
	DescribeOperation: func(input, output any) string {
		return describe(input.(*record.Request), output.(*record.Reply))
	},
	DescribeState: func(state any) string { return fmt.Sprintf("%+v", state) },
}

// A session's numbers outlive it: they never go back, even after a delete.
type session struct {
	exists         bool
	value, owner   string
	version, fence number
}

// A number is a version or a fence. After a write whose reply never came, all
// that is known of it is that it grew, until a read shows it. No client can
// have learned it meanwhile, so no condition can match it.
type number struct {
	n      int64
	hidden bool // the number is greater than n
}

func (a number) is(n int64) bool { return !a.hidden && a.n == n }

func (a number) couldBe(n int64) bool { return a.is(n) || a.hidden && n > a.n }

// step returns the session after a request, and whether the reply was right.
func (s session) step(request *record.Request, reply *record.Reply) (session, bool) {
	outcome := s.outcome(request)
	inDoubt := reply.Outcome.InDoubt()
	switch {
	case !inDoubt && reply.Outcome != outcome:
		return s, false
	case outcome != record.OK:
		return s, true
	case !request.Command.Writes():
		ok := reply.Value == s.value && reply.Owner == s.owner &&
			s.version.couldBe(reply.Version) && s.fence.couldBe(reply.Fence)
		s.version, s.fence = number{n: reply.Version}, number{n: reply.Fence}
		return s, ok
	}

	s.exists, s.value = request.Command != record.Delete, request.ID
	s.version.hidden = true
	if request.Command == record.Create || request.Command == record.Handover {
		s.owner, s.fence.hidden = request.Owner, true
	}
	if inDoubt {
		return s, true
	}
	ok := s.version.couldBe(reply.Version) && s.fence.couldBe(reply.Fence)
	s.version, s.fence = number{n: reply.Version}, number{n: reply.Fence}
	return s, ok
}

// outcome checks a request's conditions, in the documented order.
func (s session) outcome(request *record.Request) record.Outcome {
	switch {
	case request.Command == record.Create && s.exists:
		return record.Exists
	case request.Command == record.Create:
		return record.OK
	case !s.exists:
		return record.NotFound
	case !request.Command.Writes():
		return record.OK
	case !s.fence.is(request.Fence):
		return record.Fenced
	case !s.version.is(request.IfVersion):
		return record.Conflict
	}
	return record.OK
}

func describe(request *record.Request, reply *record.Reply) string {
	text := fmt.Sprintf("%s %s", request.Command, request.ID)
	if request.IfVersion != 0 {
		text += fmt.Sprintf(" if version %d, fence %d", request.IfVersion, request.Fence)
	}
	text += " -> " + string(reply.Outcome)
	if reply.Outcome == record.OK {
		text += fmt.Sprintf(" version %d, fence %d %s", reply.Version, reply.Fence, reply.Value)
	}
	return text
}
