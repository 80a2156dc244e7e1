package fleet_test

import (
	"crypto/tls"
	"net"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// BenchmarkHandshake times both ends of a client's handshake. Run it with -cpu 1.
func BenchmarkHandshake(b *testing.B) {
	config := rigtest.New(b, rig.Options{Groups: 1}).Config
	credentials, err := config.Credentials(0, 0)
	if err != nil {
		b.Fatal(err)
	}
	for _, kind := range []struct {
		name    string
		curves  []tls.CurveID
		tickets tls.ClientSessionCache
	}{
		{"full", nil, nil},
		{"resumed", nil, tls.NewLRUClientSessionCache(1)},
		{"X25519", []tls.CurveID{tls.X25519}, nil},
		{"resumed X25519", []tls.CurveID{tls.X25519}, tls.NewLRUClientSessionCache(1)},
	} {
		b.Run(kind.name, func(b *testing.B) {
			serving := credentials.ServerTLS()
			dialling, err := config.DialTLS()
			if err != nil {
				b.Fatal(err)
			}
			dialling.CurvePreferences, dialling.ClientSessionCache = kind.curves, kind.tickets
			for b.Loop() {
				near, far := net.Pipe()
				go tls.Server(far, serving).Write([]byte{0})
				if _, err := tls.Client(near, dialling).Read(make([]byte, 1)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
