package backup

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"strings"
	"testing"

	"example.com/muster/internal/store/keyspace"
)

func TestAForgedBackupCannotPassForItsSigners(t *testing.T) {
	operator, key, _ := ed25519.GenerateKey(nil)
	w, err := Create(t.TempDir(), "source", nil)
	must(t, err)
	w.SignWith(key)
	part, sent := stream(keyspace.Even(1), 0, nil)
	must(t, w.Add(part, 0, bytes.NewReader(sent), ignoreStored))
	genuine, err := w.Finish()
	must(t, err)
	forged, operators := write(t, []int{0}, nil, sessionWith("planted")), []ed25519.PublicKey{operator}
	if !genuine.SignedByOneOf(operators) || forged.SignedByOneOf(operators) {
		t.Fatalf("the signers are %x and %x, and the operator is %x", genuine.Signer, forged.Signer, operator)
	}

	for _, signature := range [][]byte{genuine.Signature, nil} {
		forged.Signer, forged.Signature = operator, signature
		text, err := forged.encode(nil)
		dir := folder(forged.Dir)
		must(t, err, os.WriteFile(dir.path(manifestFile), text, 0o600), os.WriteFile(dir.path(sumsFile), forged.sums(text), 0o600))
		if _, err := Open(forged.Dir); err == nil || !strings.Contains(err.Error(), "since it was signed") {
			t.Errorf("a backup with the signature %x gave %v", signature, err)
		}
	}
}
