package bench

import (
	"math/rand/v2"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/store/cacheline"
)

// expiryGrace is how long after its deadline a session is expected to be gone.
const expiryGrace = 100 * time.Millisecond

// mix chooses a lane's operations.
//
// Reads and updates follow popularity, and never wait for each other. Handovers, deletes and
// expiries fall on all sessions alike. Were they to follow popularity too, the hottest keys would
// often have a new fence in flight, and five times as many writes would be cheap failures.
type mix struct {
	load      *Load
	readShare float64
	oracle    *oracle.Oracle
	popular   *draws
	drawn     int // by anyKey, for its next call
	keys      []keyUse
	// The keys to create again: those deleted, and those that will have expired by some time.
	deleted, expiring queue[vacancy]
}

type keyUse struct {
	changing bool // a write other than an update is in flight
	listed   bool // in deleted or expiring
}

type vacancy struct {
	key  int
	from time.Duration
}

func (m *mix) reads() bool { return rand.Float64() < m.readShare }

func (m *mix) choose(now time.Duration) (oracle.Kind, int) {
	if m.reads() {
		return oracle.Read, m.popular.next(m.oracle)
	}
	switch kind := m.writeKind(); kind {
	case oracle.Update:
	case oracle.Create:
		if key, ok := m.vacant(now); ok {
			return m.change(kind, key)
		}
	default:
		key := m.anyKey()
		crowded := kind != oracle.Handover && m.deleted.len()+m.expiring.len() > len(m.keys)/4
		if !crowded && !m.keys[key].changing && !m.ended(key) {
			return m.change(kind, key)
		}
	}
	key := m.popular.next(m.oracle)
	if m.oracle.Absent(key) && !m.keys[key].changing {
		return m.change(oracle.Create, key)
	}
	return oracle.Update, key
}

// anyKey returns each with the same chance. It draws one ahead, whose miss of the cache then holds up nothing.
func (m *mix) anyKey() int {
	key := m.drawn
	m.drawn = rand.IntN(len(m.keys))
	m.oracle.Warm([]int{m.drawn})
	cacheline.Prefetch(&m.keys[m.drawn])
	return key
}

func (m *mix) writeKind() oracle.Kind {
	l := m.load
	x := rand.Float64() * l.writeWeights()
	for kind, weight := range [...]float64{
		oracle.Create: l.Creates, oracle.Handover: l.Handovers, oracle.Delete: l.Deletes, oracle.Expire: l.Expiries,
	} {
		if x -= weight; x < 0 {
			return oracle.Kind(kind)
		}
	}
	return oracle.Update
}

func (m *mix) change(kind oracle.Kind, key int) (oracle.Kind, int) {
	m.keys[key].changing = true
	return kind, key
}

// ended reports whether a key's session is gone or on its way.
func (m *mix) ended(key int) bool { return m.oracle.Absent(key) || m.oracle.Mortal(key) }

// vacant returns a key that is due to be created again.
func (m *mix) vacant(now time.Duration) (int, bool) {
	for _, q := range [...]*queue[vacancy]{&m.expiring, &m.deleted} {
		for q.len() > 0 && q.first().from <= now {
			key := q.pop().key
			m.keys[key].listed = false
			if m.ended(key) && !m.keys[key].changing {
				return key, true
			}
		}
	}
	return 0, false
}

// changed notes the end of a write that change began, whatever its outcome.
func (m *mix) changed(key int, now time.Duration) {
	use := &m.keys[key]
	use.changing = false
	if use.listed || !m.ended(key) {
		return
	}
	use.listed = true
	if m.oracle.Absent(key) {
		m.deleted.push(vacancy{key, now})
	} else {
		m.expiring.push(vacancy{key, now + m.load.TTL + expiryGrace})
	}
}
