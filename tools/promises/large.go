package main

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// large restarts, copies and rolls back a group that is big enough to keep its files, while its logs keep growing.
func large(seconds float64) {
	w.form()
	create := func(by way) Op {
		return perform(&lane{}, by, Op{Model: "session", Key: keyIn(0, "large"), Verb: "create", Owner: "owner", Value: fresh() + "+"})[0]
	}
	var planters sync.WaitGroup
	for range 4 {
		planters.Go(func() {
			by, saved := rawWay(newCaller("app")), 0
			expect(p(34), await(patience, func() bool {
				if create(by).Outcome == "ok" {
					saved++
				}
				return saved == 80
			}), "a healthy group did not save 40 MiB")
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
	expectFilesKept(w.seats[0])
	only := []string{"stop one to five cleanly", "kill at random", "copy a silent voter", "need old or empty disks for the quorum",
		"kill five, with two on old disks", "kill five, with three on old disks, then on the real ones", "copy three frozen voters"}
	faults := slices.DeleteFunc(slices.Concat(plainFaults, diskFaults), func(f fault) bool { return !slices.Contains(only, f.name) })
	inflict(append(faults, interruptedRestarts), seconds/2, p(4, 34))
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
