package peer

import (
	"crypto/tls"
	"testing"

	"example.com/muster/internal/config/fleet"
)

func TestOnlyAVotersOwnCertificateProvesThatItRunsAnOlderBuild(t *testing.T) {
	f := newFleet(t)
	prober, holder := startNode(t, f, 0, 0), fleet.Voter{Group: 1, Slot: 0}
	// An older build's listener selects no protocol.
	port := func(config *tls.Config) string {
		ln, self := listen(t, "127.0.0.1:0")
		go func() {
			if conn, err := ln.Accept(); err == nil {
				defer conn.Close()
				_, _ = tls.Server(conn, config).Read(make([]byte, 1))
			}
		}()
		return self.Bound
	}
	older := func(like *node) string { return port(like.cfg.TLS) }
	current := startNode(t, f, 1, 0)
	credentials, err := f.Credentials(1, 0)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		addr string
		want bool
	}{
		"an older build":  {older(current), true},
		"a client port":   {port(credentials.ServerTLS()), false},
		"this build":      {current.self.Bound, false},
		"another slot":    {older(startNode(t, f, 1, 1)), false},
		"another fleet's": {older(startNode(t, newFleet(t), 1, 0)), false},
	} {
		if got := prober.RunsOlderBuild(c.addr, holder); got != c.want {
			t.Errorf("[false-answer] %s: got %v", name, got)
		}
	}
}
