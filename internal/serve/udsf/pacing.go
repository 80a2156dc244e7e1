package udsf

import (
	"net/http"
	"strings"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/pace"
	"example.com/muster/internal/serve/udsf/sbi"
)

// paceOf returns that of the storage's feed in the group which has a key.
func (s *storage) paceOf(key string) *pace.Pace {
	number := s.Fleet.GroupOf(key)
	group, known := s.paces.Load(number)
	if !known {
		group, _ = s.paces.LoadOrStore(number, new(pace.Group))
	}
	return group.(*pace.Group).Of(s.prefix)
}

// awaitFeed holds a write of a record back while its group's feed of changes is far behind. An emergency goes ahead.
// The write then counts as under way until leaveWindow.
func (q *request) awaitFeed() error {
	writesRecord := q.r.Method != http.MethodGet && strings.HasPrefix(q.r.Pattern, repository+"/records/{id}")
	if !writesRecord || q.priority <= lowestEmergency {
		return nil
	}
	p := q.paceOf(q.key(records, q.id))
	bytes := q.shareOfWindow(p)
	if q.changeFeeds.Load() > 0 {
		p.Expect()
	}
	if !p.Wait(q.ctx, bytes, len(q.body)) {
		return sbi.ErrCongested
	}
	q.paced, q.pacedBytes = p, bytes
	q.stamp.Modified = time.Now() // or the pages of its wait would seem to have handled it
	return nil
}

// shareOfWindow returns what a write counts as while it is under way. The event of a change to part of a record has the whole record, so its size is a guess.
// A deletion gets none. It leaves the window as soon as it is done, so a guess would hardly help the feed, and no deletion would correct it.
func (q *request) shareOfWindow(p *pace.Pace) int {
	if strings.HasSuffix(q.r.Pattern, "/records/{id}") && (q.r.Method == http.MethodPut || q.r.Method == http.MethodDelete) {
		return len(q.body)
	}
	return max(len(q.body), p.Usual())
}

// leaveWindow ends what awaitFeed began, if anything.
func (q *request) leaveWindow() {
	if q.paced != nil {
		q.paced.Done(q.pacedBytes)
		q.paced = nil
	}
}

// fewEvents is fewer than the client ever asks for in a page.
const fewEvents = 50

// passed tells the writes that the feed of changes has handled a page, which it had read by some time.
// A small page is the last, whatever the clocks of other gateways say. A deletion has only the date of the write before it.
func (s *storage) passed(events []event, read time.Time, lookup, send time.Duration) {
	latest, size := time.Time{}, 0
	for _, e := range events {
		size += len(e.Value)
		if it, err := records.decode(e.Session); err == nil && (e.Kind == client.Created || e.Kind == client.Updated) && it.Modified.After(latest) {
			latest = it.Modified
		}
	}
	if len(events) <= fewEvents && size < surelyWholePage || latest.After(read) {
		latest = read
	}
	s.paceOf(events[0].Key).Handled(latest, lookup, send)
}
