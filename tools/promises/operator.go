package main

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// plan returns the command that confirms a plan of recover, or nil. The operator never names anything as dead.
func (w *world) plan(group int) []string {
	command := []string{"recover", "--group", strconv.Itoa(group), "--timeout", "20s"}
	out, _ := w.operate(command...)
	if strings.Contains(out, "--all` does") { // a move's source must come first
		command = []string{"recover", "--all", "--timeout", "20s"}
		out, _ = w.operate(command...)
	}
	if m := regexp.MustCompile(`--confirm (\w+)`).FindStringSubmatch(out); m != nil {
		return slices.Concat(command, []string{"--confirm", m[1]})
	}
	return nil
}

// confirm carries out a plan. If that leaves the repair of aliases undone, it runs the command that is advised.
func (w *world) confirm(group int, plan []string) error {
	out, err := w.operate(plan...)
	if err != nil && strings.Contains(out, "--aliases") {
		w.operate("recover", "--group", strconv.Itoa(group), "--aliases", "--timeout", "20s")
	}
	return err
}

// mend does what an operator would, until the group has five ready voters.
func (w *world) mend(group int) bool {
	vs := w.seats[group]
	return await(patience, func() bool {
		if await(3, func() bool { return allReady(addrs(vs)) }) {
			return true
		}
		if !slices.ContainsFunc(addrs(vs), ready) {
			if plan := w.plan(group); plan != nil {
				w.confirm(group, plan)
			}
			return false
		}
		for _, v := range vs {
			if anyIn("refused", v)() {
				w.replace(v)
			}
		}
		return false
	})
}

func (w *world) replace(v *voter) {
	w.operate("replace", "--group", strconv.Itoa(v.group), "--slot", strconv.Itoa(v.slot), "--with", v.addr, "--timeout", "30s")
}

// recoverAll confirms the plan for all that is latched, and reports whether that was carried out.
func recoverAll() bool {
	out, _ := w.operate("recover", "--all", "--timeout", "20s")
	m := regexp.MustCompile(`--confirm (\w+)`).FindStringSubmatch(out)
	if m == nil {
		return false
	}
	_, err := w.operate("recover", "--all", "--timeout", "20s", "--confirm", m[1])
	return err == nil
}
