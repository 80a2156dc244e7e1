package witness

import "testing"

func TestAPledgeNeedsTheHighestBallotAndLastsUntilANoteHasNews(t *testing.T) {
	b, h := newBench(t), &Holdings{Runs: []Run{{Last: 9}}}
	expectPledge := func(want bool) {
		t.Helper()
		if got := b.expect(OK, Request{Op: Read}).Pledged; (got != nil) != want || want && got.Holdings.Digest() != h.Digest() {
			t.Fatalf("[record] the pledge is %+v", got)
		}
	}
	b.expect(Outranked, Request{Op: Pledge, Holdings: h})
	b.expect(OK, Request{Op: Bid, Ticket: 5})
	b.expect(OK, Request{Op: Bid, Ticket: 6})
	b.expect(Outranked, Request{Op: Bid, Ticket: 6})
	if got := b.expect(Outranked, Request{Op: Pledge, Ticket: 5, Holdings: h}).Ticket; got != 6 {
		t.Errorf("the refusal names ballot %d", got)
	}
	expectPledge(false)

	note := Request{Op: Note, ID: own, Base: Position{first, 10, 1}, List: pair}
	for _, news := range []func(){
		func() {}, // it is the record's first
		func() { note.List = pair[:1] },
		func() { note.Holdings = h },
		func() {
			b.expect(OK, Request{Op: Take, ID: own, Version: b.record().Version, Owner: second})
			note.Base = Position{second, 20, note.Base.Index}
		},
	} {
		b.expect(OK, Request{Op: Pledge, Ticket: 6, Holdings: h})
		if b.record().Noted {
			note.Base.Index++
			b.expect(OK, note)
		}
		news()
		expectPledge(true)
		note.Base.Index++
		b.expect(OK, note)
		expectPledge(false)
	}
}

func TestOnlyAnOperatorBidsOrPledges(t *testing.T) {
	for _, q := range []Request{{Op: Bid}, {Op: Pledge}} {
		if !q.NeedsOperator() {
			t.Errorf("anybody may %v", q.Op)
		}
	}
	if q := (Request{Op: Pledge}); q.Decode(q.Append(nil)) == nil {
		t.Error("a pledge of nothing was decoded")
	}
}
