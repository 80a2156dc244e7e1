//go:build full

package programs

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// BenchmarkLatency sends the same traffic straight to a group's leader, and through the proxy.
func BenchmarkLatency(b *testing.B) {
	for _, t := range []traffic{
		{name: "one-caller", connections: 1, depth: 1},
		{name: "1000-a-second", connections: 16, rate: 1000},
		{name: "20000-a-second", connections: 64, rate: 20_000},
	} {
		b.Run(t.name, func(b *testing.B) {
			s, f := newSite(b), rigtest.New(b, rig.Options{})
			voters := f.Boot()[0]
			f.PromotePreferred(voters)
			s.startStore(s.proxyCommand(f)...)
			var direct, proxied []time.Duration
			for range 3 {
				direct = append(direct, t.send(b, f.Leader(voters...).Addr(), 1500*time.Millisecond)...)
				proxied = append(proxied, t.send(b, s.storeAddr(), 1500*time.Millisecond)...)
			}
			report(b, map[string]float64{
				"direct-p50-ms": quantile(direct, 0.5), "added-p50-ms": quantile(proxied, 0.5) - quantile(direct, 0.5),
				"added-p99-ms": quantile(proxied, 0.99) - quantile(direct, 0.99),
			})
		})
	}
}

// BenchmarkThroughput confines the proxy to four cores, in front of four groups with TLS. Only the connections that pipeline are unordered.
func BenchmarkThroughput(b *testing.B) {
	const duration = 6 * time.Second
	rigtest.Need(b, "taskset", "util-linux")
	for _, t := range []traffic{
		{name: "100000-a-second", connections: 200, rate: 100_000},
		{name: "unpipelined", connections: 1000, depth: 1},
		{name: "pipelined", connections: 200, depth: 16},
	} {
		b.Run(t.name, func(b *testing.B) {
			s := newSite(b)
			f := rigtest.New(b, rig.Options{Groups: 4, Settings: fleet.Settings{ClientTLS: "required"}})
			f.Boot()
			proxy := s.startStore(append([]string{"taskset", "-c", "0-3"}, s.proxyCommand(f, fmt.Sprint("--unordered=", t.depth != 1))...)...)
			times, seconds := t.send(b, s.storeAddr(), duration), duration.Seconds()
			report(b, map[string]float64{
				"commands/s": float64(len(times)) / seconds, "cores": proxy.cpuSeconds() / seconds,
				"p50-ms": quantile(times, 0.5), "p99-ms": quantile(times, 0.99),
			})
		})
	}
}

// BenchmarkMemory gives the proxy's greatest memory while thousands of connections try to fill it.
func BenchmarkMemory(b *testing.B) {
	s, f := newSite(b), rigtest.New(b, rig.Options{})
	f.Boot()
	proxy := s.startStore(s.proxyCommand(f)...)
	megabyte := strings.Repeat("v", 1<<20)
	var gets string
	for key := range 32 {
		must(b, s.connect(redis.Options{}).Set(b.Context(), fmt.Sprint(key), megabyte, 0).Err())
		gets += fmt.Sprintf("GET %d\r\n", key)
	}
	set := fmt.Sprintf("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%s\r\n", len(megabyte), megabyte)
	for attack, connections := range map[string]int{
		"":                                    5000, // idle
		set[:len(set)-10]:                     1000, // a command that never ends
		"MULTI\r\n" + strings.Repeat(set, 3):  300,  // a transaction that never ends
		strings.Repeat(gets, 100):             50,   // large replies that are never read
		strings.Repeat("PING\r\n", 3_000_000): 20,   // and small ones
	} {
		for range connections {
			socket, err := net.Dial("tcp", s.storeAddr())
			must(b, err)
			defer socket.Close()
			go io.WriteString(socket, attack)
		}
	}
	time.Sleep(8 * time.Second)
	must(b, s.connect(redis.Options{}).Incr(b.Context(), "honest").Err())
	report(b, map[string]float64{"peak-MiB": proxy.peakMemory() / (1 << 20)})
}

// BenchmarkPrograms has each program serve 10,000 subscribers on one Redis, which saves nothing to disk,
// and then on three groups behind the proxy. It is killed afterwards, and every subscriber is checked.
func BenchmarkPrograms(b *testing.B) {
	rigtest.Need(b, "redis-server", "redis-server")
	for _, c := range []struct {
		name string
		new  func(*site) program
		// A wave of subscribers is served and checked before the next. Each call takes four of rtpengine's sockets.
		wave int
	}{
		{"rtpengine", newRTPEngine, 2500}, {"topos", newTopos, 10_000},
		{"ndb_redis", newRegistrar, 10_000}, {"rediswho", newFreeRADIUS, 10_000},
	} {
		b.Run(c.name, func(b *testing.B) {
			f := rigtest.New(b, rig.Options{Groups: 3})
			f.Boot()
			beside, behind := newSite(b), newSite(b)
			beside.startStore("redis-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(beside.Port), "--save", "",
				"--requirepass", beside.Password)
			behind.startProxy(f)
			report(b, map[string]float64{
				"on-Redis/s":  subscribersPerSecond(b, c.new(beside), c.wave),
				"on-Muster/s": subscribersPerSecond(b, c.new(behind), c.wave),
			})
		})
	}
}

