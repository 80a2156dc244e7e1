package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/muster/client"
)

// The shipped Go client is audited too. What its calls return goes into the same record as the
// replies on the audit's own connections, and is about the same sessions.

const (
	callers = 48 // for each group
	// maxCalls is so low that outages cause ErrOverloaded.
	maxCalls = 80
	// noHost stands for the host of an answer that came through the Go client.
	noHost = math.MaxUint8
)

// dial keeps trying, since the client cannot use a voter of the first release. It returns nil if ctx ends.
func (f *fleet) dial(ctx context.Context) *client.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(goClients.ip())}}
	o := client.Options{MaxCalls: maxCalls, Dialer: dialer.DialContext}
	if f.Secured {
		o.TLS, o.Credentials = f.tls, f.credentials
	}
	o.Logger = slog.New(slog.NewJSONHandler(detourLog{f}, nil))
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		o.Addrs = slices.Concat(f.addresses()[:groups]...)
		if c, err := client.Dial(ctx, o); err == nil {
			return c
		}
	}
	return nil
}

// loadThroughGoClient adds a quarter to the load, through one client. A second one shares its calls with aliases.
func (f *fleet) loadThroughGoClient(ctx context.Context) {
	c, second := f.dial(ctx), f.dial(ctx)
	if c == nil || second == nil {
		return
	}
	defer c.Close()
	defer second.Close()
	store, all := client.Bytes(c), f.newCrew()
	for _, g := range f.groups[:groups] {
		if g.idle() {
			continue
		}
		for range 3 {
			all.repeat(10*time.Millisecond, func() { g.carryAlias([]*client.Client{c, second}) })
		}
		for caller := range uint64(callers) {
			rng := rand.New(rand.NewPCG(g.Seed, caller<<16+uint64(g.number)))
			all.repeat(4*callers*time.Second/time.Duration(g.Rate), func() { g.callOnce(store, client.Bytes(second), rng) })
		}
		rng := rand.New(rand.NewPCG(g.Seed, callers<<16+uint64(g.number)))
		all.repeat(50*time.Millisecond, func() { g.callMany(store, rng) })
		l := g.newLink()
		all.repeat(10*time.Millisecond, func() { l.transferThrough(store) })
	}
	<-ctx.Done()
	all.stop()
}

// callOnce performs one op. Half get a short deadline and an ID of the audit's, and are repeated
// as on its own connections: after "not applied", with another value, which exposes a false claim.
// For the rest the client makes the ID, and has as long as it likes.
// A client that doubts whether an ID has survived sends it no more, so the spare then makes the repeats.
func (g *group) callOnce(store, spare *client.Store[[]byte], rng *rand.Rand) {
	o, first := g.inventCall(rng), now()
	hurried := o.verb != touch && rng.IntN(2) == 0
	g.repeatCall(&o, hurried, func() attempt {
		limit := time.Hour
		if hurried {
			limit = time.Duration(rng.Int64N(int64(time.Second) >> rng.IntN(8)))
		}
		ctx, cancel := context.WithTimeout(g.abandoned, limit)
		defer cancel()
		a := attempt{span: span{from: now()}, host: noHost}
		result, err := perform(ctx, store, &o, hurried)
		a.to, a.reply = now(), g.translate(result, err)
		if !o.doubted {
			first = a.from
		}
		born := map[bool]time.Duration{true: o.born, false: a.from}[hurried]
		g.judgeRepeat(ctx, born, first, a.from, o.verb != get, keyName(o.key), err)
		if doubtsID(err) {
			store = spare
		}
		return a
	})
}

// repeatCall makes the calls for one op, and records it. After ErrUnknown, one hurried write in eight is left in doubt.
// So is any whose window for IDs has ended, since a later call would be a new write, and say nothing of the first.
func (g *group) repeatCall(o *op, hurried bool, call func() attempt) {
	const pause = 20 * time.Millisecond
	for ; ; time.Sleep(pause) {
		a := call()
		switch {
		case g.absorb(o, a), o.doubted && (!hurried || o.id%8 == 0), g.abandoned.Err() != nil && o.verb != get:
			g.record(*o)
			return
		case o.doubted && (a.tooLate() || a.to+pause-o.from >= g.window()):
			g.add(g.Counts, "Go client: writes still in doubt as their window ended", 1)
			g.record(*o)
			return
		case o.verb == get:
			return
		case !o.doubted && o.value != 0:
			o.value, o.reworded = serials.Add(1), true
		}
	}
}

