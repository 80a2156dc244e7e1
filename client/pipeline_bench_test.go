package client

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"testing"
	"time"
)

// A cannedConn takes any commands, and has the input that a benchmark gives it.
type cannedConn struct {
	net.Conn
	input bytes.Reader
}

func (c *cannedConn) Write(p []byte) (int, error) { return len(p), nil }
func (c *cannedConn) Read(p []byte) (int, error)  { return c.input.Read(p) }

// BenchmarkPipeline times the client's own work for a packet of seven reads and three writes, with no kernel, TLS or miss of the cache.
func BenchmarkPipeline(b *testing.B) {
	const key, fence, calls = "bench:{ABCD}:1024ja:1124999", 1799395896257, 10
	value := bytes.Repeat([]byte("v"), 1080)
	session := appendBulk(appendBulk([]byte("*8\r\n"), key), value)
	session = fmt.Appendf(session, ":%d\r\n$5\r\namf-0\r\n:%[1]d\r\n:2591990000\r\n*0\r\n*3\r\n", fence)
	for _, kind := range []string{"ip", "teid", "guti"} {
		session = appendBulk(session, "bench:"+kind+":3w5e11264sgsf-dnw8ln7ve1kw")
	}
	packet := append(bytes.Repeat(session, 7), bytes.Repeat(fmt.Appendf(nil, "*2\r\n:%d\r\n:%[1]d\r\n", fence), 3)...)

	c, canned := newThrottled().conn, new(cannedConn)
	c.socket, c.patience, c.group.conn = &socket{Conn: canned}, patience, c
	c.gathers.Store(true)
	p := Bytes(c.group.client).Pipeline()
	p.ReuseReplies = true
	parent, cancel := context.WithCancel(b.Context())
	defer cancel()
	ctx, cancel := context.WithTimeout(parent, time.Minute)
	defer cancel()
	p.Get(ctx, 0, key) // one is always in flight, as in a busy program
	b.ReportAllocs()
	for b.Loop() {
		for range 6 {
			p.Get(ctx, 0, key)
		}
		for range 3 {
			p.Update(ctx, 0, key, fence, value, IdempotencyKey("18f8b3c2d4e5f607"))
		}
		p.Get(ctx, 0, key)
		p.Flush()
		canned.input.Reset(packet)
		p.attendant.Scratch = benchScratch[:0]
		if err := c.takeReplies(&p.attendant); err != nil {
			b.Fatal(err)
		}
		for o := range p.Outcomes() {
			if o.Err != nil {
				b.Fatal(o.Err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*calls), "ns/call")
}

var benchScratch [scratchSize]byte
