package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// A LateID is one TOOLATE, which says that an ID is older than what its group remembers.
type LateID struct {
	Key string
	// Born is the ID's date, and At is after the reply.
	Born, At float64
}

// idsAhead is by how many seconds an ID's date may be ahead of a leader's clock. A recover must refuse those too.
const idsAhead = 5

// idWindow is for how many seconds the fleet had to remember an ID. Clients go by the least, which is always safe.
func (r *Record) idWindow() float64 {
	if r.LongIDs {
		return 120
	}
	return window
}

// newID returns a dated ID.
func newID() string { return fmt.Sprint(time.Now().UnixMilli(), "-", serials.Add(1)) }

// newUUID returns the other form of a dated ID.
func newUUID() string {
	ms := time.Now().UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", ms>>16, ms&0xffff, serials.Add(1))
}

// birthOf returns an ID's date by the record's clock.
func birthOf(id string) float64 {
	date, rest, _ := strings.Cut(id, "-")
	base := 10
	if len(date) == 8 { // a UUID
		date, base = date+rest[:4], 16
	}
	ms, err := strconv.ParseInt(date, base, 64)
	must(err)
	return time.UnixMilli(ms).Sub(epoch).Seconds()
}

// recoveredAt is when the recover of sites returned, by the record's clock. It is infinite while that runs.
var recoveredAt atomic.Value

// predatesRecovery reports whether id was made before that recover returned. Such an ID may be too late for good.
func predatesRecovery(id string) bool {
	at, recovered := recoveredAt.Load().(float64)
	return recovered && id != "" && birthOf(id) <= at
}

// idIn returns a command's ID, or "".
func idIn(words []string) string {
	switch n := len(words); {
	case n > 2 && words[0] == "ONCE":
		return words[1]
	case n > 2 && words[n-2] == "ID":
		return words[n-1]
	}
	return ""
}

// recordLateID records a TOOLATE for a call that began at from. If we gave no ID, the Go client or the proxy made one after that.
func recordLateID(key, id string, from float64) {
	if id != "" {
		from = birthOf(id)
	}
	add(&rec.LateIDs, LateID{key, from, now()})
}

// judgeLateIDs allows TOOLATE only for an ID whose window has ended, or whose reply a recover may have lost.
func (v *verdict) judgeLateIDs() {
	for _, id := range v.LateIDs {
		recovered := slices.ContainsFunc(v.Orders, func(o Order) bool {
			return (o.recovers() || o.confirms("restore")) && o.during(id.Born-idsAhead, id.At)
		})
		v.rule(p(40, 114), id.At-id.Born >= v.idWindow() || recovered, "a write of %s got TOOLATE at %.3fs, though its ID was from %.3fs", id.Key, id.At, id.Born)
	}
}
