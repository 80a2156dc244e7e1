package main

import (
	"os/exec"
	"slices"
)

// laggards tries each form of besideLaggards.
func laggards(float64) {
	w.form()
	fullLoad()
	inflict([]fault{
		{"an old disk and two laggards that were cut off", func(v []*voter) { besideLaggards(v, true, false) }},
		{"an empty disk and two laggards that were cut off", func(v []*voter) { besideLaggards(v, true, true) }},
		{"an old disk and two laggards that were frozen", func(v []*voter) { besideLaggards(v, false, false) }},
		{"an empty disk and two laggards that were frozen", func(v []*voter) { besideLaggards(v, false, true) }},
	}, 0, p(4, 34))
	finish()
}

// besideLaggards freezes two voters, saves writes at the other three, kills those, and starts one on an old or empty disk.
// A frozen process's kernel still takes entries for it. So unless the two were also cut off, they may catch up as they wake.
// The group may serve only if one of their disks then has the last write but one, since a record's tail can supply no more than the last.
func besideLaggards(v []*voter, cutOff, empty bool) {
	thaw, heal := freeze(v[3:]...), func() {}
	if cutOff { // by resets, since a kernel would send dropped packets again, even for a dead process
		heal = w.part(ips(v[3:]), clientIPs, rejecting...)
	}
	old, key := w.copyDisk(v[0].disk), keyIn(v[0].group, "sign")
	expectService(v, "two voters frozen")
	sleep(0.3)
	needed := saveMarker(v[0].group, key)
	last := saveMarker(v[0].group, key) // its note takes the earlier writes out of a record's tail
	kill(v[:3]...)
	heal()
	if !holds(v[1].disk, last) {
		panic("a saved value cannot be found on the disk of a voter that stored it")
	}
	lift := ban(p(1, 5, 10, 12), "only dead voters had the latest writes, or only two disks were left", v...)
	if v[0].disk = old; empty {
		v[0].disk = w.newDisk()
	}
	mayCatchUp, thawWitnesses := !cutOff && !empty, func() {}
	if mayCatchUp {
		thawWitnesses = freeze(slices.Concat(w.witnesses...)...)
	}
	revive(v[0])
	thaw()
	caughtUp := mayCatchUp && await(10, func() bool { return holds(v[3].disk, needed) || holds(v[4].disk, needed) })
	note("a laggard has the last write but one: %v, and the last: %v", caughtUp, holds(v[3].disk, last) || holds(v[4].disk, last))
	thawWitnesses()
	if sleep(5); caughtUp {
		c := newCaller("app")
		defer c.close()
		got := c.insist(2, key, "GET", key)
		expect(p(1, 12, 23), got == last || !decided(got), "%s was saved, but beside two laggards a read got %v", last, got)
		note("a read of the last write got %v", got)
	} else {
		expect(p(5, 23), await(patience, anyIn("recovery-required", v[0], v[3], v[4])), "group %d did not latch beside two laggards", v[0].group)
		lift()
	}
	revive(v[1:3]...)
}

// saveMarker saves a new value, and returns it.
func saveMarker(group int, key string) string {
	c, value := newCaller("app"), fresh()+"-marker"
	defer c.close()
	expect(p(13), c.insist(patience, key, "SET", key, value) == "OK", "group %d saved nothing for %d s, with two voters frozen", group, patience)
	return value
}

func holds(disk, value string) bool { return exec.Command("grep", "-rqaF", value, disk).Run() == nil }
