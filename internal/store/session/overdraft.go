package session

// Overdraft is how far owners and labels may take a full store past its limit.
// Remembered replies may take it as far again. Package memory's formula allows for both.
func Overdraft(limit int64) int64 { return max(min(limit, 4<<20), limit/16) }

// OverdraftBytes returns how much of that a write's owner and labels may take. One with a value gets none of it.
func (op *Op) OverdraftBytes() (n int) {
	if op.Kind == Atomic {
		for _, part := range op.Parts() {
			n += part.overdraftBytes()
		}
		return n
	}
	return op.overdraftBytes()
}

func (op *Op) overdraftBytes() int {
	if len(op.Value) > 0 {
		return 0
	}
	return len(op.Owner) + len(op.Labels) + (op.Labels.Count(Tag)+op.Labels.Count(AddTag))*postingBytes
}
