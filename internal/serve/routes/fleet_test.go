package routes

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

var testKey = []byte("a key that the whole fleet has")

// testDefaults gives every voter a loopback address of its own.
func testDefaults(groups, port int) []Route {
	defaults := make([]Route, groups)
	for g := range defaults {
		defaults[g].Leader = g % slots
		for s := range slots {
			defaults[g].Members[s] = fmt.Sprintf("127.%d.%d.%d:%d", 64+g/256, g%256, s+1, port)
		}
	}
	return defaults
}

// elected is a group's route once leadership has moved on term-1 times.
func elected(r Route, term uint64) Route {
	const era = 1_800_000_000_000 // as wide as a real one
	r.Stamp = Stamp{Era: era, Term: era + term, Roster: 1}
	r.Leader = (r.Leader + int(term) - 1) % slots
	return r
}

// A fakeFleet runs nodes, and the real wire format, on a fake clock and network.
type fakeFleet struct {
	defaults []Route
	codec    *codec
	random   *rand.Rand
	loss     float64
	cut      func(from, to *fakeVoter) bool

	now       time.Duration
	events    events
	voters    map[string]*fakeVoter
	datagrams int
}

type fakeVoter struct {
	*node
	wake time.Duration
}

// newFakeFleet returns a fleet that has settled to its slowest pace.
func newFakeFleet(groups int) *fakeFleet {
	f := &fakeFleet{
		defaults: testDefaults(groups, 7000),
		random:   rand.New(rand.NewPCG(1, 2)),
		voters:   make(map[string]*fakeVoter),
	}
	f.codec = newCodec(testKey, f.defaults)
	for g, r := range f.defaults {
		for s, addr := range r.Members {
			f.start(g, s, addr)
		}
	}
	f.run(3 * maxRepairGap)
	f.datagrams = 0
	return f
}

func (f *fakeFleet) start(group, slot int, addr string) *fakeVoter {
	cfg := Config{Layout: Layout{Defaults: f.defaults}, Group: group, Slot: slot, Addr: addr}
	v := &fakeVoter{node: newNode(cfg, f.random, f.now)}
	f.voters[addr] = v
	f.work(v)
	return v
}

func (f *fakeFleet) stop(addr string) { delete(f.voters, addr) }

// move replaces a voter with a process that is seeking its group from elsewhere.
func (f *fakeFleet) move(group, slot int) *fakeVoter {
	f.stop(f.defaults[group].Members[slot])
	v := f.start(group, slot, fmt.Sprintf("moved-%d-%d:7000", group, slot))
	v.seek(f.now, true)
	f.work(v)
	return v
}

// publish has a group's leader publish r.
func (f *fakeFleet) publish(r Route) {
	v := f.voters[r.LeaderAddr()]
	v.publish(f.now, r)
	f.work(v)
}

func (f *fakeFleet) work(v *fakeVoter) {
	if f.voters[v.Addr] != v {
		return
	}
	envelopes, wake := v.work(f.now)
	for _, l := range envelopes {
		f.send(v, l)
	}
	if wake != v.wake {
		v.wake = wake
		f.after(wake-f.now, func() { f.work(v) })
	}
}

func (f *fakeFleet) send(from *fakeVoter, l envelope) {
	for _, datagram := range f.codec.encode(l.message) {
		m, err := f.codec.decode(datagram)
		if err != nil || len(datagram) > maxDatagram {
			panic(fmt.Sprintf("a datagram of %d bytes: %v", len(datagram), err))
		}
		for _, addr := range l.to {
			f.datagrams++
			if f.random.Float64() >= f.loss {
				latency := time.Millisecond/2 + time.Duration(f.random.Int64N(int64(time.Millisecond)))
				f.after(latency, func() { f.deliver(from, f.voters[addr], m) })
			}
		}
	}
}

func (f *fakeFleet) deliver(from, to *fakeVoter, m message) {
	if to != nil && (f.cut == nil || !f.cut(from, to)) {
		f.send(to, envelope{to: []string{from.Addr}, message: to.receive(f.now, m)})
		f.work(to)
	}
}

func (f *fakeFleet) after(d time.Duration, do func()) { heap.Push(&f.events, event{f.now + d, do}) }

func (f *fakeFleet) run(d time.Duration) {
	end := f.now + d
	for len(f.events) > 0 && f.events[0].at <= end {
		e := heap.Pop(&f.events).(event)
		f.now = e.at
		e.do()
	}
	f.now = end
}

// knowing returns the share of running voters whose maps agree with all of want.
func (f *fakeFleet) knowing(want ...groupRoute) float64 {
	count := 0
	for _, v := range f.voters {
		if agrees(v.current, want) {
			count++
		}
	}
	return float64(count) / float64(len(f.voters))
}

func agrees(m *Map, want []groupRoute) bool {
	return !slices.ContainsFunc(want, func(r groupRoute) bool { return !m.listed[r.group].samePlaces(r.Route) })
}

type event struct {
	at time.Duration
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