// window is the time after a write's first call in which another may begin with the same ID.
func (f *fleet) window() time.Duration {
	if f.Proxied || f.Spliced {
		return shortWindow
	}
	return idWindow
}

func (g *group) inventCall(rng *rand.Rand) op {
	keys := keysPerGroup
	if g.Sparse {
		keys = taggedKeys // the others would reach the idle group
	}
	o := g.invent(rng, rng.IntN([]int{hotKeys, keys}[min(1, rng.IntN(5))]))
	if g.readOnly.Load() > 0 {
		o = op{key: o.key}
	}
	return o
}

// callMany makes some reads with GetMany, and then some writes as a Batch.
func (g *group) callMany(store *client.Store[[]byte], rng *rand.Rand) {
	var reads, writes []op
	var keys []string
	batch := store.Batch()
	for range 30 {
		o := g.inventCall(rng)
		key, fence, owner, value := keyName(o.key), o.quoted.fence, fmt.Sprint(o.owner), []byte(valueOf(o.value))
		switch options := o.options(false); o.verb {
		case get:
			reads, keys = append(reads, o), append(keys, key)
			continue
		case create:
			batch.Create(key, owner, value, options...)
		case update:
			batch.Update(key, fence, value, options...)
		case handover:
			batch.HandoverWith(key, fence, owner, value, options...)
		case touch:
			batch.Touch(key, fence, time.Duration(o.ttl)*time.Millisecond)
		case remove:
			batch.Delete(key, fence, options...)
		}
		writes = append(writes, o)
	}
	settle := func(o op, during span, result []reply, err error) {
		g.judgeDoubt(g.abandoned, during.from, o.verb != get, keyName(o.key), err)
		if g.absorb(&o, attempt{reply: g.translate(result, err), span: during, host: noHost}) || o.doubted {
			g.record(o)
			g.add(g.Counts, "Go client: calls in batches", 1)
		}
	}
	from := now()
	found := store.GetMany(g.abandoned, keys...)
	between := now()
	written := batch.Send(g.abandoned)
	to := now()
	for i, f := range found {
		settle(reads[i], span{from, between}, replyFor(f.Session), f.Err)
	}
	for i, w := range written {
		settle(writes[i], span{between, to}, []reply{{w.Version}, {w.Fence}}, w.Err)
	}
}

func replyFor(s client.Session[[]byte]) []reply {
	left := s.TTL.Milliseconds()
	if s.TTL == client.Forever {
		left = -1
	}
	return []reply{{string(s.Value)}, {s.Version}, {s.Owner}, {s.Fence}, {left}}
}

func (o *op) options(withID bool) (options []client.Option) {
	if withID {
		options = append(options, client.ID(idAt(o.born, o.id)))
	}
	if o.ttl > 0 {
		options = append(options, client.TTL(time.Duration(o.ttl)*time.Millisecond))
	}
	if o.quoted.version > 0 {
		options = append(options, client.IfVersion(o.quoted.version))
	}
	return options
}

// perform makes an op's call, and returns its result in the shape of the command's reply.
func perform(ctx context.Context, store *client.Store[[]byte], o *op, withID bool) ([]reply, error) {
	key, fence, owner, value := keyName(o.key), o.quoted.fence, fmt.Sprint(o.owner), []byte(valueOf(o.value))
	ttl := time.Duration(o.ttl) * time.Millisecond
	options := o.options(withID)
	var s client.Stamp
	var err error
	switch o.verb {
	case get:
		found, err := store.Get(ctx, key)
		return replyFor(found), err
	case create:
		s, err = store.Create(ctx, key, owner, value, options...)
	case update:
		s, err = store.Update(ctx, key, fence, value, options...)
	case handover:
		s, err = store.HandoverWith(ctx, key, fence, owner, value, options...)
	case touch:
		s, err = store.Touch(ctx, key, fence, ttl)
	case remove:
		s, err = store.Delete(ctx, key, fence, options...)
	}
	return []reply{{s.Version}, {s.Fence}}, err
}

// meanings give each error the reply that promises the same. The first that matches counts.
var meanings = []struct {
	err  error
	name string
	word refusal
}{
	{client.ErrUnknown, "ErrUnknown", "UNKNOWN"},
	{client.ErrLost, "ErrLost", "TRYAGAIN"},
	{client.ErrOverloaded, "ErrOverloaded", "TRYAGAIN"},
	{client.ErrUnavailable, "ErrUnavailable", "TRYAGAIN"},
	{client.ErrRejected, "ErrRejected", "ERR"},
	{client.ErrExists, "a failed condition", "EXISTS"},
	{client.ErrNotFound, "a failed condition", "NOTFOUND"},
	{client.ErrFenced, "a failed condition", "FENCED"},
	{client.ErrConflict, "a failed condition", "CONFLICT"},
	{client.ErrAliasTaken, "a failed condition", "TAKEN"},
	{nil, "success", ""},
}

