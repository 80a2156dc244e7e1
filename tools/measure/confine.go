package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// confine gives this process the first l.cores processors, and the voters the rest.
// A voter that is started later shares this process's.
func (l *lab) confine() {
	var ours, theirs unix.CPUSet
	l.Must(unix.SchedGetaffinity(0, &theirs))
	if theirs.Count() <= l.cores {
		l.Fatalf("--cores must be less than the %d that there are", theirs.Count())
	}
	for cpu := 0; ours.Count() < l.cores; cpu++ {
		if theirs.IsSet(cpu) {
			theirs.Clear(cpu)
			ours.Set(cpu)
		}
	}
	for _, p := range slices.Concat(l.voters...) {
		l.pin(p.Pid(), &theirs)
	}
	if l.floor != nil {
		l.pin(l.floor.Pid, &theirs)
	}
	l.pin(os.Getpid(), &ours)
	runtime.GOMAXPROCS(l.cores)
}

// pin sets the processors of every thread of a process. New threads inherit them.
func (l *lab) pin(pid int, cpus *unix.CPUSet) {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	l.Must(err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		unix.SchedSetaffinity(id, cpus) // it may have ended
	}
}
