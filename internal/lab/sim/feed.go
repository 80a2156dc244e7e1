package sim

import (
	"math"
	"slices"
	"time"

	"example.com/muster/internal/store/session"
)

var consumer = []byte("charging")

// feed is what the one consumer of expired sessions has seen.
type feed struct {
	events       []expiry // by number
	acknowledged uint64
	// A recover renumbers the events, and then a cursor exceeds its event's number here by offset.
	offset       uint64
	renumberings int
	// firm is acknowledged, less the last page if a recover came between its reading and its acknowledgement.
	firm uint64
	// A gap takes a number too. gaps is how many the last page had, and gapsFrom the store's number at which that began.
	gaps, gapsFrom uint64
	missed         map[numbering]missedTotal
}

// A numbering is a stretch in which the feed's cursors can be compared. An operator's order may renumber
// the gaps, or bring back one that was acknowledged. A move may bring a group others, and changes its anchor.
type numbering struct {
	anchor anchor
	orders int
}

func (w *World) numberingUnder(a anchor) numbering { return numbering{a, w.Count(obeyedOrders)} }

// A missedTotal adds up pages that do not overlap. The last of them ended at cursor.
type missedTotal struct {
	sum    int64
	cursor uint64
}

// countMissed requires that all the pages of one numbering together report no more than one gap for each loss.
func (w *World) countMissed(asked numbering, page *session.Result) {
	f := &w.clients.feed
	total := f.missed[asked]
	if page.N > 0 && asked == w.numberingUnder(asked.anchor) && page.Cursor >= total.cursor+uint64(len(page.Page))+uint64(page.N) {
		if f.missed == nil {
			f.missed = map[numbering]missedTotal{}
		}
		total = missedTotal{total.sum + page.N, page.Cursor}
		f.missed[asked] = total
	}
	missed, losses := max(total.sum, page.N), int64(w.Count(lossyOrders))
	w.clientsRequire(missed <= losses, "feed", "the consumer has missed %d events in all, after %d orders that may lose writes", missed, losses)
}

type expiry struct {
	key     string
	version uint64
	seen    time.Duration
}

var readFeed = session.Op{Kind: session.Expired, Key: consumer, Limit: 2}

// consume reads a page of the feed, and mostly acknowledges it.
func (w *World) consume() {
	f := &w.clients.feed
	again := func(Reply) { w.think(8, w.consume) }
	floor, recoveries, asked := f.acknowledged, w.referee.recoveries, w.numberingUnder(anchor{})
	w.sendUntilAnswered(&readFeed, false, func(page Reply) {
		w.countMissed(asked, &page.Result)
		first := w.takePage(floor, &page.Result)
		if len(page.Page) == 0 || w.rng.chance(0.2) {
			again(page)
			return
		}
		w.sendUntilAnswered(&session.Op{Kind: session.Acknowledge, Key: consumer, Cursor: page.Cursor}, false, func(done Reply) {
			f.acknowledged = max(f.acknowledged, first+uint64(len(page.Page)))
			if f.firm = f.acknowledged; w.referee.recoveries > recoveries {
				f.firm = first
			}
			again(done)
		})
	})
}

// takePage requires that events are numbered without gaps, never change, and never come again once they
// have been acknowledged. Each recover may renumber them once, and so void an acknowledgement that it overtook.
// It returns the number of the page's first event.
func (w *World) takePage(acknowledged uint64, page *session.Result) (first uint64) {
	f, r := &w.clients.feed, &w.referee
	gaps := uint64(page.N)
	from := page.Cursor - uint64(len(page.Page)) - gaps
	if from >= f.gapsFrom {
		f.offset, f.gaps, f.gapsFrom = f.offset+max(f.gaps, gaps)-gaps, gaps, from
	}
	first = from - f.offset
	if first > uint64(len(f.events)) && f.renumberings < r.recoveries {
		number := slices.IndexFunc(f.events, func(e expiry) bool { return len(page.Page) > 0 && e.version == page.Page[0].Version })
		if number < 0 {
			number = len(f.events) // if an event was skipped here, balance will find it missing
		}
		f.offset, first = f.offset+first-uint64(number), uint64(number)
		f.renumberings, f.acknowledged, acknowledged = f.renumberings+1, min(f.acknowledged, first), min(acknowledged, f.firm)
	}
	w.clientsRequire(page.Status == session.OK && acknowledged <= first && first <= uint64(len(f.events)), "feed",
		"a page begins at event %d, with %d missed, after %d were seen and %d acknowledged", first, page.N, len(f.events), acknowledged)
	for i, s := range page.Page {
		if number := first + uint64(i); number < uint64(len(f.events)) {
			w.clientsRequire(f.events[number].version == s.Version, "feed", "event %d has changed", number)
		} else {
			f.events = append(f.events, expiry{string(s.Key), s.Version, w.now})
			w.tally["client: expiry events consumed"]++
		}
	}
	return first
}

const (
	obeyedOrders = "operator: orders of any kind"
	lossyOrders  = "operator: orders that may lose writes"
)

// balance requires, once every write has been answered, that each session which
// was created is still there, or was deleted, or has exactly one event, after its deadline.
func (w *World) balance(key int) {
	before := w.readBack(key)
	w.drainEvents()
	if w.readBack(key) != before {
		w.balance(key) // it expired meanwhile
		return
	}
	writes := slices.DeleteFunc(slices.Clone(w.clients.calls[key]), func(c *Call) bool { return !c.Answered || c.Status != session.OK })
	left := 0
	for _, c := range writes {
		left += map[session.Kind]int{session.Create: 1, session.Delete: -1}[c.Op.Kind]
	}
	for _, e := range w.clients.feed.events {
		if e.key == string(keyName(key)) {
			left--
			w.clientsRequire(e.seen >= deadline(w.clients.calls[key], e.version), "feed", "version %d of %s was in the feed before its deadline", e.version, e.key)
		}
	}
	want := map[session.Status]int{session.OK: 1}[before]
	for _, c := range w.clients.calls[key] {
		outlived := !c.Answered && c.ended > 0
		if change := map[session.Kind]int{session.Create: 1, session.Delete: -1}[c.Op.Kind]; outlived && change*(want-left) > 0 {
			left += change // it outlived its ID, and may have taken effect
		}
	}
	w.clientsRequire(left == 0 && before == session.NotFound || left == 1 && before == session.OK, "feed",
		"the creates of %s, less its deletes and expiry events, are %d, and reading it gives status %d", keyName(key), left, before)
}

func (w *World) drainEvents() {
	if w.fleet != nil {
		w.fleet.drainEvents()
		return
	}
	for more := true; more; {
		asked := w.numberingUnder(anchor{})
		page := w.Do(readFeed)
		w.countMissed(asked, &page)
		w.takePage(0, &page)
		w.Do(session.Op{Kind: session.Acknowledge, Key: consumer, Cursor: page.Cursor})
		more = len(page.Page) > 0
	}
}

// deadline returns the earliest true time at which a version may expire. The last answered write with a TTL set
// its expiry, or else, if that one made an earlier version, an unanswered write that took effect after it.
func deadline(calls []*Call, version uint64) time.Duration {
	last, at := new(Call), time.Duration(math.MaxInt64)
	for _, c := range calls {
		if c.Answered && c.Status == session.OK && c.Op.TTL > 0 && last.Version < c.Version && c.Version <= version {
			last, at = c, c.began+c.Op.TTL
		}
	}
	for _, c := range calls {
		if !c.Answered && c.Op.TTL > 0 && last.Version < version {
			at = min(at, max(c.began, last.began)+c.Op.TTL)
		}
	}
	return at
}
