package session

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestAPackedReplyKeepsEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	number := func() uint64 { return []uint64{0, 1, math.MaxUint64, random.Uint64()}[random.IntN(4)] }
	var last reply
	for range 10_000 {
		r := reply{
			id: replyID{Hi: number(), Lo: number()}, arguments: number(), version: number(), fence: number(),
			until: uint32(number()), hashSlotPlusOne: uint16(number()), secure: random.IntN(2) == 0, veiled: random.IntN(2) == 0,
		}
		d := newDecoder(appendPackedReply(nil, &r, &last))
		if got := d.packedReply(&last); got != r || !d.Complete() {
			t.Fatalf("after %+v, %+v came back as %+v", last, r, got)
		}
		last = r
	}
}

func TestRepliesArePackedOnlyFromTheirLevel(t *testing.T) {
	for level, want := range map[int]byte{packedRepliesLevel - 1: itemReplySegment, packedRepliesLevel: itemPackedReplySegment} {
		s := New()
		s.RaiseLevel(level)
		runOps(s, Op{Kind: Create, Key: []byte("k"), Value: []byte("v"), ID: []byte("id")})
		view := s.View()
		_, segments := view.SplitReplies(1)
		if got := segments[0](nil)[0]; got != want {
			t.Errorf("at level %d a segment begins with item %d, not %d", level, got, want)
		}
		view.Close()
	}
}
