package main

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// largeLoad saves so many MiB in a new group, and keeps its logs growing.
func largeLoad(mib int) {
	w.form()
	create := func(by way) Op {
		return perform(&lane{}, by, Op{Model: "session", Key: keyIn(0, "large"), Verb: "create", Owner: "owner", Value: fresh() + "+"})[0]
	}
	var planters sync.WaitGroup
	for range 4 {
		planters.Go(func() {
			by, saved := rawWay(newCaller("app")), 0
			expect(p(34), await(patience*float64(mib)/40, func() bool {
				if create(by).Outcome == "ok" {
					saved++
				}
				return saved == 2*mib
			}), "a healthy group did not save %d MiB", mib)
		})
	}
	planters.Wait()
	lightLoad(0.05)
	by := rawWay(newCaller("app"))
	every(0.04, func() {
		if o := create(by); o.Outcome == "ok" {
			perform(&lane{}, by, Op{Model: "session", Key: o.Key, Verb: "delete", Fence: o.GotFence})
		}
	})
}

// large restarts, copies and rolls back a group that is big enough to keep its files.
func large(seconds float64) {
	largeLoad(40)
	expectFilesKept(w.seats[0])
	only := []string{"stop one to five cleanly", "kill at random", "copy a silent voter", "need old or empty disks for the quorum",
		"kill five, with two on old disks", "kill five, with three on old disks, then on the real ones", "copy three frozen voters"}
	faults := slices.DeleteFunc(slices.Concat(plainFaults, diskFaults), func(f fault) bool { return !slices.Contains(only, f.name) })
	inflict(append(faults, interruptedRestarts), seconds/2, p(4, 34))
	finish()
}

// largePowerCuts has logs that are too big for the page cache, and are written otherwise. Each host loses what it had not synced.
func largePowerCuts(seconds float64) {
	largeLoad(160)
	cut := func(hosts int) func([]*voter) {
		return func(v []*voter) { defer powerOff(distinct(ips(v[:hosts]))...)(); sleep(w.between(0, 5)) }
	}
	inflict([]fault{
		{"cut the power of two hosts", cut(2)},
		{"cut the power of three hosts", cut(3)},
		{"cut the power of all, and again as they restart", func(v []*voter) { cut(5)(v); sleep(w.between(1, 8)); cut(5)(v) }},
		{"empty a disk, and then cut the power of three others", func(v []*voter) {
			kill(v[4])
			v[4].disk = w.diskAt(v[4].ip())
			revive(v[4])
			settle(p(12, 19), v[4])
			cut(3)(v)
		}},
	}, seconds/2, p(4, 20, 34))
	finish()
}

var interruptedRestarts = fault{"kill five again and again, as they restart", func(v []*voter) {
	for range 6 {
		restart(v)
		sleep(w.between(0.1, 2))
	}
}}

// expectFilesKept restarts a group. Some voter's new subdirectory must then have a file of its old one.
func expectFilesKept(v []*voter) {
	files := func() []string {
		names, _ := filepath.Glob(filepath.Join(w.dir, "disks", "*", "*", "*"))
		return names
	}
	kill(v...)
	before := map[string]os.FileInfo{}
	for _, name := range files() {
		f, err := os.Open(name) // so that no new file gets its inode
		must(err)
		defer f.Close()
		before[name], err = f.Stat()
		must(err)
	}
	revive(v...)
	settle(p(4, 20), v...)
	kept := 0
	for _, name := range files() {
		info, err := os.Stat(name)
		for _, old := range before {
			if err == nil && before[name] == nil && os.SameFile(info, old) {
				kept++
			}
		}
	}
	note("%d of %d files were kept", kept, len(before))
	expect(p(156), kept > 0, "a group of 40 MiB kept no file when it restarted")
}