// translate counts a call's result, and turns it into a reply.
func (f *fleet) translate(result []reply, err error) reply {
	f.judge(noAlarm, !errors.Is(err, client.ErrLost) || f.lossy.Load(), "at %v: %v", now(), err)
	refused := errors.Is(err, client.ErrRejected) && strings.Contains(err.Error(), "WRONGPASS")
	if f.Secured && !f.judge(loggedIn, !refused, "at %v: %v", now(), err) {
		return reply{neverSent}
	}
	if metTooLate(err) {
		return reply{map[bool]refusal{true: lateInDoubt, false: "TOOLATE"}[errors.Is(err, client.ErrUnknown)]}
	}
	for _, m := range meanings {
		if errors.Is(err, m.err) {
			if f.add(f.Counts, "Go client: "+m.name, 1); err == nil {
				return reply{result}
			}
			return reply{m.word}
		}
	}
	return reply{refusal("UNDOCUMENTED " + err.Error())}
}

// causeOf returns the reason that docs/reference/go-client.md gives for a write to end in ErrUnknown, or "" if it gives none.
// The audit closes no client under a call, fills no group, and gives no cause for a refusal.
func causeOf(err error, contextEnded bool, took, window time.Duration) string {
	// The client's time also runs by its group's log time, which it reads a little late.
	const slack = time.Second
	switch {
	case errors.Is(err, client.ErrLost): // translate judges whether there was a loss
		return "a loss was reported"
	case contextEnded:
		return "its context ended"
	case took >= window*5/6-10*time.Second-slack:
		return "its ID's time ran out"
	}
	return ""
}

// judgeDoubt logs an ErrUnknown with its cause, and requires that the documents allow it. The call began at from.
func (f *fleet) judgeDoubt(ctx context.Context, from time.Duration, write bool, key string, err error) {
	f.judgeRepeat(ctx, from, from, from, write, key, err)
}

func doubtsID(err error) bool {
	return errors.Is(err, client.ErrUnknown) && strings.Contains(err.Error(), "recovered or restored")
}

func metTooLate(err error) bool { return err != nil && strings.Contains(err.Error(), "TOOLATE") }

