package datadir

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"example.com/muster/internal/lab/golden"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/store/binfmt"
)

// The rest of this package's formats are pinned in internal/lab/formats.
func TestFormats(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	golden.Check(t, "formats", fmt.Sprintf("empty manifest %s\nmanifest %s\nentry header %x\nshutdown signature %x\n",
		binfmt.JSON(Manifest{}), binfmt.JSON(golden.Fill(new(Manifest))),
		replica.Header{Proposer: 1, Round: 2, LogTime: 3}.Append(nil), evidence.SignShutdown(key).Signature))
}
