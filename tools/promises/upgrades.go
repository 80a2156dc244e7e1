package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

const (
	// lastRelease is the one from which a serving fleet can be upgraded.
	lastRelease = "07abe896"
	// lastWithoutWitnesses must be stopped and migrated.
	lastWithoutWitnesses = "939c3e24"
)

// rewording has the errors that a group remembers for a repeat, and whose text has changed since the last release.
var rewording = strings.NewReplacer(
	"the session has an owner and a fence that this write does not hold, or the whole owner has been fenced: stop acting for it, or read it and hand it over",
	"the write does not have the session's owner and fence, or the whole owner has been fenced: stop acting for it, or read it and hand it over. "+
		"If it has come from a fenced owner, its heir must give IFOWNER",
	"an heir has itself been fenced:", "an heir has itself been fenced, or the sender has:")

// inTodaysWords lets replies of the two builds be compared.
func inTodaysWords(reply any) any {
	switch r := reply.(type) {
	case failure:
		return failure(rewording.Replace(string(r)))
	case []any:
		list := slices.Clone(r)
		for i := range list {
			list[i] = inTodaysWords(list[i])
		}
		return list
	}
	return reply
}

// mixing, while set, makes a voter that starts take either binary.
var mixing atomic.Bool

func anyBinary() string {
	if mixing.Load() && w.rng.IntN(5) < 2 {
		return w.old
	}
	return w.muster
}

// upgradeTo installs a binary, and restarts the fleet on it by running the command with once or with persist.
func (e estate) upgradeTo(binary string, operate func([]int, ...string) bool) {
	for _, m := range those(e, func(m *machine) bool { return m.member.Load() }) {
		m.install(binary)
	}
	if w.muster = binary; len(onReplacedBinary()) == 0 {
		panic("no voter can be seen to run the replaced binary")
	}
	countFault("upgrade")
	operate(p(109, 170), "upgrade", "--watch=1s")
	old := onReplacedBinary()
	expect(p(170), len(old) == 0, "upgrade had succeeded, but these ran the old binary: %q", old)
}

// onReplacedBinary returns the command lines of the voters whose file has been replaced.
func onReplacedBinary() (lines []string) {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range processes {
		binary, _ := os.Readlink(dir + "/exe")
		if line, _ := os.ReadFile(dir + "/cmdline"); strings.HasSuffix(binary, " (deleted)") && strings.Contains(string(line), "\x00serve\x00") {
			lines = append(lines, string(line))
		}
	}
	return lines
}

// upgrade takes ten hosts to this build, back, forward again and through --finish, under load.
func upgrade(float64) {
	e := estate(startMachines(5))
	watchHomes()
	wideLoad()
	takeBackup(w.folder)
	healthy := func() {
		out, err := w.operate("status", "--wait", "60s")
		expect(p(109, 111, 419), err == nil, "%s", out)
	}
	e.upgradeTo(w.checked, once)
	healthy()
	out, _ := w.operate("status")
	if expect(p(110), strings.Contains(out, "rollback open"), "the upgrade was not finished, but status offered no rollback: %s", out) {
		e.upgradeTo(w.old, once)
		healthy()
		e.upgradeTo(w.checked, persist)
		healthy()
	}
	restartProxy(syscall.SIGTERM, "8s")
	once(p(109, 419), "upgrade", "--finish")
	healthy()
	persist(p(104), "move", "--hash-slots", "1024-4095", "--to", "1")
	sleep(3)
	e.finish()
}

// mixed has each voter that starts in a storm take either build. Then all take this one, and the storm goes on across --finish.
func mixed(seconds float64) {
	w.form()
	wideLoad()
	w.muster = w.checked
	mixing.Store(true)
	rage(seconds/2, append(plainOverlaps, powerCut), nil, noChore)
	mixing.Store(false)
	laggard := w.seats[0][0]
	reinstall := func(vs ...*voter) {
		stop(syscall.SIGTERM, vs...)
		revive(vs...)
		settle(p(4, 171), everyVoter()...)
	}
	laggard.binary = w.old
	for _, ip := range everyHost() {
		reinstall(votersOn(ip)...)
		once(p(111), "status", "--wait", "60s")
	}
	_, err := w.operate("upgrade", "--finish", "--force")
	expect(p(110, 117), err != nil, "the upgrade was finished beside a voter of the last release")
	restart(w.seats[0]) // all five, at mixed levels
	settle(p(4, 20), w.seats[0]...)
	laggard.binary = ""
	reinstall(laggard)
	expectHealth("every voter had been upgraded")
	together(func() { persist(p(109, 419), "upgrade", "--finish") }, func() { rage(seconds/2, append(plainOverlaps, powerCut), diskOverlaps, keepMoving) })
	insist(p(104), "move", "--finish")
	finish()
}

// migrate stops a fleet that has no witnesses, and starts it on this build. It must serve nothing until the command has run.
func migrate(float64) {
	w.form()
	loading.Store(true)
	for g := range w.groups {
		for _, step := range []func(way){func(by way) { appendToLog(g, by) }, func(by way) { useSession(g, by, false) }} {
			by := rawWay(newCaller("app"))
			every(0.02, func() { step(by) })
		}
	}
	sleep(5)
	all := slices.Concat(w.seats...)
	kill(all...)
	w.muster = w.checked
	lift := ban(p(5, 148), "it had not been migrated", all...)
	revive(all...)
	sleep(5)
	lift()
	countFault("migrate")
	stop := meanwhile(0.05, func() {
		if len(w.witnesses) == 0 && len(w.rows("witness")) > 0 {
			w.startWitnesses()
		}
	})
	args := []string{"migrate", "--witness-hosts", namesOf(witnessHosts)}
	if out, _ := w.operateIn(w.folder, w.between(0, 1), args...); codeIn(out) != "" {
		args = append(args, "--confirm", codeIn(out))
	}
	persist(p(148), args...)
	stop()
	settle(p(148), all...)
	sleep(3)
	finish()
}
