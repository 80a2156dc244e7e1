package voter

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"example.com/muster/internal/golden"
)

// The rest of this package's formats are pinned in internal/formats.
func TestFormats(t *testing.T) {
	v := &Voter{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	golden.Check(t, "formats", fmt.Sprintf("empty manifest %s\nmanifest %s\nentry header %x\nshutdown signature %x\n",
		encode(note{}), encode(golden.Fill(new(note))), entryHeader{proposer: 1, round: 2, logTime: 3}.append(nil), v.farewell().Signature))
}
