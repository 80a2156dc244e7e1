package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

func isManual() bool { return slices.Contains(w.flags, "manual") }

// codeIn returns the name of the plan that a command's output offers, or "".
func codeIn(out string) string {
	if m := regexp.MustCompile(`--confirm (\w+)`).FindStringSubmatch(out); m != nil {
		return m[1]
	}
	return ""
}

// giveUpCopies accepts the loss of sessions that another group's disks may still have. Only a scenario that loses writes at random may.
const giveUpCopies = "--give-up-copies"

// planFor returns the command that confirms a plan of recover for the group in which these processes run, or nil.
func planFor(running []*voter) []string {
	command := slices.Concat([]string{"recover"}, running[0].flags(), []string{"--timeout", "20s"})
	out, _ := w.operate(command...)
	if strings.Contains(out, "--all` does") || strings.Contains(out, giveUpCopies) { // one plan for a move's groups may keep its sessions
		command = []string{"recover", "--all", "--timeout", "20s"}
		out, _ = w.operate(command...)
	}
	if strings.Contains(out, giveUpCopies) && rec.Lossy {
		command = append(command, giveUpCopies)
		out, _ = w.operate(command...)
	}
	if m := regexp.MustCompile(`(?m)--dead (w\S+)$`).FindStringSubmatch(out); m != nil && codeIn(out) == "" && areDead(m[1], running) {
		command = append(command, "--dead", m[1])
		out, _ = w.operate(command...)
	}
	if codeIn(out) == "" {
		return nil
	}
	return append(command, "--confirm", codeIn(out))
}

// areDead reports whether the names of a --dead flag are true. No witness ends for good, so a group's recover waits for one that is silent.
// A witness's own may name a slot in which only the process to be seated runs.
func areDead(names string, running []*voter) bool {
	var processes [6]int
	for _, v := range running {
		processes[v.slot]++
	}
	whole := fmt.Sprint("w", running[0].group)
	dead := map[string]bool{whole: slices.Max(processes[:]) <= 1}
	for slot, n := range processes {
		dead[fmt.Sprint(whole, "-s", slot)] = n <= 1
	}
	return running[0].witness && !slices.ContainsFunc(strings.Split(names, ","), func(name string) bool { return !dead[name] })
}

// confirm carries out a plan. If that leaves the repair of aliases undone, it runs the command that is advised.
func (w *world) confirm(plan []string) error {
	out, err := w.operate(plan...)
	if err != nil && strings.Contains(out, "--aliases") {
		repairAliases()
	}
	return err
}

// repairAliases runs the repair in each group that waits for one, and reports whether none did.
func repairAliases() (whole bool) {
	whole = true
	for g, vs := range w.seats {
		if !slices.ContainsFunc(vs, func(v *voter) bool { return len(statusOf(v.addr).Unrepaired) > 0 }) {
			continue
		}
		whole = false
		command := []string{"recover", "--group", strconv.Itoa(g), "--aliases", "--timeout", "20s"}
		out, _ := w.operate(command...)
		if choices := choicesIn(out); choices != nil {
			expect(p(52), lossHasBegun(), "a repair found an alias on two sessions, though nothing had been lost")
			w.operate(append(command, choices...)...)
		}
	}
	return whole
}

var secondChoice = regexp.MustCompile(`--take \w+\.\s+To take it from \S+\s+--take (\w+)\.`)

// choicesIn settles each pair in a repair's output. Which session keeps an alias is of no account, since the loss excuses either.
func choicesIn(out string) (flags []string) {
	for _, match := range secondChoice.FindAllStringSubmatch(out, -1) {
		flags = append(flags, "--take", match[1])
	}
	return flags
}

// holders returns a ready process for each slot that has one.
func holders(running []*voter) (seated []*voter) {
	for _, v := range running {
		if ready(v.addr) {
			seated = append(slices.DeleteFunc(seated, func(x *voter) bool { return x.slot == v.slot }), v)
		}
	}
	return seated
}

func (w *world) mend(group int) bool { return mendAmong(w.seats[group]) }

// mendAmong does what an operator would, until each of a group's slots has a process that is ready.
func mendAmong(running []*voter) bool {
	return await(patience, func() bool {
		var seated []*voter
		if await(3, func() bool { seated = holders(running); return len(seated) == len(running[0].peers()) }) {
			return true
		}
		if len(seated) == 0 {
			if plan := planFor(running); plan != nil {
				w.confirm(plan)
			}
			return false
		}
		for _, v := range running {
			if anyIn("refused", v)() && !slices.ContainsFunc(seated, func(x *voter) bool { return x.slot == v.slot }) {
				w.replace(v)
				seated = append(seated, v)
			}
		}
		return false
	})
}

// aid requires that an operator can mend a group.
func aid(running []*voter) bool {
	mended, why := mendAmong(running), ""
	if !mended {
		why = describe(addrs(running))
	}
	return expect(p(18, 28, 34), mended, "no operator's command mended %s:%s", running[0].groupName(), why)
}

func aidAll() {
	inEach(w.witnesses, func(vs []*voter) { aid(vs) })
	inEach(w.seats, func(vs []*voter) { aid(vs) })
	expect(p(34, 210), await(patience, repairAliases), "the aliases could not be repaired")
}

func (w *world) replace(v *voter) error {
	_, err := w.operate(slices.Concat([]string{"replace"}, v.flags(), []string{"--slot", strconv.Itoa(v.slot), "--with", v.addr, "--timeout", "30s"})...)
	return err
}

// recoverAll confirms the plan for all that is latched, and reports whether that was carried out.
func recoverAll() bool {
	out, _ := w.operate("recover", "--all", "--timeout", "20s")
	if codeIn(out) == "" {
		return false
	}
	_, err := w.operate("recover", "--all", "--timeout", "20s", "--confirm", codeIn(out))
	return err == nil
}

// once requires that a command succeeds at its first try.
func once(promises []int, args ...string) bool {
	out, err := w.operateIn(w.folder, 200, args...)
	return expect(promises, err == nil, "muster %v failed: %s", args, out)
}

func persist(promises []int, args ...string) bool { return persistIn(w.folder, promises, args...) }

// persistIn kills a command twice at random, and then repeats it until it succeeds.
func persistIn(folder string, promises []int, args ...string) bool {
	var out string
	attempts := 0
	return expect(promises, await(3*patience, func() bool {
		limit := float64(patience)
		if attempts++; attempts <= 2 {
			limit = w.between(0, 1.5)
		}
		var err error
		if out, err = w.operateIn(folder, limit, args...); err == nil {
			return true
		}
		if attempts > 1 && args[0] == "restore" && strings.Contains(out, "has finished already") { // it was killed as it ended. What it left is judged as usual
			return true
		}
		if i := slices.Index(args, "--confirm"); i >= 0 && codeIn(out) != "" { // the plan has changed
			args[i+1] = codeIn(out)
		}
		if strings.Contains(out, "merges") { // it advises this after a split of the bundle
			w.operate("apply")
		}
		sleep(w.between(0, 1))
		return false
	}), "muster %v kept failing: %s", args, out)
}