// judgeRepeat is judgeDoubt for a call whose ID dates from born, and has been in doubt since a call that began at first.
func (f *fleet) judgeRepeat(ctx context.Context, born, first, from time.Duration, write bool, key string, err error) {
	if metTooLate(err) {
		f.judgeLateID(born, "a Go client's write of "+key)
	}
	if !errors.Is(err, client.ErrUnknown) {
		return
	}
	call := span{from, now()}
	cause := causeOf(err, ctx.Err() != nil, call.to-call.from, f.window())
	// A lossy recover need not begin an era.
	mayBeRecovered := f.confirmedSince(first) || f.lossy.Load()
	if cause == "" && mayBeRecovered && doubtsID(err) {
		cause = "its ID may have been lost"
	} else if cause == "" && metTooLate(err) {
		cause = "its ID was too old"
	}
	f.judge(answered, write && cause != "", "%v: a call on %s ended, with time left or as a read, in %q", call, key, err)
	cause = cmp.Or(cause, "no documented cause")
	f.add(f.Counts, "Go client: ErrUnknown, as "+cause, 1)
	out, failure := os.OpenFile(filepath.Join(f.Dir, "unknown.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(failure)
	defer out.Close()
	fmt.Fprintf(out, "%v %s: %s: %q\n", call, key, cause, err)
}

func (l *link) transferThrough(store *client.Store[[]byte]) {
	all := l.readAccounts()
	if all == nil || l.readOnly.Load() > 0 {
		return
	}
	pair, t := transfer(all), store.Transaction()
	for _, a := range pair {
		t.Update(a.key, a.fence, []byte(a.balance.String()), client.IfVersion(a.version))
	}
	ctx, cancel := context.WithTimeout(l.abandoned, rand.N(time.Second)>>rand.N(8))
	defer cancel()
	from := now()
	_, err := t.Commit(ctx)
	if l.judgeDoubt(ctx, from, true, pair[0].key, err); l.translate(nil, err).word() != "UNKNOWN" {
		l.settleTransfer(pair, err == nil, "Commit", from, reply{err})
	}
}

// repeatableUpdate creates a session through a new Go client. Each call of update then makes one and the same write.
func (g *group) repeatableUpdate(key, value string) (update func(limit time.Duration), done func()) {
	c := g.dial(g.abandoned)
	if c == nil {
		return func(time.Duration) {}, func() {}
	}
	store := client.Bytes(c)
	created, _ := store.Create(g.abandoned, key, "owner", nil) // if it fails, so does each update
	id := sync.OnceValue(newID)
	return func(limit time.Duration) {
		ctx, cancel := context.WithTimeout(g.abandoned, limit)
		defer cancel()
		_, _ = store.Update(ctx, key, created.Fence, []byte(value), client.ID(id()))
	}, func() { c.Close() }
}

// expectToHearOfLoss counts upwards in one session, through a client that does nothing else.
// It may read less than it has saved only after ErrLost.
func (g *group) expectToHearOfLoss(ctx context.Context) {
	c := g.dial(ctx)
	if c == nil {
		return
	}
	defer c.Close()
	store, key := client.Bytes(c), g.hashTag()+"count"
	for count, warned := 0, false; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		found, err := store.Get(ctx, key)
		g.judgeDoubt(ctx, now(), false, key, err)
		if err == nil || errors.Is(err, client.ErrNotFound) {
			n, _ := strconv.Atoi(string(found.Value))
			if n < count {
				g.judge(told, warned, "at %v, %s was %d after %d had been saved", now(), key, n, count)
				g.judge(linear, g.lossy.Load(), "at %v, %s fell from %d to %d", now(), key, count, n)
			}
			count, warned = min(count, n), false
			next, from := []byte(strconv.Itoa(n+1)), now()
			if g.readOnly.Load() > 0 {
				continue
			} else if err == nil {
				_, err = store.Update(ctx, key, found.Fence, next, client.IfVersion(found.Version))
			} else {
				_, err = store.Create(ctx, key, "counter", next)
			}
			if g.judgeDoubt(ctx, from, true, key, err); err == nil {
				count = n + 1
			}
		}
		g.translate(nil, err)
		warned = warned || errors.Is(err, client.ErrLost)
	}
}

// awaitLossInSilence saves one session through a new Go client, which then makes no call while
// hash slots move and groups restart. Half read it within a minute, and all do so at the end, after
// any restore. The session may be missing only after ErrLost.
func (f *fleet) awaitLossInSilence(ctx context.Context) {
	c := f.dial(ctx)
	if c == nil {
		return
	}
	defer c.Close()
	store, key := client.Bytes(c), fmt.Sprint([]string{hashTags[0], hashTags[1], ""}[rand.N(3)], "silent", serials.Add(1))
	if _, err := store.Create(ctx, key, "owner", nil); err != nil {
		return
	}
	warned := false
	read := func() {
		for end := now() + patience; now() < end && f.abandoned.Err() == nil; time.Sleep(20 * time.Millisecond) {
			call, cancel := context.WithTimeout(f.abandoned, time.Second)
			_, err := store.Get(call, key)
			cancel()
			warned = warned || errors.Is(err, client.ErrLost)
			if errors.Is(err, client.ErrNotFound) {
				f.judge(told, warned, "at %v, %s was gone, and its silent client had not been told", now(), key)
				f.about(key).judge(saved, f.lossy.Load(), "at %v, %s was gone", now(), key)
				f.add(f.Counts, "Go client: losses met after a silence", 1)
			}
			if f.translate(nil, err).final() {
				return
			}
		}
	}
	select {
	case <-time.After(rand.N(time.Minute)):
		if rand.N(2) == 0 {
			read()
		}
	case <-ctx.Done():
	}
	<-ctx.Done()
	read()
}

// carryAlias gives an alias to a new session through one of the Go clients, looks up aliases through any,
// may pass it on, and deletes the last session. Half the aliases are those that the audit's own clients
// fight for, so that guesses are often stale. The rest are new, so that only a leader can guess.
func (g *group) carryAlias(clients []*client.Client) {
	if g.readOnly.Load() > 0 {
		return
	}
	anyStore := func() *client.Store[[]byte] { return client.Bytes(clients[rand.N(len(clients))]) }
	t := g.newCarrier(g.contendedAlias())
	if rand.N(2) == 0 {
		t.alias += fmt.Sprint("-", serials.Add(1))
	}
	created, err := anyStore().Create(g.abandoned, t.key, "owner", []byte(t.key), client.Alias(t.alias))
	g.judgeDoubt(g.abandoned, t.maybe.from, true, t.key, err)
	if word := g.translate(nil, err).word(); word == "UNKNOWN" {
		keep(g.history, &g.tenures, t.tenure)
	}
	if err != nil {
		return
	}
	t.fence = created.Fence
	pass := func(heir string) (fence int64, got reply) {
		tx := anyStore().Transaction()
		tx.Create(heir, "owner", []byte(heir), client.Alias(t.alias))
		tx.Delete(t.key, t.fence)
		from := now()
		stamps, err := tx.Commit(g.abandoned)
		if g.judgeDoubt(g.abandoned, from, true, heir, err); err == nil {
			fence = stamps[0].Fence
		}
		return fence, g.translate(nil, err)
	}
	if !g.passOn(&t, func(alias string) { g.lookUpThrough(anyStore(), alias) }, pass) {
		return
	}
	born, mayBeGone := now(), false
	for first, doubted := now(), false; g.abandoned.Err() == nil; time.Sleep(20 * time.Millisecond) {
		from := now()
		if !doubted {
			first = from
		} else if from-first >= g.window() { // the session may carry its alias for ever
			g.add(g.Counts, "Go client: writes still in doubt as their window ended", 1)
			break
		}
		_, err := anyStore().Delete(g.abandoned, t.key, t.fence, client.ID(idAt(born, 2)))
		doubted = doubted || errors.Is(err, client.ErrUnknown)
		g.judgeRepeat(g.abandoned, born, first, from, true, t.key, err)
		if got := g.translate(nil, err); got.tooLate() {
			born, mayBeGone, doubted = now(), mayBeGone || doubted, false
		} else if got.final() {
			g.judge(saved, err == nil || mayBeGone && errors.Is(err, client.ErrNotFound), "at %v, deleting %s got %v", now(), t.key, err)
			t.maybe.to = now()
			break
		}
	}
	keep(g.history, &g.tenures, t.tenure)
	g.lookUpThrough(anyStore(), t.alias)
}

// lookUpThrough gives up early on some look-ups, so that their guesses arrive for nobody.
func (g *group) lookUpThrough(store *client.Store[[]byte], alias string) {
	ctx, cancel := context.WithTimeout(g.abandoned, rand.N(4*time.Second)>>rand.N(10))
	defer cancel()
	from := now()
	found, err := store.Lookup(ctx, alias)
	if g.translate(nil, err); err == nil || errors.Is(err, client.ErrNotFound) {
		keep(g.history, &g.lookups, lookup{span{from, now()}, alias, found.Key})
		g.add(g.Counts, "Go client: look-ups", 1)
	}
}

// Two Go clients wait for notices of expiries, and share the events of one consumer. Between them they must
// be given each event that the audit's own consumer reads.
const sharedConsumer = "shared"

// A delivery names an expiry.
type delivery struct {
	key     string
	version int64
}

// consumeThroughGoClient gives up its work after any time up to lifetime, even amid a page, and begins again.
func (f *fleet) consumeThroughGoClient(ctx context.Context, lifetime time.Duration) {
	for ctx.Err() == nil && !f.subscribed.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	c := f.dial(ctx)
	if c == nil {
		return
	}
	defer c.Close()
	for ctx.Err() == nil {
		life, cancel := context.WithTimeout(ctx, rand.N(lifetime))
		err := client.Bytes(c).Consume(life, client.Consumer[[]byte]{
			Name: sharedConsumer,
			Missed: func(context.Context, int, int64) error {
				if f.lossy.Load() {
					return nil
				}
				return client.ErrMissed
			},
			Expired: func(_ context.Context, s client.Session[[]byte]) error {
				f.delivered.Store(delivery{s.Key, s.Version}, true)
				f.add(f.Counts, "Go client: expiry events", 1)
				return nil
			},
		})
		f.judge(consumed, life.Err() != nil || f.lossy.Load(), "at %v, Consume ended with %v", now(), err)
		cancel()
	}
}

// expectDeliveries is called once nothing more expires.
func (f *fleet) expectDeliveries() {
	end := now() + patience
	for key, events := range f.events {
		for _, e := range events {
			given := func() bool { _, ok := f.delivered.Load(delivery{keyName(uint16(key)), e.version}); return ok }
			for !given() && now() < end {
				time.Sleep(50 * time.Millisecond)
			}
			f.judge(consumed, given(), "no Go client was given version %d of %s, read at %v", e.version, keyName(uint16(key)), e.at)
		}
	}
}
