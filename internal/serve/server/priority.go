package server

import (
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/witness"
)

// Every answer of every group waits for one of a few witnesses' leaders, and Linux gives each of those the share of one process.
// So where a crowd of data voters shares a machine with witnesses, the data voters lower their own priority. See journal/starved-witnesses.md.

const (
	// crowdWeight is what the crowd then weighs on each processor, in ordinary processes. Other programs cannot starve it.
	crowdWeight = 2
	// Each step of niceness divides a thread's weight by niceStep.
	niceStep, nicest = 1.25, 19
)

// nicenessBeside returns that of a data voter, given all the voters of its machine.
func nicenessBeside(voters []fleet.Voter, processors int) int {
	crowd := len(slices.DeleteFunc(slices.Clone(voters), func(v fleet.Voter) bool { return witness.Is(v.Group) }))
	if crowd == len(voters) || crowd <= crowdWeight*processors {
		return 0
	}
	return min(int(math.Log(float64(crowd)/float64(crowdWeight*processors))/math.Log(niceStep)), nicest)
}

// yieldToWitnesses leaves alone a priority that the operator has chosen. If Linux refuses, that only costs time.
func (s *server) yieldToWitnesses() {
	voters := s.cfg.Fleet.VotersOn(s.cfg.Host)
	if s.cfg.Fleet.Local() {
		voters = slices.Collect(s.cfg.Fleet.Everyone())
	}
	if nice := nicenessBeside(voters, runtime.NumCPU()); nice > 0 && nicenessOf(0) == 0 {
		s.log.Info("lowering this process's priority, since many data voters share this machine with witnesses", "nice", nice)
		setNiceness(nice)
	}
}

// nicenessOf takes a thread's id, or 0 for the caller.
func nicenessOf(thread int) int {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
	if err != nil {
		return nicest
	}
	return 20 - priority
}

// setNiceness sets that of every thread. A new one inherits its maker's, so it looks again until it has found none to change.
func setNiceness(nice int) {
	for changed := true; changed; {
		changed = false
		for _, thread := range ownThreads() {
			if nicenessOf(thread) < nice {
				changed = unix.Setpriority(unix.PRIO_PROCESS, thread, nice) == nil || changed
			}
		}
	}
}

func ownThreads() (ids []int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
