//go:build full

package udsf

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

var rounds = flag.Int("rounds", 1, "how often TestThePromisesHoldThroughFaults goes through its faults")

// A trial is a load through several gateways, and all that its callers were told.
type trial struct {
	t             *testing.T
	gateways      []*gateway
	changes, dues *callback
	began         time.Time
	// serial makes unique values. The others count the calls that were answered.
	serial, swaps, searches atomic.Int64

	mu      sync.Mutex
	history map[string][]porcupine.Operation // by record
	members []string                         // records that are never deleted
	owed    map[string]bool                  // notices of acknowledged changes, as "ID OPERATION VALUE"
	etags   map[string]string                // by value
	due     map[string]time.Time             // of acknowledged timers and expiries, by the value of their tag
}

func TestThePromisesHoldThroughFaults(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	voters := f.Boot()
	r := &trial{
		t: t, changes: newCallback(t), dues: newCallback(t), began: time.Now(),
		history: map[string][]porcupine.Operation{}, owed: map[string]bool{}, etags: map[string]string{}, due: map[string]time.Time{},
	}
	for range 3 {
		r.gateways = append(r.gateways, newGateway(t, f))
	}
	r.gateways[0].must(201, "PUT subs-to-notify/all", subscriber(r.changes, ""))

	var load sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	for _, step := range []func(){r.contend, r.contend, r.contend, r.contend, r.contend, r.join, r.search, r.schedule} {
		load.Go(func() {
			for ctx.Err() == nil {
				step()
				time.Sleep(rand.N(20 * time.Millisecond))
			}
		})
	}
	progress := func() {
		swaps, searches := r.swaps.Load(), r.searches.Load()
		await(t, "the load goes on", func() bool { return r.swaps.Load() > swaps+20 && r.searches.Load() > searches+3 })
	}
	for round := range 2 * *rounds {
		group, g := voters[round%2], r.gateways[round%3]
		progress()
		r.changes.status.Store(503)
		r.dues.status.Store(503)
		leader := f.Leader(group...)
		leader.Kill()
		g.kill()
		progress()
		group[leader.Slot] = leader.Restart()
		g.start()
		f.AwaitReady(group...)
		r.changes.status.Store(204)
		r.dues.status.Store(204)

		// A copy of the paused leader takes its slot, and then the original wakes up.
		leader = f.Leader(group...)
		leader.Pause()
		clone := f.Start(f.Beside(leader.Place).On(leader.Backup()))
		f.Supplant(clone)
		f.AwaitReady(clone)
		leader.Resume()
		progress()
		leader.Kill()
		group[leader.Slot] = clone

		moved := make(chan error, 1)
		go func() {
			_, err := f.Run("move", "--hash-slots", "2000-14000", "--to", fmt.Sprint(round%2))
			moved <- err
		}()
		for _, g := range r.gateways {
			progress()
			g.kill()
			g.start()
		}
		must(t, <-moved)
	}
	progress()
	stop()
	load.Wait()
	r.checkHistory()
	r.checkNotices()
}

func (r *trial) unique() string { return fmt.Sprint("v", r.serial.Add(1)) }

// call goes through any gateway. A status of 0 means that the outcome is unknown, and 503 that nothing was changed.
// A third of the calls are impatient. Most have an idempotency key, with which they are repeated while in doubt.
func (r *trial) call(call string, m message, headers ...string) message {
	keyed := rand.N(4) > 0
	if keyed {
		headers = append(headers, "3gpp-Sbi-Request-Info", "idempotency-key="+r.unique())
	}
	if rand.N(3) == 0 {
		headers = append(headers, "3gpp-Sbi-Max-Rsp-Time", "200")
	}
	for began, inDoubt := time.Now(), false; ; time.Sleep(10 * time.Millisecond) {
		got, err := r.gateways[rand.N(len(r.gateways))].once(context.Background(), call, m, headers...)
		switch {
		case errors.Is(err, syscall.ECONNREFUSED) || got.status == 503:
			if !inDoubt {
				return message{status: 503}
			}
		case err != nil || got.status == 504:
			inDoubt = true
		case got.status == 409 && keyed: // the key is used up, by attempts that all failed
			return message{status: 503}
		case got.status/100 != 2 && !slices.Contains([]int{403, 404, 412}, got.status):
			r.t.Errorf("%s gets %d %s", call, got.status, got)
			return nothing
		default:
			return got
		}
		if !keyed || time.Since(began) > 10*time.Second {
			return nothing
		}
	}
}

