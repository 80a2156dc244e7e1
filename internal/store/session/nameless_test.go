package session

import "testing"

// Each write here comes from the fenced owner "old".
func TestAFencedOwnerThatGivesNoNamePassesForAnother(t *testing.T) {
	s, old, heir, third := bequeathedStore(t, NewestLevel, false), []byte("old"), []byte("heir"), []byte("third")
	fenceOf := func(key string) uint64 { return do(s, Op{Kind: Get, Key: []byte(key)}).Fence }
	shows := func(op Op, symptom string) {
		if status := do(s, op).Status; status != OK {
			t.Errorf("it gets %v when it %s, and so would a healthy program", status, symptom)
		}
	}
	shows(Op{Kind: Handover, Key: []byte("b"), Fence: fenceOf("b"), Owner: third}, "hands its heir's session to a third owner")
	shows(Op{Kind: FenceOwner, Key: heir, Labels: Labels{}.Append(Label{Name: third})}, "fences its heir")

	s = newestStore()
	do(s, Op{Kind: Create, Key: []byte("a"), Owner: old})
	expectStatus(t, s, &Op{Kind: Handover, Key: []byte("a"), Fence: fenceOf("a"), Owner: heir}, OK)
	expectStatus(t, s, &Op{Kind: FenceOwner, Key: old}, OK)
	shows(Op{Kind: Update, Key: []byte("a"), Fence: fenceOf("a")}, "writes a session that left it before the fence")
}
