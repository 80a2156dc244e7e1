// Package trial chooses between designs that are being compared. See journal/round-costs.md.
package trial

import (
	"os"
	"strconv"
	"strings"
)

// Number returns N if MUSTER_TRIAL holds name=N, 1 if it holds only the name, and otherwise usual.
func Number(name string, usual int) int {
	for word := range strings.SplitSeq(os.Getenv("MUSTER_TRIAL"), "+") {
		if key, value, found := strings.Cut(word, "="); key == name && found {
			usual, _ = strconv.Atoi(value)
		} else if key == name {
			usual = 1
		}
	}
	return usual
}

// The designs.
var (
	Yield   = Number("yield", 0) > 0
	Defer   = Number("defer", 0) > 0
	Beat    = Number("beat", 0) > 0
	Stretch = Number("stretch", 0)
	Quiet   = Number("quiet", 0) > 0
	Listen  = Number("listen", 0)
	Share   = Number("share", 0) > 0
	Quick   = Number("quick", 3)
	Busy    = Number("busy", 100)
	Pace    = Number("pace", 4000)
	Late    = Number("late", 24)
	Hedge   = Number("hedge", 2000)
	Ahead   = Number("ahead", 256)
)
