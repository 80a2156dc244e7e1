package main

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	keysPerGroup = 2000
	taggedKeys   = 1500 // only the Go client, which can route them, writes the others
	hotKeys      = 16   // these get a fifth of the load
	lanes        = 8    // connections to a group, all using the same keys
	pipeline     = 144
	longestTTL   = 1500 * time.Millisecond
)

// A belief is the last that any client heard of a session. It only steers the load.
type belief struct{ version, fence atomic.Int64 }

var serials atomic.Int32

// keyName gives most keys their group's hash tag. The rest are all over the hash slots.
func keyName(key uint16) string {
	if key%keysPerGroup >= taggedKeys {
		return strconv.Itoa(int(key))
	}
	return hashTags[key/keysPerGroup] + strconv.Itoa(int(key))
}

var filler = func() (text string) {
	for len(text) < 8<<10 {
		text += crand.Text()
	}
	return text
}()

// valueOf returns the value with this serial number. At 1.3 KB on average, and a few of 1 MiB,
// the load fills enough log for a checkpoint about every ten seconds.
func valueOf(serial int32) string {
	head, mixed := strconv.Itoa(int(serial))+":", uint32(serial)*2654435761
	if serial%10007 == 0 {
		return (head + strings.Repeat(filler, 1<<20/len(filler)+1))[:1<<20]
	}
	return head + filler[mixed%4096:][:mixed>>12%2600]
}

// serialOf returns -1 unless every byte of the value is right.
func serialOf(value string) int32 {
	number, _, _ := strings.Cut(value, ":")
	if serial, _ := strconv.Atoi(number); valueOf(int32(serial)) == value {
		return int32(serial)
	}
	return -1
}

func (o *op) words() []string {
	text := func(n int64) string { return strconv.FormatInt(n, 10) }
	words := []string{"SESSION." + verbs[o.verb], keyName(o.key)}
	switch fence, owner := text(o.quoted.fence), text(int64(o.owner)); o.verb {
	case get:
		return words
	case create:
		words = append(words, owner, valueOf(o.value))
	case update:
		words = append(words, fence, valueOf(o.value))
	case handover:
		words = append(words, fence, owner, "VALUE", valueOf(o.value))
	case touch:
		return append(words, fence, text(int64(o.ttl)), "ID", idAt(o.born, o.id))
	case remove:
		words = append(words, fence)
	}
	if o.ttl > 0 {
		words = append(words, "TTL", text(int64(o.ttl)))
	}
	if o.quoted.version > 0 {
		words = append(words, "IFVERSION", text(o.quoted.version))
	}
	return append(words, "ID", idAt(o.born, o.id))
}

// absorb takes in an attempt, and reports whether the op is finished.
func (g *group) absorb(o *op, a attempt) bool {
	if !o.doubted {
		o.from = a.from
	}
	if !a.final() {
		if a.value == shed {
			g.add(g.Counts, "commands shed in overload", 1)
		}
		o.doubted = o.doubted || o.verb != get && a.word() == "UNKNOWN"
		if a.tooLate() && !o.doubted { // no attempt was applied, so the next may have a new ID
			o.born = now()
		}
		return false
	}
	o.sent, o.to, o.place, o.host = a.from, a.to, a.place, uint8(a.host)
	switch word := a.word(); {
	case word != "":
		o.outcome = outcome(max(0, slices.Index(outcomes, word)))
	case a.value == nil:
		o.outcome = absent
	case o.verb == get:
		owner, _ := strconv.Atoi(a.at(2).text())
		o.outcome, o.got = done, stamp{a.at(1).number(), a.at(3).number()}
		o.value, o.owner, o.ttl = serialOf(a.at(0).text()), int32(owner), int32(a.at(4).number())
	default:
		o.outcome, o.got = done, stamp{a.at(0).number(), a.at(1).number()}
	}
	if o.outcome == undecided {
		o.doubted = o.verb != get
		g.judge(answered, false, "%v got %v", o, a.value)
	}
	return true
}

func (g *group) record(o op) {
	keep(g.history, &g.ops[o.key], o)
	switch b := &g.known[o.key%keysPerGroup]; {
	case o.outcome == absent, o.outcome == done && o.verb == remove:
		b.fence.Store(0)
	case o.outcome == done:
		b.version.Store(o.got.version)
		b.fence.Store(o.got.fence)
	}
}

func canExpire(key int) bool { return key < taggedKeys && key%4 == 3 }

// invent returns an op on a key. Every fourth session of group 0 expires, and none of group 1:
// while any can, most reads go through the log, and so by another path.
func (g *group) invent(rng *rand.Rand, key int) op {
	o := op{key: uint16(g.number*keysPerGroup + key), id: serials.Add(1), born: now()}
	fence, mortal := g.known[key].fence.Load(), g.number == 0 && canExpire(key) && g.subscribed.Load()
	switch n := rng.IntN(100); {
	case n < 35:
		return o
	case n < 38 || fence == 0:
		o.verb = create
	case n < 42:
		o.verb = handover
	case n < 44:
		o.verb = remove
	case n < 50 && mortal:
		o.verb = touch
	default:
		o.verb = update
	}
	if o.verb != touch && o.verb != remove {
		o.value, o.owner = o.id, o.id
	}
	if o.verb != create {
		o.quoted.fence = fence
	}
	if o.verb != create && o.verb != touch && rng.IntN(4) == 0 {
		o.quoted.version = g.known[key].version.Load()
	}
	if mortal && (o.verb == create || o.verb == touch) {
		o.ttl = 1 + rng.Int32N(int32(longestTTL.Milliseconds()))
	}
	return o
}