// A step is a call on a record whose state is the value of its block, or "" if there is no record.
// It takes effect if the state is from, and a read is a step to the same state.
type step struct {
	from, to string
	status   int
}

var register = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		switch s := input.(step); {
		case s.status == 404:
			return state == "", state
		case s.status == 412:
			return state != s.from, state
		case state == s.from:
			return true, s.to
		default:
			return s.status == 0, state
		}
	},
}

func (r *trial) note(id string, began time.Duration, s step) {
	op := porcupine.Operation{Input: s, Call: int64(began), Return: int64(time.Since(r.began))}
	if s.status == 0 {
		op.Return = math.MaxInt64
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.status != 503 {
		r.history[id] = append(r.history[id], op)
	}
	switch {
	case s.status/100 != 2 || s.from == s.to:
	case s.from == "":
		r.owed[id+" CREATED "+s.to] = true
	case s.to == "":
		r.owed[id+" DELETED "+s.from] = true
	default:
		r.owed[id+" UPDATED "+s.to] = true
	}
}

// contend reads one of a few records, and writes it in some way on the condition that it has not changed.
func (r *trial) contend() {
	id, began := fmt.Sprint("hot", rand.N(4)), time.Since(r.began)
	path, from, to := "records/"+id, "", r.unique()
	read := r.call("GET "+path, nothing)
	if read.status == 200 {
		from = read.parts()[1].body
		r.mu.Lock()
		r.etags[from] = read.etag()
		r.mu.Unlock()
	} else if read.status != 404 {
		return
	}
	r.note(id, began, step{from, from, read.status})

	call, body, condition := "PUT "+path, mixed(`{"tags":{"guti":["`+to+`"]}}`, "v="+to), []string{"If-Match", read.etag()}
	switch way := rand.N(5); {
	case from == "":
		condition = []string{"If-None-Match", "*"}
	case way == 0:
		call, body, to = "DELETE "+path, nothing, ""
	case way == 1:
		call, body = call+"/blocks/v", content("text/plain", to)
	case way == 2:
		call, body = "PATCH "+path, mixed(`[{"op":"replace","path":"/blocks/v","value":"new"}]`, "new="+to)
	case way == 3:
		call += "?get-previous=true"
	}
	began = time.Since(r.began)
	status := r.call(call, body, condition...).status
	r.note(id, began, step{from, to, status})
	if status/100 == 2 {
		r.swaps.Add(1)
	}
}

func (r *trial) checkHistory() {
	statuses := map[int]int{}
	for id, history := range r.history {
		if !porcupine.CheckOperations(register, withoutHopelessSteps(history)) {
			r.t.Errorf("the calls on %s are not linearizable: %v", id, history)
		}
		for _, op := range history {
			statuses[op.Input.(step).status]++
		}
	}
	r.t.Logf("calls on contended records, by status: %v; searches: %d", statuses, r.searches.Load())
}

// withoutHopelessSteps leaves out each step in doubt whose value was replaced by another, since no value comes twice.
// That only makes the check stricter, and each such step would double its work.
func withoutHopelessSteps(history []porcupine.Operation) []porcupine.Operation {
	replaced := map[string]bool{}
	for _, op := range history {
		if s := op.Input.(step); s.status/100 == 2 && s.from != s.to && s.from != "" {
			replaced[s.from] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(history), func(op porcupine.Operation) bool {
		return op.Input.(step).status == 0 && replaced[op.Input.(step).from]
	})
}

func (r *trial) knownMembers() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.members
}

// join adds a record that every search must then find, or rewrites one so that it moves in the index.
func (r *trial) join() {
	id, value := "member"+r.unique(), r.unique()
	if members := r.knownMembers(); len(members) > 0 && rand.N(3) > 0 {
		id = members[rand.N(len(members))]
	}
	meta := fmt.Sprintf(`{"tags":{"supi":[%q],"guti":[%q],"kind":["member"],"rank":["%d"]}}`, id, value, rand.N(1000))
	status := r.call("PUT records/"+id, mixed(meta, "v="+value)).status
	r.mu.Lock()
	defer r.mu.Unlock()
	if status == 201 {
		r.members, r.owed[id+" CREATED "+value] = append(r.members, id), true
	} else if status == 204 {
		r.owed[id+" UPDATED "+value] = true
	}
}

func (r *trial) search() {
	wanted, filter := r.knownMembers(), compare("kind", "EQ", "member")
	if way := rand.N(3); way == 0 {
		filter = compare("rank", "GTE", "0")
	} else if way == 1 && len(wanted) > 0 {
		wanted = wanted[max(len(wanted)-1-rand.N(20), 0):][:1]
		filter = compare("supi", "EQ", wanted[0])
	}
	got := r.call("GET records"+where(filter), nothing)
	if got.status/100 != 2 {
		return
	}
	found := got.found()
	for _, id := range wanted {
		if _, ok := slices.BinarySearch(found, id); !ok {
			r.t.Errorf("%s misses %s", filter, id)
		}
	}
	if slices.ContainsFunc(found, func(id string) bool { return !strings.HasPrefix(id, "member") }) {
		r.t.Errorf("%s finds %v", filter, found)
	}
	r.searches.Add(1)
}

// schedule sets a timer, or writes a record that expires.
func (r *trial) schedule() {
	id, due := r.unique(), time.Now().Add(rand.N(2*time.Second))
	fields := fmt.Sprintf(`:{"id":[%q]},"callbackReference":%q}`, id, r.dues.uri)
	call, body := "PUT timers/"+id, document(`{"expires":%q,"metaTags"%s`, due.Format(time.RFC3339Nano), fields)
	if rand.N(2) == 0 {
		call, body = "PUT records/"+id, mixed(fmt.Sprintf(`{"ttl":%q,"tags"%s`, due.Format(time.RFC3339Nano), fields))
	}
	if r.call(call, body).status == 201 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.due[id] = due
	}
}

