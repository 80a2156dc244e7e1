package main

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// confirmAndRepair carries out a plan of recover, which ends with a repair of aliases.
// A repair needs every group, so the group's clock stands still while a fault keeps another one down.
func (g *group) confirmAndRepair(confirm []string) {
	timer, last := g.newCrew(), now()
	defer timer.stop()
	timer.repeat(50*time.Millisecond, func() {
		at := now()
		g.excuse(at - last)
		last = at
	})
	g.operator(confirm...)
	g.repairAliases()
}

// repairAliases does what `status` advises, for as long as the group is closed to aliases and another is down.
func (g *group) repairAliases() {
	g.await(func() bool {
		if !slices.ContainsFunc(g.running, func(p *process) bool { return len(p.host.status().Unrepaired) > 0 }) {
			return true
		}
		if choices := choicesIn(g.operator("recover", "--aliases")); choices != nil {
			g.ledger.judge(oneAlias, g.lossy.Load(), "at %v, a repair found an alias on two sessions, though nothing had been lost", now())
			g.add(g.Counts, "operator: recover, asked who keeps an alias", 1)
			g.operator(append(choices, "--aliases")...)
		}
		time.Sleep(time.Second)
		return false
	})
}

// excuse takes the moment that has just passed off the group's clock, if its own five voters are ready and a fault keeps
// another group down. That group has a limit of its own, and two cannot excuse each other.
func (g *group) excuse(moment time.Duration) {
	isKeptDown := func(other *group) bool { return other.struck.Load() && other.readySlots() <= slots/2 }
	if g.readySlots() == slots && slices.ContainsFunc(g.groups[:], isKeptDown) {
		g.excused.Add(int64(moment))
		g.add(g.Counts, "repairs that waited for another group's fault, ms", int(moment.Milliseconds()))
	}
}

// readySlots goes by the watchers' latest probes.
func (g *group) readySlots() (ready int) {
	for slot := range slots {
		if g.home[slot].ready.Load() || g.away[slot].ready.Load() {
			ready++
		}
	}
	return ready
}

var secondChoice = regexp.MustCompile(`--take \w+\. To take it from \S+ --take (\w+)\.`)

// choicesIn returns a recover that settles each pair in a repair's output, or nil. The session with the reservation keeps
// the alias. Which does is of no account here, since the loss that made the pair excuses either.
func choicesIn(words []string) (command []string) {
	for _, match := range secondChoice.FindAllStringSubmatch(strings.Join(words, " "), -1) {
		command = append(command, "--take", match[1])
	}
	if command == nil {
		return nil
	}
	return append([]string{"recover"}, command...)
}
