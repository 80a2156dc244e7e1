package main

import (
	"fmt"
	"time"
)

// writeAcrossRecovers saves a stream of new keys in each group. It returns a check, which no recover
// excuses, that those which were sent after the last confirmed plan had ended are still there.
func (f *fleet) writeAcrossRecovers(clients *crew) (check func()) {
	var sent [groups]map[string]time.Duration
	for _, g := range f.groups[:groups] {
		l := g.newLink()
		sent[g.number] = map[string]time.Duration{}
		clients.repeat(50*time.Millisecond, func() {
			at := now()
			key := fmt.Sprint(g.hashTag(), "since", int64(at))
			if l.exchange([]string{"SET", key, "value"})[0].text() == "OK" {
				sent[g.number][key] = at
			}
		})
	}
	return func() {
		if f.Issues[wholeFleetBack] != 0 {
			return // that loses writes with no recover
		}
		f.eachGroup(func(g *group) {
			l := g.newLink()
			for key, at := range sent[g.number] {
				if !f.confirmedSince(at) {
					g.judge(savedSince, l.call("GET", key).text() == "value", "%s, which was saved at %v, is gone", key, at)
				}
			}
		})
	}
}
