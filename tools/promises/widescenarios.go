package main

import (
	"cmp"
	"slices"
)

// underWideLoad forms the fleet, and runs some faults under every kind of client.
func underWideLoad(faults func(seconds float64)) func(float64) {
	return func(seconds float64) {
		w.form()
		wideLoad()
		sleep(2)
		if faults(seconds); rec.Moving {
			insist(p(104), "move", "--finish")
		}
		finish()
	}
}

// underLightLoad is for one fault that needs few clients.
func underLightLoad(name string, fault func()) func(float64) {
	return func(float64) {
		w.form()
		lightLoad(0.05)
		sleep(2)
		countFault(name)
		fault()
		settle(p(34), everyVoter()...)
		finish()
	}
}

// wideDues are what a wide load must reach, whatever the faults are.
var wideDues = p(1, 2, 3, 37, 40, 43, 46, 47, 49, 50, 51, 52, 53, 54, 56, 57, 58, 59, 60, 69, 70, 72, 73, 84, 117, 137, 139, 140, 141, 142, 238, 259)

// pods has every slot on hosts of its own, under a name, and every group and witness harmed at once.
func pods(s scenario, faults func(seconds float64)) scenario {
	s.groups, s.hosts, s.wide, s.named, s.apart, s.longer = 2, 10, true, true, true, 900
	s.stakes, s.due, s.run = append(s.stakes, 9, 11, 12), slices.Concat(s.due, wideDues, p(115)), underWideLoad(faults)
	return s
}

// storms has three groups on seven hosts, and faults that overlap.
func storms(s scenario, faults func(seconds float64)) scenario {
	s.groups, s.hosts, s.wide, s.socket, s.endsDark, s.longer = cmp.Or(s.groups, 3), cmp.Or(s.hosts, 7), true, true, true, 400
	s.stakes, s.due, s.run = append(s.stakes, 11), slices.Concat(s.due, wideDues), underWideLoad(faults)
	return s
}

