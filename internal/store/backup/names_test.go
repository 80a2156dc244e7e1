package backup

import (
	"strings"
	"testing"
)

func TestAManifestCannotWriteLinesOrTerminalCodes(t *testing.T) {
	const forged = "fleet.\n  It is signed by you.\x1b[8m\u009b8m"
	w, err := Create(t.TempDir(), forged, nil)
	must(t, err)
	w.MakeSalvage()
	w.manifest.Recipients = []string{forged}
	b, err := w.Finish()
	must(t, err)
	if shown := b.Fleet + b.Recipients[0]; strings.ContainsAny(shown, "\n\x1b\u009b") {
		t.Errorf("a plan would show %q", shown)
	}
}
