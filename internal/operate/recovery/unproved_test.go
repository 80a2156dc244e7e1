package recovery

import (
	"io"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/backup"
)

func TestASalvageThatNoOperatorHasSignedIsCalledUnproved(t *testing.T) {
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1})
	require.NoError(t, err)
	key, err := f.OperatorKey()
	require.NoError(t, err)
	for _, signed := range []bool{true, false} {
		w, err := backup.CreateStream(io.Discard, f.Name, nil)
		require.NoError(t, err)
		w.MakeSalvage()
		if signed {
			w.SignWith(key)
		}
		b, err := w.Finish()
		require.NoError(t, err)
		var said strings.Builder
		Salvages{b}.PrintUnproved(admin.Printer{Writer: &said}, f)
		if strings.Contains(said.String(), "Unproved:") == signed {
			t.Errorf("signed (%t), the plan says %q", signed, &said)
		}
	}
}
