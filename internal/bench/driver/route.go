package driver

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// While a group's leader is in doubt, each of its voters is asked every probeEvery. The asking
	// goes on for probeFor after the last doubt.
	probeEvery, probeFor = 10 * time.Millisecond, 50 * time.Millisecond
	// maxKnown bounds the addresses remembered for a group.
	maxKnown = 32
)

// route knows where a group's leader is, and finds it again when it is lost.
type route struct {
	fleet  *Fleet
	prefix string
	leader atomic.Pointer[string]

	mu      sync.Mutex
	voters  []string        // the home addresses first
	probing map[string]bool // the voters that a goroutine is asking
	until   time.Time
}

func newRoute(f *Fleet, group int, prefix string) *route {
	homes := f.config.Peers(group)
	r := &route{fleet: f, prefix: prefix, voters: homes[:], probing: map[string]bool{}}
	preferred := homes[f.config.Preference(group)[0]]
	r.leader.Store(&preferred)
	return r
}

func (r *route) addr() string { return *r.leader.Load() }

func (r *route) known() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.voters)
}

// redirect follows a MOVED, unless we have already left the voter that sent it.
func (r *route) redirect(from string, reply []byte) {
	if leader := r.leader.Load(); *leader == from {
		to := r.learn(string(reply))
		r.leader.CompareAndSwap(leader, &to)
	}
}

// learn remembers and returns the address that a MOVED names.
func (r *route) learn(moved string) string {
	addr := moved[strings.LastIndexByte(moved, ' ')+1:]
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.voters, addr) {
		r.voters = append(r.voters[:min(len(r.voters), maxKnown-1)], addr)
	}
	return addr
}

// doubt asks every voter at once for a read, which only the leader will serve. What the others say
// is not believed: they may still be following a leader that has frozen.
func (r *route) doubt(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.until = now.Add(probeFor)
	for _, addr := range r.voters {
		if !r.probing[addr] {
			r.probing[addr] = true
			go r.probe(addr)
		}
	}
}

func (r *route) probe(addr string) {
	for r.stillProbing(addr) {
		if s, err := r.fleet.dial(context.Background(), addr); err == nil {
			r.probeOver(s, addr)
			s.tcp.Close()
		}
		time.Sleep(probeEvery)
	}
}

func (r *route) probeOver(s *socket, addr string) {
	for ; r.inDoubt(); time.Sleep(probeEvery) {
		s.SetDeadline(time.Now().Add(patience))
		switch reply, err := s.ask("SESSION.GET", r.prefix+"probe"); {
		case err != nil:
			return
		case strings.HasPrefix(reply, "-MOVED "):
			r.learn(reply)
		case !strings.HasPrefix(reply, "-"):
			r.leader.Store(&addr)
		}
	}
}

func (r *route) inDoubt() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Now().Before(r.until)
}

// stillProbing reports whether addr is to be asked again. If not, its goroutine must end.
func (r *route) stillProbing(addr string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Now().After(r.until) {
		delete(r.probing, addr)
	}
	return r.probing[addr]
}
