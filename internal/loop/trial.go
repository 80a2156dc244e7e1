package loop

import (
	"os"
	"strings"
	_ "unsafe" // for linkname
)

// Switches for comparing designs; see journal/event-loop.md.
var (
	trialAlwaysPark = trial("park")
	trialAlwaysHold = trial("hold")
	trialHandOff    = trial("handoff")
	trialInline     = trial("inline")
	trialAlone      = trial("alone")
	trialYield      = trial("yield")
	trialNoDoze     = trial("nodoze")
)

func trial(name string) bool { return strings.Contains(os.Getenv("MUSTER_LOOP"), name) }

//go:linkname goyield runtime.goyield
func goyield()
