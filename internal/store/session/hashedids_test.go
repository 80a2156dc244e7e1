package session

import (
	"fmt"
	"testing"
)

func TestIDsThatWereHashedAheadAreThoseThatTheStoreWouldMake(t *testing.T) {
	var ops []Op
	for i := range 3 * lookahead {
		op := [...]Op{
			setOp("key", randomBytes(1, 100)),
			{Kind: FenceOwner, Key: []byte("smf-1"), Keys: [][]byte{[]byte("prefix")}},
			{Kind: Reserve, Key: key(i), Value: key(0), Fence: 7},
		}[i%3]
		if i%5 > 0 {
			op.ID = fmt.Append(nil, i%50)
		}
		ops = append(ops, op)
	}
	writes := encodeOps(ops...)
	compressed, _ := (&Compressor{Eager: true}).Compress(compressibleStore(), writes, &Proposal{Round: 1})
	for level := FirstLevel; level <= NewestLevel; level++ {
		plain, ahead := New(), New()
		plain.RaiseLevel(level)
		plain.Apply(writes)
		ahead.ApplyEntry(compressed, func() { ahead.RaiseLevel(level) })
		if plain.replies.len == 0 || !sameState(plain, ahead) {
			t.Errorf("at level %d the stores differ. They have %d and %d replies", level, plain.replies.len, ahead.replies.len)
		}
	}
}
