package session

import (
	"testing"
	"time"
)

// Every repeat gets TRYAGAIN while its hash slot is frozen, so the first that is served may come at any later time.
func TestAMoveThatIsStuckLeavesNoReplyBehind(t *testing.T) {
	for _, stuck := range []time.Duration{ReplyWindow + time.Second, time.Hour} { // before and after the reply is dropped
		source, target, m := New(), New(), lowerHalf()
		write := Op{Kind: Increment, Key: []byte("b"), Delta: 1, ID: []byte("1")}
		do(source, write)
		do(source, Op{Kind: Increment, Key: []byte("a"), Delta: 1, ID: []byte("stays behind")})
		do(source, *MoveOp(Freeze, m))
		source.Advance(stuck)
		source = reload(t, source)
		deliver(t, m, &source, &target, func(**Store) {})
		if again := do(target, write); again.N != 1 || target.replies.len != 1 {
			t.Errorf("[exactly-once] after %v the repeat got %d, among %d replies", stuck, again.N, target.replies.len)
		}
	}
}
