package main

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// A logEntry is a place in a group's log.
type logEntry struct{ term, index int64 }

// listedLosses is what the plans of recover have said could be lost.
type listedLosses struct {
	mu sync.Mutex
	// after has the entries after which some plan gave up a group's writes. A zero one stands for all of them.
	after [groups][]logEntry
}

var (
	planHeading = regexp.MustCompile(`(?m)^(Group|Witness) (\d+) would`)
	listedLoss  = regexp.MustCompile(`Could be lost: (?:any write after entry (\d+) of term (\d+)|(nothing))?`)
)

// read notes the plans in a command's output.
func (l *listedLosses) read(out string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	plans := planHeading.Split(out, -1)[1:]
	for i, heading := range planHeading.FindAllStringSubmatch(out, -1) {
		loss, number := listedLoss.FindStringSubmatch(plans[i]), atoi(heading[2])
		if heading[1] == "Group" && number < groups && loss != nil && loss[3] == "" {
			l.after[number] = append(l.after[number], logEntry{atoi("0" + loss[2]), atoi("0" + loss[1])})
		}
	}
}

// mayCover reports whether a plan may have listed a write that is at or before an entry.
func (l *listedLosses) mayCover(group int, e logEntry) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.after[group], func(kept logEntry) bool {
		return cmp.Or(cmp.Compare(e.term, kept.term), cmp.Compare(e.index, kept.index)) > 0
	})
}

// writeAcrossRecovers saves a stream of new keys in each group. It returns a check, which no recover excuses, that
// each is still there if no plan has listed its entry, or if it was sent after the last confirmed plan had ended.
func (f *fleet) writeAcrossRecovers(clients *crew) (check func()) {
	type write struct {
		sentAt time.Duration
		by     logEntry // where the group's log ended just afterwards, or zero if it did not say
	}
	var saved [groups]map[string]write
	for _, g := range f.groups[:groups] {
		l := g.newLink()
		saved[g.number] = map[string]write{}
		clients.repeat(50*time.Millisecond, func() {
			w := write{sentAt: now()}
			key := fmt.Sprint(g.hashTag(), "since", int64(w.sentAt))
			if l.exchange([]string{"SET", key, "value"})[0].text() != "OK" {
				return
			}
			position := l.exchange([]string{"SESSION.POSITION", "0:1-0000000000000000-1-1", fmt.Sprint(hashSlotOf(key)), "WITHPOSITION"})[0]
			if parts := strings.Split(position.at(1).text(), "-"); len(parts) == 4 {
				w.by = logEntry{atoi(parts[2]), atoi(parts[3])}
			}
			saved[g.number][key] = w
		})
	}
	return func() {
		if f.Issues[wholeFleetBack] != 0 {
			return // that loses writes with no recover
		}
		f.mu.Lock()
		hasMoved := f.Checked[travels] > 0 // so an entry may be of the other group's log
		f.mu.Unlock()
		f.eachGroup(func(g *group) {
			l := g.newLink()
			for key, w := range saved[g.number] {
				r := savedSince
				if f.confirmedSince(w.sentAt) {
					r = unlisted
				}
				if r == savedSince || !hasMoved && w.by != (logEntry{}) && !f.losses.mayCover(g.number, w.by) {
					g.judge(r, l.call("GET", key).text() == "value", "%s, which was saved at %v, is gone", key, w.sentAt)
				}
			}
		})
	}
}
