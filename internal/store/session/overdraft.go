package session

// Overdraft is how far owners and labels may take a full store past its limit.
// Remembered replies may take it as far again. Package memory's formula allows for both.
func Overdraft(limit int64) int64 { return max(min(limit, 4<<20), limit/16) }