func (r *trial) checkNotices() {
	owed, reported := len(r.owed)+len(r.due), 0
	await(r.t, "each notice is delivered or reported", func() bool {
		for _, n := range r.changes.heard() {
			id, operation, value := n.change()
			delete(r.owed, id+" "+operation+" "+value)
		}
		for _, n := range r.dues.heard() {
			_, rest, _ := strings.Cut(n.body, `"id":["`)
			id, _, _ := strings.Cut(rest, `"`)
			notBefore(r.t, n, r.due[id])
			delete(r.due, id)
		}
		reported = 0
		for _, g := range r.gateways {
			reported += g.lost(`\w+`)
		}
		return len(r.owed)+len(r.due) <= reported
	})
	r.t.Logf("notices owed: %d; not delivered: %d; reported as lost: %d", owed, len(r.owed)+len(r.due), reported)

	// An ETag is a version, so those that were read show the order of the writes.
	seen, latest := map[string]bool{}, map[string]string{}
	for _, n := range r.changes.heard() {
		id, operation, value := n.change()
		if version := fmt.Sprintf("%30s", r.etags[value]); r.etags[value] != "" && !seen[operation+value] {
			if version = strings.ReplaceAll(version, `"`, " "); version < latest[id] {
				r.t.Errorf("%s %s %s came out of order", id, operation, value)
			}
			seen[operation+value], latest[id] = true, version
		}
	}
}
