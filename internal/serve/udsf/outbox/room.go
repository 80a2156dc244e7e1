package outbox

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/muster/client"
)

// An outbox has laneBytes of room for each lane, all of which any lane may use. A notice counts as at least leastBytes.
const laneBytes, leastBytes = 4 << 20, 2 << 10

// A room is what a process knows of the parked notices' sizes. A host may take only as much as is still free.
// Processes do not take turns, so each may overfill it by what it parks between two surveys.
type room struct {
	locks   sync.Map // a *sync.Mutex for each lane, held while this process parks there
	surveys singleflight.Group

	mu       sync.Mutex
	surveyed time.Time
	size     int
	byLane   map[string]map[string]int // and then by host
	byHost   map[string]int
	used     int
	claims   map[string][]*claim // by lane: those that its last listing may have missed
	listings map[string]listing  // by lane
}

// A listing is how many notices a lane had, and for how many surveys that has served.
type listing struct{ notices, surveys int }

// A claim is the room of a notice that this process is parking, or has lately.
type claim struct {
	lane, key, host string
	size            int
	listed          bool      // so it counts as part of the listing
	ended           time.Time // zero while it is being written
}

func (r *room) lockOf(lane string) *sync.Mutex {
	lock, _ := r.locks.LoadOrStore(lane, new(sync.Mutex))
	return lock.(*sync.Mutex)
}

func (r *room) admits(host string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byHost[host] < r.size-r.used
}

func (r *room) take(c *claim) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.claims[c.lane] = append(r.claims[c.lane], c)
	r.addTo(c.lane, c.host, c.size)
}

// end follows a claim's write, or the decision to make none. Only its first call counts.
func (r *room) end(c *claim, stored bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !c.ended.IsZero() {
		return
	}
	c.ended = time.Now()
	if !stored && !c.listed {
		r.addTo(c.lane, c.host, -c.size)
		c.size = 0
	}
}

// addTo needs r.mu.
func (r *room) addTo(lane, host string, size int) {
	if r.byLane[lane] == nil {
		r.byLane[lane] = map[string]int{}
	}
	r.byLane[lane][host] += size
	r.add(host, size)
}

// add needs r.mu.
func (r *room) add(host string, size int) {
	r.used -= r.charge(host)
	r.byHost[host] += size
	r.used += r.charge(host)
	if r.byHost[host] == 0 {
		delete(r.byHost, host)
	}
}

// charge leaves out what several processes have let a host take beyond its half, for which the other hosts must not pay.
func (r *room) charge(host string) int { return min(r.byHost[host], r.size/2) }

// setLane takes a listing that began at some time.
func (r *room) setLane(lane string, parked []client.Info, began time.Time) {
	byHost, keys := map[string]int{}, map[string]bool{}
	for _, info := range parked {
		byHost[info.Tags[hostTag]] += sizeOf(info)
		keys[info.Key] = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.claims[lane] = slices.DeleteFunc(r.claims[lane], func(c *claim) bool { return !c.ended.IsZero() && c.ended.Before(began) })
	for _, c := range r.claims[lane] {
		c.listed = keys[c.key]
		if !c.listed {
			byHost[c.host] += c.size
		}
	}
	for host, size := range r.byLane[lane] {
		r.add(host, -size)
	}
	for host, size := range byHost {
		r.add(host, size)
	}
	r.byLane[lane], r.listings[lane] = byHost, listing{notices: len(parked)}
}

// expect returns how many notices a lane has if no other process has changed it, or zero if it is due to be listed.
func (r *room) expect(lane string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.listings[lane]
	l.surveys++
	r.listings[lane] = l
	if l.surveys > l.notices/longLane {
		return 0
	}
	for _, c := range r.claims[lane] {
		if !c.listed && c.size > 0 {
			l.notices++
		}
	}
	return l.notices
}

// resize returns the lanes that are known, of which a restore may have left fewer in use.
func (r *room) resize(size int) (lanes []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byLane == nil {
		r.byLane, r.byHost, r.claims = map[string]map[string]int{}, map[string]int{}, map[string][]*claim{}
		r.listings = map[string]listing{}
	}
	r.size, r.used = size, 0
	for host := range r.byHost {
		r.used += r.charge(host)
	}
	return slices.Collect(maps.Keys(r.byLane))
}

// surveyLife is for how long a survey is reason enough to drop a notice.
const surveyLife = 3 * retryEvery

// knowRoom begins a survey if the lanes have been retried since the last. The feed must not wait for a long lane's listing,
// so it waits only for the first survey, or if one that is out of date leaves no room for some of these notices.
func (o *Outbox) knowRoom(ctx context.Context, lanes map[string][]Notice) error {
	r := &o.room
	r.mu.Lock()
	age, wait := time.Since(r.surveyed), r.surveyed.IsZero()
	r.mu.Unlock()
	if age < retryEvery {
		return nil
	}
	done := r.surveys.DoChan("", func() (any, error) {
		o.survey(context.WithoutCancel(ctx))
		return nil, nil
	})
	for _, notices := range lanes {
		wait = wait || age > surveyLife && slices.ContainsFunc(notices, func(n Notice) bool { return !r.admits(digest(n.host())) })
	}
	if wait {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// survey lists every lane, but only counts a long one while that is within a sixteenth of what it expects.
// One whose group is down keeps its last size.
func (o *Outbox) survey(ctx context.Context) {
	r, lanes := &o.room, map[string]bool{}
	for number := range o.Lanes() {
		lanes[o.lane(number)] = true
	}
	for _, lane := range r.resize(len(lanes) * laneBytes) {
		lanes[lane] = true
	}
	_ = each(lanes, chainsAtOnce, func(lane string, _ bool) error {
		ctx, cancel := context.WithTimeout(ctx, sendTime)
		defer cancel()
		if expected := int64(r.expect(lane)); expected > 0 {
			count, err := Call(ctx, func() (int64, error) { return o.Fleet.Count(ctx, client.Filter{Prefix: o.noticesOf(lane)}) })
			if err != nil || max(count-expected, expected-count) <= expected/16 {
				return err
			}
		}
		began := time.Now()
		parked, err := o.find(ctx, lane, client.Condition{}, 0)
		if err == nil {
			r.setLane(lane, parked, began)
		}
		return err
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.surveyed = time.Now()
}
