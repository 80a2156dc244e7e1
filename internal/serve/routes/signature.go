package routes

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"time"
)

// Every voter can make a datagram, so each route in one is signed by the group that it is
// about. Checking a signature costs more than all else that a route does, and most voters are
// followers, which no client asks about other groups. So a follower passes an election on
// unchecked, and checks it only if it is used or contradicted. These rules make that safe:
//
//   - No unchecked route is ever used: Map.Route checks it first.
//   - An unchecked route displaces nothing. It rests on the one before it, which takes its place if it is forged.
//   - It hides nothing. An unknown route that it would outrank has it checked.
//   - It differs from the one before only in its leader and stamp, so addresses and claims are always checked.
//   - A voter that finds a forgery, or is told that it sent one, checks everything for waryTime. So forgeries die out.
//
// No signature is checked under the lock.
const (
	// maxUnchecked bounds the routes of one group that rest on each other.
	maxUnchecked = 8
	waryTime     = 10 * time.Minute
)

type signature [ed25519.SignatureSize]byte

func signedText(r groupRoute) []byte { return appendWhole([]byte("muster route: "), r.group, r.Route) }

func (r groupRoute) signedWith(key ed25519.PublicKey) bool {
	return ed25519.Verify(key, signedText(r), r.signature[:])
}

// sign signs the routes that this voter has made itself. The others came signed.
func (c *Config) sign(m message) message {
	for i, r := range m.routes {
		if r.signature == (signature{}) {
			signed := *r.Route
			signed.signature = signature(ed25519.Sign(c.GroupKey, signedText(r)))
			m.routes[i].Route = &signed
		}
	}
	return m
}

// A deferredCheck belongs to a route whose signature was not checked when it arrived. Any goroutine may resolve it.
type deferredCheck struct {
	group    int
	key      ed25519.PublicKey
	previous *Route
	depth    int // 1 if previous has no deferred check
	verdict  atomic.Int32
	alarm    *atomic.Bool // is set if the route is forged
}

const (
	unchecked = iota
	genuine
	forged
)

// checked returns the newest genuine route among r and those on which it rests.
func (r *Route) checked() *Route {
	for ; r.deferred != nil; r = r.deferred.previous {
		d := r.deferred
		if d.verdict.Load() == unchecked {
			if (groupRoute{d.group, r}).signedWith(d.key) {
				d.verdict.Store(genuine)
			} else {
				d.alarm.Store(true)
				d.verdict.Store(forged)
			}
		}
		if d.verdict.Load() == genuine {
			break
		}
	}
	return r
}

// verified returns a route that has been found genuine, and lets go of those on which it rested.
func (r *Route) verified() *Route {
	if r.deferred != nil {
		r = new(*r)
		r.deferred = nil
	}
	return r
}

// restsOn reports whether old is r, is one of the routes on which r rests, or is outdated by the checked route
// at the bottom. Then r need not be checked to dismiss old. Repair brings many such routes during a wave of elections.
func (r *Route) restsOn(old *Route) bool {
	for ; r.deferred != nil; r = r.deferred.previous {
		if r.signature == old.signature && r.Stamp == old.Stamp && r.samePlaces(old) {
			return true
		}
	}
	return !old.supersedes(r)
}

// screen drops a message's routes that are no news or are forged, and reports whether there was a
// forgery. If it may, it leaves an election unchecked. It does not need the lock.
func (n *node) screen(m *message, current *Map, mayDefer bool) (sawForgery bool) {
	m.routes = slices.DeleteFunc(m.routes, func(r groupRoute) bool {
		listed := current.listed[r.group]
		if !r.supersedes(listed) && !listed.restsOn(r.Route) {
			listed = listed.checked() // a forgery must not hide r
		}
		switch {
		case !r.supersedes(listed):
			return true
		case mayDefer && n.mayRestOn(r, listed):
			n.deferCheck(r, listed)
			return false
		case !r.signedWith(n.GroupKeys[r.group]):
			n.alarm.Store(true)
			sawForgery = true
			return true
		}
		r.unproven = n.lacksDeed(r, current.Keyspace)
		return false
	})
	return sawForgery
}

// mayRestOn reports whether a route's only news is an election in another group, so that its check can wait.
func (n *node) mayRestOn(r groupRoute, listed *Route) bool {
	isElection := r.Members == listed.Members && r.Claims == listed.Claims && r.deed == listed.deed
	return isElection && r.signature != signature{} && r.group != n.Group && listed.unchecked() < maxUnchecked
}

// unchecked counts the routes, from this one back, that are not known to be genuine.
func (r *Route) unchecked() int {
	if r.deferred == nil || r.deferred.verdict.Load() == genuine {
		return 0
	}
	return r.deferred.depth
}

// deferCheck lets a route rest unchecked on the listed one.
func (n *node) deferCheck(r groupRoute, listed *Route) {
	depth := listed.unchecked()
	if listed.deferred != nil && depth == 0 {
		listed = listed.verified()
	}
	r.deferred = &deferredCheck{
		group: r.group, key: n.GroupKeys[r.group], previous: listed, depth: depth + 1, alarm: &n.alarm,
	}
	r.unproven = listed.unproven
}

// mayDefer is false for a leader. Clients ask leaders for the whole map, and checking 400 routes then would hold up its writes.
func (n *node) mayDefer(now time.Duration) bool {
	if n.alarm.Swap(false) {
		n.waryUntil = now + waryTime
	}
	return !n.leads() && now >= n.waryUntil
}

// finishDeferredChecks replaces every route that was left unchecked with the genuine one. They should all have been checked by now.
func (n *node) finishDeferredChecks() {
	for group, r := range n.current.listed {
		if r.deferred == nil {
			continue
		}
		if good := r.checked(); good == r {
			n.editable().listed[group] = r.verified()
		} else {
			n.list(groupRoute{group, good.verified()})
			if good.Stamp == (Stamp{}) {
				delete(n.news, group)
			}
		}
	}
	n.hasDeferredChecks = false
}