// load starts every client that changes anything. The Go client's consumers go on after the rest have stopped.
func (f *fleet) load(clients, watchers *crew) {
	clients.run(f.loadThroughGoClient)
	clients.run(f.groups[0].editCollections)
	if f.Sparse {
		clients.repeat(time.Second, f.groups[1].newLink().timeIdleGroup)
		return
	}
	for _, g := range f.groups[:groups] {
		for lane := range uint64(lanes) {
			clients.run(func(ctx context.Context) { g.newLink().runLane(ctx, lane, pipeline) })
		}
		for range aliasClients {
			clients.run(g.contendForAliases)
		}
		clients.run(g.holdAliases)
		clients.run(g.editCollections)
		clients.run(g.increment)
		clients.run(g.transact)
		clients.run(g.misbehave)
	}
	clients.run(f.consume)
	for _, lifetime := range []time.Duration{10 * time.Second, time.Hour} {
		watchers.run(func(ctx context.Context) { f.consumeThroughGoClient(ctx, lifetime) })
	}
	lister := f.groups[0].newLink()
	clients.repeat(0, func() { lister.list(100 * time.Millisecond) })
}

// runLane sends pipelines with runs of commands on one key, and resends each write until its outcome is known,
// or its window for IDs has ended. One finished write in a hundred goes again up to 90 seconds later.
// Some handovers go again around the time that their IDs are forgotten, when they can only fail.
func (l *link) runLane(ctx context.Context, lane uint64, depth int) {
	defer l.close()
	g := l.group
	rng := rand.New(rand.NewPCG(g.Seed, (lane+1)*100+uint64(g.number)))
	pace := time.NewTicker(time.Second * lanes * pipeline / time.Duration(g.Rate))
	var batch []op
	var later []repeat
	for key := 0; g.abandoned.Err() == nil && (ctx.Err() == nil || len(batch) > 0); {
		for ctx.Err() == nil && len(batch) < depth {
			if rng.IntN(2) == 0 {
				key = rng.IntN([]int{hotKeys, taggedKeys}[min(1, rng.IntN(5))])
			}
			batch = append(batch, g.invent(rng, key))
		}
		var commands [][]string
		for i := range batch {
			commands = append(commands, batch[i].words())
		}
		unfinished := batch[:0]
		for i, a := range l.exchange(commands...) {
			if o := batch[i]; g.absorb(&o, a) {
				if g.record(o); o.verb != get && rng.IntN(100) == 0 {
					later = append(later, repeat{first: o, again: op{sent: now() + time.Duration(rng.Int64N(int64(90*time.Second)))}})
				}
				if o.verb == handover && o.outcome == done && o.id%4 == 0 {
					later = append(later, repeat{first: o, again: op{sent: o.from + 90*time.Second + rand.N(50*time.Second)}})
				}
			} else if o.doubted && (a.tooLate() || now()-o.from >= g.window()) { // a later attempt could be a new write
				g.add(g.Counts, "writes still in doubt as their window ended", 1)
				g.record(o)
			} else if o.verb != get {
				if !o.doubted && o.value != 0 && a.value != neverSent {
					o.value, o.reworded = serials.Add(1), true
				}
				unfinished = append(unfinished, o)
			}
		}
		if batch = unfinished; len(batch) == 0 {
			later = l.resend(later)
			<-pace.C
		}
	}
	for _, o := range batch {
		g.record(o)
	}
}

// resend makes the repeats that are due, and returns the rest.
func (l *link) resend(later []repeat) []repeat {
	slices.SortFunc(later, func(a, b repeat) int { return cmp.Compare(a.again.sent, b.again.sent) })
	var commands [][]string
	for i := 0; i < len(later) && later[i].again.sent < now(); i++ {
		r := &later[i]
		if r.again, r.again.got = r.first, (stamp{}); r.first.value != 0 && r.first.id%3 == 0 {
			r.again.value = serials.Add(1)
		}
		commands = append(commands, r.again.words())
	}
	if len(commands) == 0 {
		return later
	}
	unfinished := later[len(commands):]
	for i, a := range l.exchange(commands...) {
		if r := later[i]; a.tooLate() { // its reply has been forgotten, which is judged like any other answer
			r.again.outcome, r.again.to = undecided, a.to
			keep(l.history, &l.repeats, r)
		} else if l.absorb(&r.again, a) {
			keep(l.history, &l.repeats, r)
		} else {
			unfinished = append(unfinished, r)
		}
	}
	return unfinished
}

// readBack reads every session and event, once all that can expire has.
func (f *fleet) readBack() {
	time.Sleep(longestTTL + time.Second)
	f.readAll(func(o op) { o.readBack = true; keep(f.history, &f.ops[o.key], o) })
	for l := f.groups[0].newLink(); l.readEvents(l.anchors()...); {
	}
	if f.drained = f.abandoned.Err() == nil; f.drained && !f.Beyond {
		f.expectDeliveries()
	}
}

// readAll reads every session of the main load, and checks the cold ones and the accounts.
func (f *fleet) readAll(found func(op)) {
	f.eachGroup(func(g *group) {
		var unread []op
		for key := range keysPerGroup {
			unread = append(unread, op{key: uint16(g.number*keysPerGroup + key)})
		}
		l := g.newLink()
		defer l.close()
		for len(unread) > 0 && g.abandoned.Err() == nil {
			var commands [][]string
			for i := range unread {
				commands = append(commands, unread[i].words())
			}
			var rest []op
			for i, a := range l.exchange(commands...) {
				if o := unread[i]; g.absorb(&o, a) {
					found(o)
				} else {
					rest = append(rest, o)
				}
			}
			unread = rest
		}
		l.readAccounts()
	})
	for l := f.groups[0].newLink(); !l.list(0) && f.abandoned.Err() == nil; {
	}
}
