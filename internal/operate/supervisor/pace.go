package supervisor

import (
	"fmt"
	"os"
	"runtime"
	"time"
)

// Starting costs a voter as much CPU as a minute of idling. Started as fast as
// they can be forked, thousands starve each other and the file system's
// journal, miss their deadlines, and make yet more work.
const (
	// crowdedAt is how many runnable threads for each core make a machine crowded.
	crowdedAt = 2
	// Starts, at startCost each, then get one core in crowdedShare. They do not
	// stop, because the crowd may be somebody else's and never leave.
	startCost    = 100 * time.Millisecond
	crowdedShare = 4
	// stoppingAtOnce is how many children may be between SIGTERM and their end.
	stoppingAtOnce = 200
)

// gap returns how long to wait between one start and the next.
func gap() time.Duration {
	text, _ := os.ReadFile("/proc/loadavg")
	var averages [3]float64
	var runnable int
	_, _ = fmt.Sscanf(string(text), "%f %f %f %d/", &averages[0], &averages[1], &averages[2], &runnable)
	if runnable > crowdedAt*runtime.NumCPU() {
		return startCost / time.Duration(max(runtime.NumCPU()/crowdedShare, 1))
	}
	return 0
}
