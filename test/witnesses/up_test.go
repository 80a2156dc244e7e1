//go:build full

package witnesses

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/witness"
)

// initFleet runs `muster init` for one group and its witness.
func initFleet(t *testing.T) *witnessed {
	t.Parallel()
	o := rig.Options{Binary: rigtest.Binary(t), Root: rigtest.Dir(t)}
	dir, base := filepath.Join(o.Root, "fleet"), strconv.Itoa(rigtest.BasePort(t, 1))
	rigtest.Output(t, exec.Command(o.Binary, "init", "--dir", dir, "--groups", "1", "--witnesses", "2", "--base-port", base))
	config, err := fleet.Load(dir)
	must(t, err)
	f := rig.Open(t, config, o)
	t.Cleanup(f.Close)
	return adopt(t, f)
}

// up runs `muster up` until it has printed some text, and returns its Ctrl-C.
func (f *witnessed) up(text string, flags ...string) (interrupt func()) {
	output, err := os.CreateTemp(f.LogDir(), "up")
	must(f.t, err)
	defer output.Close()
	cmd := exec.Command(f.Binary, append([]string{"up", "--dir", f.Config.Dir}, flags...)...)
	cmd.Stdout, cmd.Stderr = output, output
	rigtest.Spawn(f.t, cmd)
	f.Await("up says so", func() error { return rig.Says(string(require.File(f.t, output.Name())), text) })
	return func() { must(f.t, cmd.Process.Signal(syscall.SIGINT), cmd.Wait()) }
}

func TestUpRunsAndFormsTheWitnessesToo(t *testing.T) {
	f := initFleet(t)
	for range 2 {
		interrupt := f.up("redis-cli")
		f.expectWhole()
		interrupt()
	}
	for v := range f.Config.Everyone() {
		must(t, rig.Says(string(require.File(t, f.Config.LogPath(v))), "resigned"))
	}
}

func TestAScriptNeedsOneMoreLine(t *testing.T) {
	f := initFleet(t)
	voters := f.StartGroup(0)
	f.Await("form says which", func() error {
		out, err := f.Run("form", "--timeout", "3s")
		require.ErrorSays(t, err, "not every group is serving")
		return rig.Says(out, "muster up --dir "+f.Config.Dir+" --witnesses-only")
	})
	defer f.up("Starting 5 voters", "--witnesses-only")()
	addr := f.Config.Addr(witness.Group(0), 0)
	f.AwaitStatus("Witness 0: it has not been formed")
	f.MustRun("form")
	f.expectWhole()

	for addr, want := range map[string]string{addr: `muster_witness_records{fleet="` + f.Config.Name + `",group="w0"`, voters[0].Addr(): "muster_witness_reachable"} {
		metrics, err := f.Get(addr, "/metrics")
		must(t, err, rig.Says(string(metrics), want))
	}
	stray := redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: f.Patience})
	defer stray.Close()
	require.ErrorSays(t, stray.Set(t.Context(), "key", "value", 0).Err(), "CLUSTERDOWN this is a witness")
}
