//go:build full

package hostile

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// harmlessStall is too short to explain an election, which takes 140 ms of silence.
const harmlessStall = 20 * time.Millisecond

// watchMachine measures delays that are no voter's doing, until stop is called. That returns
// the longer of the slowest sync of a file of its own, and the most that one thread of a voter
// has waited for a core.
func (g *group) watchMachine() (stop func() time.Duration) {
	file, err := os.Create(filepath.Join(g.Config.Dir, "stall"))
	if err != nil {
		g.t.Fatal(err)
	}
	before := g.waitsForCores()
	stopped, slowest := make(chan struct{}), make(chan time.Duration)
	go func() {
		defer file.Close()
		var most time.Duration
		for {
			began := time.Now()
			file.WriteAt([]byte{0}, 0)
			file.Sync()
			select {
			case <-stopped:
				slowest <- max(most, time.Since(began))
				return
			case <-time.After(2 * time.Millisecond):
				most = max(most, time.Since(began))
			}
		}
	}()
	return func() time.Duration {
		close(stopped)
		most := <-slowest
		for thread, wait := range g.waitsForCores() {
			most = max(most, wait-before[thread])
		}
		return most
	}
}

// waitsForCores returns how long each thread of each voter has been ready to run, but not running.
func (g *group) waitsForCores() map[string]time.Duration {
	waits := map[string]time.Duration{}
	for _, p := range g.voters {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.Pid()))
		for _, thread := range threads {
			var ran, waited time.Duration
			text, _ := os.ReadFile(thread) // a thread may have ended
			fmt.Sscan(string(text), &ran, &waited)
			waits[thread] = waited
		}
	}
	return waits
}
