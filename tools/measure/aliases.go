package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/bench"
)

type aliasesCmd struct {
	Rate     float64       `default:"2125" help:"Other operations a second, for each group."`
	Sessions float64       `name:"with-aliases" default:"100" help:"Sessions with aliases that begin each second."`
	Duration time.Duration `default:"10s"`
	bench.Load
}

// callTimes collects how long each kind of call has taken.
type callTimes struct {
	mu     sync.Mutex
	kinds  []string
	byKind map[string][]time.Duration
}

func (t *callTimes) time(kind string, call func()) {
	began := time.Now()
	call()
	took := time.Since(began)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byKind[kind] == nil {
		t.kinds = append(t.kinds, kind)
	}
	t.byKind[kind] = append(t.byKind[kind], took)
}

func (c *aliasesCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	writer, reader := l.dial(), l.dial()
	defer writer.Close()
	defer reader.Close()
	times := callTimes{byKind: map[string][]time.Duration{}}
	l.during(b, func() {
		var all sync.WaitGroup
		for n, next, end := 0, time.Now(), time.Now().Add(c.Duration); next.Before(end); n++ {
			all.Go(func() { l.useAliases(&times, writer, reader, n) })
			next = next.Add(time.Duration(rand.ExpFloat64() / c.Sessions * float64(time.Second)))
			l.sleep(time.Until(next))
		}
		all.Wait()
	}, bench.Step{Rate: c.Rate * float64(len(l.voters)), Length: c.Duration})
	for _, kind := range times.kinds {
		took := times.byKind[kind]
		slices.Sort(took)
		fmt.Printf("%s: p50 %.1f ms, p99 %.1f\n", kind, took[len(took)/2].Seconds()*1000, took[len(took)*99/100].Seconds()*1000)
	}
	return l.verify(b).Err()
}

// useAliases makes two sessions, and looks them up. Calls are apart by a random time, or each would come just after a round.
func (l *lab) useAliases(times *callTimes, writer, reader *client.Client, n int) {
	timed := func(kind string, call func() error) {
		l.sleep(rand.N(20 * time.Millisecond))
		times.time(kind, func() { l.Must(call()) })
	}
	create := func(key string, options ...client.Option) func() error {
		return func() error {
			_, err := client.Bytes(writer).Create(l.Ctx, key, "owner", make([]byte, 1024), options...)
			return err
		}
	}
	key, other := fmt.Sprint("aliased:", n), fmt.Sprint("reserved:", n)
	lookUp := func() error {
		found, err := client.Bytes(reader).Lookup(l.Ctx, "ip:"+key)
		if err == nil && found.Key != key {
			err = fmt.Errorf("the alias of %s led to %s", key, found.Key)
		}
		return err
	}
	timed("create with three aliases", create(key, client.Alias("ip:"+key), client.Alias("teid:"+key), client.Alias("guti:"+key)))
	timed("first look-up", lookUp)
	timed("second look-up", lookUp)
	reserved, err := writer.Reserve(l.Ctx, other, "ip:"+other, "teid:"+other, "guti:"+other)
	l.Must(err)
	timed("create with three reserved ahead", create(other, reserved))
}

func (l *lab) dial() *client.Client {
	c, err := client.Dial(l.Ctx, l.target.Options())
	l.Must(err)
	return c
}
