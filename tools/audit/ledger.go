package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
)

// A rule is something that the documents promise.
type rule string

const (
	saved        rule = "1 a saved write survives"
	savedSince   rule = "1 so does one saved after a recover"
	unlisted     rule = "1 and one that no plan listed"
	majority     rule = "1 a minority answers nothing"
	linear       rule = "2 sessions are linearizable"
	oneHolder    rule = "3 one ready process a slot"
	noCopy       rule = "3 a superseded copy is refused"
	reachable    rule = "3 no client is stranded at a copy"
	rejoins      rule = "4 voters rejoin unaided"
	latches      rule = "5 doubt latches the group"
	mends        rule = "5 replace and recover mend it"
	noticed      rule = "5 a rollback latches the group"
	threeSuffice rule = "three current disks restart a group"
	independent  rule = "one witness, and no other group, is needed"
	receipted    rule = "nothing is answered without a witness"
	told         rule = "the Go client is told of a loss"
	noAlarm      rule = "and of none that did not happen"
	whole        rule = "a transaction is all or nothing"
	gated        rule = "a new command waits for five upgrades"
	finishes     rule = "an operator's command can be resumed"
	backedUp     rule = "a restore brings back the backup's time"
	certain      rule = "a refused write is not applied"
	once         rule = "an ID takes effect once"
	growth       rule = "versions and fences only grow"
	inOrder      rule = "a pipeline runs in order"
	notEarly     rule = "expiry is never early"
	notEarlyIdle rule = "nor in an idle group"
	reported     rule = "every expiry is an event"
	oneAlias     rule = "an alias has one session"
	findable     rule = "look-ups find the carrier"
	listed       rule = "a listing has each session once"
	wrapped      rule = "ONCE applies a write to a hash or list once"
	unswept      rule = "no live alias is swept"
	consumed     rule = "consumers that wait get every event"
	spliced      rule = "a frozen splice repeats no write"
	notSeated    rule = "a copy of a voter that answers is refused"
	outlived     rule = "no attempt outlives the memory of its ID"
	loggedIn     rule = "a password in force is not refused"
	travels      rule = "a rollback undoes no move"
	merged       rule = "merging a split bundle keeps both changes"
	counted      rule = "INCR counts every success"
	bounded      rule = "the size limits are as stated"
	answered     rule = "every reply is a documented one"
	noCrash      rule = "no voter exits by itself"

	proxyOnce      rule = "proxy: once, in order, and errors are true"
	proxyFinishes  rule = "proxy: it finishes for a program that hung up"
	proxyShutsDown rule = "proxy: a shutdown answers all that it applied"
	proxyLists     rule = "proxy: KEYS and DBSIZE miss nothing"
	proxyScans     rule = "proxy: SCAN misses nothing"
	proxyBarrier   rule = "proxy: a listing keeps its place in a pipeline"
	proxyTells     rule = "proxy: a loss closes every connection first"
	proxyStays     rule = "proxy: it does not crash"
)

var rules = []rule{saved, savedSince, unlisted, majority, linear, oneHolder, noCopy, notSeated, reachable, rejoins, latches, mends, noticed,
	threeSuffice, independent, receipted, told, noAlarm,
	certain, once, growth, whole, gated, finishes, backedUp, wrapped, unswept, consumed, spliced, outlived, travels, merged, loggedIn,
	inOrder, notEarly, notEarlyIdle, reported, oneAlias, findable, listed, counted, bounded, answered, noCrash,
	proxyOnce, proxyFinishes, proxyShutsDown, proxyLists, proxyScans, proxyBarrier, proxyTells, proxyStays}

// maxExamples is how many breaches of a rule, about the same groups, are spelled out.
const maxExamples = 3

// A ledger is the outcome of one fleet's audit.
type ledger struct {
	mu              sync.Mutex
	Name            string
	Checked, Broken map[rule]int
	Examples        map[rule]map[groupSet][]string
	Faults, Counts  map[string]int
	// Breaches divides Broken by the groups whose data each breach was about.
	Breaches map[rule]map[groupSet]int
	// Issues are the known issues that its faults provoked, and the groups that met each.
	Issues map[statedLimit]groupSet
	// Recovered has the groups that had lost their disks when an operator confirmed their recover.
	Recovered groupSet
	// Upgraded is set if the fleet began on the last release.
	Upgraded bool
}

