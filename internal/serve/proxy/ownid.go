package proxy

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/serve/inputage"
)

// A session's write may have an ID of the program's own. It may then be a repeat, whose ID will be forgotten however
// long it waits here. So the client is told when the program may have sent it, and counts the call's time from then.
// Package inputage works that out. It takes any silence for a cut, but nothing cuts off a program on this machine.
// Such a program's silence is real, unless this process has just been frozen or suspended.

const (
	stallCheck = time.Second
	// A gap between two checks is a stall from longestGap on, and what is read within afterStall may have waited for it.
	longestGap, afterStall = 3 * time.Second, 2 * time.Second
)

// hasOwnID may take a value for the option, which does no harm.
func hasOwnID(words [][]byte) bool {
	isID := func(word []byte) bool { return bytes.EqualFold(word, []byte("ID")) }
	return bytes.ContainsRune(words[0], '.') && slices.ContainsFunc(words[2:], isID)
}

// reads dates one connection's input.
type reads struct {
	stalls  *stalls
	remote  bool
	last    time.Time     // when the socket was last read
	clock   time.Duration // the reading of age's clock at that time
	age     inputage.Tracker
	packets inputage.Packets
}

func newReads(socket net.Conn, s *stalls) reads {
	r := reads{stalls: s, remote: isRemote(socket), last: time.Now(), packets: inputage.PacketsOf(socket)}
	r.dateAfresh()
	return r
}

func isRemote(socket net.Conn) bool {
	far, isTCP := socket.RemoteAddr().(*net.TCPAddr)
	near, _ := socket.LocalAddr().(*net.TCPAddr)
	return isTCP && !far.IP.IsLoopback() && (near == nil || !far.IP.Equal(near.IP))
}

// wait precedes every read.
func (r *reads) wait(insideCommand bool) {
	r.age.Wait(r.clock+elapsed(r.last, time.Now()), insideCommand || r.remote && r.packets.Full())
}

// arrived follows every read.
func (r *reads) arrived(n int, filledBuffer bool) {
	r.packets.Read(n, filledBuffer)
	now := time.Now()
	r.last, r.clock = now, r.clock+elapsed(r.last, now)
	if wait := r.age.Arrived(r.clock); wait >= stallCheck && !r.remote {
		r.dateAfresh()
	}
}

// dateAfresh takes the input for new, but for a stall.
func (r *reads) dateAfresh() {
	r.age.Reset(r.clock-r.last.Sub(r.stalls.earliestArrival(r.last)), r.clock)
}

// earliestSent returns when the program may first have sent what was last read.
func (r *reads) earliestSent() time.Time {
	return r.last.Add(-max(r.clock-r.age.Earliest(), r.last.Sub(r.stalls.earliestArrival(r.last))))
}

// elapsed also counts a suspend, which only the wall clock does.
func elapsed(from, to time.Time) time.Duration { return max(to.Sub(from), to.Round(0).Sub(from)) }

// stalls notices when the process has not run.
type stalls struct {
	mu        sync.Mutex
	checkedAt time.Time
	// The last stall was from began to ended.
	began, ended time.Time
}

func (s *stalls) watch(ctx context.Context) {
	for ctx.Err() == nil {
		s.earliestArrival(time.Now())
		select {
		case <-time.After(stallCheck):
		case <-ctx.Done():
		}
	}
}

// earliestArrival returns when what was read at some time may have reached this machine.
func (s *stalls) earliestArrival(readAt time.Time) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	gap := elapsed(s.checkedAt, now)
	if !s.checkedAt.IsZero() && gap >= longestGap {
		s.began, s.ended = now.Add(-gap), now
	}
	s.checkedAt = now
	if readAt.Before(s.ended.Add(afterStall)) && s.began.Before(readAt) {
		return s.began
	}
	return readAt
}
