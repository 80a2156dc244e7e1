package bench

import (
	"os"
	"strings"
	"time"

	"example.com/muster/internal/tuning/trial"
)

// MUSTER_TRIAL lists settings, such as "base,third,third+pace2". Each holds for two seconds of the
// wall clock in turn, on all machines at once, so that a machine's moods fall on all of them alike.
func init() {
	settings := strings.Split(os.Getenv("MUSTER_TRIAL"), ",")
	go func() {
		for {
			turn := time.Now().Unix() / 2
			designs := strings.Split(settings[turn%int64(len(settings))], "+")
			trial.Current.Store(&designs)
			if len(settings) == 1 {
				return
			}
			time.Sleep(time.Until(time.Unix(2*turn+2, 0)))
		}
	}()
}
