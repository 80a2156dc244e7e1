package witness

import (
	"fmt"
	"reflect"
	"testing"

	"example.com/muster/internal/lab/golden"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/writeid"
)

func TestTheEncodingsArePinned(t *testing.T) {
	q, r := golden.Fill(new(Request)), golden.Fill(new(Reply))
	q.Ceilings.Born.Add(writeid.Span{First: 1, Last: 2})
	q.Ceilings.Born.Add(writeid.Span{First: 1e6, Last: 2e6})
	decodedRequest, decodedReply := new(Request), new(Reply)
	require.NoError(t, decodedRequest.Decode(q.Append(nil)), decodedReply.Decode(r.Append(nil)))
	if !reflect.DeepEqual(q, decodedRequest) || !reflect.DeepEqual(r, decodedReply) {
		t.Fatalf("a field is lost:\n%+v\n%+v", decodedRequest, decodedReply)
	}
	b := newBench(t)
	b.expect(OK, note(first, 11, 5, 5, 6))
	golden.Check(t, "consumers", fmt.Sprintf("%x\n", q.Ceilings.append(nil)))
	q.Ceilings.Consumers = ""
	for i := range r.Records {
		r.Records[i].Ceilings.Consumers = ""
	}
	golden.Check(t, "wire", fmt.Sprintf("request %x\nreply %x\ntable %x\n%q\n%q\n", q.Append(nil), r.Append(nil), b.Items(), opNames, statusNames))
}

// Whatever decodes can be applied, and leaves a table whose snapshot and replies decode.
func FuzzRequests(f *testing.F) {
	f.Add(golden.Fill(new(Request)).Append(nil))
	f.Add(new(note(first, 11, 5, 5, 7)).Append(nil))
	f.Add(new(note(first, 11, maxIndex, maxIndex, maxIndex+2)).Append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = new(Reply).Decode(input), new(Table).Load(input)
		var q Request
		if q.Decode(input) != nil {
			return
		}
		b := newBench(t)
		reply := b.Apply(&q)
		require.NoError(t, new(Reply).Decode(reply.Append(nil)))
		reply = b.expect(OK, Request{Op: Read, Group: q.Group})
		require.NoError(t, new(Reply).Decode(reply.Append(nil)))
	})
}
