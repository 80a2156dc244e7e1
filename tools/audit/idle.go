package main

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// idle reports whether the group's only client is timeIdleGroup.
func (g *group) idle() bool { return g.Sparse && g.number == 1 }

// timeIdleGroup creates a session, leaves the group alone through whatever faults come, and reads
// the session just before its TTL ends. The time that it has left shows how far log time has run.
func (l *link) timeIdleGroup() {
	key, ttl := fmt.Sprint(l.hashTag(), "timer", serials.Add(1)), time.Second+rand.N(12*time.Second).Truncate(time.Millisecond)
	from := now()
	for !l.exchange([]string{"GET", key})[0].final() && l.abandoned.Err() == nil {
		from = now() // the wait for a leader would hide an early expiry
	}
	if l.call("SESSION.CREATE", key, "owner", "value", "TTL", fmt.Sprint(ttl.Milliseconds()), "ID", newID()).word() != "" {
		return
	}
	time.Sleep(from + ttl - 200*time.Millisecond - now())
	l.close()
	found := l.call("SESSION.GET", key)
	left, least := time.Duration(found.at(4).number())*time.Millisecond, from+ttl-now()
	if found.final() {
		l.judge(notEarlyIdle, left+time.Millisecond >= least, "at %v, %s had %v left, and should have had %v", now(), key, left, least)
	}
}
