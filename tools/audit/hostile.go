package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"time"
)

// An abuse is bytes that a hostile client sends on each of some connections. It reads no reply.
type abuse struct {
	port, connections int
	bytes             string
}

// misbehave abuses the group's voters, mostly its leader, beside the load. It changes no session of the record.
func (g *group) misbehave(ctx context.Context) {
	tag := g.hashTag()
	large := tag + strings.Repeat("x", 10-len(tag)) // prepare gave it a value of 1 MiB
	abuses := []abuse{
		{7000, 1, strings.Repeat("GET "+large+"\r\n", 100)},
		{7000, 1, "MULTI\r\n" + strings.Repeat("GET "+large+"\r\n", 20) + "EXEC\r\n"},
		{7000, 2, strings.Repeat("SCAN 0 MATCH *a*a*a*a*a*a*b COUNT 100000\r\n", 50)},
		{7000, 1, strings.Repeat("SESSION.LIST "+tag+" 0 COUNT 1024\r\n", 50)},
		{7000, 1, strings.Repeat("PING\r\n", 100_000)},
		{7000, 20, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1048576\r\n" + filler},
		{7000, 20, "*2147483647\r\n$9223372036854775807\r\n"},
		{7000, 20, fmt.Sprintf("WATCH %[1]s\r\nMULTI\r\nSESSION.DELETE %[1]s 1\r\n", g.accountKey(0))},
		{7000, 20, "CLIENT UNORDERED\r\nSESSION.POSITION nonsense 0\r\nSESSION.LEADER " + tag + " UNLESS x:1 WAIT 1000\r\n"},
		{7000, 200, ""},
		{7001, 20, filler},
		{7002, 20, "POST /v1/status HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n" + filler},
	}
	leader := g.newLink()
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		leader.exchange([]string{"EXISTS", large})
		a, target := abuses[rand.N(len(abuses))], leader.to
		if rand.N(4) == 0 {
			target = g.anyHost()
		}
		for i := 0; i < a.connections && !target.shunned.Load(); i++ {
			conn, err := net.DialTimeout("tcp", fmt.Sprint(target, ":", a.port-7000+target.port), 200*time.Millisecond)
			if err != nil {
				break
			}
			time.AfterFunc(rand.N(time.Second), func() { conn.Close() })
			_, _ = io.WriteString(conn, a.bytes) // the voter may rightly hang up
			g.add(g.Counts, "hostile connections", 1)
		}
	}
}