func wideScenarios() []scenario {
	restored, copied := p(106, 107), p(5, 16, 17, 21, 36)
	withPowerCuts := slices.Concat(plainOverlaps, []overlap{powerCut})
	list := []scenario{
		pods(scenario{name: "pods", plain: true, due: slices.Concat(restored, copied, p(15, 20, 33))}, func(seconds float64) {
			sideBySide(podFaults(), witnessPodFaults(), seconds, true, keepBackingUp)
		}),
		pods(scenario{name: "pods-manual", plain: true, longIDs: true, flags: []string{"--roll-call", "manual"}, due: slices.Concat(restored, copied, p(26))}, func(seconds float64) {
			sideBySide(slices.Concat(podFaults(), replyFaults), witnessPodFaults(), seconds, true, keepBackingUp)
			oneByOne(rollbackFaults[2:3], noChore)
		}),
		pods(scenario{name: "pods-resizing", moving: true, stakes: p(102), due: slices.Concat(restored, copied, p(104))}, func(seconds float64) {
			sideBySide(podFaults(), witnessPodFaults(), seconds, true, resizer.next)
			oneByOne(slices.Concat(rollbackFaults[:3], rollbackFaults[8:10], serviceFaults[2:5], witnessTroubles[:1]), keepMoving)
		}),
		pods(scenario{name: "pods-replies", plain: true, due: restored}, func(float64) { sideBySide(replyFaults, witnessPodFaults(), 0, true, keepBackingUp) }),
		pods(scenario{name: "pods-rollbacks", plain: true, due: slices.Concat(restored, p(23, 24, 122))}, func(float64) { oneByOne(rollbackFaults, keepBackingUp) }),
		{name: "pods-idle", groups: 2, hosts: 10, wide: true, named: true, apart: true, idle: true, longer: 900, stakes: p(9, 11, 12), due: p(3, 15, 49), run: func(seconds float64) {
			w.form()
			goLoad()
			sideBySide(podFaults(), nil, seconds, true, noChore)
			finish()
		}},
		{name: "machines", groups: 2, hosts: firstMachines, wide: true, moving: true, machines: true, longer: 900, stakes: p(11, 102, 109),
			due: slices.Concat(wideDues, restored, p(78, 101, 170)), run: changingMachines},
		{name: "upgrade", groups: 3, hosts: 5, wide: true, moving: true, machines: true, apart: true, from: lastRelease, longer: 600, stakes: p(109, 110), due: slices.Concat(wideDues, restored, p(170)), run: upgrade},
		{name: "upgrade-mixed", groups: 3, hosts: 7, wide: true, moving: true, from: lastRelease, longer: 400, stakes: p(11, 110), due: wideDues, run: mixed},
		{name: "migrate", groups: 2, hosts: 10, from: lastWithoutWitnesses, stakes: p(148), run: migrate},
		storms(scenario{name: "overlaps", pristine: true}, func(seconds float64) { rage(seconds, withPowerCuts, nil, noChore) }),
		storms(scenario{name: "overlaps-long", pristine: true, longIDs: true}, func(seconds float64) { longShare = 0.15; rage(seconds, withPowerCuts, nil, noChore) }),
		storms(scenario{name: "overlaps-moves", pristine: true, moving: true, stakes: p(102)}, func(seconds float64) { rage(seconds, withPowerCuts, nil, keepMoving) }),
		storms(scenario{name: "overlaps-resizes", groups: 2, moving: true, stakes: p(102)}, func(seconds float64) { rage(seconds, plainOverlaps, nil, resizer.next) }),
		storms(scenario{name: "overlaps-disks", stakes: p(9, 12, 19)}, func(seconds float64) { rage(seconds, withPowerCuts, diskOverlaps, noChore) }),
		storms(scenario{name: "overlaps-disks-moves", moving: true, stakes: p(9, 12, 19, 102)}, func(seconds float64) { rage(seconds, withPowerCuts, diskOverlaps, keepMoving) }),
		storms(scenario{name: "overlaps-clocks", pristine: true, moving: true, stakes: p(236)}, func(seconds float64) {
			skew(w.victims(0, true)[:coveredClocks], 7200) // every run meets both sides of the promise's limit
			skew(w.seats[1], 7200)
			rage(seconds, withPowerCuts, clockFaults, keepMoving)
		}),
		storms(scenario{name: "overlaps-ext4", ext4: true, moving: true, stakes: p(12, 33, 175)}, func(seconds float64) {
			rage(seconds, slices.Concat(withPowerCuts, []overlap{powerCut, powerCut}), slices.Concat(sickDisks, sickDisks, diskOverlaps), keepMoving)
		}),
		storms(scenario{name: "service", pristine: true, due: p(13, 133, 135)}, func(float64) { oneByOne(serviceFaults, noChore) }),
		storms(scenario{name: "witness-troubles", hosts: 5, apart: true, stakes: p(133)}, func(float64) { oneByOne(witnessTroubles, noChore) }),
		storms(scenario{name: "witness-disks-ext4", hosts: 5, apart: true, ext4: true, stakes: p(133)}, func(float64) { oneByOne(witnessDiskTroubles, noChore) }),
		storms(scenario{name: "hosts-back", hosts: 5, shared: true, stakes: p(12)}, func(seconds float64) {
			for until := now() + seconds; now() < until; sleep(1.5) {
				if hostsBack(); !sortOut() {
					return
				}
			}
		}),
		{name: "pause-40s-three-leaders", groups: 3, hosts: 7, wide: true, longIDs: true, endsDark: true, stakes: p(6), run: pauseThreeLeaders},
		{name: "drain-hosts", groups: 18, hosts: 20, wide: true, longer: 200, stakes: p(7), run: drainHosts},
		{name: "proxy", groups: 2, hosts: 10, named: true, plain: true, moving: true, stakes: p(11), due: p(81, 82, 83, 84, 85, 88, 431), run: programs},
		{name: "proxy-freezes", groups: 2, hosts: 10, named: true, plain: true, moving: true, stakes: p(11), due: p(81, 237), run: proxyFreezes},
		outliving("splice-follower", freezeSplice(false)),
		outliving("splice-leader", freezeSplice(true)),
		outliving("repeat-at-a-frozen-group", freezeWithRepeat),
		outliving("attempt-at-a-cut-off-leader", cutOffLeaderWithAttempt),
		{name: "witness-third-restarts", groups: 2, hosts: 5, stakes: p(11), run: underLightLoad("restart a witness's third voter", thirdOfAWitness)},
		{name: "dark-host", groups: 2, hosts: 5, six: true, stakes: p(11), run: underLightLoad("leave a host dark after a power cut", darkAfterPowerCut)},
		{name: "dark-host-ext4", groups: 2, hosts: 5, six: true, ext4: true, stakes: p(11), run: underLightLoad("leave a host dark after a power cut", darkAfterPowerCut)},
		{name: "cloned-hosts", groups: 2, hosts: 5, shared: true, stakes: p(9), run: clonedHosts},
	}
	for _, f := range lossyFaults {
		list = append(list, f.scenario())
	}
	return append(list,
		storms(scenario{name: "overlaps-six", six: true, stakes: p(9, 12, 19)}, func(seconds float64) { rage(seconds, withPowerCuts, diskOverlaps, noChore) }),
		storms(scenario{name: "widen", hosts: 5, apart: true, stakes: p(9, 12, 19)}, widen),
		scenario{name: "dead-host-ext4", groups: 4, hosts: 12, zoned: true, shared: true, machines: true, ext4: true, longer: 800, stakes: p(11, 427), run: deadHost},
		scenario{name: "fenced-addresses-ext4", groups: 2, hosts: 10, ext4: true, flags: fencedFlags, stakes: p(11, 199), run: recreateThree},
		scenario{name: "fenced-pause", groups: 2, hosts: 10, endsDark: true, flags: fencedFlags, stakes: p(9, 199), run: underLightLoad("pause three voters beside copies", pauseThreeBesideCopies)},
		scenario{name: "hung-voter", groups: 2, hosts: 10, stakes: p(16), run: hungVoter})
}
