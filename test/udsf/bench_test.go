//go:build full

package udsf

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A caller writes new data to its own records, of which a few get most calls, and checks all that it reads.
type caller struct {
	number int
	values [40]string
	write  func(id, value string) error
	read   func(id string) (string, error)
}

func (c *caller) call(b *testing.B, i int, writes bool) time.Duration {
	id, began := fmt.Sprint("imsi-", c.number, "-", i), time.Now()
	if writes {
		c.values[i] = strings.Repeat(fmt.Sprintf("%016x", rand.Uint64()), 64)
		if err := c.write(id, c.values[i]); err != nil {
			b.Error(err)
		}
	} else if got, err := c.read(id); !strings.Contains(got, c.values[i]) {
		b.Errorf("%s has the wrong value: %v", id, err)
	}
	return time.Since(began)
}

func (c *caller) uneven() int { return rand.N(1 + rand.N(len(c.values))) }

func together(callers []*caller, f func(*caller)) {
	var all sync.WaitGroup
	for _, c := range callers {
		all.Go(func() { f(c) })
	}
	all.Wait()
}

// BenchmarkOneCore confines a gateway, with mutual TLS and tokens, to one core. It gives the median times of that and of the
// Go client, side by side at about 1,000 calls a second each, and then the gateway's highest rates. Records have 1 KiB and three tags.
func BenchmarkOneCore(b *testing.B) {
	f := rigtest.New(b, rig.Options{Groups: 3})
	f.Boot()
	flags, config, bearer := credentials(b)
	b.Setenv("GOMAXPROCS", "1")
	g, token := newGateway(b, f, append(flags, "--callback-network", "127.0.0.1/32")...), bearer("nudsf-dr")
	core := regexp.MustCompile(`Cpus_allowed_list:\s*(\d+)`).FindSubmatch(require.File(b, "/proc/self/status"))[1]
	rigtest.Output(b, exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", string(core), fmt.Sprint(g.cmd.Process.Pid)))
	g.root = strings.Replace(g.root, "http", "https", 1)
	var connections [4]gateway
	for i := range connections {
		connections[i] = *g
		connections[i].client = &http.Client{Transport: &http.Transport{Protocols: onlyHTTP2(), TLSClientConfig: config.Clone(), MaxConnsPerHost: 1}}
	}
	sessions := client.Bytes(rigtest.Dial(b, client.Options{Addrs: f.Config.Voters[0]}))

	var direct, through []*caller
	for i := range 512 {
		via := &connections[i%len(connections)]
		through = append(through, &caller{number: i, write: func(id, value string) error {
			got, err := via.try(b.Context(), "PUT records/"+id, mixed(fmt.Sprintf(`{"tags":{"supi":[%q],"guti":[%[1]q],"amf":["1"]}}`, id), "v="+value), token...)
			if got.status/100 != 2 {
				return fmt.Errorf("%d %s %v", got.status, got, err)
			}
			return nil
		}, read: func(id string) (string, error) {
			got, err := via.try(b.Context(), "GET records/"+id, nothing, token...)
			return got.body, err
		}})
	}
	const paced = 50
	for i := range paced {
		direct = append(direct, &caller{number: -1 - i, write: func(id, value string) error {
			_, _, err := sessions.Put(b.Context(), id, []byte(value), client.LookupTag("supi", id), client.LookupTag("guti", id), client.Tag("amf", "1"))
			return err
		}, read: func(id string) (string, error) {
			got, err := sessions.Get(b.Context(), id)
			return string(got.Value), err
		}})
	}
	saturate := func(name string, work func(*caller) (calls int)) {
		cpu := func() float64 {
			seconds, _ := strconv.ParseFloat(regexp.MustCompile(`\nprocess_cpu_seconds_total (.*)`).FindStringSubmatch(g.metrics())[1], 64)
			return seconds
		}
		var calls atomic.Int64
		before, began := cpu(), time.Now()
		together(through, func(c *caller) { calls.Add(int64(work(c))) })
		b.ReportMetric(float64(calls.Load())/time.Since(began).Seconds(), name+"/s")
		b.ReportMetric(1e6*(cpu()-before)/float64(calls.Load()), name+"-cpu-µs")
	}
	create := func(c *caller) int {
		for i := range c.values {
			c.call(b, i, true)
		}
		return len(c.values)
	}
	saturate("create", create)
	together(direct, func(c *caller) { create(c) })

	var mu sync.Mutex
	times := map[string][]time.Duration{}
	together(slices.Concat(direct, through[:paced]), func(c *caller) {
		for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(rand.N(90 * time.Millisecond)) {
			method := []string{"GET", "PUT"}[rand.N(2)]
			took, name := c.call(b, c.uneven(), method == "PUT"), method+map[bool]string{true: "-client-ms", false: "-gateway-ms"}[c.number < 0]
			mu.Lock()
			times[name] = append(times[name], took)
			mu.Unlock()
		}
	})
	for name, all := range times {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds()*1000, name)
	}
	for _, method := range []string{"GET", "PUT"} {
		saturate(method, func(c *caller) (calls int) {
			for began := time.Now(); time.Since(began) < 3*time.Second; calls++ {
				c.call(b, c.uneven(), method == "PUT")
			}
			return calls
		})
	}

	// Then, at about 2,000 writes a second, how long a notice takes to reach a subscriber.
	subscribed := newCallback(b)
	g.client = connections[0].client
	g.must(201, "PUT subs-to-notify/all", subscriber(subscribed, ""), token...)
	var writes atomic.Int64
	together(through[:2*paced], func(c *caller) {
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(rand.N(90 * time.Millisecond)) {
			if err := c.write(fmt.Sprint("imsi-", c.number, "-", c.uneven()), fmt.Sprint(time.Now().UnixNano())); err != nil {
				b.Error(err)
			}
			writes.Add(1)
		}
	})
	var delays []time.Duration
	for _, notice := range subscribed.await(int(writes.Load())) {
		_, _, text := notice.change()
		written, _ := strconv.ParseInt(text, 10, 64)
		delays = append(delays, notice.at.Sub(time.Unix(0, written)))
	}
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "notice-p99-ms")

	began := time.Now()
	deleted := strings.Count(g.must(200, "DELETE records"+where(compare("amf", "EQ", "1")), nothing, token...).body, "imsi")
	b.ReportMetric(float64(deleted)/time.Since(began).Seconds(), "bulk-delete/s")
}
