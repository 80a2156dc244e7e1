package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
)

// A rule is something that the documents promise.
type rule string

const (
	saved     rule = "1 a saved write survives"
	majority  rule = "1 a minority answers nothing"
	linear    rule = "2 sessions are linearizable"
	oneHolder rule = "3 one ready process a slot"
	noCopy    rule = "3 a superseded copy is refused"
	reachable rule = "3 no client is stranded at a copy"
	rejoins   rule = "4 voters rejoin unaided"
	latches   rule = "5 doubt latches the group"
	mends     rule = "5 replace and recover mend it"
	certain   rule = "a refused write is not applied"
	once      rule = "an ID takes effect once"
	growth    rule = "versions and fences only grow"
	inOrder   rule = "a pipeline runs in order"
	notEarly  rule = "expiry is never early"
	reported  rule = "every expiry is an event"
	oneAlias  rule = "an alias has one session"
	findable  rule = "look-ups find the carrier"
	listed    rule = "a listing has each session once"
	counted   rule = "INCR counts every success"
	bounded   rule = "the size limits are as stated"
	answered  rule = "every reply is a documented one"
	noCrash   rule = "no voter exits by itself"
)

var rules = []rule{saved, majority, linear, oneHolder, noCopy, reachable, rejoins, latches, mends, certain, once, growth,
	inOrder, notEarly, reported, oneAlias, findable, listed, counted, bounded, answered, noCrash}

// maxExamples is how many breaches of a rule are spelled out.
const maxExamples = 3

// A ledger is the outcome of one fleet's audit.
type ledger struct {
	mu              sync.Mutex
	Name            string
	Checked, Broken map[rule]int
	Examples        map[rule][]string
	Faults, Counts  map[string]int
}

func newLedger(name string) *ledger {
	return &ledger{Name: name, Checked: map[rule]int{}, Broken: map[rule]int{}, Examples: map[rule][]string{},
		Faults: map[string]int{}, Counts: map[string]int{}}
}

// judge counts one check of a rule, and returns held. The rest describes a breach.
func (l *ledger) judge(r rule, held bool, format string, args ...any) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Checked[r]++
	if !held {
		if l.Broken[r]++; l.Broken[r] <= maxExamples {
			l.Examples[r] = append(l.Examples[r], fmt.Sprintf(format, args...))
		}
	}
	return held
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

// summarize prints the tables, and reports whether every rule held within the limits.
func summarize(out io.Writer, within, beyond []*ledger) bool {
	auto, manual, held := within[0], within[1], true
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	for _, t := range []struct {
		title        string
		auto, manual map[string]int
	}{{"FAULT", auto.Faults, manual.Faults}, {"RECORDED", auto.Counts, manual.Counts}} {
		fmt.Fprintf(w, "\n%s\tAUTO\tMANUAL\n", t.title)
		both := maps.Clone(t.auto)
		maps.Copy(both, t.manual)
		for _, what := range slices.Sorted(maps.Keys(both)) {
			fmt.Fprintf(w, "%s\t%d\t%d\n", what, t.auto[what], t.manual[what])
		}
	}
	fmt.Fprintf(w, "\nPROMISE\tCHECKS, AUTO\tCHECKS, MANUAL\tVERDICT\n")
	for _, r := range rules {
		verdict := "held"
		if broken := auto.Broken[r] + manual.Broken[r]; broken > 0 {
			verdict, held = fmt.Sprintf("BROKEN %d times", broken), false
		} else if auto.Checked[r]+manual.Checked[r] == 0 {
			verdict = "not reached"
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\n", r, auto.Checked[r], manual.Checked[r], verdict)
	}
	for _, l := range beyond {
		for name := range l.Faults {
			fmt.Fprintf(w, "\nBeyond the limits, %s: %d of %d rules broke, and recover was run %d times.\n",
				name, len(l.Broken), len(rules), l.Counts["operator: recover"])
		}
		for _, r := range slices.Sorted(maps.Keys(l.Broken)) {
			fmt.Fprintf(w, "  %s\t%d of %d\n", r, l.Broken[r], l.Checked[r])
		}
	}
	for _, l := range within {
		for _, r := range rules {
			for _, example := range l.Examples[r] {
				fmt.Fprintf(w, "\n%s, %q: %s\n", l.Name, r, example)
			}
		}
	}
	return held
}
