package storage

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// MUSTER_AHEAD lists KiB of zeros, which all voters use in turn for five seconds each.
var trialKiB = strings.Fields(strings.ReplaceAll(os.Getenv("MUSTER_AHEAD"), ",", " "))

func trialAhead(usual int64) int64 {
	if len(trialKiB) == 0 {
		return usual
	}
	n, _ := strconv.Atoi(trialKiB[time.Now().Unix()/5%int64(len(trialKiB))])
	return int64(n) << 10
}
