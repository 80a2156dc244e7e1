//go:build full

package programs

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A program keeps its subscribers' state in the store of its site.
type program interface {
	// start returns when it is ready.
	start() *daemon
	// serve has it serve some new subscribers, several at once. Any goroutine may call it.
	serve(batch) error
	// verify checks that it still has their state. It may use that state up.
	verify(batch) error
}

// A batch is some subscribers, who have numbers.
type batch struct{ first, count int }

// atOnce is how many subscribers of a batch are being served at a time.
const atOnce = 16

func imsi(subscriber int) string { return fmt.Sprintf("00101%010d", subscriber) }

// losesNothing takes a program through every fault.
func losesNothing(t *testing.T, newProgram func(*site) program) {
	t.Parallel()
	s := newSite(t)
	p := newProgram(s)
	f := rigtest.New(t, rig.Options{Groups: 2})
	groups := f.Boot()
	s.startProxy(f)
	running := p.start()
	l := startLoad(t, p)
	l.awaitProgress("at first")

	killed := f.Leader(groups[0]...)
	killed.Kill()
	l.awaitProgress("after a leader was killed")
	groups[0][killed.Slot] = killed.Restart()

	frozen := f.Leader(groups[1]...)
	frozen.Pause()
	l.awaitProgress("while a leader was frozen")
	frozen.Resume()
	f.AwaitReady(slices.Concat(groups...)...)

	// One copy of a leader's disk starts beside it, and another takes the slot of a leader that is frozen.
	original := f.Leader(groups[0]...)
	f.AwaitState(rig.Refused, f.Start(f.Beside(original.Place).On(original.Backup())))
	l.awaitProgress("beside a clone")
	original = f.Leader(groups[1]...)
	original.Pause()
	copied := f.Start(f.Beside(original.Place).On(original.Backup()))
	f.Supplant(copied)
	f.AwaitReady(copied)
	original.Resume()
	f.AwaitState(rig.Refused, original)
	l.awaitProgress("after a clone took a slot")

	f.Enlarge(3)
	f.MustRun("resize", "--groups", "3", "--linger", "0s")
	l.awaitProgress("after the fleet grew")

	batches := l.stop()
	running.kill()
	p.start()
	for _, b := range batches {
		must(t, p.verify(b))
	}
	page, err := s.get("/metrics")
	must(t, err)
	t.Logf("%d subscribers, %v commands, %v retries", len(batches)*batches[0].count,
		sum(page, "commands_total"), sum(page, "retries_total"))
	if sum(page, "retries_total") == 0 {
		t.Error("no command met a fault")
	}
	// A program may not look at its replies, so its silence proves little.
	for _, trouble := range []string{"closed_total", "error_replies_total", "unavailable_total", "losses_total"} {
		if n := sum(page, trouble); n > 0 {
			t.Errorf("the proxy's %s is %v", trouble, n)
		}
	}
}

// sum adds up the series of one of the proxy's metrics.
func sum(page []byte, name string) (total float64) {
	for _, series := range regexp.MustCompile(`(?m)^muster_proxy_`+name+`\S* (.*)$`).FindAllSubmatch(page, -1) {
		value, _ := strconv.ParseFloat(string(series[1]), 64)
		total += value
	}
	return total
}

// A load serves batches, one after another.
type load struct {
	t       *testing.T
	end     context.CancelFunc
	served  chan struct{} // offers a value after each batch, and is closed after the last
	batches []batch
	err     error
}

// Batches are small and spaced, so that a slow machine does not run out of ports for calls.
const batchSize, batchGap = atOnce, 50 * time.Millisecond

func startLoad(t *testing.T, p program) *load {
	ctx, end := context.WithCancel(t.Context())
	l := &load{t: t, end: end, served: make(chan struct{})}
	go func() {
		defer close(l.served)
		for b := (batch{0, batchSize}); ctx.Err() == nil && l.err == nil; b.first += b.count {
			l.err, l.batches = p.serve(b), append(l.batches, b)
			select {
			case l.served <- struct{}{}:
			case <-time.After(batchGap + time.Duration(len(l.batches))*time.Millisecond):
			}
		}
	}()
	return l
}

// awaitProgress returns once a batch has begun and ended.
func (l *load) awaitProgress(when string) {
	l.t.Helper()
	for range 3 {
		if _, running := <-l.served; !running {
			l.t.Fatalf("%s: %v", when, l.err)
		}
	}
}

func (l *load) stop() []batch {
	l.t.Helper()
	l.end()
	for range l.served {
	}
	must(l.t, l.err)
	return l.batches
}
