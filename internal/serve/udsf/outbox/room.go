package outbox

import (
	"context"
	"strconv"
	"sync"
	"time"

	"example.com/muster/client"
)

// An outbox has laneBytes of room for each lane, all of which any lane may use. A notice counts as at least leastBytes.
const laneBytes, leastBytes = 4 << 20, 2 << 10

// A room is what a process knows of the parked notices' sizes. A host may take only as much as is still free.
// Processes do not take turns, so each may overfill it by what it parks between two surveys.
type room struct {
	locks sync.Map // a *sync.Mutex for each lane, held while this process lists it or parks there

	surveying sync.Mutex
	surveyed  time.Time

	mu     sync.Mutex
	size   int
	byLane map[string]map[string]int // and then by host
	byHost map[string]int
	used   int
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

// take needs a lane that has been measured.
func (r *room) take(lane, host string, size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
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

func (r *room) setLane(lane string, byHost map[string]int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for host, size := range r.byLane[lane] {
		r.add(host, -size)
	}
	for host, size := range byHost {
		r.add(host, size)
	}
	r.byLane[lane] = byHost
}

func (r *room) resize(size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byLane == nil {
		r.byLane, r.byHost = map[string]map[string]int{}, map[string]int{}
	}
	r.size, r.used = size, 0
	for host := range r.byHost {
		r.used += r.charge(host)
	}
}

// measure lists a lane, whose lock must be held. It returns the keys of its notices.
func (o *Outbox) measure(ctx context.Context, lane string) (map[string]bool, error) {
	parked, err := o.find(ctx, lane, client.Condition{}, 0)
	if err != nil {
		return nil, err
	}
	byHost, keys := map[string]int{}, map[string]bool{}
	for _, info := range parked {
		size, _ := strconv.Atoi(info.Tags[sizeTag])
		byHost[info.Tags[hostTag]] += size
		keys[info.Key] = true
	}
	o.room.setLane(lane, byHost)
	return keys, nil
}

// survey measures every lane, unless that has been done since their last retries.
func (o *Outbox) survey(ctx context.Context) error {
	r := &o.room
	r.surveying.Lock()
	defer r.surveying.Unlock()
	if time.Since(r.surveyed) < retryEvery {
		return nil
	}
	lanes := map[string]bool{}
	for number := range o.Lanes() {
		lanes[o.lane(number)] = true
	}
	r.resize(len(lanes) * laneBytes)
	for lane := range r.locks.Range { // a restore may have left fewer
		lanes[lane.(string)] = true
	}
	err := each(lanes, chainsAtOnce, func(lane string, _ bool) error {
		lock := r.lockOf(lane)
		if !lock.TryLock() { // a park is measuring it, or waits for its group
			return nil
		}
		defer lock.Unlock()
		listing, cancel := context.WithTimeout(ctx, sendTime)
		defer cancel()
		_, _ = o.measure(listing, lane) // a lane whose group is down keeps its last size, and must not stop the others
		return ctx.Err()
	})
	if err == nil {
		r.surveyed = time.Now()
	}
	return err
}
