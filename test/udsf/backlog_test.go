//go:build full

package udsf

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/outbox"
)

// A backlog is an outbox whose callbacks fail until they are mended, and whose turns the test gives.
type backlog struct {
	*loneOutbox
	t               *testing.T
	mended          sync.Map // of URIs
	mu              sync.Mutex
	heard           map[string][]int
	calls, received atomic.Int64
	onCall          func(context.Context, string)
	onPost          func()
}

type countedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func newBacklog(t *testing.T) *backlog {
	b := &backlog{t: t, heard: map[string][]int{}, onPost: func() {}, onCall: func(context.Context, string) {}}
	b.loneOutbox = newOutbox(t, client.Options{
		Hook: func(ctx context.Context, c client.Command) func(client.Result) {
			b.calls.Add(1)
			b.onCall(ctx, c.Name)
			return nil
		},
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return countedConn{conn, &b.received}, err
		},
	}, nil)
	b.Prefix += fmt.Sprint(time.Now().UnixNano())
	b.Post = func(_ context.Context, uri string, header http.Header, _ []byte) error {
		if _, up := b.mended.Load(uri); !up {
			return errors.New("down")
		}
		serial, err := strconv.Atoi(header.Get("Muster-Serial"))
		b.mu.Lock()
		b.heard[uri] = append(b.heard[uri], serial)
		b.mu.Unlock()
		b.onPost()
		return err
	}
	return b
}

// park sends so many notices like one, with rising serials.
func (b *backlog) park(first outbox.Notice, count int) {
	var page []outbox.Notice
	for n := first; len(page) < count; n.Serial++ {
		page = append(page, n)
	}
	must(b.t, b.Send(b.t.Context(), page))
}

func (b *backlog) turn() {
	tick := client.Event[[]byte]{Kind: client.TimerFired}
	tick.Key = b.Prefix + "{0}/tick"
	b.Handle(b.t.Context(), tick)
	b.Wait()
}

// drain mends a callback, and requires that it then hears the serials from 1 on, in order.
func (b *backlog) drain(uri string, count int) {
	b.mended.Store(uri, true)
	for turns := 0; len(slices.Compact(slices.Clone(b.heard[uri]))) < count; turns++ {
		if turns > 20 {
			b.t.Fatalf("%s has heard %d of %d", uri, len(b.heard[uri]), count)
		}
		b.turn()
	}
	if !slices.IsSorted(b.heard[uri]) {
		b.t.Errorf("[order] %v", b.heard[uri])
	}
}

func TestALongChainIsDrainedInAFewRoundsWithWhatComesMeanwhile(t *testing.T) {
	const notices = 600
	b, n := newBacklog(t), noticeTo(0, 1, 100)
	b.park(n, notices)
	b.onPost = sync.OnceFunc(func() { b.park(noticeTo(0, notices+1, 100), 5) })
	b.calls.Store(0)
	b.drain(n.URI, notices+5)
	if b.calls.Load() > notices/5 {
		t.Errorf("[rounds] %d notices took %d calls", notices, b.calls.Load())
	}
}

// The long chain is parked when the first turn lists the lane. The others come later.
func TestNewChainsAreRetriedBesideALongOne(t *testing.T) {
	b, dead := newBacklog(t), noticeTo(0, 1, 1)
	b.park(dead, 800)
	b.turn()
	neighbour := noticeTo(0, 1, 1)
	neighbour.URI += "sound"
	neighbour.Subscriber = neighbour.URI
	for _, n := range []outbox.Notice{noticeTo(1, 1, 1), neighbour} {
		b.park(n, 1)
		b.mended.Store(n.URI, true)
		b.turn()
		is(t, b.heard[n.URI], "[1]")
	}
	b.drain(dead.URI, 800)
}

// A search for new chains passes over a host that has many, and so finds only the end of this one.
func TestAChainThatLeavesADeadHostKeepsItsOrder(t *testing.T) {
	b := newBacklog(t)
	for subject := range 6 {
		n := noticeTo(0, 1, 1)
		n.Subject = fmt.Sprint(subject)
		b.park(n, 100)
	}
	b.turn()
	before, after := noticeTo(1, 1, 1), noticeTo(1, 3, 1)
	before.URI = noticeTo(0, 0, 0).URI
	b.park(before, 2)
	b.park(after, 2)
	b.drain(after.URI, 4)
}

// Three turns must fetch less than one listing would.
func TestADeadCallbacksNoticesAreNotListedAgainAndAgain(t *testing.T) {
	const notices, listed = 1000, 200 // bytes of each
	for _, subjects := range []int{1, 100} {
		t.Run(fmt.Sprint(subjects), func(t *testing.T) {
			b := newBacklog(t)
			var page []outbox.Notice
			for i := range notices {
				page = append(page, noticeTo(0, 1+i, 1))
				page[i].Subject = fmt.Sprint(i % subjects)
			}
			must(t, b.Send(t.Context(), page))
			b.turn()
			b.received.Store(0)
			for range 3 {
				b.turn()
			}
			if got := b.received.Load(); got > notices*listed {
				t.Errorf("[listings] the turns fetched %d bytes", got)
			}
		})
	}
}

// Only a survey's calls have a deadline. Here none of them ends.
func TestAPageDoesNotWaitForASurvey(t *testing.T) {
	b := newBacklog(t)
	b.park(noticeTo(0, 1, 1), 1)
	held, release := context.WithTimeout(t.Context(), time.Minute)
	defer release()
	b.onCall = func(ctx context.Context, _ string) {
		if _, surveys := ctx.Deadline(); surveys {
			<-held.Done()
		}
	}
	time.Sleep(3100 * time.Millisecond) // so the last is out of date
	b.park(noticeTo(0, 2, 1), 1)
	must(t, held.Err())
}

func TestAPageParksWhileItPosts(t *testing.T) {
	b, sound := newBacklog(t), noticeTo(1, 1, 1)
	b.park(noticeTo(0, 1, 1), 1)
	b.mended.Store(sound.URI, true)
	b.onPost = func() { await(t, "the other is parked", func() bool { return b.settled.Load() >= 2 }) }
	must(t, b.Send(t.Context(), []outbox.Notice{noticeTo(0, 2, 1), sound}))
	is(t, b.heard[sound.URI], "[1]")
}

// Surveys follow each other, so the bytes between two counts are those of a whole one.
func TestASurveyOnlyCountsALongLane(t *testing.T) {
	const notices, listed = 1000, 200 // bytes of each
	b, counts := newBacklog(t), make(chan int64, 100)
	b.onCall = func(_ context.Context, name string) {
		if name == "SESSION.COUNT" {
			counts <- b.received.Load()
		}
	}
	b.park(noticeTo(0, 1, 1), notices)
	await(t, "the lane has been counted twice", func() bool {
		b.park(noticeTo(0, 1, 1), 1) // a repeat
		time.Sleep(100 * time.Millisecond)
		return len(counts) >= 2
	})
	if first, second := <-counts, <-counts; second-first > notices*listed {
		t.Errorf("[listings] a survey fetched %d bytes", second-first)
	}
}
