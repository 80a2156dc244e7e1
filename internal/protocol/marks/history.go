package marks

import "example.com/muster/internal/protocol/history"

// A mark is a signed History, which ends at a Position.
type (
	History  = history.History
	Position = history.Position
)

// CoveredBy reports whether the mark is no evidence against a history. An operator's
// founding becomes the oldest one, which is how it writes off all earlier marks.
func (m Mark) CoveredBy(h History) bool { return h.Judge(m.Position()) != history.Lost }
