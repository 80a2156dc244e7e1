package witness

import (
	"testing"
)

func TestOnlyThePassOrAnOperatorChangesARecord(t *testing.T) {
	b, pass := newBench(t), Pass{7}
	tells := func(reply Reply, want Pass) {
		t.Helper()
		if reply.Pass != want {
			t.Fatalf("[record] the reply to a %v has the pass %x, and should have %x", reply.Op, reply.Pass, want)
		}
	}
	noted := note(first, 11, 2, 0, 2)
	noted.Pass = pass
	b.expect(OK, noted)
	deletion := Request{Op: Delete, ID: own, Base: Position{second, 21, 9}}
	for _, q := range []Request{noted, note(first, 99, 2, 0, 2), b.take(second, first), b.creation(other), deletion} {
		for _, q.Pass = range []Pass{{}, {8}} {
			tells(b.expect(Forbidden, q), Pass{})
		}
	}
	take := b.take(second, first)
	take.Proof = []byte("verified already")
	tells(b.expect(OK, take), pass)
	noted.Base = Position{second, 21, 5}
	b.expect(OK, noted)
	take.Version = b.record().Version
	tells(b.expect(OK, take), Pass{}) // the order is replayed once its era serves
}
