package loop

import (
	"os"
	"strings"
)

// Switches for comparing designs; see journal/event-loop.md.
var (
	trialAlwaysPark = trial("park")
	trialAlwaysHold = trial("hold")
	trialHandOff    = trial("handoff")
	trialInline     = trial("inline")
	trialAlone      = trial("alone")
	trialNoDoze     = trial("nodoze")
)

func trial(name string) bool { return strings.Contains(os.Getenv("MUSTER_LOOP"), name) }
