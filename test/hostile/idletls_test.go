//go:build full

package hostile

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A truncated connection drops the last byte of each write, once it is told to.
type truncated struct {
	net.Conn
	drops int
}

func (c *truncated) Write(p []byte) (int, error) {
	_, err := c.Conn.Write(p[:len(p)-c.drops])
	return len(p), err
}

// BenchmarkIdleTLSConnections fills the smallest voter with connections that each send one command and
// stay open. It needs 10,000 open files, and the peak should be under 256 MiB.
func BenchmarkIdleTLSConnections(b *testing.B) {
	const connections, dialers = 9_900, 20
	for _, c := range []struct {
		name       string
		size       int
		unfinished bool
	}{
		{"small", 1, false}, {"medium", 7 << 10, false}, {"large", 150 << 10, false}, {"unfinished", 150 << 10, true},
	} {
		b.Run(c.name, func(b *testing.B) {
			f := rigtest.New(b, rig.Options{Settings: fleet.Settings{MaxStoreMiB: 32, ClientTLS: "required"}})
			leader := f.Leader(f.Boot()[0]...)
			host, _, _ := strings.Cut(leader.Addr(), ":")
			trust, _, err := f.Config.ClientCredentials(host)
			if err != nil {
				b.Fatal(err)
			}
			trust = trust.Clone()
			trust.ServerName = host
			command := frame(nil, "ECHO", strings.Repeat("v", c.size))
			var served atomic.Int64
			var all sync.WaitGroup
			for range dialers {
				all.Go(func() {
					for range connections / dialers {
						socket, err := net.Dial("tcp", leader.Addr())
						if err != nil {
							continue
						}
						b.Cleanup(func() { socket.Close() })
						_ = socket.SetDeadline(time.Now().Add(time.Minute))
						link := &truncated{Conn: socket}
						conn := tls.Client(link, trust)
						_, _ = conn.Write(command)
						if _, err := io.CopyN(io.Discard, bufio.NewReader(conn), int64(c.size)); err == nil {
							served.Add(1)
						}
						if c.unfinished {
							link.drops = 1
							_, _ = conn.Write(command[:16_000])
						}
					}
				})
			}
			all.Wait()
			b.ReportMetric(float64(served.Load()), "served")
			b.ReportMetric(float64(leader.MemoryKiB("VmHWM")>>10), "peak-MiB")
		})
	}
}
