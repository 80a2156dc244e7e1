package flow

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// trials is MUSTER_TRIAL, such as "pace=3;pace=5,hedge=3". All voters take its
// parts in turn, for five seconds each, so that the same machines try them all.
var trials = func() (all []map[string]float64) {
	for part := range strings.SplitSeq(os.Getenv("MUSTER_TRIAL"), ";") {
		settings := map[string]float64{}
		for setting := range strings.SplitSeq(part, ",") {
			name, value, _ := strings.Cut(setting, "=")
			settings[name], _ = strconv.ParseFloat(value, 64)
		}
		all = append(all, settings)
	}
	return all
}()

// trial scales d by the present value of a setting, or by its usual one.
func trial(name string, usual float64, d time.Duration) time.Duration {
	if value, set := trials[time.Now().Unix()/5%int64(len(trials))][name]; set {
		usual = value
	}
	return time.Duration(usual * float64(d))
}
