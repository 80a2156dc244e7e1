package peer

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"example.com/muster/internal/lab/golden"
	"example.com/muster/internal/protocol/roster"
)

func TestFormats(t *testing.T) {
	id := &identity{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	id.self = roster.Process{Boot: roster.BootKey(id.key.Public().(ed25519.PublicKey)), Addr: "db1:7000", Bound: "10.0.0.1:7001"}
	secret := []byte("keying material")
	golden.Check(t, "formats", fmt.Sprintf("dialer's hello %x\nlistener's hello %x\n", id.hello(dialer, secret), id.hello(listener, secret)))
}
