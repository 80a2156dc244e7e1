package client

import "golang.org/x/time/rate"

// Dials that no call needs have budgets. Otherwise an overload, in which every group is late, would have
// every client add hundreds of handshakes a second to it. The clients of a process share its processors, and so these two.
var (
	spareDials     = rate.NewLimiter(rate.Every(tendGap), 2)
	allSearchDials = rate.NewLimiter(100, 600)
)

// newSearchDials returns one client's budget for asking about a leader that may only be slow.
func newSearchDials() *rate.Limiter { return rate.NewLimiter(20, 100) }