func subscribersPerSecond(b *testing.B, p program, wave int) float64 {
	const subscribers, size = 10_000, 2500
	var serving time.Duration
	running := p.start()
	defer func() { running.kill() }()
	for first := 0; first < subscribers; first += wave {
		began := time.Now()
		for n := first; n < first+wave; n += size {
			must(b, p.serve(batch{n, size}))
		}
		serving += time.Since(began)
		running.kill()
		running = p.start()
		for n := first; n < first+wave; n += size {
			must(b, p.verify(batch{n, size}))
		}
	}
	return subscribers / serving.Seconds()
}

func report(b *testing.B, figures map[string]float64) {
	b.ReportMetric(0, "ns/op")
	for unit, figure := range figures {
		b.ReportMetric(figure, unit)
	}
}

// quantile is in milliseconds.
func quantile(times []time.Duration, q float64) float64 {
	slices.Sort(times)
	return times[int(q*float64(len(times)))].Seconds() * 1000
}

func (d *daemon) proc(file string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", d.pid, file))
	return string(text)
}

func (d *daemon) cpuSeconds() float64 {
	const user, system, ticksPerSecond = 13, 14, 100
	fields := strings.Fields(d.proc("stat"))
	inUser, _ := strconv.ParseFloat(fields[user], 64)
	inSystem, _ := strconv.ParseFloat(fields[system], 64)
	return (inUser + inSystem) / ticksPerSecond
}

func (d *daemon) peakMemory() float64 {
	kibibytes, _ := strconv.ParseFloat(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(d.proc("status"))[1], 64)
	return kibibytes * 1024
}

// traffic is 30% SET and 70% GET, with values of 256 bytes. Each connection has
// keys of its own, some far busier than others, so every reply can be checked exactly.
type traffic struct {
	name        string
	connections int
	// Each connection keeps depth commands in flight. Or else, if rate is set, all
	// together send so many a second, at random times, whether or not replies come.
	depth, rate int
}

// send returns the time that each command took. It sends none after the duration, even if it has fallen behind.
func (t traffic) send(b *testing.B, addr string, duration time.Duration) (times []time.Duration) {
	var all errgroup.Group
	var mu sync.Mutex
	end := time.Now().Add(duration)
	for range t.connections {
		all.Go(func() error {
			own, err := t.converse(addr, end)
			mu.Lock()
			defer mu.Unlock()
			times = append(times, own...)
			return err
		})
	}
	must(b, all.Wait())
	return times
}

type expectation struct {
	reply  string
	sentAt time.Time
}

func (t traffic) converse(addr string, end time.Time) (times []time.Duration, err error) {
	socket, err := net.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	expected, answered := make(chan expectation, 4096), make(chan struct{}, 4096)
	defer close(answered)
	go t.speak(socket, end, expected, answered)
	in, buf := bufio.NewReader(socket), make([]byte, 512)
	for e := range expected {
		_ = socket.SetReadDeadline(time.Now().Add(patience))
		got := buf[:len(e.reply)]
		if _, err := io.ReadFull(in, got); err != nil || string(got) != e.reply {
			return nil, fmt.Errorf("got %.40q, want %.40q: %v", got, e.reply, err)
		}
		if times = append(times, time.Since(e.sentAt)); t.depth > 0 {
			answered <- struct{}{}
		}
	}
	return times, nil
}

func (t traffic) speak(socket net.Conn, end time.Time, expected chan<- expectation, answered <-chan struct{}) {
	defer close(expected)
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	prefix, keys, values := random.Uint64(), rand.NewZipf(random, 1.01, 10, 2000), map[uint64]string{}
	out := bufio.NewWriter(socket)
	defer out.Flush()
	for sent, due := 0, time.Now(); time.Now().Before(end); sent++ {
		if t.rate > 0 {
			out.Flush()
			due = due.Add(time.Duration(random.ExpFloat64() * float64(t.connections) / float64(t.rate) * 1e9))
			if time.Sleep(time.Until(due)); due.After(end) {
				return
			}
		} else if sent >= t.depth {
			if len(answered) == 0 {
				out.Flush()
			}
			<-answered
		}
		key := keys.Uint64()
		e := expectation{reply: values[key], sentAt: time.Now()}
		if random.IntN(10) < 3 {
			values[key], e.reply = fmt.Sprintf("$256\r\n%0256d\r\n", sent), "+OK\r\n"
			fmt.Fprintf(out, "*3\r\n$3\r\nSET\r\n$21\r\n%016x:%04d\r\n%s", prefix, key, values[key])
		} else {
			fmt.Fprintf(out, "*2\r\n$3\r\nGET\r\n$21\r\n%016x:%04d\r\n", prefix, key)
		}
		if e.reply == "" {
			e.reply = "$-1\r\n"
		}
		expected <- e
	}
}
