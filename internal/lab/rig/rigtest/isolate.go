package rigtest

import (
	"os"
	"regexp"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
)

// binaryEnv tells a test that runs in namespaces where its parent built the program.
const binaryEnv = "MUSTER_TEST_BINARY"

// OnNetwork runs the body of a top-level test in a copy of this process that has
// namespaces of its own, and there gives it a fleet on a rig.Network. The test
// is parallel, and is skipped where namespaces cannot be made.
func OnNetwork(t *testing.T, o rig.Options, body func(*rig.Fleet)) {
	t.Helper()
	if rig.Isolated() {
		var err error
		if o.Network, err = rig.NewNetwork(); err != nil {
			t.Fatal(err)
		}
		body(New(t, o))
		return
	}
	t.Parallel()
	if err := rig.CanIsolate(); err != nil {
		Skip(t, err)
	}
	self, err := os.Executable()
	require.NoError(t, err)
	cmd := rig.IsolatedCommand(t.Context(), self, "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
	cmd.Env = append(cmd.Env, binaryEnv+"="+Binary(t))
	Output(t, cmd)
}
