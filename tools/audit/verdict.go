package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A breach fails the audit, in any fleet, unless one of two things accounts for it: a recover that was
// confirmed for a group which had served nothing since it lost its disks, or one of the limits in docs/limits.md.
// Either accounts only for the data of the groups that it befell.

// A groupSet has a bit for each group.
type groupSet uint8

func only(group int) groupSet { return 1 << group }

// firstOwner returns the group that has a key's hash slot before any move.
func firstOwner(key string) int { return hashSlotOf(key) * groups / allHashSlots }

const allHashSlots = 16384

// hashSlotOf computes it as Redis Cluster does.
func hashSlotOf(key string) int {
	_, rest, _ := strings.Cut(key, "{")
	if tag, _, closed := strings.Cut(rest, "}"); closed && tag != "" {
		key = tag
	}
	const polynomial = 0x1021
	var crc uint16
	for i := range len(key) {
		crc ^= uint16(key[i]) << 8
		for range 8 {
			crc = crc<<1 ^ polynomial*(crc>>15)
		}
	}
	return int(crc) % allHashSlots
}

// A statedLimit is a stated limit that a fault provokes on purpose.
type statedLimit string

const (
	wholeFleetBack statedLimit = "a group's disks go back together with its witnesses'"
	silentOriginal statedLimit = "a copy takes the slot of a silent voter"
)

// brokenByLoss are the rules that a loss of saved writes can break.
var brokenByLoss = []rule{saved, linear, once, counted, wrapped, listed, oneAlias, findable, unswept, reported, notEarly}

// brokenBy has the rules that each known issue can break.
var brokenBy = map[statedLimit][]rule{
	wholeFleetBack: brokenByLoss,
	silentOriginal: nil, // only one of the two ever counts
}

// underLoad are the rules that the main load reaches, whatever the faults are.
var underLoad = []rule{saved, linear, oneHolder, told, noAlarm, certain, once, growth, whole, finishes, backedUp, wrapped, unswept,
	consumed, inOrder, notEarly, reported, oneAlias, findable, listed, counted, bounded, answered}

// duties has the rules that each fleet must reach. A run in which none of its fleets reached one of them does not pass.
var duties = map[string][]rule{
	"auto":     append([]rule{majority, noCopy, notSeated, reachable, rejoins, latches, mends, noticed, threeSuffice, independent, receipted, noCrash}, underLoad...),
	"manual":   append([]rule{majority, noCopy, notSeated, reachable, rejoins, latches, mends, noCrash}, underLoad...),
	"resizing": append([]rule{majority, noCopy, notSeated, rejoins, latches, noticed, threeSuffice, independent, receipted, noCrash}, underLoad...),
	"sparse":   {saved, linear, oneHolder, majority, noCopy, notSeated, rejoins, latches, notEarlyIdle, noCrash},
	"spliced":  {saved, linear, oneHolder, spliced, once, outlived, noCrash},
	"hosted":   append([]rule{mends}, underLoad...),
	"secured":  append([]rule{mends, merged, loggedIn}, underLoad...),
	"proxy":    {proxyOnce, proxyFinishes, proxyShutsDown, proxyLists, proxyScans, proxyBarrier, proxyTells, proxyStays},
	"upgraded": {gated},
	"beyond":   {savedSince, unlisted, latches, mends, noticed, receipted, told, travels},
}

// provoke records that a fault of this group is about to meet a known issue.
func (g *group) provoke(issue statedLimit) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Issues[issue] |= only(g.number); issue == wholeFleetBack {
		g.Issues[issue] = only(groups) - 1
	}
}

// A verdict is the outcome of a whole run.
type verdict struct {
	checked map[rule]int
	// broken counts the breaches that nothing accounts for, and excused the rest.
	broken, excused map[rule]int
	examples        string
	// due has the rules that the run's fleets must reach.
	due  map[rule]bool
	seen map[statedLimit]bool
}

func weigh(fleets []*ledger) *verdict {
	v := &verdict{checked: map[rule]int{}, broken: map[rule]int{}, excused: map[rule]int{}, due: map[rule]bool{}, seen: map[statedLimit]bool{}}
	for _, l := range fleets {
		kind, _, _ := strings.Cut(l.Name, "-")
		for _, r := range duties[kind] {
			v.due[r] = true
		}
		for _, r := range duties["upgraded"] {
			v.due[r] = v.due[r] || l.Upgraded
		}
		if l.Issues[silentOriginal] != 0 {
			v.seen[silentOriginal] = true
		}
		for _, r := range rules {
			v.checked[r] += l.Checked[r]
			for _, about := range slices.Sorted(maps.Keys(l.Breaches[r])) {
				v.account(l, r, about)
			}
		}
	}
	return v
}

// account looks for what explains a fleet's breaches of a rule in the data of some groups.
func (v *verdict) account(l *ledger, r rule, about groupSet) {
	excused := l.Recovered&about != 0 && slices.Contains(brokenByLoss, r)
	for issue, met := range l.Issues {
		if met&about != 0 && slices.Contains(brokenBy[issue], r) { // even after a recover, which may not be the cause
			excused, v.seen[issue] = true, true
		}
	}
	if excused {
		v.excused[r] += l.Breaches[r][about]
		return
	}
	v.broken[r] += l.Breaches[r][about]
	for _, example := range l.Examples[r][about] {
		v.examples += fmt.Sprintf("\n%s, %q: %s\n", l.Name, r, example)
	}
}

// of returns the words for one rule.
func (v *verdict) of(r rule) string {
	switch {
	case v.broken[r] > 0:
		return fmt.Sprintf("BROKEN %d times", v.broken[r])
	case v.checked[r] == 0 && v.due[r]:
		return "NOT REACHED"
	case v.checked[r] == 0:
		return "not checked by these fleets"
	case v.excused[r] > 0:
		return fmt.Sprintf("held, apart from %d breaches after a recover or beyond a limit", v.excused[r])
	}
	return "held"
}

// lastLine sums the run up, and reports whether it passed.
func (v *verdict) lastLine(seed uint64) (line string, passed bool) {
	var broken, missed, unchecked int
	for _, r := range rules {
		switch {
		case v.broken[r] > 0:
			broken++
		case v.checked[r] == 0 && v.due[r]:
			missed++
		case v.checked[r] == 0:
			unchecked++
		}
	}
	passed = broken+missed == 0 && unchecked < len(rules)
	if line = fmt.Sprintf("Passed with seed %d: %d of the %d rules were checked.", seed, len(rules)-unchecked, len(rules)); !passed {
		line = fmt.Sprintf("FAILED with seed %d: %d rules were broken, and %d were not reached.", seed, broken, missed)
	}
	if len(v.seen) == 0 {
		return line + " No limit was met.", passed
	}
	var names []string
	for _, issue := range slices.Sorted(maps.Keys(v.seen)) {
		names = append(names, string(issue))
	}
	return line + " Limits that were met: " + strings.Join(names, "; ") + ".", passed
}
