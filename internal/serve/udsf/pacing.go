package udsf

import (
	"net/http"
	"strings"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/pace"
	"example.com/muster/internal/serve/udsf/sbi"
)

// paceOf returns that of the group which has a key.
func (s *storage) paceOf(key string) *pace.Pace {
	group := s.Fleet.GroupOf(key)
	p, known := s.paces.Load(group)
	if !known {
		p, _ = s.paces.LoadOrStore(group, new(pace.Pace))
	}
	return p.(*pace.Pace)
}

// awaitFeed holds a write of a record back while its group's feed of changes is far behind. An emergency goes ahead.
func (q *request) awaitFeed() error {
	writesRecord := q.r.Method != http.MethodGet && strings.HasPrefix(q.r.Pattern, repository+"/records/{id}")
	if writesRecord && q.priority > lowestEmergency && !q.paceOf(q.key(records, q.id)).Wait(q.ctx, len(q.body)) {
		return sbi.ErrCongested
	}
	return nil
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
