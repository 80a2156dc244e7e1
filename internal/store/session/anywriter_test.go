package session

import "testing"

func TestAnyProcessCanRepeatAWriteThatNamedItsWriter(t *testing.T) {
	for _, together := range []bool{false, true} {
		for _, firstLevel := range []int{IfOwnerLevel, AnyWriterLevel} {
			s := New()
			s.RaiseLevel(firstLevel)
			fence := do(s, Op{Kind: Create, Key: key(0), Owner: []byte("one")}).Fence
			write := func(writer, heir string) Result {
				op := Op{Kind: Handover, Key: key(0), Fence: fence, Owner: []byte(heir), IfOwner: []byte(writer)}
				if together {
					part := op
					op = Op{Kind: Atomic, Key: key(0)}
					op.AddPart(&part)
				}
				op.ID = []byte("id")
				return do(s, op)
			}
			first := write("one", "two")
			s.RaiseLevel(AnyWriterLevel)
			for _, writer := range []string{"one", "two", ""} {
				again, known := write(writer, "two"), writer == "one" || firstLevel == AnyWriterLevel
				if first.Status != OK || known && (again.Status != OK || again.Version != first.Version) || !known && again.Status != ReusedID {
					t.Errorf("a write at level %d, in a transaction (%t), is repeated by %q with status %d", firstLevel, together, writer, again.Status)
				}
			}
			if status := write("one", "three").Status; status != ReusedID {
				t.Errorf("other arguments give status %d", status)
			}
		}
	}
}
