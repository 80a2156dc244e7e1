package recorder

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/store/witness"
)

// Pace is how often to question each voter of the fleet. Every probe costs a
// quorum round, so all together they are kept to a quarter of the load.
func (r *Recorder) Pace() time.Duration {
	const leastRate, fastest = 100, 50 * time.Millisecond
	voters := time.Duration(len(r.groups) * fleet.Slots)
	return max(fastest, voters*time.Second/time.Duration(max(r.Rate/4, leastRate)))
}

// ClosePace is for the few processes that are under suspicion.
func (r *Recorder) ClosePace() time.Duration {
	return min(r.Pace(), max(100*time.Millisecond, r.Pace()/8))
}

// Watch keeps two kinds of question in front of whatever process has an
// address, until ctx ends: whether it is ready, and requests for the sessions
// that the load is changing. The cluster client soon leaves a deposed leader
// alone; this is the client that never heard the news.
func (r *Recorder) Watch(ctx context.Context, addr string, group int, pace time.Duration) {
	if !sleep(ctx, rand.N(pace)) {
		return
	}
	var both sync.WaitGroup
	both.Go(func() { every(ctx, pace, func() { r.probe(ctx, addr) }) })
	if !witness.Is(group) {
		both.Go(func() { r.sendDirectly(ctx, addr, r.group(group), pace) })
	}
	both.Wait()
}

func (r *Recorder) sendDirectly(ctx context.Context, addr string, g *group, pace time.Duration) {
	client := r.dial(addr, replyTimeout)
	defer client.Close()
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	every(ctx, pace, func() {
		c := r.anyCall(r.pick(g, random), random)
		c.aimed = true
		if r.send(ctx, client, c); c.Command.Writes() && c.reply.Outcome.InDoubt() {
			r.settle(ctx, c)
		}
	})
}

// probe asks /readyz once. A yes names the incarnation that gave it.
func (r *Recorder) probe(ctx context.Context, addr string) {
	probe := record.Probe{To: addr, Span: record.Span{From: r.log.Now()}}
	if header := r.askReady(ctx, addr); header != nil {
		number := func(name string) uint64 {
			n, _ := strconv.ParseUint(header.Get("Muster-"+name), 10, 64) // zero fails the check
			return n
		}
		probe.Ready, probe.Boot = true, header.Get("Muster-Boot")
		probe.Who = record.Incarnation{
			Group: int(number("Group")), Slot: int(number("Slot")), Era: number("Era"), Generation: number("Generation"),
		}
	}
	probe.Until = r.log.Now()
	r.log.Probe(probe)
}

// askReady returns the header of a 200, or else nil.
func (r *Recorder) askReady(ctx context.Context, addr string) http.Header {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+fleet.HTTPAddr(addr)+"/readyz", nil)
	if err != nil {
		return nil
	}
	response, err := r.web.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // so that the connection is kept
	if response.StatusCode != http.StatusOK {
		return nil
	}
	return response.Header
}

// every calls f at a pace. After a call that timed out it calls again at once,
// so that a frozen process nearly always wakes to a question that is still live.
func every(ctx context.Context, pace time.Duration, f func()) {
	for due := time.Now(); sleep(ctx, time.Until(due)); {
		due = time.Now().Add(pace)
		f()
	}
}
