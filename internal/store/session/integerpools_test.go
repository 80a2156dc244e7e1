package session

import "testing"

// Integers do not count as strays.
func TestASecondPoolOfIntegersGivesANumberThatWasTakenFromTheFirst(t *testing.T) {
	s := withPool(t, "p", "1", "1", 0)
	s.RaiseLevel(NewestLevel)
	early, earlyToken := take(s, "p", key(1))
	do(s, Op{Kind: Remove, Keys: [][]byte{[]byte("p")}})
	definition, _ := DefinePool([]byte("1"), []byte("1"), 0)
	expectStatus(t, s, &Op{Kind: CreatePool, Key: []byte("q"), Value: definition}, OK)
	late, lateToken := take(s, "q", key(2))
	expectStatus(t, s, &Op{Kind: Create, Key: key(2), Labels: carrying(late, lateToken)}, OK)
	expectStatus(t, s, &Op{Kind: Create, Key: key(1), Labels: carrying(early, earlyToken)}, OK)
}