func newLedger(name string) *ledger {
	return &ledger{Name: name, Checked: map[rule]int{}, Broken: map[rule]int{}, Examples: map[rule]map[groupSet][]string{},
		Faults: map[string]int{}, Counts: map[string]int{}, Breaches: map[rule]map[groupSet]int{}, Issues: map[statedLimit]groupSet{}}
}

// judge is for a check that is about no group's data, so that nothing can account for a breach.
func (l *ledger) judge(r rule, held bool, format string, args ...any) bool {
	return scope{l, 0}.judge(r, held, format, args...)
}

// judge is for a check of the keys that have the group's hash tag.
func (g *group) judge(r rule, held bool, format string, args ...any) bool {
	return scope{g.ledger, only(g.number)}.judge(r, held, format, args...)
}

// A scope judges the data of some groups.
type scope struct {
	*ledger
	groups groupSet
}

// about returns the scope of some keys and aliases. It ignores an empty one.
func (l *ledger) about(keys ...string) scope {
	s := scope{ledger: l}
	for _, key := range keys {
		if key != "" {
			s.groups |= only(firstOwner(key))
		}
	}
	return s
}

// judge counts one check of a rule, and returns held. The rest describes a breach.
func (s scope) judge(r rule, held bool, format string, args ...any) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Checked[r]++; held {
		return true
	}
	if s.Broken[r]++; s.Broken[r] == 1 {
		s.Breaches[r], s.Examples[r] = map[groupSet]int{}, map[groupSet][]string{}
	}
	if s.Breaches[r][s.groups]++; s.Breaches[r][s.groups] <= maxExamples {
		s.Examples[r][s.groups] = append(s.Examples[r][s.groups], fmt.Sprintf(format, args...))
	}
	return false
}

// add counts n more in Faults or Counts.
func (l *ledger) add(table map[string]int, what string, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	table[what] += n
}

// raise keeps the greatest n in Counts.
func (l *ledger) raise(what string, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Counts[what] = max(l.Counts[what], n)
}

// summarize prints the tables.
func summarize(out io.Writer, v *verdict, within, beyond []*ledger) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	printTable(w, "FAULTS", within, func(l *ledger) map[string]int { return l.Faults })
	printTable(w, "RECORDED", within, func(l *ledger) map[string]int { return l.Counts })
	fmt.Fprintf(w, "\nPROMISE\tCHECKS\tVERDICT\n")
	for _, r := range rules {
		fmt.Fprintf(w, "%s\t%d\t%s\n", r, v.checked[r], v.of(r))
	}
	for _, l := range beyond {
		for name := range l.Faults {
			fmt.Fprintf(w, "\nBeyond the limits, %s (%s): recover was run %d times, and ErrLost returned %d times.\n",
				name, l.Name, l.Counts["operator: recover"], l.Counts["Go client: ErrLost"])
		}
		fmt.Fprintf(w, "  judged with no excuse\t%d operations before it, and %d after\n", l.Counts["operations before a loss"], l.Counts["operations after a loss"])
		for _, r := range slices.Sorted(maps.Keys(l.Broken)) {
			fmt.Fprintf(w, "  %s\tbroken in %d of %d\n", r, l.Broken[r], l.Checked[r])
		}
	}
	fmt.Fprint(w, v.examples)
}

// printTable prints a column for each fleet.
func printTable(w io.Writer, title string, fleets []*ledger, table func(*ledger) map[string]int) {
	rows := map[string]int{}
	fmt.Fprint(w, "\n", title)
	for _, l := range fleets {
		fmt.Fprint(w, "\t", strings.ToUpper(l.Name))
		maps.Copy(rows, table(l))
	}
	fmt.Fprintln(w)
	for _, what := range slices.Sorted(maps.Keys(rows)) {
		fmt.Fprint(w, what)
		for _, l := range fleets {
			fmt.Fprint(w, "\t", table(l)[what])
		}
		fmt.Fprintln(w)
	}
}
