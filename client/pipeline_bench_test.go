package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// A cannedConn takes any commands, and has the input that a benchmark gives it.
type cannedConn struct {
	net.Conn
	input bytes.Reader
}

func (c *cannedConn) Write(p []byte) (int, error) { return len(p), nil }
func (c *cannedConn) Read(p []byte) (int, error)  { return c.input.Read(p) }

// BenchmarkPipeline times the client's own work for a packet of seven reads and three writes, with no kernel or TLS.
// With -cpu, so many goroutines share eight clients, as in the carrier's load. Each calls a group of its own, through one client after another.
func BenchmarkPipeline(b *testing.B) {
	const fence = 1799395896257
	value := bytes.Repeat([]byte("v"), 1080)
	session := appendBulk(appendBulk([]byte("*8\r\n"), "bench:{ABCD}:1024ja:1124999"), value)
	session = fmt.Appendf(session, ":%d\r\n$5\r\namf-0\r\n:%[1]d\r\n:2591990000\r\n*0\r\n*3\r\n", fence)
	for _, kind := range []string{"ip", "teid", "guti"} {
		session = appendBulk(session, "bench:"+kind+":3w5e11264sgsf-dnw8ln7ve1kw")
	}
	packet := append(bytes.Repeat(session, 7), bytes.Repeat(fmt.Appendf(nil, "*2\r\n:%d\r\n:%[1]d\r\n", fence), 3)...)

	var clients [8]*Client
	for i := range clients {
		clients[i] = newThrottled().group.client
	}
	var groups atomic.Int64
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		number, canned, scratch := int(groups.Add(1)), new(cannedConn), make([]byte, 0, scratchSize)
		key := fmt.Sprintf("bench:{%s}:1024ja:1124999", keyspace.TagOf(number))
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		defer cancel()
		var conns [len(clients)]*conn
		var pipelines [len(clients)]*Pipeline[[]byte]
		for i, client := range clients {
			g := newGroup(client, number, []string{"leader"})
			client.fleet.owners[number].Store(g)
			g.conn = g.newConn("leader")
			g.conn.socket, g.conn.patience = &socket{Conn: canned}, patience
			g.conn.gathers.Store(true)
			conns[i], pipelines[i] = g.conn, Bytes(client).Pipeline()
			pipelines[i].ReuseReplies = true
			pipelines[i].Get(ctx, 0, key) // one is always in flight, as in a busy program
		}
		for i := 0; pb.Next(); i = (i + 1) % len(clients) {
			for n := 0; i == 0 && n < 10*len(clients); n++ {
				if p, turn := pipelines[n%len(clients)], n/len(clients); 6 <= turn && turn < 9 {
					p.Update(ctx, 0, key, fence, value, IdempotencyKey("18f8b3c2d4e5f607"))
				} else {
					p.Get(ctx, 0, key)
				}
			}
			p := pipelines[i]
			p.Flush()
			canned.input.Reset(packet)
			p.attendant.Scratch = scratch
			err := conns[i].takeReplies(&p.attendant)
			for o := range p.Outcomes() {
				err = cmp.Or(err, o.Err)
			}
			if err != nil {
				b.Error(err)
				return
			}
		}
	})
}
