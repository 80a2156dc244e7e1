package main

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/muster/client"
)

// lateRepeat only cuts a leader off. Its client does what docs/start/redis-libraries.md says: after a timeout it closes
// the connection, and repeats the write with the same ID at the new leader. Its kernel goes on sending the first attempt.
func lateRepeat(float64) {
	w.form()
	sleep(1)
	v := w.victims(0, true)
	c := newCaller("app")
	by, key := rawWay(c), keyIn(0, "session")
	findLeader(by, Op{Model: "session", Key: key, Verb: "get"})
	fence := perform(&lane{}, by, Op{Model: "session", Key: key, Verb: "create", Owner: "owner", Value: fresh()})[0].GotFence
	var writers []func()
	for range 6 { // each begins a little later, since the kernel's retries are far apart
		log, by := keyIn(0, "log"), rawWay(newCaller("app"))
		findLeader(by, Op{Model: "log", Key: log, Verb: "length"})
		writers = append(writers, func() { perform(&lane{}, by, Op{Model: "log", Key: log, Verb: "push", Value: fresh()}) })
	}
	heal, from := w.part(ips(v[:1]), nil, "drop"), now()
	perform(&lane{}, by, Op{Model: "session", Key: key, Verb: "update", Fence: fence, Value: fresh()})
	perform(&lane{}, by, Op{Model: "session", Key: key, Verb: "update", Fence: fence, Value: fresh()}) // the first must not undo this
	var all sync.WaitGroup
	for _, write := range writers {
		all.Go(write)
		sleep(1.5)
	}
	all.Wait()
	sleep(from + 36 - now())
	heal()
	for now() < from+75 {
		perform(&lane{}, by, Op{Model: "session", Key: key, Verb: "get"})
		sleep(1)
	}
	finish()
}

func findLeader(by way, read Op) {
	await(patience, func() bool { return perform(&lane{}, by, read)[0].settled() })
}

// lateGoRepeat only cuts a Go client off. A write ends in ErrUnknown, and is made again with its client.ID inside the window, as
// docs/reference/go-client.md advises. The network is mended after the window. Another client goes through the proxy meanwhile.
func lateGoRepeat(float64) {
	w.form()
	store, key, all := client.Bytes(dial(client.Options{})), keyIn(0, "session"), w.seats[0]
	startFirstProxy()
	other := proxyWay()
	fence := perform(&lane{}, other, Op{Model: "session", Key: key, Verb: "create", Owner: "owner", Value: fresh()})[0].GotFence
	store.Get(context.Background(), key)
	o := Op{Model: "session", Key: key, Verb: "update", Via: "go", Fence: fence, Value: fresh(), From: now()}
	id := newID()
	update := func(limit time.Duration) {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		o.Sent = now()
		stamp, err := store.Update(ctx, key, fence, []byte(o.Value), client.ID(id))
		note("Update, begun at %.1f s: %v, %v", o.Sent, stamp, err)
		o.absorb(cmp.Or(o.translate(ctx, id, err), any([]any{stamp.Version, stamp.Fence})))
	}
	heal := w.filter(fmt.Sprintf("ip saddr %s ip daddr %s drop", set(ips(all)), clientIP))
	update(time.Second)
	perform(&lane{}, other, Op{Model: "session", Key: key, Verb: "get"}, Op{Model: "session", Key: key, Verb: "update", Fence: fence, Value: fresh()})
	time.AfterFunc((window+8)*time.Second, heal)
	for now() < o.From+window-2 {
		perform(&lane{}, other, Op{Model: "session", Key: key, Verb: "get"})
		sleep(0.5)
	}
	update(patience * time.Second)
	add(&rec.Ops, o)
	perform(&lane{}, other, Op{Model: "session", Key: key, Verb: "get"})
	sleep(o.From + window + 10 - now())
	finish()
}
